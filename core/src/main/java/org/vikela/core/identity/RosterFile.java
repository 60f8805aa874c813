package org.vikela.core.identity;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The roster as a file. One signature covers it all, so opening costs one verification. Entries are
 * decoded on demand from the buffer, which a host may map instead of reading. Thread-safe.
 *
 * <p>The file is {@code VKRS}, the format byte, the programme's two public keys, then the content
 * and a signature of its SHA-256, both length-prefixed. The content is a header of tagged fields
 * and one entry of the programme's key for each version, each length-prefixed. All other entries
 * are in the header's last field, which release 0.5.0 skips. Any bytes after the signature are
 * ignored.
 *
 * <p>A delegated key signs format 3, which has the entry of its delegation after the public keys.
 */
public final class RosterFile implements RosterLog {
  private static final int MAGIC = 0x564b5253;

  /** Format 1 has no header fields, and its entries have no length prefix. */
  private static final int FORMAT = 2;

  private static final int DELEGATED_FORMAT = 3;

  private static final int GROUP_KEY_TAG = 1;
  private static final int OTHER_ENTRIES_TAG = 2;

  /** What precedes the length of each header field, all of which are byte strings. */
  private static final byte GROUP_KEY_KEY = encodeFieldKey(GROUP_KEY_TAG);

  private static final byte OTHER_ENTRIES_KEY = encodeFieldKey(OTHER_ENTRIES_TAG);

  /** Exceeds the file's preamble, and any entry of format 1. */
  private static final int WINDOW_BYTES = 1_400;

