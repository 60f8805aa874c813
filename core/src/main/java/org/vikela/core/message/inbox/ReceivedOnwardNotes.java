package org.vikela.core.message.inbox;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Links the onward notes that this inbox receives with their conversations and their warnings. A
 * warning can come from any member of the sender's facility, so it may precede its note.
 */
public final class ReceivedOnwardNotes {
  /** The id of a referral or of its conversation's first note: the received notes that name it. */
  public static final Table TABLE = new Table(1012, "received_onward_note");

  private static final int ID_TAG = 1;

  private final Transaction transaction;
  private final Membership membership;
  private final InboxLog log;
  private final OnwardFacts facts;

  public ReceivedOnwardNotes(Transaction transaction, Membership membership, InboxLog log) {
    this.transaction = transaction;
    this.membership = membership;
    this.log = log;
    facts = log.getOnward();
    log.addAppendListener(this::indexNote);
  }

  /**
   * Returns the received notes that pass on, or follow, a note of the conversation {@code rootId}.
   */
  public List<Long> listNoteIds(long rootId) {
    byte[] row = transaction.get(TABLE, MessageTables.encodeKey(rootId));
    return row == null ? List.of() : new FieldReader(row).listLongs(ID_TAG);
  }

  /** Returns the last warning about the onward note with {@code messageId}. */
  public Onward.@Nullable Kind findWarning(long messageId) {
    return Onward.Kind.findByCode(
        facts.readFacts(messageId).getVersion(Fact.ORIGIN_WARNING, messageId));
  }

  /**
   * Returns the address at which the referral arrived, if the sender of {@code record} serves or
   * served it.
   */
  public static @Nullable Integer findReferralAddress(Membership membership, InboxRecord record) {
    for (long referralId : record.facts().listSubjects(Fact.ONWARD_FROM)) {
      int address = (int) record.facts().getVersion(Fact.ONWARD_FROM, referralId) - 1;
      if (hasServed(membership, record.stream().sender(), address)) {
        return address;
      }
    }
    return null;
  }

  private void indexNote(AppendedNote note) {
    NoteContent content = note.content();
    Onward onward = content.onward();
    InboxRecord record = onward == null ? null : log.getStatuses().findRecord(note.messageId());
    // A sender chooses its note's id, and may have taken that of another note.
    if (onward == null || record == null || !record.stream().equals(note.stream())) {
      return;
    }
    addNoteId(onward.referralId(), note.messageId());
    addNoteId(Objects.requireNonNullElse(content.rootId(), onward.referralId()), note.messageId());
    if (onward.kind() == Onward.Kind.REFERRAL) {
      facts.mergeFact(
          note.messageId(),
          Fact.ONWARD_FROM,
          onward.referralId(),
          onward.referralDestination() + 1L);
    } else if (onward.kind().isWarning()) {
      facts.mergeFact(
          note.messageId(),
          Fact.ORIGIN_WARNING,
          Objects.requireNonNull(content.inReplyTo()),
          onward.kind().getCode());
    }
    listNoteIds(onward.referralId()).stream()
        .map(log.getStatuses()::findRecord)
        .filter(Objects::nonNull)
        .forEach(this::applyWarning);
  }

  private void applyWarning(InboxRecord warning) {
    int sender = warning.stream().sender();
    for (long onwardId : warning.facts().listSubjects(Fact.ORIGIN_WARNING)) {
      InboxRecord target = log.getStatuses().findRecord(onwardId);
      if (target != null && (target.stream().sender() == sender || isReferredBy(target, sender))) {
        facts.mergeFact(
            onwardId,
            Fact.ORIGIN_WARNING,
            onwardId,
            warning.facts().getVersion(Fact.ORIGIN_WARNING, onwardId));
      }
    }
  }

  private boolean isReferredBy(InboxRecord note, int deviceIndex) {
    return note.facts().listSubjects(Fact.ONWARD_FROM).stream()
        .anyMatch(
            id ->
                hasServed(
                    membership,
                    deviceIndex,
                    (int) note.facts().getVersion(Fact.ONWARD_FROM, id) - 1));
  }

  private static boolean hasServed(Membership membership, int deviceIndex, int address) {
    return deviceIndex == address || membership.getRoster().wasMemberSince(deviceIndex, address, 0);
  }

  private void addNoteId(long key, long messageId) {
    List<Long> ids = listNoteIds(key);
    if (!ids.contains(messageId)) {
      FieldWriter row = new FieldWriter();
      ids.forEach(id -> row.writeLong(ID_TAG, id));
      transaction.put(
          TABLE, MessageTables.encodeKey(key), row.writeLong(ID_TAG, messageId).toByteArray());
    }
  }
}
