package org.vikela.core.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.message.note.MessageTables.encodeKey;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

class Format2MigrationTest {
  private static final Table HEADER = Table.ofId(1);
  private static final Table REWRITTEN = Table.ofId(12);
  private static final Table DROPPED = Table.ofId(16);
  private static final Table ADDED = Table.ofId(1000);
  private static final byte[] KEY = {0};
  private static final int ROW_COUNT = 100;
  private static final int ROW_BYTES = 10_000;

  /** None of these is idempotent, so a repeated or missing write changes the result. */
  private static final List<RowConverter> CONVERTERS =
      List.of(
          conversion ->
              conversion.scanOldRows(
                  REWRITTEN,
                  (key, row) -> conversion.getTransaction().put(REWRITTEN, key, appendByte(row))),
          conversion -> {
            conversion.scanOldRows(
                DROPPED,
                (key, row) ->
                    conversion
                        .getTransaction()
                        .put(ADDED, KEY, appendByte(conversion.getTransaction().get(ADDED, KEY))));
            conversion.dropTable(DROPPED);
            conversion.getTransaction().requireErasure();
          });

  @Test
  void interruptionAtAnyCommitGivesTheSameRowsAndOneErasure() {
    LimitedStore uninterrupted = new LimitedStore(createOldStore(), Integer.MAX_VALUE);
    migrateStore(uninterrupted, CONVERTERS);
    assertThat(uninterrupted.get(ADDED, KEY)).hasSize(ROW_COUNT);
    assertThat(uninterrupted.get(REWRITTEN, encodeKey(7))).hasSize(ROW_BYTES + 1);
    assertThat(uninterrupted.get(DROPPED, encodeKey(7))).isNull();
    assertThat(uninterrupted.commitCount).isGreaterThan(8);

    for (int commitLimit = 0; commitLimit < uninterrupted.commitCount; commitLimit++) {
      MemoryStore rows = createOldStore();
      LimitedStore interrupted = new LimitedStore(rows, commitLimit);
      assertThatThrownBy(() -> migrateStore(interrupted, CONVERTERS))
          .isInstanceOf(StoreFullException.class);
      if (rows.get(HEADER, KEY)[0] == 1) {
        assertThat(dumpRows(rows, 100)).isEqualTo(dumpRows(createOldStore(), 100));
      }
      LimitedStore restarted = new LimitedStore(rows, Integer.MAX_VALUE);

      migrateStore(restarted, CONVERTERS);

      assertThat(dumpRows(rows, 1100)).isEqualTo(dumpRows(uninterrupted, 1100));
      assertThat(restarted.lastBatch.requiresErasure()).isTrue();
    }
  }

  @Test
  void converterReadsTheWritesOfEarlierOnes() {
    List<Long> keys = new ArrayList<>();
    RowConverter writer =
        conversion -> {
          conversion.dropTable(REWRITTEN);
          conversion.getTransaction().put(REWRITTEN, encodeKey(500), KEY);
          conversion.getTransaction().put(REWRITTEN, encodeKey(3), KEY);
        };
    RowConverter reader =
        conversion -> {
          conversion
              .getTransaction()
              .getCommitted()
              .scan(REWRITTEN, (key, row) -> keys.add(new ByteReader(key).readLong()));
          assertThat(conversion.findOldRow(REWRITTEN, encodeKey(3))).hasSize(ROW_BYTES);
        };

    migrateStore(createOldStore(), List.of(writer, reader));

    assertThat(keys).containsExactly(3L, 500L);
  }

  @Test
  void storeIsConvertedOnceEvenIfItLosesItsHeader() {
    AtomicInteger runCount = new AtomicInteger();
    List<RowConverter> counter = List.of(conversion -> runCount.incrementAndGet());
    MemoryStore store = createOldStore();

    migrateStore(new MemoryStore(), counter);
    assertThat(runCount).hasValue(0);
    for (int start = 0; start < 2; start++) {
      loseRow(store, HEADER, KEY);
      migrateStore(store, counter);
      assertThat(runCount).hasValue(1);
    }
  }

