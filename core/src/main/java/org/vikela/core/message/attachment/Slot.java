package org.vikela.core.message.attachment;

import java.util.BitSet;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.note.Fragment;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** One attachment of an {@link AttachmentSet}. Its bit sets hold fragment indexes. */
final class Slot {
  private static final int POSITION_TAG = 1;
  private static final int DESCRIPTOR_TAG = 2;
  private static final int STORED_TAG = 3;
  private static final int CONFIRMED_TAG = 4;
  private static final int DAMAGED_TAG = 5;
  private static final int REPLICATED_TAG = 6;

  /** Tag 8 is retired. */
  private static final int REJECTED_TAG = 7;

  final int position;
  final AttachmentDescriptor descriptor;

  /** The fragments whose plain text is on this device. */
  final BitSet stored = new BitSet();

  /**
   * At the sender, the fragments with a receipt. For a facility, the last needs a completion
   * receipt.
   */
  final BitSet confirmed = new BitSet();

  /** Whether stored fragments were lost, or were deleted for a wrong hash. */
  boolean damaged;

  /** At the sender, whether the attachment has a second receipt from its facility. */
  boolean replicated;

  /** At the destination, whether the attachment first arrived after its sender's revocation. */
  boolean rejected;

  Slot(int position, AttachmentDescriptor descriptor) {
    this.position = position;
    this.descriptor = descriptor;
  }

  static Slot decode(FieldReader fields) {
    Slot slot =
        new Slot(
            fields.getBounded(POSITION_TAG, Attachment.MAX_COUNT_PER_NOTE),
            AttachmentDescriptor.decode(fields.getFields(DESCRIPTOR_TAG)));
    slot.stored.or(BitSet.valueOf(fields.getBytes(STORED_TAG)));
    slot.confirmed.or(BitSet.valueOf(fields.getBytes(CONFIRMED_TAG)));
    slot.damaged = fields.getBoolean(DAMAGED_TAG);
    slot.replicated = fields.getBoolean(REPLICATED_TAG);
    slot.rejected = fields.getBoolean(REJECTED_TAG);
    return slot;
  }

  FieldWriter encode() {
    return new FieldWriter()
        .writeVarint(POSITION_TAG, position)
        .writeFields(DESCRIPTOR_TAG, descriptor.encode())
        .writeBytes(STORED_TAG, stored.toByteArray())
        .writeBytes(CONFIRMED_TAG, confirmed.toByteArray())
        .writeBoolean(DAMAGED_TAG, damaged)
        .writeBoolean(REPLICATED_TAG, replicated)
        .writeBoolean(REJECTED_TAG, rejected);
  }

  boolean isStored() {
    return stored.cardinality() == Fragment.countFragments(descriptor);
  }

  boolean isConfirmed() {
    return confirmed.cardinality() == Fragment.countFragments(descriptor);
  }

  int countBytes(BitSet indexes) {
    return indexes.stream().map(index -> Fragment.computeBytes(descriptor, index)).sum();
  }
}