  private static final int MAX_LENGTH_BYTES = 5;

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
    if (format < 1 || format > DELEGATED_FORMAT) {
      throw new MalformedDataException(
          "not a roster file of format version 1 to " + DELEGATED_FORMAT);
    }
    programKeys = readValue(input, PublicKeys::read);
    PublicKeys signerKeys = format == DELEGATED_FORMAT ? readDelegatedKeys(input) : programKeys;
    content = readSection(input);
    MessageDigest digest = Hashes.createSha256();
    digest.update(content.duplicate());
    byte[] signature = readValue(input, ByteReader::readBytes);
    if (!signerKeys.verify(getPurpose(format), digest.digest(), signature)) {
      throw new MalformedDataException("the roster file's signature does not match its content");
    }
    ByteBuffer rows = content.duplicate();
    ByteBuffer header = format == 1 ? ByteBuffer.allocate(0) : readSection(rows);
    int headerOffset = rows.position() - header.remaining();
    LongStream.Builder found = LongStream.builder();
    addLocations(rows, 0, found);
    GroupKey foundKey = null;
    while (header.hasRemaining()) {
      byte fieldKey = header.get();
      ByteBuffer value = readSection(header);
      if (fieldKey == GROUP_KEY_KEY) {
        foundKey = new GroupKey(copyBytes(value));
      } else if (fieldKey == OTHER_ENTRIES_KEY) {
        addLocations(value, headerOffset + header.position() - value.remaining(), found);
      }
    }
    groupKey = foundKey;
    locations = found.build().toArray();
  }

  /** Returns the number of bytes up to the end of the signature, without verifying {@code file}. */
  public static int measureLength(ByteBuffer file) {
    ByteBuffer input = file.duplicate();
    ByteBuffer preamble = readSlice(input, Integer.BYTES + Byte.BYTES + 2 * PublicKeys.KEY_BYTES);
    if (preamble.get(Integer.BYTES) == DELEGATED_FORMAT) {
      readSection(input);
    }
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
  public boolean isVerifiedByProgram() {
    return format != DELEGATED_FORMAT;
  }

  @Override
  public int getEntryCount() {
    return locations.length;
  }

  @Override
  public RosterEntry readEntry(int position) {
    long location = locations[position];
    ByteBuffer rows = content.duplicate();
    readSlice(rows, (int) (location >>> Integer.SIZE));
    byte[] encoded = readEncoded(rows);
    if ((int) computeChecksum(encoded) != (int) location) {
      throw new IllegalStateException(
          "entry " + (position + 1) + " of the roster file changed after its verification");
    }
    return RosterEntry.decode(encoded);
  }

  static byte[] encodeEmpty(PrivateKeys programKeys) {
    return encodeSections(List.of(new byte[0]), programKeys.getPublicKeys(), programKeys, null);
  }

  /** {@code delegation} is that of {@code signerKeys}, or null if they are the programme's. */
  static byte[] encode(Roster roster, PrivateKeys signerKeys, @Nullable Delegation delegation) {
    RosterLog log = roster.getLog();
    byte[][] sections = new byte[roster.getVersion() + 1][];
    ByteWriter otherEntries = new ByteWriter();
    for (int position = 0; position < log.getEntryCount(); position++) {
      RosterEntry entry = log.readEntry(position);
      int version = entry.getMember().version();
      if (!entry.getMember().isDelegated()
          && version > 0
          && version < sections.length
          && sections[version] == null) {
        sections[version] = entry.getEncoded();
      } else {
        otherEntries.writeBytes(entry.getEncoded());
      }
    }
    FieldWriter header = new FieldWriter();
    GroupKey groupKey = log.findGroupKey();
    if (groupKey != null) {
      header.writeBytes(GROUP_KEY_TAG, groupKey.getEncoded());
    }
    if (otherEntries.size() > 0) {
      header.writeBytes(OTHER_ENTRIES_TAG, otherEntries.toByteArray());
    }
    sections[0] = header.toByteArray();
    return encodeSections(
        Arrays.asList(sections),
        roster.getProgramKeys(),
        signerKeys,
        delegation == null ? null : roster.getDelegations().getGrantEntry(delegation.id()));
  }

  private static byte[] encodeSections(
      List<byte[]> sections,
      PublicKeys programKeys,
      PrivateKeys signerKeys,
      @Nullable RosterEntry grant) {
    MessageDigest digest = Hashes.createSha256();
    int contentBytes = 0;
    for (byte[] section : sections) {
      byte[] prefixed = new ByteWriter().writeBytes(section).toByteArray();
      digest.update(prefixed);
      contentBytes += prefixed.length;
    }
    int format = grant == null ? FORMAT : DELEGATED_FORMAT;
    byte[] signature = signerKeys.sign(getPurpose(format), digest.digest());
    ByteWriter preamble = new ByteWriter().writeInt(MAGIC).writeByte(format);
    programKeys.write(preamble);
    if (grant != null) {
      preamble.writeBytes(grant.getEncoded());
    }
    preamble.writeVarint(contentBytes);
    // An exact capacity avoids a second copy of a file of tens of megabytes.
    ByteWriter file = new ByteWriter(preamble.size() + contentBytes + 1 + signature.length);
    file.writeRaw(preamble.toByteArray());
    sections.forEach(file::writeBytes);
    return file.writeBytes(signature).toByteArray();
  }

  private PublicKeys readDelegatedKeys(ByteBuffer input) {
    RosterEntry grant = RosterEntry.decode(copyBytes(readSection(input)));
    Delegation delegation = grant.isSignedBy(programKeys) ? grant.findDelegation() : null;
    if (delegation == null) {
      throw new MalformedDataException("the roster file's signer has no delegation");
    }
    return delegation.keys();
  }

  /** {@code offset} is that of the start of {@code rows} in {@link #content}. */
  private void addLocations(ByteBuffer rows, int offset, LongStream.Builder found) {
    while (rows.hasRemaining()) {
      found.add(
          ((long) (offset + rows.position()) << Integer.SIZE) | computeChecksum(readEncoded(rows)));
    }
  }

  private static byte encodeFieldKey(int tag) {
    return new FieldWriter().writeBytes(tag, new byte[0]).toByteArray()[0];
  }

  private byte[] readEncoded(ByteBuffer rows) {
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
    byte[] window = new byte[Math.min(MAX_LENGTH_BYTES, input.remaining())];
    int start = input.position();
    input.get(window);
    ByteReader reader = new ByteReader(window);
    int length = reader.readBounded(Integer.MAX_VALUE);
    ((Buffer) input).position(start + window.length - reader.getRemainingBytes());
    return readSlice(input, length);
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
