package org.vikela.core.message;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRef;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.inbox.Fact;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.inbox.InboxRecord;
import org.vikela.core.message.inbox.OriginProof;
import org.vikela.core.message.inbox.ReceivedOnwardNotes;
import org.vikela.core.message.inbox.StatusFacts;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.status.StatusReceiver;

/** Finds the addresses that sending a referral onward has added to its conversation. */
record OnwardParties(
    Membership membership,
    InboxLog inbox,
    OutboxLog outbox,
    StatusReceiver statuses,
    ReceivedOnwardNotes received) {
  /** Returns those that {@code note} was sent onward to, came through, or was first written by. */
  List<Integer> listAddresses(NoteRef note) {
    if (!note.incoming()) {
      return StatusFacts.resolveStatus(statuses.readFacts(note.index())).listOnwardAddresses();
    }
    Long messageId = inbox.findMessageId(note.index());
    InboxRecord record = messageId == null ? null : inbox.getStatuses().findRecord(messageId);
    if (record == null) {
      return List.of();
    }
    List<Integer> addresses =
        new ArrayList<>(StatusFacts.resolveStatus(record.facts()).listOnwardAddresses());
    inbox
        .getOnward()
        .listNotes(record.requireNote().messageId())
        .forEach(sent -> addresses.add(sent.destination()));
    if (!record.facts().listSubjects(Fact.ONWARD_FROM).isEmpty()) {
      Optional.ofNullable(ReceivedOnwardNotes.findReferralAddress(membership, record))
          .ifPresent(addresses::add);
      Optional.ofNullable(inbox.getView().getEntry(note.index()).message())
          .map(message -> OriginProof.findOrigin(membership, message.content()))
          .ifPresent(origin -> addresses.add(origin.sender().index()));
    }
    return addresses;
  }

  /** Returns the facility among those addresses for which the sender of {@code reply} wrote it. */
  @Nullable Member findFacility(InboxEntry reply, NoteContent content) {
    Long rootId = content.rootId() == null ? content.inReplyTo() : content.rootId();
    if (rootId == null) {
      return null;
    }
    List<Long> ids = new ArrayList<>(received.listNoteIds(rootId));
    ids.add(rootId);
    return ids.stream()
        .map(this::findNote)
        .filter(Objects::nonNull)
        .flatMap(note -> listAddresses(note).stream())
        .filter(
            address ->
                address != reply.destination().index()
                    && membership.isRecipient(reply.sender().index(), address))
        .map(membership::findFacility)
        .filter(facility -> facility != null && !facility.revoked())
        .findFirst()
        .orElse(null);
  }

  private @Nullable NoteRef findNote(long messageId) {
    OutboxEntry sent = outbox.findEntry(messageId);
    if (sent != null) {
      return new NoteRef(false, sent.index());
    }
    InboxEntry entry = inbox.findEntryOrTombstone(messageId);
    return entry == null ? null : new NoteRef(true, entry.index());
  }
}
