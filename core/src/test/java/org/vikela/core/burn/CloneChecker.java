package org.vikela.core.burn;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.vikela.core.kernel.Fenced;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestDevice;

/** Checks copy limits, showings and outcomes after every commit of a run with a cloned device. */
final class CloneChecker implements NetworkObserver {
  private final World world;
  private final CopyChecker copies;
  private final Map<Long, Set<TestDevice>> showingDevices = new HashMap<>();
  private final Map<Long, Long> addressedIncarnations = new HashMap<>();
  private final Map<TestDevice, Long> fencedIncarnations = new HashMap<>();
  private final Set<Long> shownSequences = new HashSet<>();
  private final Set<Long> readdressedIds = new HashSet<>();

  CloneChecker(World world) {
    this.world = world;
    copies = new CopyChecker(world);
  }

  /** Gives {@code clone}, whose counter is already set, the store of {@code source}. */
  void copyDisk(TestDevice source, TestDevice clone) {
    world.rewoundCounters.add(clone);
    world.restoreDisk(clone, world.disks.takeSnapshot(source));
    if (world.disks.findStaleImage(clone) == null) {
      // Its fence keeps one token of each pending note, as the source may no longer exist.
      source.read(services -> services.messages().listOutbox(0, Integer.MAX_VALUE)).stream()
          .filter(entry -> entry.state() == OutboxState.SAVED)
          .forEach(entry -> copies.addRevivedTokens(clone, entry.messageId(), 1));
    }
  }

  @Override
  public void onCommit(TestDevice device, WriteBatch batch) {
    copies.checkCommit(device, batch, world.unloaded.remove(device));
    for (AuditEvent event : batch.events()) {
      if (event instanceof Fenced fenced) {
        fencedIncarnations.put(device, fenced.incarnation());
      } else if (event instanceof NoteEvent.NoteSaved saved) {
        addressedIncarnations.put(saved.messageId(), saved.destinationIncarnation());
      } else if (event instanceof NoteEvent.NoteResealed resealed) {
        readdressedIds.add(resealed.messageId());
        addressedIncarnations.put(resealed.messageId(), resealed.destinationIncarnation());
      } else if (event instanceof NoteEvent.MessageAppended appended) {
        checkShowing(device, appended);
        shownSequences.add(appended.sequence());
      } else if (event instanceof NoteEvent.GapAppended gap) {
        // No note expires within the run, so only the other copy's receipt can release a gap.
        world.assertTrue(
            LongStream.rangeClosed(gap.sequence(), gap.lastSequence())
                .allMatch(shownSequences::contains),
            "a gap stands for a live note that no copy has shown",
            device,
            gap);
      } else if (event instanceof NoteEvent.OutboxStateChanged change) {
        world.assertTrue(isTruthful(device, change), "the outbox state is wrong", device, change);
      }
    }
  }

  @Override
  public void onStepCompleted(TestDevice device) {
    if (world.unloaded.remove(device)) {
      copies.checkSwappedStore(device);
    }
  }

  /** Two copies can both show a note only before the second has fenced, or in two sealed forms. */
  private void checkShowing(TestDevice device, NoteEvent.MessageAppended appended) {
    Set<TestDevice> devices =
        showingDevices.computeIfAbsent(appended.messageId(), key -> new HashSet<>());
    world.assertTrue(
        devices.add(device)
            && (devices.size() == 1
                || readdressedIds.contains(appended.messageId())
                || !fencedIncarnations.containsKey(device)),
        "a message was shown twice",
        devices,
        appended);
  }

  private boolean isTruthful(TestDevice sender, NoteEvent.OutboxStateChanged change) {
    long addressed = Objects.requireNonNull(addressedIncarnations.get(change.messageId()));
    return switch (change.state()) {
      case SAVED -> true;
      case DELIVERED -> showingDevices.containsKey(change.messageId());
      case UNDELIVERABLE ->
          fencedIncarnations.entrySet().stream()
              .anyMatch(
                  fence ->
                      fence.getKey().getIndex() != sender.getIndex()
                          && fence.getValue() > addressed);
      case CANCELLED, EXPIRED_UNCONFIRMED -> false;
    };
  }
}
