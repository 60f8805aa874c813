package org.vikela.core.file.model;

import java.util.Comparator;
import java.util.Locale;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** The SHA-256 hash of a file's stored content, as four big-endian words. */
public record FileId(long word0, long word1, long word2, long word3) implements Comparable<FileId> {
  public static final int BYTES = 32;

  private static final int HEX_RADIX = 16;
  private static final int DIGITS_PER_WORD = 16;
  private static final Comparator<FileId> ORDER =
      Comparator.comparingLong(FileId::word0)
          .thenComparingLong(FileId::word1)
          .thenComparingLong(FileId::word2)
          .thenComparingLong(FileId::word3);

  public static FileId fromBytes(byte[] sha256) {
    return read(new ByteReader(sha256));
  }

  public static FileId read(ByteReader reader) {
    return new FileId(reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
  }

  /** Parses 64 hexadecimal digits of either case, or throws a {@link MalformedDataException}. */
  public static FileId parseHex(String text) {
    if (!text.matches("[0-9a-fA-F]{64}")) {
      throw new MalformedDataException("sha256 must be 64 hexadecimal digits");
    }
    return new FileId(
        parseWord(text, 0), parseWord(text, 1), parseWord(text, 2), parseWord(text, 3));
  }

  public ByteWriter write(ByteWriter writer) {
    return writer.writeLong(word0).writeLong(word1).writeLong(word2).writeLong(word3);
  }

  public byte[] toBytes() {
    return write(new ByteWriter(BYTES)).toByteArray();
  }

  /** Returns 64 lowercase hexadecimal digits. */
  public String toHex() {
    return String.format(Locale.ROOT, "%016x%016x%016x%016x", word0, word1, word2, word3);
  }

  @Override
  public int compareTo(FileId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return toHex();
  }

  private static long parseWord(String text, int wordIndex) {
    int start = wordIndex * DIGITS_PER_WORD;
    return Long.parseUnsignedLong(text.substring(start, start + DIGITS_PER_WORD), HEX_RADIX);
  }
}
