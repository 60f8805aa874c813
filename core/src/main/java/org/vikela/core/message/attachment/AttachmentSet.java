package org.vikela.core.message.attachment;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.message.note.Fragment;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** The stored state of the attachments of one sent or received note, without their content. */
final class AttachmentSet {
  /** The destination of a set that was rebuilt after damage. */
  static final int UNKNOWN_DESTINATION = Member.MAX_VERSION;

  static final int KEY_BYTES = Integer.BYTES + Long.BYTES;

  private static final int DESTINATION_TAG = 1;
  private static final int STAMP_TAG = 2;
  private static final int REMAINING_TAG = 3;
  private static final int LINKED_TAG = 4;
  private static final int ERASED_TAG = 5;
  private static final int UNDELIVERABLE_TAG = 6;
  private static final int SLOT_TAG = 7;
  private static final int SHARED_COPY_TAG = 8;
  private static final int ARRIVED_TAG = 9;
  private static final int REQUESTED_INCARNATION_TAG = 10;
  private static final int ERASED_COMPLETE_TAG = 11;

  /** Tags 12 and 14 are retired. */
  private static final int TEXT_REPLICATED_TAG = 13;

  final int sender;
  final long messageId;
  final NavigableMap<Integer, Slot> slots = new TreeMap<>();

  /** For a shared reply: its facility, until this device gets a part of it as its destination. */
  int destination;

  /** Whether the note is in the inbox or outbox. */
  boolean linked;

  /** Whether the note was deleted, so that late fragments are dropped. */
  boolean erased;

  /** Whether only a reply's shared copy was {@link #erased}, so that the reply can still arrive. */
  boolean sharedCopy;

  /** The {@link #computeCompleteMask} of the slots that were {@link #erased}. */
  int erasedCompleteMask;

  boolean undeliverable;

  /** At the sender, whether the text's second receipt waits for those of the attachments. */
  boolean textReplicated;

  /** At the sender, the destination's incarnation in its latest {@link AttachmentRequest}, or 0. */
  long requestedIncarnation;

  /** The age clock when the latest fragment arrived. */
  long arrivedMicros;

  /** The note had {@link #remainingMicros} to live when the age clock read this. */
  private long stampMicros;

  private long remainingMicros;

  /** Creates an empty set for the note that {@code key} starts with. */
  AttachmentSet(byte[] key, int destination) {
    ByteReader reader = new ByteReader(key);
    sender = reader.readInt();
    messageId = reader.readLong();
    this.destination = destination;
  }

  static byte[] encodeKey(int sender, long messageId) {
    return new ByteWriter(KEY_BYTES).writeInt(sender).writeLong(messageId).toByteArray();
  }

  static AttachmentSet decode(byte[] key, byte[] row) {
    FieldReader fields = new FieldReader(row);
    AttachmentSet set =
        new AttachmentSet(key, fields.getBounded(DESTINATION_TAG, Member.MAX_VERSION));
    set.stampMicros = fields.getVarint(STAMP_TAG);
    set.remainingMicros = fields.getLong(REMAINING_TAG);
    set.arrivedMicros = fields.getVarint(ARRIVED_TAG, 0);
    set.requestedIncarnation = fields.getVarint(REQUESTED_INCARNATION_TAG, 0);
    set.erasedCompleteMask = (int) fields.getVarint(ERASED_COMPLETE_TAG, 0);
    set.textReplicated = fields.getBoolean(TEXT_REPLICATED_TAG);
    set.linked = fields.getBoolean(LINKED_TAG);
    set.erased = fields.getBoolean(ERASED_TAG);
    set.sharedCopy = fields.getBoolean(SHARED_COPY_TAG);
    set.undeliverable = fields.getBoolean(UNDELIVERABLE_TAG);
    fields.listFields(SLOT_TAG).stream()
        .map(Slot::decode)
        .forEach(slot -> set.slots.put(slot.position, slot));
    return set;
  }

  byte[] encode() {
    FieldWriter fields =
        new FieldWriter()
            .writeVarint(DESTINATION_TAG, destination)
            .writeVarint(STAMP_TAG, stampMicros)
            .writeLong(REMAINING_TAG, remainingMicros)
            .writeVarint(ARRIVED_TAG, arrivedMicros)
            .writeBoolean(TEXT_REPLICATED_TAG, textReplicated)
            .writeBoolean(LINKED_TAG, linked)
            .writeBoolean(ERASED_TAG, erased)
            .writeBoolean(SHARED_COPY_TAG, sharedCopy)
            .writeBoolean(UNDELIVERABLE_TAG, undeliverable);
    if (requestedIncarnation != 0) {
      fields.writeVarint(REQUESTED_INCARNATION_TAG, requestedIncarnation);
    }
    if (erasedCompleteMask != 0) {
      fields.writeVarint(ERASED_COMPLETE_TAG, Integer.toUnsignedLong(erasedCompleteMask));
    }
    slots.values().forEach(slot -> fields.writeFields(SLOT_TAG, slot.encode()));
    return fields.toByteArray();
  }

  byte[] getKey() {
    return encodeKey(sender, messageId);
  }

  byte[] encodeFragmentKey(int position, int index) {
    return new ByteWriter(KEY_BYTES + 2)
        .writeRaw(getKey())
        .writeByte(position)
        .writeByte(index)
        .toByteArray();
  }

  /** Returns the slot at the position of {@code fragment}, which describes it if it is new. */
  Slot ensureSlot(Fragment fragment) {
    return slots.computeIfAbsent(
        fragment.position(), position -> new Slot(position, fragment.descriptor()));
  }

  /** Returns a mask with the bit of each position whose attachment is whole. */
  int computeCompleteMask() {
    return slots.values().stream()
        .filter(Slot::isStored)
        .mapToInt(slot -> 1 << slot.position)
        .sum();
  }

  /** Returns whether the attachment at {@code position} is whole, or was at its erasure. */
  boolean wasWhole(int position) {
    return ((erasedCompleteMask | computeCompleteMask()) & (1 << position)) != 0;
  }

  void setRemainingMicros(DeviceClock clock, long micros) {
    stampMicros = clock.getAgeMicros();
    remainingMicros = micros;
  }

  /**
   * Returns an upper bound on the note's remaining lifetime, which is negative after its expiry.
   */
  long getRemainingMicros(DeviceClock clock) {
    return remainingMicros - clock.getAgeSince(stampMicros).minimumMicros();
  }

  /** Returns whether the sender has added, or will add, an attachment that has no slot yet. */
  boolean expectsMoreSlots() {
    return !slots.isEmpty()
        && (slots.lastKey() >= slots.size()
            || slots.lastEntry().getValue().descriptor.hasSuccessor());
  }
}
