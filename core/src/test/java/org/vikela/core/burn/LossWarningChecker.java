package org.vikela.core.burn;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.vikela.core.kernel.Fenced;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Replication;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestDevice;

/** Checks that {@code loss_suspected} has a cause, and that a note on no member has the warning. */
final class LossWarningChecker {

  /** A {@code stale} image names an incarnation that its device has already left behind. */
  private record Disk(int generation, int fenceCount, boolean stale) {}

  private final World world;
  private final Map<TestDevice, Integer> fenceCounts = new HashMap<>();
  private final Set<TestDevice> removedDevices = new HashSet<>();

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
            || (Stream.of(firstDisks, fragmentDisks)
                .flatMap(disks -> disks.getOrDefault(note, Map.of()).entrySet().stream())
                .anyMatch(holder -> isLost(holder.getKey(), holder.getValue()))),
        "a loss is suspected although no holder is lost",
        note);
  }

  /**
   * Checks a {@code note} that no member has, once its sender has met every member. No news exists
   * of a restore that its device has not detected, until a later header names a lost note.
   */
  void verifyLostNote(FacilityNote note, List<TestDevice> members) {
    if (!isDelivered(note)) {
      return;
    }
    boolean warned = isWarned(note);
    world.countEvent(warned ? "lost note warned" : "lost note on an unfenced image");
    world.assertTrue(
        warned
            || members.stream()
                .anyMatch(member -> note.holders.contains(member) && getDisk(member).stale),
        "a lost note has no warning",
        note);
  }

  /** Counts whether a {@code note} that every member has is warned of all the same. */
  void countSurvivingNote(FacilityNote note) {
    if (isDelivered(note)) {
      world.countEvent(isWarned(note) ? "surviving note warned" : "surviving note not warned");
    }
  }

  private static boolean isDelivered(FacilityNote note) {
    return testEntry(note, (messages, entry) -> entry.state() == OutboxState.DELIVERED);
  }

  private static boolean isWarned(FacilityNote note) {
    return testEntry(note, Messages::isLossSuspected);
  }

  private static boolean testEntry(FacilityNote note, BiPredicate<Messages, OutboxEntry> filter) {
    return note.sender.read(
        services -> {
          OutboxEntry entry = services.messages().findOutboxEntry(note.messageId);
          return entry != null && filter.test(services.messages(), entry);
        });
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
}
