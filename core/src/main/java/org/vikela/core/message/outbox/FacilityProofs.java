package org.vikela.core.message.outbox;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.FacilityFields;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.Predecessors;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** What the header of a note to a facility states, so that a member can skip its predecessors. */
record FacilityProofs(Transaction transaction, Membership membership) {
  private static final int RECEIPTED_ROW = 0;
  private static final int LAST_NOTE_ROW = 1;

  /** Returns the last note to {@code facility} that has a receipt. */
  SendOrder findReceipted(int facility) {
    byte[] row =
        transaction.get(MessageTables.FACILITY_OUTBOUND, encodeKey(facility, RECEIPTED_ROW));
    return row == null ? SendOrder.NONE : SendOrder.read(new ByteReader(row));
  }

  /** Records the first receipt of the note to a facility with {@code header}. */
  void recordReceipt(NoteHeader header) {
    int facility = header.stream().destination();
    SendOrder order = SendOrder.of(header);
    if (order.isAfter(findReceipted(facility))) {
      saveRow(facility, RECEIPTED_ROW, order.write(new ByteWriter()));
    }
  }

  /** Records any new note, whose receipt the next one may name. */
  void recordNote(SealedNote sealed) {
    int destination = sealed.header().stream().destination();
    if (membership.findFacility(destination) != null) {
      saveRow(
          destination,
          LAST_NOTE_ROW,
          SendOrder.of(sealed.header()).write(new ByteWriter()).writeLong(sealed.getMessageId()));
    }
  }

  /**
   * Adds to a complete {@code header}, if it is for a facility, what lets a member skip
   * predecessors.
   */
  NoteHeader addProofs(NoteHeader header) {
    int destination = header.stream().destination();
    if (membership.findFacility(destination) == null) {
      return header;
    }
    SendOrder previous = SendOrder.NONE;
    for (Predecessors range : header.listPredecessors()) {
      if (range.firstSequence() <= range.lastSequence()) {
        previous = SendOrder.of(range.source().stream(), range.lastSequence());
      }
    }
    SendOrder receipted = findReceipted(destination);
    return FacilityFields.addProofs(
        OutboundStream.load(transaction, destination).addOmittedEpochs(header),
        receipted,
        previous.isAfter(receipted) ? findSealedId(destination, previous) : null);
  }

  /** Adds the proofs of the {@code cancelled} note to the header of its {@code placeholder}. */
  NoteHeader copyProofs(NoteHeader cancelled, NoteHeader placeholder) {
    int destination = cancelled.stream().destination();
    return membership.findFacility(destination) == null
        ? placeholder
        : FacilityFields.addProofs(
            placeholder,
            findReceipted(destination),
            FacilityFields.readFrom(cancelled).predecessorId());
  }

  /**
   * Makes the note after {@code lastSequence} name the predecessor of the {@code cancelled} note.
   */
  void restorePredecessor(NoteHeader cancelled, long lastSequence) {
    Long predecessorId = FacilityFields.readFrom(cancelled).predecessorId();
    if (predecessorId != null) {
      saveRow(
          cancelled.stream().destination(),
          LAST_NOTE_ROW,
          SendOrder.of(cancelled.stream(), lastSequence)
              .write(new ByteWriter())
              .writeLong(predecessorId));
    }
  }

  private @Nullable Long findSealedId(int facility, SendOrder order) {
    byte[] row =
        transaction.get(MessageTables.FACILITY_OUTBOUND, encodeKey(facility, LAST_NOTE_ROW));
    ByteReader reader = row == null ? null : new ByteReader(row);
    return reader != null && SendOrder.read(reader).equals(order) ? reader.readLong() : null;
  }

  private void saveRow(int facility, int rowCode, ByteWriter row) {
    transaction.put(
        MessageTables.FACILITY_OUTBOUND, encodeKey(facility, rowCode), row.toByteArray());
  }

  private static byte[] encodeKey(int facility, int rowCode) {
    return new ByteWriter().writeVarint(facility).writeByte(rowCode).toByteArray();
  }
}