  @Test
  void lossOfAStagedWriteFencesTheDeviceOnlyAfterTheFormatChanged() {
    for (int commitLimit : new int[] {3, 7}) {
      MemoryStore rows = createOldStore();
      assertThatThrownBy(() -> migrateStore(new LimitedStore(rows, commitLimit), CONVERTERS));
      boolean hasChangedFormat = rows.get(HEADER, KEY)[0] == Kernel.FORMAT_VERSION;
      assertThat(hasChangedFormat).isEqualTo(commitLimit == 7);
      loseRow(rows, MigrationTables.STAGED_WRITE, KEY);

      migrateStore(rows, CONVERTERS);

      assertThat(new LostRows(rows).hasUnknownRows()).isEqualTo(hasChangedFormat);
    }
  }

  @Test
  void searchDigestsAreDropped() {
    Table digests = Table.ofId(69);
    MemoryStore store = createOldStore();
    store.commit(new WriteBatch(List.of(new WriteBatch.Write(digests, KEY, KEY)), List.of()));

    migrateStore(store, List.of(new SearchIndexConverter()));

    assertThat(store.get(digests, KEY)).isNull();
  }

  private static void migrateStore(Store store, List<RowConverter> converters) {
    new Format2Migration(store)
        .runMigration(
            converters,
            Kernel.resumeClock(store, new Reading(0, 0, 0, 0)),
            rows -> {
              throw new AssertionError("no converter reads the roster");
            });
  }

  private static MemoryStore createOldStore() {
    ByteWriter header = new ByteWriter().writeVarint(1).writeVarint(7).writeVarint(1);
    header.writeVarint(0).writeVarint(0).writeLong(0);
    List<WriteBatch.Write> writes = new ArrayList<>();
    writes.add(new WriteBatch.Write(HEADER, KEY, header.toByteArray()));
    for (int index = 0; index < ROW_COUNT; index++) {
      writes.add(new WriteBatch.Write(REWRITTEN, encodeKey(index), new byte[ROW_BYTES]));
      writes.add(new WriteBatch.Write(DROPPED, encodeKey(index), KEY));
    }
    MemoryStore store = new MemoryStore();
    store.commit(new WriteBatch(writes, List.of()));
    return store;
  }

  private static void loseRow(Store store, Table table, byte[] key) {
    WriteBatch.Write record = StoreDamage.ofRow(new StoreKey(table.id(), key)).toWrite(1);
    store.commit(
        new WriteBatch(List.of(record, new WriteBatch.Write(table, key, null)), List.of()));
  }

  private static byte[] appendByte(byte @Nullable [] row) {
    return row == null ? new byte[1] : Arrays.copyOf(row, row.length + 1);
  }

  private static List<String> dumpRows(StoreReader store, int endTableId) {
    List<String> rows = new ArrayList<>();
    for (int tableId = 1; tableId < endTableId; tableId++) {
      String prefix = tableId + " ";
      store.scan(
          Table.ofId(tableId),
          (key, row) -> rows.add(prefix + HexFormat.of().formatHex(key) + Arrays.hashCode(row)));
    }
    return rows;
  }

  /** Refuses every commit after {@code commitLimit}, and any that would take much heap. */
  private static final class LimitedStore implements Store {
    private final MemoryStore rows;
    private final int commitLimit;
    private int commitCount;
    private WriteBatch lastBatch = new WriteBatch(List.of(), List.of());

    LimitedStore(MemoryStore rows, int commitLimit) {
      this.rows = rows;
      this.commitLimit = commitLimit;
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      return rows.get(table, key);
    }

    @Override
    public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
      rows.scan(table, visitor);
    }

    @Override
    public void commit(WriteBatch batch) {
      if (commitCount == commitLimit) {
        throw new StoreFullException("commitLimit is " + commitLimit);
      }
      assertThat(batch.writes().stream().filter(LimitedStore::isLarge)).hasSizeLessThan(30);
      commitCount++;
      lastBatch = batch;
      rows.commit(batch);
    }

    @Override
    public long getFreeBytes() {
      return rows.getFreeBytes();
    }

    private static boolean isLarge(WriteBatch.Write write) {
      return write.value() != null && write.value().length >= ROW_BYTES;
    }
  }
}
