package org.vikela.core.burn;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.testing.TestDevice;

/** Promises 1 and 5: a saved note stays stored until a true outcome is reported, once. */
final class OutboxChecker {
  private final World world;
  private final List<Submission> submissions;
  private final CopyChecker copies;

  OutboxChecker(World world, List<Submission> submissions, CopyChecker copies) {
    this.world = world;
    this.submissions = submissions;
    this.copies = copies;
  }

  void checkOutbox(TestDevice sender, Messages messages) {
    Map<Long, OutboxEntry> entries = new LinkedHashMap<>();
    messages
        .listOutbox(0, Integer.MAX_VALUE)
        .forEach(entry -> entries.put(entry.messageId(), entry));
    for (Submission note : submissions) {
      if (note.sender.equals(sender) && note.entry != null) {
        OutboxEntry entry = entries.remove(note.entry.messageId());
        note.erased = entry == null;
        if (entry == null) {
          world.assertTrue(
              world.hasLostDiskSince(sender, note.observedMicros), "a saved note is lost", note);
        } else {
          checkEntry(note, entry);
        }
      }
    }
    // The rest were saved by calls that a crash left unanswered.
    for (OutboxEntry entry : entries.values()) {
      NoteContent content = Objects.requireNonNull(messages.findOutboxContent(entry.messageId()));
      Submission note = submissions.get(ByteBuffer.wrap(content.body()).getInt());
      world.assertTrue(note.entry == null, "one call saved two notes", note, entry);
      checkEntry(note, entry);
    }
  }

  private void checkEntry(Submission note, OutboxEntry entry) {
    OutboxState previous = note.entry == null ? OutboxState.SAVED : note.entry.state();
    if (previous != entry.state()) {
      world.countEvent("note " + entry.state());
      world.assertTrue(
          previous == OutboxState.SAVED
              || entry.state() == OutboxState.DELIVERED
              || world.hasLostDiskSince(note.sender, note.observedMicros),
          "a reported state changed",
          note,
          entry);
    }
    note.entry = entry;
    note.observedMicros = world.network.getNowMicros();
    boolean truthful =
        switch (entry.state()) {
          case SAVED -> copies.isHeld(note.sender, entry.messageId());
          case DELIVERED -> note.shown;
          case EXPIRED_UNCONFIRMED -> note.observedMicros >= note.getExpiryMicros();
          case UNDELIVERABLE -> hasCause(note, Objects.requireNonNull(entry.reason()));
        };
    world.assertTrue(truthful, "the outbox state is wrong", note);
  }

  private boolean hasCause(Submission note, UndeliverableReason reason) {
    return switch (reason) {
      case DESTINATION_RESET -> world.hasLostDiskSince(note.destination, 0);
      case DESTINATION_REPLACED -> world.replaced.contains(note.destination);
      case DESTINATION_REVOKED -> hasRosterChange(note.destination);
      case SENDER_REVOKED -> hasRosterChange(note.sender);
    };
  }

  private boolean hasRosterChange(TestDevice device) {
    return world.revoked.contains(device) || world.replaced.contains(device);
  }
}
