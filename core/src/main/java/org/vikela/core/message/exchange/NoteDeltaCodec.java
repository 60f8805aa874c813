package org.vikela.core.message.exchange;

import static org.vikela.core.message.note.SealedNote.KEY_OFFSET;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.note.IdPrefix;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Encodes or decodes the notes of one direction of a session, without keys that the peer has.
 *
 * <ol>
 *   <li>A varint of {@code 2 * (3 * ciphertextBytes + k)}, plus 1 if the giver's copy is urgent
 *   <li>The receipt's digest and, for k = 0, 1 or 2, the first 1, 5 or 32 bytes of the key. Five
 *       bytes name a key in the peer's {@link KeyCache}.
 *   <li>The header, as {@link HeaderDeltaCodec} writes it
 *   <li>The ciphertext, with its tag
 * </ol>
 */
final class NoteDeltaCodec {
  /** The key's first byte, which selects one of the keys that this session has carried. */
  private static final int SLOT_BYTES = 1;

  /** The key's tag, and two more bytes that reveal a collision of tags. */
  private static final int REFERENCE_BYTES = 5;

  private static final List<Integer> KEY_LENGTHS =
      List.of(SLOT_BYTES, REFERENCE_BYTES, PublicKeys.KEY_BYTES);

  /** A note, and whether its copy is urgent at the giver. */
  record Entry(SealedNote note, boolean urgent) {}

  private final HeaderDeltaCodec headers = new HeaderDeltaCodec();
  private final Map<Byte, byte[]> keysByFirstByte = new HashMap<>();

  void writeNote(ByteWriter writer, Entry entry, boolean peerHasKey) {
    SealedNote note = entry.note();
    byte[] key = note.getKey();
    int keyLength = peerHasKey ? REFERENCE_BYTES : key.length;
    if (Arrays.equals(key, keysByFirstByte.put(key[0], key))) {
      keyLength = SLOT_BYTES;
    }
    int ciphertextBytes = note.bytes().length - note.associatedBytes();
    long sizes = (long) ciphertextBytes * KEY_LENGTHS.size() + KEY_LENGTHS.indexOf(keyLength);
    writer.writeVarint(2 * sizes + (entry.urgent() ? 1 : 0));
    writer.writeRaw(note.bytes(), 0, KEY_OFFSET + keyLength);
    headers.writeHeader(writer, note.header());
    writer.writeRaw(note.bytes(), note.associatedBytes(), ciphertextBytes);
  }

  /** Makes later notes carry their keys again, as the peer could not resolve a reference. */
  void forgetKeys() {
    keysByFirstByte.clear();
  }

  /** Returns null if the note refers to a key that this device lacks. */
  @Nullable Entry readNote(ByteReader reader, KeyCache cache) {
    int code = reader.readBounded(2 * reader.getRemainingBytes() * KEY_LENGTHS.size());
    int sizes = code >>> 1;
    byte[] digest = reader.readRaw(KEY_OFFSET);
    byte[] sent = reader.readRaw(KEY_LENGTHS.get(sizes % KEY_LENGTHS.size()));
    NoteHeader header = headers.readHeader(reader);
    ByteReader ciphertext = reader.readSlice(sizes / KEY_LENGTHS.size());
    byte[] key = resolveKey(sent, cache);
    if (key == null) {
      keysByFirstByte.remove(sent[0]);
      return null;
    } else if (sent.length != SLOT_BYTES) {
      keysByFirstByte.put(sent[0], key);
      cache.addKey(key);
    }
    return new Entry(SealedNote.assemble(digest, key, header, ciphertext), (code & 1) != 0);
  }

  private byte @Nullable [] resolveKey(byte[] sent, KeyCache cache) {
    if (sent.length != REFERENCE_BYTES) {
      return sent.length == SLOT_BYTES ? keysByFirstByte.get(sent[0]) : sent;
    }
    byte[] cached = cache.findKey(IdPrefix.readKeyTag(sent));
    return cached != null && Arrays.equals(Arrays.copyOf(cached, sent.length), sent)
        ? cached
        : null;
  }
}
