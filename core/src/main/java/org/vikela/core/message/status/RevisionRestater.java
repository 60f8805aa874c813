package org.vikela.core.message.status;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.Revision;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.outbox.Outbox;
import org.vikela.core.message.outbox.RevisedNotes;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Tells a destination again which notes are retracted or corrected, once it may have lost the notes
 * that said so. A <i>restatement</i> travels as a status, and marks those notes with no entry of
 * its own, so it repeats nothing at a disk that has kept them
 * (journal/bugs/restore-loses-retraction.md).
 */
public final class RevisionRestater {
  private static final int MAX_REVISION_COUNT = 512;
  private static final long FULL_DISK_RETRY_MICROS = Micros.HOUR;

  /** A key is a sealed id, and a row its {@link Restatement}. */
  private static final Table TABLE = new Table(1067, "restated_revisions");

  /**
   * What was sealed for one disk.
   *
   * @param remainingCount how often it is sent again after {@code dueMicros}; 0 after its receipt
   */
  private record Restatement(
      ReceiptHash hash,
      int recipient,
      long incarnation,
      long dueMicros,
      int remainingCount,
      List<Revision> revisions) {
    static Restatement decode(byte[] row) {
      ByteReader reader = new ByteReader(row);
      return new Restatement(
          ReceiptHash.read(reader),
          reader.readBounded(Member.MAX_VERSION),
          reader.readVarint(),
          reader.readVarint(),
          reader.readBounded(StatusRepeater.MAX_REPEAT_COUNT),
          Revision.readAll(reader));
    }

    byte[] encode() {
      ByteWriter row = hash.write(new ByteWriter()).writeVarint(recipient).writeVarint(incarnation);
      row.writeVarint(dueMicros).writeVarint(remainingCount);
      return row.writeRaw(Revision.encodeAll(revisions)).toByteArray();
    }

    byte[] encodeKey() {
      return new ByteWriter().writeLong(hash.messageId()).toByteArray();
    }
  }

  private final Kernel kernel;
  private final Membership membership;
  private final Incarnations incarnations;
  private final Outbox outbox;
  private final RevisedNotes revised;
  private final NoteCipher cipher;
  private final Timers.Timer checkTimer;
  private final Timers.Timer repeatTimer;
  private final Map<Long, Restatement> restatementsById = new TreeMap<>();
  private final Set<Integer> changedDestinations = new TreeSet<>();

  public RevisionRestater(
      Kernel kernel, Membership membership, Incarnations incarnations, Outbox outbox) {
    this.kernel = kernel;
    this.membership = membership;
    this.incarnations = incarnations;
    this.outbox = outbox;
    revised = outbox.getRevisedNotes();
    cipher = new NoteCipher(kernel, membership);
    checkTimer = kernel.getTimers().createTimer(this::checkDestinations);
    repeatTimer = kernel.getTimers().createTimer(this::repeatExpired);
    kernel.getTransaction().getCommitted().scan(TABLE, (key, row) -> loadRow(row));
    scheduleRepeat();
    revised.getDestinations().forEach(this::scheduleCheck);
    membership.addListener(member -> onDeviceChanged(member.index()));
    outbox.getStatusSupport().addReceiptListener((hash, holder) -> recordReceipt(hash));
    outbox.getLog().addStateListener((messageId, state) -> onStateChanged(messageId));
  }

  /** Call this when a fence or a roster entry of {@code index} becomes known. */
  public void onDeviceChanged(int index) {
    if (!revised.getDestinations().isEmpty()) {
      scheduleCheck(index);
      membership.listFacilities(index).forEach(facility -> scheduleCheck(facility.index()));
    }
  }

  /** A revision's receipt can arrive after the news that its holder is lost. */
  private void onStateChanged(long messageId) {
    OutboxEntry entry =
        revised.getDestinations().isEmpty() ? null : outbox.getLog().findEntry(messageId);
    if (entry != null && revised.isRevising(entry)) {
      scheduleCheck(entry.destination().index());
    }
  }

  private void scheduleCheck(int destination) {
    if (revised.getDestinations().contains(destination)) {
      changedDestinations.add(destination);
      checkTimer.scheduleAfter(0);
    }
  }

