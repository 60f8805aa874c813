package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.vikela.core.kernel.Fenced;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Replication;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestDevice;

/** Checks that {@code loss_suspected} has a cause, and that a note on no member has the warning. */
final class LossWarningChecker {
  private static final long WINDOW_MICROS = 10 * Micros.DAY;

  /** A {@code stale} image names an incarnation that its device has already left behind. */
  private record Disk(int generation, int fenceCount, boolean stale) {}

  private final World world;
  private final Map<TestDevice, Integer> fenceCounts = new HashMap<>();
  private final Set<TestDevice> removedDevices = new HashSet<>();
  private final List<FacilityNote> locallyDeletedNotes = new ArrayList<>();
  private final Map<FacilityNote, Map<TestDevice, Disk>> firstDisks = new HashMap<>();
  private final Map<FacilityNote, Map<TestDevice, Disk>> fragmentDisks = new HashMap<>();

  LossWarningChecker(World world) {
    this.world = world;
  }

  void recordCommit(TestDevice device, WriteBatch batch) {
    if (batch.events().stream().anyMatch(Fenced.class::isInstance)) {
      fenceCounts.merge(device, 1, Integer::sum);
    }
  }

  void recordRemoval(TestDevice device) {
    removedDevices.add(device);
  }

  void recordHolder(FacilityNote note, TestDevice device) {
    firstDisks.computeIfAbsent(note, key -> new HashMap<>()).putIfAbsent(device, getDisk(device));
  }

  void recordFragmentHolder(FacilityNote note, TestDevice device) {
    fragmentDisks
        .computeIfAbsent(note, key -> new HashMap<>())
        .putIfAbsent(device, getDisk(device));
  }

  /** Only an {@code unconfirmed} note may warn of a second receipt that is merely missing. */
  void checkCause(FacilityNote note, OutboxEntry entry, Messages messages) {
    if (!messages.isLossSuspected(entry)) {
      return;
    }
    Replication replication = messages.findReplication(entry);
    world.countEvent("loss suspected when " + replication);
    world.assertTrue(
        replication == Replication.UNCONFIRMED
            || (replication != Replication.CONFIRMED
                && Stream.of(firstDisks, fragmentDisks)
                    .flatMap(disks -> disks.getOrDefault(note, Map.of()).entrySet().stream())
                    .anyMatch(holder -> isLost(holder.getKey(), holder.getValue()))),
        "a loss is suspected although no holder is lost",
        note);
  }

  /**
   * Checks a {@code note} that no member has, once its sender has met every member. If a readmitted
   * member has {@code deletedLocally} her copy, no disk is lost, so the warning is due only when
   * the second receipt is overdue.
   */
  void verifyLostNote(FacilityNote note, List<FacilityNote> notes, boolean deletedLocally) {
    if (deletedLocally) {
      locallyDeletedNotes.add(note);
    } else {
      verifyWarning(note, notes);
    }
  }

  /** Must follow the end of every grace period. */
  void verifyLocallyDeletedNotes(List<FacilityNote> notes) {
    locallyDeletedNotes.forEach(note -> verifyWarning(note, notes));
  }

  private void verifyWarning(FacilityNote note, List<FacilityNote> notes) {
    note.sender.read(
        services -> {
          checkWarning(note, notes, services.messages());
          return services;
        });
  }

  private void checkWarning(FacilityNote note, List<FacilityNote> notes, Messages messages) {
    OutboxEntry entry = messages.findOutboxEntry(note.messageId);
    Replication replication = entry == null ? null : messages.findReplication(entry);
    if (entry == null || replication == null || replication == Replication.CONFIRMED) {
      return;
    }
    boolean outlived =
        notes.stream()
            .anyMatch(
                later ->
                    later.sender.equals(note.sender)
                        && getSavedMicros(later) - getSavedMicros(note) >= WINDOW_MICROS
                        && hasCommonDisk(note, later));
    world.countEvent(outlived ? "lost note outlived by its holder" : "lost note warned");
    world.assertTrue(
        outlived || messages.isLossSuspected(entry), "a lost note has no warning", note);
  }

  private boolean hasCommonDisk(FacilityNote note, FacilityNote later) {
    Map<TestDevice, Disk> laterDisks = firstDisks.getOrDefault(later, Map.of());
    return firstDisks.getOrDefault(note, Map.of()).entrySet().stream()
        .anyMatch(holder -> holder.getValue().equals(laterDisks.get(holder.getKey())));
  }

  private boolean isLost(TestDevice device, Disk disk) {
    return disk.stale
        || !getDisk(device).equals(disk)
        || removedDevices.contains(device)
        || world.isWithdrawn(device, disk.generation);
  }

  private Disk getDisk(TestDevice device) {
    return new Disk(
        World.getGeneration(device),
        fenceCounts.getOrDefault(device, 0),
        world.disks.findStaleImage(device) != null);
  }

  private static long getSavedMicros(FacilityNote note) {
    return note.expiryMicros - note.request.ttlMicros();
  }
}
