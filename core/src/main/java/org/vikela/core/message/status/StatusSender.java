package org.vikela.core.message.status;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.inbox.AppendedNote;
import org.vikela.core.message.inbox.Fact;
import org.vikela.core.message.inbox.Facts;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.inbox.InboxRecord;
import org.vikela.core.message.inbox.OnwardFacts;
import org.vikela.core.message.inbox.ReceivedOnwardNotes;
import org.vikela.core.message.inbox.SenderNames;
import org.vikela.core.message.inbox.StatusEditor;
import org.vikela.core.message.inbox.StatusFacts;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.ExpiryBounds;
import org.vikela.core.message.note.HeaderExtension;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.outbox.Outbox;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Seals the statuses that this device states for their notes' senders. Each has all the statements
 * that are known, so it replaces the copy of the one before. It then travels as any own copy does,
 * until its receipt or its expiry, when {@link StatusRepeater} sends it again.
 */
public final class StatusSender {
  public static final long TTL_MICROS = Priority.ROUTINE.getDefaultTtlMicros();

  /** The lifetimes of a status and of all its repeats. */
  public static final long MAX_TRAVEL_MICROS = (1 + StatusRepeater.MAX_REPEAT_COUNT) * TTL_MICROS;

  /** Bounds the copies of one status about an onward note. */
  private static final int MAX_COLLEAGUE_COUNT = 7;

  /** Bounds the commit after a fence. A worker writes this many referrals in about five months. */
  private static final int MAX_RESENT_OUTCOME_COUNT = 1_024;

  /** A {@link Key}: the {@link SealedStatus}, until its expiry. */
  private static final Table TABLE = new Table(1040, "sealed_status");

  private record Key(long messageId, int recipient) {
    byte[] encode() {
      return new ByteWriter().writeLong(messageId).writeVarint(recipient).toByteArray();
    }
  }

  /**
   * The latest status about {@code messageId} that this device has sealed for {@code recipient}.
   */
  private record SealedStatus(
      long messageId, int recipient, long savedMicros, ReceiptHash hash, List<Long> statementIds) {
    static SealedStatus decode(byte[] key, byte[] row) {
      ByteReader reader = new ByteReader(row);
      SealedStatus status =
          new SealedStatus(
              new ByteReader(key).readLong(),
              reader.readBounded(Member.MAX_VERSION),
              reader.readVarint(),
              ReceiptHash.read(reader),
              new ArrayList<>());
      while (reader.hasRemaining()) {
        status.statementIds.add(reader.readLong());
      }
      return status;
    }

    Key getKey() {
      return new Key(messageId, recipient);
    }

    byte[] encode() {
      ByteWriter row = hash.write(new ByteWriter().writeVarint(recipient).writeVarint(savedMicros));
      statementIds.forEach(row::writeLong);
      return row.toByteArray();
    }
  }

  private final Kernel kernel;
  private final Membership membership;
  private final Incarnations incarnations;
  private final Outbox outbox;
  private final StatusEditor editor;
  private final StatusReceiver receiver;
  private final OnwardFacts onward;
  private final StatusRepeater repeater;
  private final NoteCipher cipher;

  /** Oldest first. */
  private final Map<Key, SealedStatus> statusesByKey = new LinkedHashMap<>();

  private final Map<ReceiptHash, SealedStatus> statusesByHash = new HashMap<>();

  public StatusSender(
      Kernel kernel,
      Membership membership,
      Incarnations incarnations,
      Outbox outbox,
      InboxLog inbox,
      StatusReceiver receiver) {
    this.kernel = kernel;
    this.membership = membership;
    this.incarnations = incarnations;
    this.outbox = outbox;
    editor = inbox.getStatuses();
    onward = inbox.getOnward();
    this.receiver = receiver;
    cipher = new NoteCipher(kernel, membership);
    List<SealedStatus> stored = new ArrayList<>();
    kernel
        .getTransaction()
        .getCommitted()
        .scan(TABLE, (key, row) -> stored.add(SealedStatus.decode(key, row)));
    stored.sort(Comparator.comparingLong(SealedStatus::savedMicros));
    stored.forEach(this::indexStatus);
    editor.setStatementListener(this::sendStatus);
    outbox.getStatusSupport().addReceiptListener((hash, holder) -> recordReceipt(hash));
    repeater = new StatusRepeater(kernel, membership, inbox, this);
  }

