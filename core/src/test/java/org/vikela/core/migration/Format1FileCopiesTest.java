package org.vikela.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.content.BitSets;
import org.vikela.core.file.model.FileId;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;

class Format1FileCopiesTest {
  private static final int STORAGE_ID_TAG = 2;
  private static final int CHUNKS_TAG = 3;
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
    writes.add(
        new WriteBatch.Write(Format1Tables.FILE_COPY, new byte[FileId.BYTES], row.toByteArray()));
    for (int blockIndex : List.of(32, 33, 70)) {
      writes.add(
          new WriteBatch.Write(
              Format1Tables.FILE_BLOCK,
              Format1FileCopies.encodeBlockKey(STORAGE_ID, blockIndex),
              new byte[1]));
    }
    MemoryStore source = new MemoryStore();
    source.commit(new WriteBatch(writes, List.of()));
    List<FieldReader> converted = new ArrayList<>();

    new Format1FileCopies()
        .convertRows(source, (table, key, value) -> converted.add(new FieldReader(value)));

    assertThat(converted).hasSize(1);
    assertThat(converted.get(0).getVarint(STORAGE_ID_TAG)).isEqualTo(STORAGE_ID);
    assertThat(BitSets.readRuns(converted.get(0).getSection(CHUNKS_TAG), 4).stream())
        .containsExactly(0, 3);
  }
}
