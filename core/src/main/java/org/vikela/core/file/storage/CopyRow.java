package org.vikela.core.file.storage;

import java.util.BitSet;
import org.vikela.core.file.content.BitSets;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.platform.FileScale;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The stored form of a {@link Copy}, which can be read without its catalog entry.
 *
 * <p>The key is the title's SHA-256, and the value is tagged fields.
 *
 * @param chunkBytes the nominal size of {@code chunks}
 */
record CopyRow(int flags, long storageId, BitSet chunks, long chunkBytes) {
  static final Table TABLE = new Table(31, "file_copy");

  private static final int FLAGS_TAG = 1;
  private static final int STORAGE_ID_TAG = 2;
  private static final int CHUNKS_TAG = 3;
  private static final int CHUNK_BYTES_TAG = 4;

  static final int MAX_CHUNK_COUNT =
      new FileLayout(PublishOptions.MAX_SIZE_BYTES, FileScale.NONE).getChunkCount();

  static CopyRow decode(byte[] row) {
    FieldReader fields = new FieldReader(row);
    return new CopyRow(
        fields.getBounded(FLAGS_TAG, Integer.MAX_VALUE),
        fields.getVarint(STORAGE_ID_TAG),
        BitSets.readRuns(fields.getSection(CHUNKS_TAG), MAX_CHUNK_COUNT),
        fields.getVarint(CHUNK_BYTES_TAG));
  }

  /** Returns this row without {@code lostChunks}, as a partial copy that needs repair. */
  CopyRow removeChunks(BitSet lostChunks) {
    BitSet remaining = (BitSet) chunks.clone();
    remaining.andNot(lostChunks);
    int repairFlags = Copy.Flag.NEEDED.setIn(Copy.Flag.WHOLE.setIn(flags, false), true);
    return new CopyRow(
        Copy.Flag.WHOLE.isSetIn(flags) ? repairFlags : flags, storageId, remaining, chunkBytes);
  }

  byte[] encode() {
    ByteWriter runs = new ByteWriter();
    BitSets.writeRuns(runs, chunks);
    return new FieldWriter()
        .writeVarint(FLAGS_TAG, flags)
        .writeVarint(STORAGE_ID_TAG, storageId)
        .writeBytes(CHUNKS_TAG, runs.toByteArray())
        .writeVarint(CHUNK_BYTES_TAG, chunkBytes)
        .toByteArray();
  }
}
