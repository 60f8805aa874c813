package org.vikela.core.file.storage;

import java.util.BitSet;
import java.util.List;
import org.vikela.core.file.content.BitSets;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.wire.ByteReader;

/**
 * Converts the copies of a format 1 store, which listed blocks of 63 KiB. Whole chunks are kept;
 * the blocks of an incomplete chunk, and what the cache had learned, are dropped.
 */
public final class CopyMigration implements TableMigration {
  private static final Table BLOCKS = new Table(34, "file_block");
  private static final int BLOCKS_PER_CHUNK = 32;

  @Override
  public List<Table> listReplacedTables() {
    return List.of(CopyRow.TABLE, BLOCKS, new Table(37, "cache_knowledge"));
  }

  @Override
  public void convertRows(StoreReader source, RowWriter target) {
    source.scan(
        CopyRow.TABLE,
        (key, row) ->
            target.put(CopyRow.TABLE, key, convertRow(source, new ByteReader(row)).encode()));
  }

  private static CopyRow convertRow(StoreReader source, ByteReader row) {
    int flags = row.readByte();
    long storageId = row.readVarint();
    BitSet blocks = BitSets.readRuns(row, CopyRow.MAX_CHUNK_COUNT * BLOCKS_PER_CHUNK);
    BitSet chunks = new BitSet();
    for (int first = 0; first < blocks.length(); first += BLOCKS_PER_CHUNK) {
      // A block had a row of its own until its chunk was complete.
      byte[] key = new ContentRows.Key(storageId, first).encode();
      chunks.set(first / BLOCKS_PER_CHUNK, blocks.get(first) && source.get(BLOCKS, key) == null);
    }
    boolean villageCopy = Copy.Flag.CUSTODY.isSetIn(flags) && !Copy.Flag.PUBLISHED.isSetIn(flags);
    return new CopyRow(
        Copy.Flag.VILLAGE_COPY.setIn(flags, villageCopy),
        storageId,
        chunks,
        (long) blocks.cardinality() * (FileLayout.CHUNK_BYTES / BLOCKS_PER_CHUNK));
  }
}
