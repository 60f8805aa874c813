package org.vikela.core.message.exchange;

import static org.vikela.core.message.note.SealedNote.HEADER_OFFSET;
import static org.vikela.core.message.note.SealedNote.KEY_OFFSET;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.note.IdPrefix;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Encodes the notes of one direction of a session. A note omits an encapsulated key that the peer
 * has, and a bit mask selects the header bytes that differ from the previous note's.
 */
final class NoteDeltaCodec {
  private static final int TAIL_OFFSET = HEADER_OFFSET + Short.SIZE;

  /** The key's tag, and two more bytes that reveal a collision of tags. */
  private static final int REFERENCE_BYTES = 5;

  /** The key bytes that are sent: for the previous note's key, a cached one, and a new one. */
  private static final List<Integer> KEY_LENGTHS =
      List.of(0, REFERENCE_BYTES, PublicKeys.KEY_BYTES);

  private final KeyCache keys;
  private byte[] previous = new byte[TAIL_OFFSET];
  private byte @Nullable [] previousKey;

  /** Whether {@link #previousKey} was sent as a reference, which the peer may not have resolved. */
  private boolean previousKeyReferenced;

  NoteDeltaCodec(KeyCache keys) {
    this.keys = keys;
  }

  void writeNote(ByteWriter writer, SealedNote note, boolean peerHasKey) {
    byte[] bytes = note.bytes();
    byte[] key = note.getKey();
    int keyLength = peerHasKey ? REFERENCE_BYTES : key.length;
    if (Arrays.equals(key, previousKey) && (peerHasKey || !previousKeyReferenced)) {
      keyLength = 0;
    } else {
      previousKeyReferenced = peerHasKey;
    }
    writer.writeVarint(
        (long) (bytes.length - TAIL_OFFSET) * KEY_LENGTHS.size() + KEY_LENGTHS.indexOf(keyLength));
    writer.writeRaw(bytes, 0, KEY_OFFSET + keyLength);
    ByteWriter changed = new ByteWriter(Short.SIZE);
    int mask = 0;
    for (int index = HEADER_OFFSET; index < TAIL_OFFSET; index++) {
      if (bytes[index] != previous[index]) {
        mask |= 1 << (index - HEADER_OFFSET);
        changed.writeByte(bytes[index]);
      }
    }
    writer.writeFixed(mask, Short.BYTES).writeRaw(changed.toByteArray());
    writer.writeRaw(bytes, TAIL_OFFSET, bytes.length - TAIL_OFFSET);
    previousKey = key;
    previous = bytes;
  }

  /** Returns null if the note refers to a key that this device lacks. */
  @Nullable SealedNote readNote(ByteReader reader) {
    int code = reader.readBounded(reader.getRemainingBytes() * KEY_LENGTHS.size());
    byte[] note = new byte[TAIL_OFFSET + code / KEY_LENGTHS.size()];
    System.arraycopy(reader.readRaw(KEY_OFFSET), 0, note, 0, KEY_OFFSET);
    int keyLength = KEY_LENGTHS.get(code % KEY_LENGTHS.size());
    byte[] key = resolveKey(reader.readRaw(keyLength));
    long mask = reader.readFixed(Short.BYTES);
    for (int index = HEADER_OFFSET; index < TAIL_OFFSET; index++, mask >>>= 1) {
      note[index] = (mask & 1) == 0 ? previous[index] : (byte) reader.readByte();
    }
    reader.readInto(note, TAIL_OFFSET);
    previous = note;
    previousKey = key;
    if (key == null) {
      return null;
    }
    if (keyLength > 0) {
      keys.addKey(key);
    }
    System.arraycopy(key, 0, note, KEY_OFFSET, key.length);
    return SealedNote.decode(note);
  }

  private byte @Nullable [] resolveKey(byte[] sent) {
    if (sent.length != REFERENCE_BYTES) {
      return sent.length == 0 ? previousKey : sent;
    }
    byte[] cached = keys.findKey(IdPrefix.readKeyTag(sent));
    return cached != null && Arrays.equals(Arrays.copyOf(cached, sent.length), sent)
        ? cached
        : null;
  }
}
