package org.vikela.core.migration;

import java.util.BitSet;
import java.util.List;
import org.vikela.core.file.content.BitSets;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.platform.FileScale;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldWriter;

/**
 * Converts the file copies of format 1, which listed blocks of 63 KiB. Whole chunks are kept, and
 * the blocks of an incomplete chunk are dropped.
 */
final class Format1FileCopies implements TableMigration {
  private static final int BLOCKS_PER_CHUNK = 32;
  private static final int BLOCK_INDEX_BITS = 24;
  private static final int MAX_CHUNK_COUNT =
      new FileLayout(PublishOptions.MAX_SIZE_BYTES, FileScale.NONE).getChunkCount();

  private static final int CUSTODY_FLAG = 2;
  private static final int PUBLISHED_FLAG = 4;
  private static final int VILLAGE_COPY_FLAG = 16;

  private static final int FLAGS_TAG = 1;
  private static final int STORAGE_ID_TAG = 2;
  private static final int CHUNKS_TAG = 3;
  private static final int CHUNK_BYTES_TAG = 4;

  @Override
  public List<Table> listReplacedTables() {
    return List.of(Format1Tables.FILE_COPY, Format1Tables.FILE_BLOCK);
  }

  @Override
  public void convertRows(StoreReader source, RowWriter target) {
    source.scan(
        Format1Tables.FILE_COPY,
        (key, row) ->
            target.put(Format1Tables.FILE_COPY, key, convertRow(source, new ByteReader(row))));
  }

  static byte[] encodeBlockKey(long storageId, int blockIndex) {
    return new ByteWriter().writeLong((storageId << BLOCK_INDEX_BITS) | blockIndex).toByteArray();
  }

  private static byte[] convertRow(StoreReader source, ByteReader row) {
    int flags = row.readByte() & ~VILLAGE_COPY_FLAG;
    long storageId = row.readVarint();
    BitSet blocks = BitSets.readRuns(row, MAX_CHUNK_COUNT * BLOCKS_PER_CHUNK);
    BitSet chunks = new BitSet();
    for (int first = 0; first < blocks.length(); first += BLOCKS_PER_CHUNK) {
      // A block had a row of its own until its chunk was complete.
      byte[] key = encodeBlockKey(storageId, first);
      chunks.set(
          first / BLOCKS_PER_CHUNK,
          blocks.get(first) && source.get(Format1Tables.FILE_BLOCK, key) == null);
    }
    ByteWriter runs = new ByteWriter();
    BitSets.writeRuns(runs, chunks);
    boolean isVillageCopy = (flags & (CUSTODY_FLAG | PUBLISHED_FLAG)) == CUSTODY_FLAG;
    return new FieldWriter()
        .writeVarint(FLAGS_TAG, isVillageCopy ? flags | VILLAGE_COPY_FLAG : flags)
        .writeVarint(STORAGE_ID_TAG, storageId)
        .writeBytes(CHUNKS_TAG, runs.toByteArray())
        .writeVarint(
            CHUNK_BYTES_TAG,
            (long) blocks.cardinality() * (FileLayout.CHUNK_BYTES / BLOCKS_PER_CHUNK))
        .toByteArray();
  }
}
