package org.vikela.core.message.note;

import java.util.Arrays;
import org.vikela.core.compression.TextCodec;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The form in which an envelope is encrypted if it ends in text, as it does when its body is text.
 * It exists only inside the ciphertext: signatures, the inbox and members' copies have the envelope
 * itself, so a stored note needs no dictionary and any release can read it.
 *
 * <p>The encoding is {@link #MARKER}, the length-prefixed bytes before the text, the
 * length-prefixed signature field, the text's length, its {@link TextCodec} code, and zeros.
 */
public final class CompressedEnvelope {
  /**
   * Whether a device whose roster entry does not state it tells senders that it reads this form.
   * This is no setting: a device accepts it only if its {@code PolicySet} lists it, as those of
   * test networks do, whose notes must keep their size.
   */
  public static final Parameter NOTICES =
      Parameter.createSwitch("message.compression_notices", true);

  /** Shorter text would not pay for the fields and the padding. */
  private static final int MIN_TEXT_BYTES = 64;

  /**
   * Release 0.5.0 reads this as the length of a string that exceeds the note. It then ignores the
   * note, and issues no receipt.
   */
  private static final byte[] MARKER = new ByteWriter().writeVarint(1 << 20).toByteArray();

  private static final int MIN_PADDING_STEP_BYTES = 32;

  private CompressedEnvelope() {}

  /** Returns whether {@code bytes} end in enough text. Random bytes cost about nine reads. */
  public static boolean endsInText(byte[] bytes) {
    return countTextBytes(bytes, bytes.length, MIN_TEXT_BYTES) == MIN_TEXT_BYTES;
  }

  /**
   * Returns the compressed form of {@code content} if that is shorter, and else {@code content}.
   *
   * @param envelopeBytes the size of {@code content} without its signature field
   */
  static byte[] compress(byte[] content, int envelopeBytes) {
    int textStart = envelopeBytes - countTextBytes(content, envelopeBytes, envelopeBytes);
    byte[] form =
        new ByteWriter()
            .writeRaw(MARKER)
            .writeBytes(Arrays.copyOf(content, textStart))
            .writeBytes(Arrays.copyOfRange(content, envelopeBytes, content.length))
            .writeVarint(envelopeBytes - textStart)
            .writeRaw(TextCodec.compress(Arrays.copyOfRange(content, textStart, envelopeBytes)))
            .toByteArray();
    int paddedBytes = computePaddedSize(form.length);
    return paddedBytes < content.length ? Arrays.copyOf(form, paddedBytes) : content;
  }

  /** Reverses {@link #compress}. The result is no larger than an uncompressed note may be. */
  static byte[] decompress(byte[] form) {
    if (!Arrays.equals(Arrays.copyOf(form, MARKER.length), MARKER)) {
      return form;
    }
    ByteReader reader = new ByteReader(form);
    reader.skipBytes(MARKER.length);
    byte[] head = reader.readRaw(reader.readBounded(NoteEnvelope.MAX_BYTES));
    byte[] signature = reader.readRaw(reader.readBounded(NoteSignature.FIELD_BYTES));
    int textBytes = reader.readBounded(NoteEnvelope.MAX_BYTES - head.length);
    return new ByteWriter(head.length + textBytes + signature.length)
        .writeRaw(head)
        .writeRaw(TextCodec.decompress(reader, textBytes))
        .writeRaw(signature)
        .toByteArray();
  }

  /** Keeps five significant bits, since a compressed size depends on the answers. */
  private static int computePaddedSize(int size) {
    int step = Math.max(MIN_PADDING_STEP_BYTES, Integer.highestOneBit(size) >> 4);
    return (size + step - 1) / step * step;
  }

  /** Counts up to {@code limit} bytes before {@code end}, back to a control character. */
  private static int countTextBytes(byte[] bytes, int end, int limit) {
    int count = 0;
    while (count < Math.min(end, limit) && isText(bytes[end - count - 1] & 0xff)) {
      count++;
    }
    return count;
  }

  private static boolean isText(int value) {
    return value >= ' ' || value == '\n' || value == '\r' || value == '\t';
  }
}
