package org.vikela.runtime.content;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.output.NullOutputStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.ImportState;
import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Streams;

/** Imports what a {@link TitleFileWriter} wrote, with one chunk at a time on the heap. */
public final class TitleFileReader {
  /** A chunk as read, as assembled and as committed. */
  public static final int HEAP_BYTES = 6 << 20;

  private static final int MAX_RECORD_BYTES = 2 << 20;

  /** The client repeats these ids in a request line, which must stay under 8 KiB. */
  private static final int MAX_VERIFIED_COUNT = 100;

  /** The length and the checksum. */
  private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;

  /** The first two bytes of a title's record: the tag and the length of its id. */
  private static final short TITLE_PREFIX =
      ByteBuffer.wrap(
              new FieldWriter()
                  .writeBytes(TitleFileWriter.ID_TAG, new byte[FileId.BYTES])
                  .toByteArray())
          .getShort();

  private final DeviceAccess device;
  private final DataInputStream input;
  private final Map<FileId, ImportState> states = new LinkedHashMap<>();
  private final Set<FileId> verifiedIds;
  private final Set<FileId> newlyVerifiedIds = new HashSet<>();
  private boolean recordDamaged;

  /** {@code verifiedIds} may evict the versions that they replace; see {@link #isVerified}. */
  public TitleFileReader(DeviceAccess device, InputStream source, Set<FileId> verifiedIds) {
    this.verifiedIds = verifiedIds;
    this.device = device;
    input = new DataInputStream(new BufferedInputStream(source));
  }

  /**
   * Returns the outcome of each title. Damaged content affects only its title. A damaged record or
   * an early end is refused with 400, after the intact titles have been imported.
   */
  public Map<FileId, ImportState> importTitles() throws IOException {
    byte[] magic = TitleFileWriter.MAGIC.getBytes(UTF_8);
    if (!Arrays.equals(Streams.readBytes(input, magic.length), magic)) {
      throw HttpException.createBadRequest("the file is not an export of a Vikela library");
    }
    try {
      FieldReader counts = new FieldReader(readRecord());
      for (long index = 0; index < counts.getVarint(TitleFileWriter.PAGE_COUNT_TAG); index++) {
        byte[] page = readRecord();
        device.run(services -> services.files().getImporter().importPage(page));
      }
      long titleCount = counts.getVarint(TitleFileWriter.TITLE_COUNT_TAG);
      for (long index = 0; index < titleCount; index++) {
        byte[] record = findTitleRecord();
        if (record == null) {
          break;
        }
        importTitle(new FieldReader(record));
      }
      if (recordDamaged) {
        throw HttpException.createBadRequest(
            "the file is damaged or truncated: only "
                + states.size()
                + " of its "
                + titleCount
                + " titles could be read; copy or export it again");
      }
      return states;
    } catch (EOFException e) {
      throw createRefusal("it is truncated");
    } catch (MalformedDataException e) {
      throw createRefusal(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns whether {@code id} was intact, and would fit in place of the version that it replaces.
   */
  public boolean isVerified(FileId id) {
    return newlyVerifiedIds.contains(id);
  }

  private void importTitle(FieldReader header) throws IOException {
    FileId id = FileId.fromBytes(header.getBytes(TitleFileWriter.ID_TAG));
    byte[] manifest = header.getBytes(TitleFileWriter.MANIFEST_TAG);
    ImportState state =
        device.call(
            services ->
                services.files().getImporter().beginTitle(id, manifest, verifiedIds.contains(id)));
    long contentBytes = header.getVarint(TitleFileWriter.CONTENT_BYTES_TAG);
    if (state == ImportState.NO_SPACE
        && newlyVerifiedIds.size() < MAX_VERIFIED_COUNT
        && device.query(services -> services.files().getImporter().canFitVerified(id))) {
      verifyContent(id, contentBytes);
    } else if (state != ImportState.INCOMPLETE) {
      IOUtils.skipFully(input, contentBytes);
    } else if (importChunks(id)) {
      state = ImportState.IMPORTED;
    }
    states.put(id, state);
  }

  private void verifyContent(FileId id, long contentBytes) throws IOException {
    MessageDigest digest = Hashes.createSha256();
    OutputStream sink = new DigestOutputStream(NullOutputStream.INSTANCE, digest);
    if (IOUtils.copyLarge(input, sink, 0, contentBytes) < contentBytes) {
      throw new EOFException();
    } else if (FileId.fromBytes(digest.digest()).equals(id)) {
      newlyVerifiedIds.add(id);
    }
  }

  /** Returns whether the copy is whole afterwards. */
  private boolean importChunks(FileId id) throws IOException {
    int[] lengths = device.query(services -> services.files().getImporter().listChunkLengths(id));
    boolean whole = false;
    for (int index = 0; index < lengths.length; index++) {
      int chunkIndex = index;
      byte[] chunk = new byte[lengths[index]];
      input.readFully(chunk);
      whole =
          device.call(
              services ->
                  services
                      .files()
                      .getImporter()
                      .importChunk(id, chunkIndex, chunk, verifiedIds.contains(id)));
    }
    return whole;
  }

  /** Returns the next intact record of a title, or null at the end of the input. */
  private byte @Nullable [] findTitleRecord() throws IOException {
    do {
      input.mark(RECORD_HEADER_BYTES + MAX_RECORD_BYTES);
      try {
        byte[] record = readRecord();
        input.mark(0);
        return record;
      } catch (EOFException | MalformedDataException e) {
        recordDamaged = true;
        input.reset();
      }
    } while (skipToTitlePrefix());
    return null;
  }

  /** Skips at least one byte, and returns whether a title's record may start at the new offset. */
  private boolean skipToTitlePrefix() throws IOException {
    ByteBuffer start = ByteBuffer.allocate(RECORD_HEADER_BYTES + Short.BYTES);
    while (input.read() >= 0) {
      input.mark(start.capacity());
      int byteCount = IOUtils.read(input, start.array());
      input.reset();
      if (byteCount == start.capacity() && start.getShort(RECORD_HEADER_BYTES) == TITLE_PREFIX) {
        return true;
      }
    }
    return false;
  }

  private byte[] readRecord() throws IOException {
    int length = input.readInt();
    int checksum = input.readInt();
    if (length < 1 || length > MAX_RECORD_BYTES) {
      throw new MalformedDataException("record length " + length + " is out of range");
    }
    byte[] record = new byte[length];
    input.readFully(record);
    if (TitleFileWriter.computeChecksum(record) != checksum) {
      throw new MalformedDataException("a record has the wrong checksum");
    }
    return record;
  }

  private HttpException createRefusal(String cause) {
    return HttpException.createBadRequest(
        "the file is damaged after "
            + states.size()
            + " titles: "
            + cause
            + "; copy or export it again");
  }
}
