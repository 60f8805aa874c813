package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.cache.Demand;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Hashes;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/**
 * A publisher and a worker's relay each have an uplink to a hub. The three sites are different
 * villages.
 */
class UplinkTransferTest {
  final TestNetwork network = new TestNetwork(8);
  private final TestDevice publisher = network.getDevice(0);
  private final TestDevice hub = network.getDevice(3);
  private final TestDevice relay = network.getDevice(6);
  private final TestDevice worker = network.getDevice(7);

  @BeforeEach
  void connectSites() {
    network.getRadio().startUplink(publisher, hub);
    network.getRadio().startUplink(relay, hub);
    network.getRadio().startContact(worker, relay);
  }

  @Test
  void titleCrossesOnlyOnRequestEvenIfRequesterAndSupplierShareATag() {
    FileId id = publishFile(createCollidingContent());
    assertThat(getState(hub, id)).isEqualTo(FileState.AVAILABLE);

    requestFile(worker, id);

    assertThat(getState(worker, id)).isEqualTo(FileState.COMPLETE);
  }

  @Test
  void titleThatTheOtherSiteRequestedIsNotFetchedFromIt() {
    FileId id = publishFile(new byte[1_000]);

    requestFile(hub, id);
    network.runFor(2 * Micros.HOUR);

    assertThat(getState(hub, id)).isEqualTo(FileState.COMPLETE);
    assertThat(getState(relay, id)).isEqualTo(FileState.AVAILABLE);
  }

  @Test
  void titleOfAnotherVillageDoesNotCross() {
    FileId id = assignNewTitle(1_000, publisher);
    network.runFor(3 * Micros.HOUR);

    assertThat(List.of(hub, relay))
        .map(device -> getState(device, id))
        .containsOnly(FileState.AVAILABLE);
  }

  @Test
  void hubRelaysMoreTitlesThanItsCacheAndOneSummaryHold() {
    DeviceSettings defaults = DeviceSettings.DEFAULT;
    hub.setSettings(
        new DeviceSettings(
            defaults.radio(), 32, 16, 5_500, defaults.fileScale(), defaults.policies()));
    hub.boot();
    List<FileId> ids =
        IntStream.range(1_000, 1_040)
            .mapToObj(sizeBytes -> assignNewTitle(sizeBytes, relay))
            .toList();

    network.runFor(2 * Micros.HOUR);

    assertThat(ids).map(id -> getState(relay, id)).containsOnly(FileState.COMPLETE);
  }

  @Test
  void wipedPublisherGetsItsTitleBackFromAnotherSite() {
    FileId id = publishFile(new byte[1_000]);
    requestFile(relay, id);

    for (TestDevice device : List.of(publisher, hub)) {
      device.restoreDisk(new MemoryStore());
      device.boot();
    }
    network.runFor(3 * Micros.HOUR);

    assertThat(getState(publisher, id)).isEqualTo(FileState.SAVED);
  }

  private FileId assignNewTitle(int sizeBytes, TestDevice addressee) {
    String village = addressee.getIdentity().getMember().enrolment().village();
    return publisher
        .call(
            services ->
                services
                    .files()
                    .assignFile(
                        TestApp.publishFile(
                            services,
                            "lesson " + sizeBytes,
                            new byte[sizeBytes],
                            PublishOptions.NO_EXPIRY),
                        Audience.ofVillages(List.of(village))))
        .id();
  }

  private byte[] createCollidingContent() {
    for (int sizeBytes = 1; ; sizeBytes++) {
      long key = FileId.fromBytes(Hashes.computeSha256(new byte[sizeBytes])).word0();
      if (Demand.createOwn(0, key, worker.getIndex(), 0, 0)
          .equals(Demand.createOwn(0, key, hub.getIndex(), 0, 0))) {
        return new byte[sizeBytes];
      }
    }
  }

  private FileId publishFile(byte[] content) {
    FileId id =
        publisher.call(
            services -> TestApp.publishFile(services, content, PublishOptions.NO_EXPIRY));
    network.runFor(3 * Micros.HOUR);
    return id;
  }

  private void requestFile(TestDevice device, FileId id) {
    device.call(services -> services.files().requestFile(id, 7 * Micros.DAY));
    network.runFor(5 * Micros.MINUTE);
  }

  private static FileState getState(TestDevice device, FileId id) {
    return device.read(services -> services.files().findFile(id).state());
  }
}
