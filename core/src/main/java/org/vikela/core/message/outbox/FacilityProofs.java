package org.vikela.core.message.outbox;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.FacilityFields;
import org.vikela.core.message.note.HeldPosition;
import org.vikela.core.message.note.Holding;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.Predecessors;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.ReceiptedPosition;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What a header states about its predecessors' receipts. A member of a facility skips those, and a
 * device that lacks one fences itself.
 */
record FacilityProofs(Transaction transaction, Membership membership) {
  private static final int RECEIPTED_ROW = 0;
  private static final int LAST_NOTE_ROW = 1;
  private static final int PERSONAL_ROW = 2;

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
    new ExpiredPositions(transaction, facility).removeNote(header);
  }

  /** Records the receipt with {@code hash}, if it is of a personal {@code note}'s latest form. */
  void recordPersonalReceipt(SentNote note, ReceiptHash hash) {
    NoteHeader header = note.header();
    int destination = header.stream().destination();
    if (!hash.equals(note.hash()) || membership.findFacility(destination) != null) {
      return;
    }
    ReceiptedPosition last = findPersonalReceipt(destination);
    if (last == null
        || last.source().stream().destinationIncarnation()
            != header.stream().destinationIncarnation()
        || SendOrder.of(header).isAfter(last.getOrder())) {
      ByteWriter row = header.stream().write(new ByteWriter());
      saveRow(
          destination,
          PERSONAL_ROW,
          row.writeVarint(header.getSource().epoch()).writeVarint(header.sequence()));
    }
  }

  /**
   * Records the disks that a receipt of the facility's {@code note} names.
   *
   * @param wasCovered whether an earlier receipt of the same holder has covered the note
   */
  void recordHolding(SentNote note, Holding holding, CopyBuffer buffer, boolean wasCovered) {
    Copy copy = buffer.findCopy(note.hash().messageId());
    new HeldPositions(transaction, membership, note.header().stream().destination())
        .recordHolding(
            note.header(),
            holding,
            () -> copy == null ? List.of() : HeldPosition.listIn(buffer.readHeader(copy)),
            wasCovered);
  }

  /** Records that any note has expired with no receipt. */
  void recordExpiry(NoteHeader header) {
    int destination = header.stream().destination();
    if (membership.findFacility(destination) != null) {
      new ExpiredPositions(transaction, destination).addNote(header);
    }
  }

  private @Nullable ReceiptedPosition findPersonalReceipt(int destination) {
    byte[] row =
        transaction.get(MessageTables.FACILITY_OUTBOUND, encodeKey(destination, PERSONAL_ROW));
    if (row == null) {
      return null;
    }
    ByteReader reader = new ByteReader(row);
    return new ReceiptedPosition(
        new EpochStream(StreamId.read(reader), reader.readVarint()), reader.readVarint());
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

  /** Adds to a complete {@code header} what the sender knows about its predecessors. */
  NoteHeader addProofs(NoteHeader header) {
    int destination = header.stream().destination();
    if (membership.findFacility(destination) == null) {
      ReceiptedPosition position = findPersonalReceipt(destination);
      return position == null ? header : position.addToHeader(header);
    }
    SendOrder previous = SendOrder.NONE;
    for (Predecessors range : header.listPredecessors()) {
      if (range.firstSequence() <= range.lastSequence()) {
        previous = SendOrder.of(range.source().stream(), range.lastSequence());
      }
    }
    SendOrder receipted = findReceipted(destination);
    NoteHeader listed = OutboundStream.load(transaction, destination).addOmittedEpochs(header);
    return new HeldPositions(transaction, membership, destination)
        .addToHeader(
            FacilityFields.addProofs(
                new ExpiredPositions(transaction, destination).addToHeader(listed),
                receipted,
                previous.isAfter(receipted) ? findSealedId(destination, previous) : null));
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

  static byte[] encodeKey(int facility, int rowCode) {
    return new ByteWriter().writeVarint(facility).writeByte(rowCode).toByteArray();
  }
}
