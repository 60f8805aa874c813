package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.core.file.FileInspector;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.model.StoredFile;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.MessageInspector;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.StoredCopy;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestSettings;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;

/**
 * The disks of a network whose first device sends, receives, holds back and relays notes, publishes
 * and caches files, and has a roster update. That device's rows are in a real store.
 */
final class LoadedNetwork {
  /** The devices, in roster order. */
  enum Role {
    DAMAGED,
    /** Writes to the damaged device and through it, and publishes. */
    SENDER,
    DESTINATION,
    /** Holds copies of notes that the damaged device has shown or given tokens of. */
    CARRIER,
    REVOKED;

    TestDevice getDevice(TestNetwork network) {
      return network.getDevices().stream()
          .filter(device -> device.getDeviceId().equals(name()))
          .findFirst()
          .orElseThrow();
    }
  }

  private static final DeviceSettings SETTINGS =
      TestSettings.create(TestSettings.SPRAY_AND_WAIT, 8);
  private static final int[] NOTE_LENGTHS = {20, 700, 2_000, 5_000};

  /** Each map has note texts by message id, in send order. */
  final Map<Long, String> inboundNotes = new LinkedHashMap<>();

  final Map<Long, String> outboundNotes = new LinkedHashMap<>();
  final Map<Long, String> relayedNotes = new LinkedHashMap<>();

  final Map<FileId, byte[]> files = new LinkedHashMap<>();
  final FileId chartId;
  final List<String> inboxTexts;
  final Map<Long, Integer> tokenCounts;

  private final Path directory;
  private final TestNetwork network = createNetwork();

  LoadedNetwork(Path directory) {
    this.directory = directory;
    TestDevice damaged = Role.DAMAGED.getDevice(network);
    TestDevice sender = Role.SENDER.getDevice(network);
    TestDevice destination = Role.DESTINATION.getDevice(network);
    TestDevice carrier = Role.CARRIER.getDevice(network);
    TestDevice revoked = Role.REVOKED.getDevice(network);
    DiskFlash flash = new DiskFlash(directory, 1);
    damaged.getStore().attachFlash(flash);
    chartId = publishFile(sender, 900);
    files.remove(chartId);
    for (int round = 0; round < 3; round++) {
      flash.checkpointLog();
      IntStream.of(700, 800, 3_000).forEach(length -> publishFile(sender, length + files.size()));
      publishFile(round == 0 ? sender : damaged, round == 1 ? 2_000 : 140_000 + round);
      for (int length : NOTE_LENGTHS) {
        sendNote(inboundNotes, sender, damaged, length);
        sendNote(outboundNotes, damaged, destination, length);
        sendNote(relayedNotes, sender, destination, length);
      }
      if (round == 2) {
        network.runSessions(sender, carrier);
      }
      network.runSessions(sender, damaged, round == 0 ? destination : revoked);
    }
    holdBackNote(sender, revoked, damaged);
    new TestAuthority(network).revokeDevice(revoked, damaged);
    inboxTexts = TestApp.readTexts(damaged);
    tokenCounts = countTokens(damaged.getStore());
    assertThat(TestApp.getStatistics(damaged).heldBackCount()).isPositive();
    assertThat(TestApp.getStatistics(damaged).relayedCount()).isPositive();
    assertThat(FileInspector.listFiles(flash))
        .filteredOn(StoredFile::complete)
        .hasSize(files.size() + 1);
    flash.closeStore();
  }

  static Map<Long, Integer> countTokens(StoreReader store) {
    return MessageInspector.listCopies(store).stream()
        .collect(Collectors.toMap(StoredCopy::messageId, StoredCopy::tokenCount));
  }

  /** Returns a network of stopped devices with copies of these disks. */
  TestNetwork copyNetwork(DiskFlash flash) throws IOException {
    TestNetwork copy = createNetwork();
    for (Role role : Role.values()) {
      role.getDevice(copy).restoreDisk(role.getDevice(network).getStore().takeSnapshot());
      role.getDevice(copy).getCounter().write(role.getDevice(network).getCounter().read());
    }
    Role.DAMAGED.getDevice(copy).getStore().attachFlash(flash);
    flash.closeStore();
    TestFiles.copyDirectory(directory, flash.getDirectory());
    return copy;
  }

  private static TestNetwork createNetwork() {
    return new TestNetwork(
        1,
        Stream.of(Role.values())
            .map(role -> new Enrolment(role.name(), role.name(), "village", true))
            .toList(),
        SETTINGS);
  }

  /** Destroys a note's spare tokens, so that its successor overtakes it through {@code carrier}. */
  private void holdBackNote(TestDevice sender, TestDevice carrier, TestDevice destination) {
    long messageId = sendNote(inboundNotes, sender, destination, 1_000);
    for (int round = 0; round < 10 && TestApp.getTokenCount(sender, messageId) > 1; round++) {
      network.runSessions(sender, carrier);
      carrier.restoreDisk(new MemoryStore());
      carrier.boot();
    }
    sendNote(inboundNotes, sender, destination, 3_000);
    network.runSessions(sender, carrier, destination);
  }

  private static long sendNote(
      Map<Long, String> notes, TestDevice sender, TestDevice destination, int length) {
    String text =
        sender + " " + destination + " " + notes.size() + ": diazepam 1 mg".repeat(length / 15);
    long messageId = TestApp.sendNote(sender, destination, text, Priority.URGENT);
    notes.put(messageId, text);
    return messageId;
  }

  /** Publishes a file that both the sender and the damaged device request. */
  private FileId publishFile(TestDevice publisher, int length) {
    byte[] content = TestNode.createRandomBytes(length);
    FileId id =
        publisher.call(
            services -> TestApp.publishFile(services, content, PublishOptions.NO_EXPIRY));
    for (Role role : List.of(Role.SENDER, Role.DAMAGED)) {
      role.getDevice(network).call(services -> services.files().requestFile(id, Micros.DAY));
    }
    files.put(id, content);
    return id;
  }
}
