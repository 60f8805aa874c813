package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.Device;
import org.vikela.core.identity.Identity;
import org.vikela.core.kernel.DamageLog;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestNetwork;

/** A start that needs a commit succeeds on a disk that refuses every ordinary one. */
class FullDiskStartTest {
  private static final Reading READING = new Reading(0, 1_800_000_000_000L, 1_000, Micros.DAY, 1);

  private final Identity identity = new TestNetwork(2).getDevice(0).getIdentity();
  private final FaultyDisk disk = new FaultyDisk(1);
  private final CommitCounter counter = new MemoryCounter();
  private final SplittableRandom random = new SplittableRandom(1);
  private SqliteStore store;
  private Device device;

  @BeforeEach
  void openStore(@TempDir Path directory) {
    store = disk.openStore(directory);
    device = createDevice();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void deviceFencesItselfAndListsItsNotes() {
    fillDisk();
    List<Long> savedIds = listSavedIds();
    counter.write(CommitCounter.LOST);

    device = createDevice();

    assertThat(listSavedIds()).isNotEmpty().isEqualTo(savedIds);
    assertThat(readDamageLog()).hasSize(1);
    assertThatThrownBy(this::sendNote).isInstanceOf(StoreFullException.class);
  }

  @Test
  void deviceReportsDamage() {
    sendNote();
    store.commit(new WriteBatch(List.of(StoreDamage.REPAIRED.toWrite(1)), List.of()));
    fillDisk();

    device = createDevice();

    assertThat(readDamageLog()).hasSize(1);
  }

  @Test
  void fencesBeyondTheLogsReserveUseTheRepairReserve() {
    store.keepRepairReserve();
    fillDisk();

    for (int fenceCount = 1; fenceCount <= 300; fenceCount++) {
      counter.write(CommitCounter.LOST);
      device = createDevice();
      assertThat(listSavedIds()).isNotEmpty();
    }
    assertThat(store.getFreeBytes()).isPositive();
  }

  private Device createDevice() {
    Platform platform = new Platform(store, counter, random::nextBytes);
    return new Device(identity, DeviceSettings.DEFAULT, platform, READING);
  }

  private void fillDisk() {
    sendNote();
    disk.setUsableBytes(0);
    assertThatThrownBy(
            () ->
                IntStream.range(0, 100_000)
                    .forEach(index -> StoreModel.putValue(store, 0, new byte[1])))
        .isInstanceOf(StoreFullException.class);
  }

  private void sendNote() {
    NoteRequest request =
        new NoteRequest("device-1", new byte[100], Priority.URGENT, Micros.DAY, "", null);
    device.call(READING, services -> services.messages().send(request));
  }

  private List<Long> listSavedIds() {
    return device.call(READING, services -> services.messages().listOutbox(0, 100)).stream()
        .map(OutboxEntry::messageId)
        .toList();
  }

  private List<DamageLog.Entry> readDamageLog() {
    return device.call(READING, services -> services.status().getDamageLog().readEntries(0, 100));
  }
}