  private void checkDestinations() {
    if (!kernel.hasSpareSpace()) {
      checkTimer.scheduleAfter(FULL_DISK_RETRY_MICROS);
      return;
    }
    for (int destination : changedDestinations) {
      List<Revision> lost = revised.listLostRevisions(destination);
      if (!lost.isEmpty()) {
        membership.listRecipients(destination).forEach(index -> restateRevisions(lost, index));
      }
    }
    changedDestinations.clear();
    scheduleRepeat();
  }

  /** Seals those of {@code lost} that the present disk of {@code recipient} was not sent. */
  private void restateRevisions(List<Revision> lost, int recipient) {
    Set<Revision> sent = new HashSet<>();
    for (Restatement earlier : new ArrayList<>(restatementsById.values())) {
      if (earlier.recipient == recipient && isForPresentDisk(earlier)) {
        sent.addAll(earlier.revisions);
      } else if (earlier.recipient == recipient) {
        deleteRestatement(earlier);
      }
    }
    List<Revision> unsent = new ArrayList<>(lost);
    unsent.removeAll(sent);
    for (int start = 0; start < unsent.size(); start += MAX_REVISION_COUNT) {
      int end = Math.min(unsent.size(), start + MAX_REVISION_COUNT);
      sealRestatement(
          recipient, new ArrayList<>(unsent.subList(start, end)), StatusRepeater.MAX_REPEAT_COUNT);
    }
  }

  private void sealRestatement(int index, List<Revision> revisions, int remainingCount) {
    Member recipient = membership.findMember(index);
    int selfIndex = membership.getSelf().index();
    if (recipient == null || index == selfIndex) {
      return;
    }
    long incarnation = incarnations.getIncarnation(recipient);
    StreamId stream = new StreamId(selfIndex, kernel.getIncarnation(), index, incarnation);
    if (incarnations.findUndeliverableReason(stream) != null) {
      return;
    }
    SealedNote sealed =
        cipher.sealAlone(
            StatusSender.createHeader(stream),
            recipient,
            NoteEnvelope.encodeRestatement(Revision.encodeAll(revisions)));
    outbox.getStatusSupport().replaceCopy(null, sealed);
    long dueMicros = kernel.getClock().getAgeMicros() + StatusSender.TTL_MICROS;
    saveRestatement(
        new Restatement(sealed.hash(), index, incarnation, dueMicros, remainingCount, revisions));
  }

  private void repeatExpired() {
    if (!kernel.hasSpareSpace()) {
      repeatTimer.scheduleAfter(FULL_DISK_RETRY_MICROS);
      return;
    }
    for (Restatement sent : new ArrayList<>(restatementsById.values())) {
      if (sent.remainingCount > 0 && sent.dueMicros <= kernel.getClock().getAgeMicros()) {
        deleteRestatement(sent);
        sealRestatement(sent.recipient, sent.revisions, sent.remainingCount - 1);
      }
    }
    scheduleRepeat();
  }

  private void scheduleRepeat() {
    restatementsById.values().stream()
        .filter(sent -> sent.remainingCount > 0)
        .mapToLong(Restatement::dueMicros)
        .min()
        .ifPresent(repeatTimer::scheduleAtAge);
  }

  private void recordReceipt(ReceiptHash hash) {
    Restatement sent = restatementsById.get(hash.messageId());
    if (sent != null && sent.hash.equals(hash) && sent.remainingCount > 0) {
      saveRestatement(
          new Restatement(hash, sent.recipient, sent.incarnation, 0, 0, sent.revisions));
    }
  }

  private boolean isForPresentDisk(Restatement sent) {
    Member recipient = membership.findMember(sent.recipient);
    return recipient != null && incarnations.getIncarnation(recipient) == sent.incarnation;
  }

  private void loadRow(byte[] row) {
    Restatement sent = Restatement.decode(row);
    restatementsById.put(sent.hash.messageId(), sent);
  }

  private void saveRestatement(Restatement sent) {
    restatementsById.put(sent.hash.messageId(), sent);
    kernel.getTransaction().put(TABLE, sent.encodeKey(), sent.encode());
  }

  private void deleteRestatement(Restatement sent) {
    restatementsById.remove(sent.hash.messageId());
    kernel.getTransaction().delete(TABLE, sent.encodeKey());
  }
}
