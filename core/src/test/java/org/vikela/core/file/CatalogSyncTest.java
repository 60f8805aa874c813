package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.getState;
import static org.vikela.core.file.FileFixture.getStatus;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.FileState;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.FieldReader;

class CatalogSyncTest {
  private final FileFixture fixture = new FileFixture(12);
  private final TestNetwork network = fixture.network;
  private final TestDevice first = fixture.getDevice(0);
  private final TestDevice second = fixture.getDevice(1);
  private final TestDevice third = fixture.getDevice(2);

  private long measureControlBytes() {
    fixture.resetCounters();
    network.runSessions(first, second);
    return fixture.controlBytes;
  }

  private static List<String> listPages(TestDevice device) {
    return FileFixture.exportCatalog(device).stream()
        .map(record -> Arrays.toString(new FieldReader(record).getBytes(TitleExporter.PAGE_TAG)))
        .toList();
  }

  @Test
  void sessionCostFollowsWhatChanged() {
    TestDevice[] path = network.getDevices().toArray(TestDevice[]::new);
    Collections.reverse(Arrays.asList(path));
    network.runSessions(path);
    long emptyCatalogBytes = measureControlBytes();
    for (int titleCount = 0; titleCount < 600; titleCount++) {
      fixture.publishFile(fixture.getDevice(titleCount % 12), 100);
    }
    network.runSessions(path);
    network.runSessions(first, second);

    long unchangedBytes = measureControlBytes();
    fixture.publishFile(second, 100);
    long oneChangeBytes = measureControlBytes();

    assertThat(getStatus(first).titleCount()).isEqualTo(601);
    // Both ends hold all 600 titles, so every set of a summary is a full bitmap.
    assertThat(unchangedBytes - emptyCatalogBytes).isLessThan(750);
    assertThat(oneChangeBytes - unchangedBytes).isLessThan(500);
  }

  @Test
  void statementThatThePeerHasFromAnotherPublisherIsNotSentAgain() {
    List<TestFile> files =
        Stream.generate(() -> fixture.publishFile(first, 100)).limit(100).toList();
    network.runSessions(first, second);
    files.forEach(file -> fixture.publishFile(third, file));
    network.runSessions(third, second);
    first.boot();

    long repeatedBytes = measureControlBytes();

    // A whole statement has more than 100 bytes.
    assertThat(repeatedBytes - measureControlBytes()).isLessThan(20L * files.size());
    // A publication commits the received pages, and adds one.
    fixture.publishFile(first, 100);
    assertThat(listPages(first)).containsAll(listPages(third)).hasSize(5);
  }

  @Test
  void repeatedStatementsReachAPeerThatHasNoneOfThem() {
    TestFile file = fixture.publishFile(first, 100);
    fixture.publishFile(second, file);

    network.runSessions(first, second);
    network.runSessions(second, third);

    assertContent(third, file);
    assertThat(listPages(third)).containsAll(listPages(second)).hasSize(2);
  }

  @Test
  void logsOfSeveralPagesReconcileInBothDirectionsAndSurviveARestart() {
    for (int titleCount = 0; titleCount < 300; titleCount++) {
      fixture.publishFile(fixture.getDevice(titleCount % 2), 100);
      if (titleCount == 20) {
        network.runSessions(first, second);
      }
    }

    network.runSessions(first, second);
    second.boot();
    network.runSessions(second, third);

    assertThat(getStatus(first).titleCount()).isEqualTo(300);
    assertThat(getStatus(third).completeCount()).isEqualTo(300);
  }

  @Test
  void publisherOnAnOldDiskKeepsBothHistoriesAndCanWithdrawFromTheOldOne() {
    TestFile oldest = fixture.publishFile(first, 100);
    MemoryStore snapshot = first.getStore().takeSnapshot();
    TestFile erased = fixture.publishFile(first, 100);
    network.runSessions(first, second);

    first.restoreDisk(snapshot);
    first.boot();
    TestFile newest = fixture.publishFile(first, 100);
    callFiles(first, files -> files.withdrawFile(oldest.id()));
    network.runSessions(first, second);

    assertThat(getState(first, erased)).isEqualTo(FileState.SAVED);
    assertThat(getState(second, oldest)).isEqualTo(FileState.WITHDRAWN);
    assertContent(second, newest);
  }

  @Test
  void filesStillMoveBetweenCatalogsThatCannotConverge() {
    MemoryStore snapshot = first.getStore().takeSnapshot();
    long commitNumber = first.getCounter().read();
    fixture.publishFile(first, 100);
    network.runSessions(first, second);
    // Restoring the counter as well hides the rollback, so the publisher forks its log.
    first.restoreDisk(snapshot);
    first.getCounter().write(commitNumber);
    first.boot();
    fixture.publishFile(first, 100);
    network.runSessions(first, third);
    TestFile fromSecond = fixture.publishFile(second, CHUNK_BYTES);
    TestFile fromThird = fixture.publishFile(third, CHUNK_BYTES);

    network.runSessions(second, third);

    assertContent(third, fromSecond);
    assertContent(second, fromThird);
  }

  @Test
  void titlesOutliveTheirRevokedPublisher() {
    TestFile file = fixture.publishFile(first, CHUNK_BYTES);
    network.runSessions(first, second);

    TestAuthority authority = new TestAuthority(network);
    authority.revokeDevice(first);
    authority.signCut(first, second);
    authority.pushRoster(third);
    network.runSessions(third, second);

    assertContent(third, file);
  }
}
