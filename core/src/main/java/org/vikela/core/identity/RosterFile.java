package org.vikela.core.identity;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The roster as a file. One signature covers it all, so opening costs one verification. Entries are
 * decoded on demand from the buffer, which a host may map instead of reading. Thread-safe.
 *
 * <p>The file is {@code VKRS}, the format byte, the programme's two public keys, then the content
 * and a signature of its SHA-256, both length-prefixed. The content is a header of tagged fields
 * and the entries, each length-prefixed. Any bytes after the signature are ignored.
 */
public final class RosterFile implements RosterLog {
  private static final int MAGIC = 0x564b5253;

  /** Format 1 has no header fields, and its entries have no length prefix. */
  private static final int FORMAT = 2;

  private static final int GROUP_KEY_TAG = 1;

  /** Exceeds the file's preamble, and any entry of format 1. */
  private static final int WINDOW_BYTES = 1_400;

  private final PublicKeys programKeys;
  private final ByteBuffer content;
  private final @Nullable GroupKey groupKey;
  private final int format;

  /** For each entry: its offset in {@link #content}, then its CRC-32 when the file was verified. */
  private final long[] locations;

  /** Verifies {@code file} against the programme key that it names. */
  public RosterFile(ByteBuffer file) {
    ByteBuffer input = file.duplicate();
    format = readValue(input, reader -> reader.readInt() == MAGIC ? reader.readByte() : 0);
    if (format < 1 || format > FORMAT) {
      throw new MalformedDataException("not a roster file of format version 1 to " + FORMAT);
    }
    programKeys = readValue(input, PublicKeys::read);
    content = readSection(input);
    MessageDigest digest = Hashes.createSha256();
    digest.update(content.duplicate());
    byte[] signature = readValue(input, ByteReader::readBytes);
    if (!programKeys.verify(getPurpose(format), digest.digest(), signature)) {
      throw new MalformedDataException("the roster file's signature does not match its content");
    }
    ByteBuffer rows = content.duplicate();
    FieldReader header = new FieldReader(format == 1 ? new byte[0] : copyBytes(readSection(rows)));
    groupKey = header.hasField(GROUP_KEY_TAG) ? new GroupKey(header.getBytes(GROUP_KEY_TAG)) : null;
    LongStream.Builder found = LongStream.builder();
    while (rows.hasRemaining()) {
      found.add(((long) rows.position() << Integer.SIZE) | computeChecksum(readEntry(rows)));
    }
    locations = found.build().toArray();
  }

  /** Returns the number of bytes up to the end of the signature, without verifying {@code file}. */
  public static int measureLength(ByteBuffer file) {
    ByteBuffer input = file.duplicate();
    readSlice(input, Integer.BYTES + Byte.BYTES + 2 * PublicKeys.KEY_BYTES);
    readSection(input);
    readSection(input);
    return file.remaining() - input.remaining();
  }

  /** Verifies and indexes {@code file}. */
  public static Roster decode(byte[] file) {
    return new Roster(new RosterFile(ByteBuffer.wrap(file)));
  }

  @Override
  public PublicKeys getProgramKeys() {
    return programKeys;
  }

  @Override
  public @Nullable GroupKey findGroupKey() {
    return groupKey;
  }

  @Override
  public int getVersion() {
    return locations.length;
  }

  @Override
  public RosterEntry getEntry(int version) {
    long location = locations[version - 1];
    ByteBuffer rows = content.duplicate();
    readSlice(rows, (int) (location >>> Integer.SIZE));
    byte[] encoded = readEntry(rows);
    if ((int) computeChecksum(encoded) != (int) location) {
      throw new IllegalStateException(
          "entry " + version + " of the roster file changed after its verification");
    }
    return RosterEntry.decode(encoded);
  }

  static byte[] encode(List<byte[]> entries, @Nullable GroupKey groupKey, PrivateKeys programKeys) {
    FieldWriter header = new FieldWriter();
    if (groupKey != null) {
      header.writeBytes(GROUP_KEY_TAG, groupKey.getEncoded());
    }
    List<byte[]> sections = new ArrayList<>(entries);
    sections.add(0, header.toByteArray());
    MessageDigest digest = Hashes.createSha256();
    int contentBytes = 0;
    for (byte[] section : sections) {
      byte[] prefixed = new ByteWriter().writeBytes(section).toByteArray();
      digest.update(prefixed);
      contentBytes += prefixed.length;
    }
    byte[] signature = programKeys.sign(getPurpose(FORMAT), digest.digest());
    ByteWriter preamble = new ByteWriter().writeInt(MAGIC).writeByte(FORMAT);
    programKeys.getPublicKeys().write(preamble);
    preamble.writeVarint(contentBytes);
    // An exact capacity avoids a second copy of a file of tens of megabytes.
    ByteWriter file = new ByteWriter(preamble.size() + contentBytes + 1 + signature.length);
    file.writeRaw(preamble.toByteArray());
    sections.forEach(file::writeBytes);
    return file.writeBytes(signature).toByteArray();
  }

  private byte[] readEntry(ByteBuffer rows) {
    if (format > 1) {
      return copyBytes(readSection(rows));
    }
    ByteBuffer keys = rows.duplicate();
    readValue(keys, RosterEntry::readMember);
    int memberBytes = keys.position() - rows.position();
    return copyBytes(
        readSlice(rows, memberBytes + 2 * PublicKeys.KEY_BYTES + PublicKeys.SIGNATURE_BYTES));
  }

  private static String getPurpose(int format) {
    return format == 1 ? "vikela roster file" : "vikela roster file " + format;
  }

  private static long computeChecksum(byte[] bytes) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, 0, bytes.length);
    return checksum.getValue();
  }

  /** Decodes a value of at most {@link #WINDOW_BYTES}, and advances {@code input} past it. */
  private static <T> T readValue(ByteBuffer input, Function<ByteReader, T> decoder) {
    int windowBytes = Math.min(WINDOW_BYTES, input.remaining());
    ByteReader window = new ByteReader(copyBytes(readSlice(input.duplicate(), windowBytes)));
    T value = decoder.apply(window);
    readSlice(input, windowBytes - window.getRemainingBytes());
    return value;
  }

  private static ByteBuffer readSection(ByteBuffer input) {
    return readSlice(input, readValue(input, reader -> reader.readBounded(Integer.MAX_VALUE)));
  }

  private static ByteBuffer readSlice(ByteBuffer input, int length) {
    if (length > input.remaining()) {
      throw new MalformedDataException(
          "expected " + length + " more bytes, found " + input.remaining());
    }
    ByteBuffer slice = input.slice();
    // Android 8 has these two methods on Buffer only.
    ((Buffer) slice).limit(length);
    ((Buffer) input).position(input.position() + length);
    return slice;
  }

  private static byte[] copyBytes(ByteBuffer slice) {
    byte[] bytes = new byte[slice.remaining()];
    slice.get(bytes);
    return bytes;
  }
}
