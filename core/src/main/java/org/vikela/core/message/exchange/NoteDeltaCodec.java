package org.vikela.core.message.exchange;

import static org.vikela.core.message.note.SealedNote.KEY_OFFSET;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.note.IdPrefix;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Encodes the notes of one direction of a session, without the keys that the peer has. */
final class NoteDeltaCodec {

  /** The key's tag, and two more bytes that reveal a collision of tags. */
  private static final int REFERENCE_BYTES = 5;

  /** The key bytes that are sent: for the previous note's key, a cached one, and a new one. */
  private static final List<Integer> KEY_LENGTHS =
      List.of(0, REFERENCE_BYTES, PublicKeys.KEY_BYTES);

  private final KeyCache keys;
  private final HeaderDeltaCodec headers = new HeaderDeltaCodec();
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
    int ciphertextBytes = bytes.length - note.associatedBytes();
    writer.writeVarint(
        (long) ciphertextBytes * KEY_LENGTHS.size() + KEY_LENGTHS.indexOf(keyLength));
    writer.writeRaw(bytes, 0, KEY_OFFSET + keyLength);
    headers.writeHeader(writer, note.header());
    writer.writeRaw(bytes, note.associatedBytes(), ciphertextBytes);
    previousKey = key;
  }

  /** Returns null if the note refers to a key that this device lacks. */
  @Nullable SealedNote readNote(ByteReader reader) {
    int code = reader.readBounded(reader.getRemainingBytes() * KEY_LENGTHS.size());
    byte[] digest = reader.readRaw(KEY_OFFSET);
    int keyLength = KEY_LENGTHS.get(code % KEY_LENGTHS.size());
    byte[] key = resolveKey(reader.readRaw(keyLength));
    NoteHeader header = headers.readHeader(reader);
    ByteReader ciphertext = reader.readSlice(code / KEY_LENGTHS.size());
    previousKey = key;
    if (key == null) {
      return null;
    }
    if (keyLength > 0) {
      keys.addKey(key);
    }
    return SealedNote.assemble(digest, key, header, ciphertext);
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
