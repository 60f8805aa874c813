package org.vikela.core.file.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.content.BitSets;
import org.vikela.core.file.model.FileId;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.wire.ByteWriter;

class CopyMigrationTest {
  private static final Table BLOCKS = new Table(34, "file_block");
  private static final long STORAGE_ID = 5;

  @Test
  void keepsWholeChunksAndAShortLastOneButNoSeparateBlocks() {
    BitSet blocks = new BitSet();
    blocks.set(0, 34);
    blocks.set(70);
    blocks.set(96, 99);
    ByteWriter row = new ByteWriter().writeByte(8).writeVarint(STORAGE_ID);
    BitSets.writeRuns(row, blocks);
    List<WriteBatch.Write> writes = new ArrayList<>();
    writes.add(new WriteBatch.Write(CopyRow.TABLE, new byte[FileId.BYTES], row.toByteArray()));
    for (int blockIndex : List.of(32, 33, 70)) {
      writes.add(
          new WriteBatch.Write(
              BLOCKS, new ContentRows.Key(STORAGE_ID, blockIndex).encode(), new byte[1]));
    }
    MemoryStore source = new MemoryStore();
    source.commit(new WriteBatch(writes, List.of()));
    List<CopyRow> converted = new ArrayList<>();

    new CopyMigration()
        .convertRows(source, (table, key, value) -> converted.add(CopyRow.decode(value)));

    assertThat(converted).hasSize(1);
    assertThat(converted.get(0).storageId()).isEqualTo(STORAGE_ID);
    assertThat(converted.get(0).chunks().stream()).containsExactly(0, 3);
  }
}
