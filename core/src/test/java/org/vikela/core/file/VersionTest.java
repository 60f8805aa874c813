package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.getInfo;
import static org.vikela.core.file.FileFixture.getState;
import static org.vikela.core.file.FileFixture.getStatus;
import static org.vikela.core.file.FileFixture.requestFile;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class VersionTest {
  private static final String NAME = "chart.pdf";

  private final FileFixture fixture = new FileFixture(3);
  private final TestNetwork network = fixture.network;
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice holder = fixture.getDevice(1);
  private final TestDevice other = fixture.getDevice(2);
  private final TestFile first = fixture.publishFile(publisher, CHUNK_BYTES, NAME);

  @BeforeEach
  void replicateFile() {
    network.runSessions(publisher, holder);
  }

  @Test
  void oldVersionServesAsOutdatedUntilTheLatestIsWhole() {
    TestFile second = announceNextVersion();
    holder.boot();
    assertThat(getState(holder, first)).isEqualTo(FileState.OUTDATED);
    assertThat(getListing(holder, first).replacedBy()).isEqualTo(second.id());

    TestFile third = announceNextVersion();
    assertContent(holder, first);

    network.runSessions(publisher, holder);
    assertThat(getState(holder, first)).isEqualTo(FileState.REPLACED);
    assertThat(getState(holder, second)).isEqualTo(FileState.REPLACED);
    assertThat(getStatus(holder).usedBytes()).isEqualTo(third.sizeBytes());
  }

  @Test
  void oldVersionOutlivesASuccessorThatWasLostWithItsPublisher() {
    announceNextVersion();
    publisher.restoreDisk(new MemoryStore());
    publisher.boot();

    network.runSessions(publisher, holder);
    network.runFor(30 * Micros.DAY);

    assertContent(holder, first);
  }

  @Test
  void oldVersionWaitsForTheFilesThatItsSuccessorRequires() {
    callFiles(holder, files -> files.keepFile(first.id()));
    TestFile media = fixture.publishFile(publisher, 20 * CHUNK_BYTES, "media");
    TestFile second =
        fixture.publishFile(
            publisher,
            fixture.createFile(100),
            new PublishOptions(NAME, PublishOptions.NO_EXPIRY, 100, null, false, List.of("media")));

    fixture.runContact(publisher, holder, 3 * Micros.SECOND);
    assertContent(holder, second);
    assertThat(getState(holder, first)).isEqualTo(FileState.OUTDATED);

    network.runSessions(publisher, holder);
    assertThat(getState(holder, first)).isEqualTo(FileState.REPLACED);
    assertThat(List.of(second, media)).allMatch(file -> getInfo(holder, file).kept());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withdrawingEitherVersionDeletesTheOutdatedCopyAtOnce(boolean withdrawsSuccessor) {
    TestFile second = announceNextVersion();
    callFiles(publisher, files -> files.withdrawFile((withdrawsSuccessor ? second : first).id()));

    fixture.runContact(publisher, holder, Micros.SECOND);

    assertThat(getState(holder, first).isWhole()).isFalse();
    assertThat(getState(holder, second).isWhole()).isFalse();
  }

  @Test
  void outdatedCopyStillExpires() {
    TestFile notice =
        fixture.publishFile(
            publisher, fixture.createFile(100), new PublishOptions(NAME, Micros.DAY, 100, null));
    network.runSessions(publisher, holder);
    announceNextVersion();
    assertThat(getState(holder, notice)).isEqualTo(FileState.OUTDATED);

    network.runFor(25 * Micros.HOUR);

    assertThat(getState(holder, notice)).isEqualTo(FileState.EXPIRED);
  }

  @Test
  void contentStaysWhileAnyNameIsLive() {
    fixture.publishFile(publisher, first, "copy.pdf");
    network.runSessions(publisher, holder);
    assertThat(listNames(holder, FileState.COMPLETE)).containsExactlyInAnyOrder(NAME, "copy.pdf");

    fixture.publishFile(publisher, 100, NAME);
    network.runSessions(publisher, holder);
    assertThat(listNames(holder, FileState.REPLACED)).containsExactly(NAME);
    assertContent(holder, first);

    callFiles(publisher, files -> files.withdrawFile(first.id(), "copy.pdf", ""));
    network.runSessions(publisher, holder);
    assertThat(getStatus(holder).usedBytes()).isEqualTo(100);
  }

  @Test
  void nameInAnotherUnicodeCompositionIsTheSameName() {
    TestFile composed = fixture.publishFile(publisher, 100, "fi\u00e8vre");
    publisher.boot();

    fixture.publishFile(publisher, 100, "fie\u0300vre");

    assertThat(getState(publisher, composed)).isEqualTo(FileState.REPLACED);
  }

  @Test
  void concurrentVersionsBothStayUntilOneIsPublishedInKnowledgeOfBoth() {
    MemoryStore snapshot = publisher.getStore().takeSnapshot();
    TestFile second = fixture.publishFile(publisher, 100, NAME);
    network.runSessions(publisher, holder);
    publisher.restoreDisk(snapshot);
    publisher.boot();
    TestFile concurrent = fixture.publishFile(publisher, 100, NAME);

    network.runSessions(publisher, holder);
    assertThat(getListing(holder, second).concurrentIds()).containsExactly(concurrent.id());
    assertThat(getListing(holder, concurrent).concurrentIds()).containsExactly(second.id());

    fixture.publishFile(publisher, second, NAME);
    network.runSessions(publisher, holder);
    assertThat(getListing(holder, second).concurrentIds()).isEmpty();
    assertThat(getState(holder, concurrent)).isEqualTo(FileState.REPLACED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"withdrawn", "replaced"})
  void anotherPublisherMustReinstateEndedContentExplicitly(String ending) {
    if (ending.equals("withdrawn")) {
      callFiles(publisher, files -> files.withdrawFile(first.id()));
    } else {
      fixture.publishFile(publisher, 100, NAME);
    }
    network.runSessions(publisher, other);

    assertThatThrownBy(() -> fixture.publishFile(other, first, "old.pdf"))
        .hasMessageContainingAll(ending, NAME, "reinstate");

    fixture.publishFile(
        other,
        first,
        new PublishOptions(
            "old.pdf", PublishOptions.NO_EXPIRY, CHUNK_BYTES, null, true, List.of()));
    network.runSessions(other, holder);
    assertThat(getState(holder, first)).isEqualTo(FileState.COMPLETE);
  }

  @Test
  void restoredCatalogIsUnconfirmedUntilAPeerThatWasNotRestoredUpdatesIt() {
    MemoryStore snapshot = holder.getStore().takeSnapshot();
    fixture.publishFile(publisher, 100, NAME);
    network.runSessions(publisher, holder, other);
    holder.restoreDisk(snapshot);
    holder.boot();
    other.restoreDisk(new MemoryStore());
    other.boot();

    network.runSessions(holder, other);
    holder.boot();
    assertThat(getInfo(holder, first).unconfirmed()).isTrue();

    network.runSessions(publisher, holder);
    assertThat(getInfo(holder, first).unconfirmed()).isFalse();
    assertThat(getState(holder, first)).isEqualTo(FileState.REPLACED);
  }

  @Test
  void downtimeThatAPeerProvesCountsTowardsTitleAndRequestExpiry() {
    TestFile notice =
        fixture.publishFile(
            publisher,
            fixture.createFile(100),
            new PublishOptions("notice", Micros.DAY, 100, null));
    TestFile absent = fixture.createFile(100);
    requestFile(publisher, absent);
    network.runFor(2 * Micros.HOUR);
    network.runSessions(publisher, holder);

    publisher.crash();
    network.runFor(8 * Micros.DAY);
    publisher.boot();

    network.runSessions(publisher, holder);

    assertThat(getState(publisher, notice)).isEqualTo(FileState.EXPIRED);
    assertThat(getInfo(publisher, absent).requestState()).isEqualTo(RequestState.EXPIRED);
  }

  @Test
  void downtimeThatAPeerProvesCountsTowardsAnAlertsExpiry() {
    FileFixture.callFiles(
        publisher, files -> files.getAlerts().sendAlert("Cholera", Audience.EVERYONE, Micros.DAY));
    network.runSessions(publisher, holder);
    network.runFor(2 * Micros.HOUR);
    network.runSessions(publisher, holder);
    holder.crash();
    network.runFor(8 * Micros.DAY);
    holder.boot();

    network.runSessions(publisher, holder);

    assertThat(holder.read(services -> services.files()).getAlerts().listAlerts())
        .map(Alert::state)
        .containsExactly(Alert.State.EXPIRED);
  }

  /** Publishes a version of which the holder gets the catalog entry only. */
  private TestFile announceNextVersion() {
    TestFile next = fixture.publishFile(publisher, 20 * CHUNK_BYTES, NAME);
    fixture.exchangeCatalogs(publisher, holder);
    return next;
  }

  private static FileInfo.Listing getListing(TestDevice device, TestFile file) {
    return Objects.requireNonNull(getInfo(device, file).listing());
  }

  private static List<String> listNames(TestDevice device, FileState state) {
    return device.read(services -> services.files().listFiles()).stream()
        .filter(file -> file.state() == state)
        .map(file -> Objects.requireNonNull(file.listing()).name())
        .toList();
  }
}
