package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.createSettings;
import static org.vikela.core.file.FileFixture.getInfo;
import static org.vikela.core.file.FileFixture.getState;
import static org.vikela.core.file.FileFixture.requestFile;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.vikela.core.cache.Placement;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.model.StoredFile;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class CustodyTest {
  private static final long CACHE_BYTES = 10 * CHUNK_BYTES;

  private final FileFixture fixture = new FileFixture(7, createSettings(CACHE_BYTES));
  private final TestNetwork network = fixture.network;
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice neighbor = fixture.getDevice(1);
  private final TestDevice homeCustodian = fixture.getDevice(2);
  private final TestDevice videoPublisher = fixture.getDevice(6);
  private final List<TestDevice> otherVillage = network.getDevices().subList(3, 6);

  /** Each member of the other village imports the title without knowing of the others. */
  private TestFile createThreeCustodians() {
    TestFile file = fixture.publishFile(publisher, 1_000);
    otherVillage.forEach(device -> network.runSessions(publisher, device));
    assertThat(listCustodians(file)).hasSize(3);
    return file;
  }

  private TestFile cacheOnNeighbor() {
    TestFile form = fixture.publishFile(publisher, CHUNK_BYTES);
    network.runSessions(publisher, homeCustodian, neighbor);
    assertThat(getInfo(homeCustodian, form).custody()).isTrue();
    return form;
  }

  private List<TestDevice> listCustodians(TestFile file) {
    return otherVillage.stream()
        .filter(
            device ->
                FileInspector.listFiles(device.getStore())
                    .contains(new StoredFile(file.id(), true, true)))
        .toList();
  }

  private List<TestDevice> sortByRank(TestFile file) {
    return otherVillage.stream()
        .sorted(
            Comparator.comparingDouble(
                device -> Placement.getRank(file.id().word0(), device.getIndex())))
        .toList();
  }

  private void runCrossedSessions() {
    for (int index = 0; index < otherVillage.size(); index++) {
      network
          .getRadio()
          .openLink(otherVillage.get(index), otherVillage.get((index + 1) % otherVillage.size()));
    }
    network.runUntilLinksClose();
  }

  /** Requests a title that fits only if the neighbor evicts everything else. */
  private TestFile requestFullSizeVideo() {
    TestFile video = fixture.publishFile(videoPublisher, CACHE_BYTES);
    requestFile(neighbor, video);
    network.runSessions(neighbor, videoPublisher);
    return video;
  }

  @Test
  void crossedHandoversCutAtAnyFrameLeaveACustodianAndConvergeToOne() {
    boolean cutHappened = true;
    for (int frameCount = 0; cutHappened; frameCount++) {
      TestFile file = createThreeCustodians();
      network.getRadio().scheduleCut(frameCount);
      runCrossedSessions();
      cutHappened = !network.getRadio().isCutPending();
      network.getRadio().scheduleCut(-1);
      assertThat(listCustodians(file)).isNotEmpty();

      runCrossedSessions();

      assertThat(listCustodians(file)).hasSize(1);
      assertThat(getInfo(publisher, file).custody()).isTrue();
    }
  }

  @Test
  void giverKeepsCustodyUntilTheTakerHasCommitted() {
    Set<List<Boolean>> outcomes = new LinkedHashSet<>();
    boolean crashHappened = true;
    for (int boundaryIndex = 0; crashHappened; boundaryIndex++) {
      TestFile file = fixture.publishFile(publisher, 1_000);
      List<TestDevice> byRank = sortByRank(file);
      TestDevice taker = byRank.get(0);
      TestDevice giver = byRank.get(1);
      network.runSessions(publisher, giver, taker);

      taker.getStore().scheduleCrash(boundaryIndex);
      network.runSessions(giver, taker);
      crashHappened = !taker.isRunning();
      taker.getStore().scheduleCrash(-1);
      taker.boot();

      outcomes.add(List.of(getInfo(giver, file).custody(), getInfo(taker, file).custody()));
      callFiles(publisher, files -> files.withdrawFile(file.id()));
    }
    assertThat(outcomes)
        .containsExactly(List.of(true, false), List.of(true, true), List.of(false, true));
  }

  @Test
  void staleCustodyOnAnOldDiskDoesNotReleaseTheCurrentCustodian() {
    TestFile file = createThreeCustodians();
    Map<TestDevice, MemoryStore> snapshots = new LinkedHashMap<>();
    otherVillage.forEach(device -> snapshots.put(device, device.getStore().takeSnapshot()));
    runCrossedSessions();
    TestDevice custodian = sortByRank(file).get(0);

    snapshots.remove(custodian);
    snapshots.forEach(TestDevice::restoreDisk);
    snapshots.keySet().forEach(TestDevice::boot);
    runCrossedSessions();
    assertThat(listCustodians(file)).contains(custodian);
    runCrossedSessions();

    assertThat(listCustodians(file)).containsExactly(custodian);
  }

  @Test
  void copyWithAKnownCustodianIsEvictedOnlyWhenNothingElseFits() {
    TestFile form = cacheOnNeighbor();

    assertContent(neighbor, requestFullSizeVideo());

    assertThat(fixture.listEvents(neighbor, FileEvent.CopyLost.class))
        .singleElement()
        .satisfies(
            loss -> assertThat(loss.id()).isEqualTo(form.id()),
            loss -> assertThat(loss.reason()).isEqualTo(FileEvent.LossReason.EVICTED),
            loss -> assertThat(loss.freeBytes()).isLessThan(loss.requiredBytes()));
  }

  @Test
  void holderTakesCustodyAfterAWeekWithoutEvidence() {
    TestFile form = cacheOnNeighbor();
    assertThat(getInfo(neighbor, form).custody()).isFalse();

    network.runFor(7 * Micros.DAY);
    requestFullSizeVideo();

    assertThat(getInfo(neighbor, form).custody()).isTrue();
  }

  @Test
  void copyBeyondTheCustodyQuotaIsKeptWithoutEvidence() {
    TestFile large = fixture.publishFile(publisher, CACHE_BYTES);
    network.runSessions(publisher, neighbor);

    network.runFor(7 * Micros.DAY);
    requestFullSizeVideo();

    assertContent(neighbor, large);
  }

  @Test
  void courierKeepsTheOnlyOtherCopyOfAWipedPublishersTitle() {
    TestFile large = fixture.publishFile(publisher, CACHE_BYTES);
    network.runSessions(publisher, neighbor);
    assertThat(getInfo(neighbor, large).custody()).isTrue();
    publisher.restoreDisk(new MemoryStore());
    publisher.boot();

    requestFullSizeVideo();
    network.runSessions(publisher, neighbor);

    assertContent(neighbor, large);
    assertContent(publisher, large);
  }

  @Test
  void custodyBeyondTheQuotaEndsOnlyForAnEarlierCustodianInAnyVillage() {
    TestDevice holder = otherVillage.get(0);
    holder.setSettings(createSettings(10 * CACHE_BYTES));
    holder.boot();
    Set<Boolean> outcomes = new HashSet<>();
    while (outcomes.size() < 2) {
      TestFile large = fixture.publishFile(publisher, 8 * CHUNK_BYTES);
      network.runSessions(publisher, neighbor, holder, neighbor);

      long key = large.id().word0();
      boolean expectedCustody =
          Placement.getRank(key, neighbor.getIndex()) < Placement.getRank(key, holder.getIndex());
      assertThat(getInfo(neighbor, large).custody()).isEqualTo(expectedCustody);
      outcomes.add(expectedCustody);
      callFiles(publisher, files -> files.withdrawFile(large.id()));
    }
  }

  @Test
  void unrequestedTitlesLeaveRoomForARequest() {
    publisher.setSettings(createSettings(10 * CACHE_BYTES));
    publisher.boot();
    for (int count = 0; count < 20; count++) {
      fixture.publishFile(publisher, CHUNK_BYTES);
    }
    network.runSessions(publisher, neighbor, publisher, neighbor);
    TestFile video = fixture.publishFile(publisher, 2 * CHUNK_BYTES);

    requestFile(neighbor, video);
    network.runSessions(publisher, neighbor);

    assertContent(neighbor, video);
  }

  @Test
  void keptFileIsNotEvictedForARequest() {
    TestFile form = cacheOnNeighbor();
    callFiles(neighbor, files -> files.keepFile(form.id()));

    TestFile video = requestFullSizeVideo();
    assertContent(neighbor, form);

    callFiles(neighbor, files -> files.releaseFile(form.id()));
    network.runSessions(neighbor, videoPublisher);
    assertContent(neighbor, video);
  }

  @Test
  void evidenceFromBeforeARestartPermitsNoEviction() {
    network.runFor(2 * Micros.DAY);
    TestFile form = cacheOnNeighbor();
    requestFile(neighbor, form);
    neighbor.crash();
    network.runFor(30 * Micros.DAY);

    neighbor.boot();
    requestFullSizeVideo();

    assertContent(neighbor, form);
  }

  @Test
  void relayingDoesNotKeepEvidenceAlive() {
    TestFile form = cacheOnNeighbor();

    for (int hourCount = 0; hourCount < 7 * 24; hourCount++) {
      network.runFor(Micros.HOUR);
      network.runSessions(neighbor, publisher);
    }

    assertThat(getInfo(neighbor, form).custody()).isTrue();
  }

  @Test
  void wipedPublisherDownloadsItsTitleAgain() {
    TestFile form = cacheOnNeighbor();

    publisher.restoreDisk(new MemoryStore());
    publisher.boot();
    network.runSessions(publisher, neighbor);

    assertThat(getState(publisher, form)).isEqualTo(FileState.SAVED);
    assertContent(publisher, form);
  }

  @Test
  void evidenceOfARevokedCustodianPermitsNoEviction() {
    TestFile form = cacheOnNeighbor();
    TestAuthority authority = new TestAuthority(network);
    authority.revokeDevice(publisher);
    authority.signCut(publisher, neighbor);
    authority.pushRoster(neighbor);

    requestFullSizeVideo();

    assertContent(neighbor, form);
  }

  @Test
  void republishedTitleDoesNotRelyOnTheCustodiansOfItsExpiredCopies() {
    TestFile form = fixture.createFile(CHUNK_BYTES);
    fixture.publishFile(publisher, form, new PublishOptions("form", Micros.DAY, CHUNK_BYTES, null));
    network.runSessions(publisher, homeCustodian, publisher);
    network.runFor(2 * Micros.DAY);

    fixture.publishFile(publisher, form, "form");
    network.runSessions(publisher, neighbor);

    assertThat(getInfo(neighbor, form).custody()).isTrue();
  }

  @Test
  void evidenceOfAWipedCustodianPermitsNoEviction() {
    TestFile form = cacheOnNeighbor();
    homeCustodian.restoreDisk(new MemoryStore());
    homeCustodian.boot();
    fixture.exchangeCatalogs(homeCustodian, neighbor);
    // The publisher still names the wiped custodian.
    network.runSessions(publisher, neighbor);

    requestFullSizeVideo();

    assertContent(neighbor, form);
  }

  @Test
  void reinstatedTitleDoesNotRelyOnTheCustodiansOfItsDeletedCopies() {
    TestFile form = cacheOnNeighbor();
    callFiles(publisher, files -> files.withdrawFile(form.id()));
    network.runSessions(publisher, homeCustodian);
    fixture.reinstateFile(publisher, form, "form", null);

    network.runSessions(publisher, neighbor);

    assertThat(getInfo(neighbor, form).custody()).isTrue();
  }
}