  /**
   * Sends its unexpired statuses again to a device that was restored, and may have lost them, and
   * also the earlier ones of urgent notes or with an outcome.
   */
  public void resendStatuses(int recipient) {
    repeater.onDeviceFenced(recipient);
    Set<Long> unexpiredIds = new LinkedHashSet<>();
    for (SealedStatus status : statusesByKey.values()) {
      if (status.recipient == recipient && !isExpired(status)) {
        unexpiredIds.add(status.messageId);
      }
    }
    for (long messageId : unexpiredIds) {
      InboxRecord record = editor.findRecord(messageId);
      if (record != null) {
        sendStatus(record, Facts.NONE);
      }
    }
    if (!kernel.hasSpareSpace() || membership.isWithdrawn()) {
      return;
    }
    for (long messageId : editor.listIdsToRestate(recipient, MAX_RESENT_OUTCOME_COUNT)) {
      InboxRecord record = editor.findRecord(messageId);
      if (record != null
          && !unexpiredIds.contains(messageId)
          && SenderNames.isEntryStated(record.facts())
          && membership.isRecipient(membership.getSelf().index(), record.stream().destination())) {
        sendToSender(record, StatusFacts.selectSentFacts(record.facts()));
      }
    }
  }

  /** Deletes the rows of expired statuses with the next commit. */
  public void dropExpired() {
    for (Iterator<SealedStatus> statuses = statusesByKey.values().iterator();
        statuses.hasNext(); ) {
      SealedStatus status = statuses.next();
      if (!isExpired(status)) {
        return;
      }
      statuses.remove();
      statusesByHash.remove(status.hash);
      kernel.getTransaction().writeDeferred(TABLE, status.getKey().encode(), null);
    }
  }

  /**
   * Tells the colleagues of an onward note's sender that the note has arrived, so that they pass on
   * what happens to its referral even if they never meet her.
   */
  public void announceOnwardNote(AppendedNote note) {
    InboxRecord record =
        note.copied() || note.content().onward() == null
            ? null
            : editor.findRecord(note.messageId());
    if (record != null && readGrant(record).length > 0) {
      sendToColleagues(record, StatusFacts.selectSentFacts(record.facts()));
    }
  }

  /** Returns whether this device has an unexpired status with these statements for the sender. */
  boolean hasSealedStatus(InboxRecord record, List<Long> statementIds) {
    SealedStatus status =
        statusesByKey.get(new Key(record.requireNote().messageId(), record.stream().sender()));
    return status != null && !isExpired(status) && status.statementIds.containsAll(statementIds);
  }

  void repeatStatus(InboxRecord record) {
    Facts facts = StatusFacts.selectSentFacts(record.facts());
    sendToSender(record, facts);
    sendToColleagues(record, facts);
  }

  private void sendStatus(InboxRecord record, Facts added) {
    if (!SenderNames.isEntryStated(record.facts())) {
      return;
    }
    Facts facts = StatusFacts.selectSentFacts(record.facts().mergeWith(added));
    if (!sendToSender(record, facts)
        || StatusFacts.resolveStatus(facts).statements().stream()
            .anyMatch(statement -> statement.state().isOutcome())) {
      sendToColleagues(record, facts);
    }
  }

  /** Returns false if the handset that wrote {@code record} is unknown or withdrawn. */
  private boolean sendToSender(InboxRecord record, Facts facts) {
    Member sender = membership.findMember(record.stream().sender());
    if (sender == null || !isWriter(record, sender)) {
      return false;
    }
    // A sender who has lost her outbox needs the grant as her colleagues do.
    sealStatus(record, sender, facts, readGrant(record));
    return !sender.revoked();
  }

  /** A replacement handset has none of its predecessor's notes. */
  private boolean isWriter(InboxRecord record, Member member) {
    return member.index() == record.stream().sender()
        && (member.index() == membership.getSelf().index()
            || Member.getGenerationOf(record.stream().senderIncarnation()) == member.generation());
  }

