package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Links the onward notes that this inbox receives with their conversations, their warnings and
 * their other versions. Any member of the sender's facility can send those, so in any order.
 */
public final class ReceivedOnwardNotes {
  /**
   * The id of a referral or of its conversation's first note: the received notes that name it. A
   * version's key and one more byte: the onward notes that have it or follow it.
   */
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
    return readIds(MessageTables.encodeKey(rootId));
  }

  private List<Long> readIds(byte[] key) {
    byte[] row = transaction.get(TABLE, key);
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
    addNoteId(MessageTables.encodeKey(onward.referralId()), note.messageId());
    addNoteId(
        MessageTables.encodeKey(Objects.requireNonNullElse(content.rootId(), onward.referralId())),
        note.messageId());
    if (onward.kind() == Onward.Kind.REFERRAL) {
      facts.mergeFact(
          note.messageId(),
          Fact.ONWARD_FROM,
          onward.referralId(),
          onward.referralDestination() + 1L);
      if (!onward.version().equals(Onward.Version.NONE)) {
        linkVersions(note.messageId(), onward.version());
      }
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

  private void linkVersions(long messageId, Onward.Version version) {
    facts.mergeFacts(messageId, OriginLinks.encodeVersion(version));
    InboxRecord note = Objects.requireNonNull(log.getStatuses().findRecord(messageId));
    List<Long> keys = new ArrayList<>(version.earlierKeys());
    keys.add(version.key());
    Set<Long> otherIds = new LinkedHashSet<>();
    for (long key : keys) {
      byte[] rowKey = new ByteWriter().writeLong(key).writeBoolean(true).toByteArray();
      otherIds.addAll(readIds(rowKey));
      addNoteId(rowKey, messageId);
    }
    for (long otherId : otherIds) {
      InboxRecord other = log.getStatuses().findRecord(otherId);
      if (other != null
          && mayUpdate(note.stream().sender(), other)
          && mayUpdate(other.stream().sender(), note)) {
        linkPair(note, other);
        linkPair(other, note);
      }
    }
  }

  private void linkPair(InboxRecord note, InboxRecord other) {
    if (!log.getResolver().isInScope(note, other)) {
      return;
    }
    Onward.Version version = OriginLinks.readVersion(note);
    Onward.Version otherVersion = OriginLinks.readVersion(other);
    if (OriginLinks.isReplacement(otherVersion, version)) {
      facts.mergeFact(note.messageId(), Fact.ORIGIN_REPLACED_BY, other.messageId(), 1);
      facts.mergeFact(other.messageId(), Fact.ORIGIN_REPLACES, note.messageId(), 1);
    } else if (version.key() == otherVersion.key()
        && version.round().number() == otherVersion.round().number()
        && note.stream().destination() == other.stream().destination()) {
      facts.mergeFact(note.messageId(), Fact.ORIGIN_REPEATS, other.messageId(), 1);
    }
  }

  private void applyWarning(InboxRecord warning) {
    int sender = warning.stream().sender();
    for (long onwardId : warning.facts().listSubjects(Fact.ORIGIN_WARNING)) {
      InboxRecord target = log.getStatuses().findRecord(onwardId);
      if (target != null && mayUpdate(sender, target)) {
        facts.mergeFact(
            onwardId,
            Fact.ORIGIN_WARNING,
            onwardId,
            warning.facts().getVersion(Fact.ORIGIN_WARNING, onwardId));
      }
    }
  }

  private boolean mayUpdate(int deviceIndex, InboxRecord note) {
    return note.stream().sender() == deviceIndex
        || note.facts().listSubjects(Fact.ONWARD_FROM).stream()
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

  private void addNoteId(byte[] key, long messageId) {
    List<Long> ids = readIds(key);
    if (!ids.contains(messageId)) {
      FieldWriter row = new FieldWriter();
      ids.forEach(id -> row.writeLong(ID_TAG, id));
      transaction.put(TABLE, key, row.writeLong(ID_TAG, messageId).toByteArray());
    }
  }
}
