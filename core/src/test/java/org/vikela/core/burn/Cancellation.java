package org.vikela.core.burn;

import java.util.function.BiConsumer;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestDevice;

/** A committed cancellation. */
record Cancellation(long messageId, long committedMicros, Commit commit) {
  /**
   * Passes the id and the cancellation of the note that {@code batch} cancels, if any, to {@code
   * recorder}.
   */
  static void recordCommit(
      World world, TestDevice device, WriteBatch batch, BiConsumer<Long, Cancellation> recorder) {
    boolean copyCreated = false;
    for (AuditEvent event : batch.events()) {
      copyCreated |=
          event instanceof NoteEvent.CopyHeld held
              && held.cause() == NoteEvent.CopyHeld.Cause.CREATED;
      if (event instanceof NoteEvent.OutboxStateChanged change
          && change.state() == OutboxState.CANCELLED) {
        world.countEvent(
            copyCreated ? "cancelled with a placeholder" : "cancelled with no placeholder");
        recorder.accept(
            change.messageId(),
            new Cancellation(
                change.messageId(), world.network.getNowMicros(), world.disks.getHead(device)));
      }
    }
  }

  /** Calls {@code sender} within the sessions that the latest sends have started. */
  static void scheduleCall(World world, TestDevice sender, long messageId) {
    world
        .network
        .getQueue()
        .scheduleAfter(
            world.pickLogUniform(100, Micros.SECOND),
            () ->
                world
                    .tryCall(
                        sender, services -> services.messages().getRecalls().cancelNote(messageId))
                    .ifPresent(entry -> world.acknowledgedCancellations.add(messageId)));
  }

  /** A disk from before the cancellation sends the note, unless the counter has recorded that. */
  boolean mayBeUndone(World world, TestDevice sender) {
    return mayBeUnannounced(world)
        && (world.counterLossMicros.getOrDefault(sender, -1L) >= committedMicros
            || !world.acknowledgedCancellations.contains(messageId));
  }

  /** A lost disk may have held the only statement of the cancellation for a note that had left. */
  boolean mayBeUnannounced(World world) {
    return world.disks.wasErased(commit);
  }
}