  /** Any member of the facility that sent a referral onward can pass its statuses back. */
  private void sendToColleagues(InboxRecord record, Facts facts) {
    Integer address = ReceivedOnwardNotes.findReferralAddress(membership, record);
    if (address == null) {
      return;
    }
    long referralId = record.facts().listSubjects(Fact.ONWARD_FROM).get(0);
    byte[] signed = readGrant(record);
    byte[] grant = signed.length > 0 ? signed : OnwardGrant.encodeUnsigned(referralId);
    membership.listRecipients(address).stream()
        .map(membership::findMember)
        .filter(member -> member != null && !member.revoked() && !isWriter(record, member))
        .filter(member -> member.index() != address)
        .limit(MAX_COLLEAGUE_COUNT)
        .forEach(colleague -> sealStatus(record, colleague, facts, grant));
  }

  private byte[] readGrant(InboxRecord record) {
    Onward field =
        record.facts().listSubjects(Fact.ONWARD_FROM).isEmpty()
            ? null
            : onward.findOnwardField(record);
    return field == null ? new byte[0] : field.grant();
  }

  /** {@code grant} is empty, or names the referral that the note of {@code record} passes on. */
  private void sealStatus(InboxRecord record, Member recipient, Facts facts, byte[] grant) {
    Key key = new Key(record.requireNote().messageId(), recipient.index());
    List<Long> statementIds = facts.listSubjects(Fact.STATUS);
    int selfIndex = membership.getSelf().index();
    if (recipient.index() == selfIndex) {
      if (receiver.mergeStatus(key.messageId, selfIndex, facts, OnwardGrant.decode(grant))
          == StatusReceiver.Result.CONFIRMED) {
        recordDelivery(key.messageId, selfIndex, statementIds);
      }
      return;
    }
    long incarnation =
        Math.max(
            recipient.index() == record.stream().sender() ? record.stream().senderIncarnation() : 0,
            incarnations.getIncarnation(recipient));
    StreamId stream =
        new StreamId(selfIndex, kernel.getIncarnation(), recipient.index(), incarnation);
    if (incarnations.findUndeliverableReason(stream) != null) {
      return;
    }
    byte[] encoded = NoteEnvelope.encodeStatus(key.messageId, facts.encode());
    byte[] envelope = grant.length == 0 ? encoded : NoteEnvelope.addGrant(encoded, grant);
    SealedNote sealed = cipher.sealAlone(createHeader(stream), recipient, envelope);
    SealedStatus subsumed = statusesByKey.remove(key);
    if (subsumed != null) {
      statusesByHash.remove(subsumed.hash);
    }
    // An erased record stores no instructions, so only the earlier status may have some of them.
    outbox
        .getStatusSupport()
        .replaceCopy(subsumed == null || record.erased() ? null : subsumed.hash, sealed);
    SealedStatus status =
        new SealedStatus(
            key.messageId,
            key.recipient,
            kernel.getClock().getAgeMicros(),
            sealed.hash(),
            statementIds);
    indexStatus(status);
    kernel.getTransaction().put(TABLE, key.encode(), status.encode());
  }

  static NoteHeader createHeader(StreamId stream) {
    return new NoteHeader(
        stream,
        Epochs.NONE,
        0,
        0,
        Priority.ROUTINE,
        (int) (TTL_MICROS / Micros.SECOND),
        ExpiryBounds.NONE,
        HeaderExtension.ofStatus());
  }

  private void recordReceipt(ReceiptHash hash) {
    SealedStatus status = statusesByHash.get(hash);
    if (status != null) {
      recordDelivery(status.messageId, status.recipient, status.statementIds);
    }
  }

  /** A colleague's receipt counts only once the handset that sent the note is withdrawn. */
  private void recordDelivery(long messageId, int recipient, List<Long> statementIds) {
    InboxRecord record = editor.findRecord(messageId);
    Member sender = record == null ? null : membership.findMember(record.stream().sender());
    if (record == null
        || sender == null
        || sender.index() == recipient
        || sender.revoked()
        || !isWriter(record, sender)) {
      editor.recordDelivery(messageId, statementIds);
    }
  }

  private void indexStatus(SealedStatus status) {
    statusesByKey.put(status.getKey(), status);
    statusesByHash.put(status.hash, status);
  }

  private boolean isExpired(SealedStatus status) {
    return kernel.getClock().getAgeMicros() - status.savedMicros > TTL_MICROS;
  }
}
