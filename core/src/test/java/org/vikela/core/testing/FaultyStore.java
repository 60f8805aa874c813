package org.vikela.core.testing;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreDamagedException;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;

/** A memory store that can be full, crash its device at a commit, or be replaced by a snapshot. */
public final class FaultyStore implements Store {
  /** Unwinds the device's stack as a power loss would. */
  public static final class CrashException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    CrashException() {
      super("injected crash", null, false, false);
    }
  }

  private final Consumer<WriteBatch> commitListener;
  private MemoryStore rows = new MemoryStore();
  private long damageCount;
  private boolean damageUnreported;
  private @Nullable TestFlash flash;
  private boolean full;
  private boolean fullReported;
  private boolean fullUntilChunkDeleted;
  private long maxFreeBytes = Long.MAX_VALUE;
  private int boundariesUntilCrash = -1;

  FaultyStore(Consumer<WriteBatch> commitListener) {
    this.commitListener = commitListener;
  }

  /**
   * Crashes the device at a commit boundary: 0 is before the next commit, 1 is after it but before
   * the commit counter is written, 2 is before the following commit, and so on; -1 cancels.
   */
  public void scheduleCrash(int boundaryIndex) {
    boundariesUntilCrash = boundaryIndex;
  }

  /** Makes commits fail; {@code reported} is whether {@link #getFreeBytes} shows that. */
  public void setFull(boolean full, boolean reported) {
    this.full = full;
    fullReported = full && reported;
    fullUntilChunkDeleted = false;
  }

  /** Fills the disk as another app would: commits fail until one deletes a chunk. */
  public void fillUntilChunkDeleted() {
    setFull(true, true);
    fullUntilChunkDeleted = true;
  }

  /** Makes {@link #getFreeBytes} return 0, although commits succeed. */
  public void setLowOnSpace(boolean low) {
    fullReported = low;
  }

  public void setMaxFreeBytes(long byteCount) {
    maxFreeBytes = byteCount;
  }

  /**
   * Records {@code damage} and drops its row, as the real store does. The next read or commit
   * throws {@link StoreDamagedException}, which makes a running device load its state again.
   */
  public void injectDamage(StoreDamage damage) {
    List<WriteBatch.Write> writes = new ArrayList<>(List.of(damage.toWrite(++damageCount)));
    StoreKey key = damage.lostKey();
    if (key != null) {
      writes.add(new WriteBatch.Write(new Table(key.tableId(), "damaged"), key.bytes(), null));
    }
    rows.commit(new WriteBatch(writes, List.of()));
    damageUnreported = true;
  }

  public void loseRow(Table table, byte[] key) {
    injectDamage(StoreDamage.ofRow(new StoreKey(table.id(), key)));
  }

  public boolean isFull() {
    return full;
  }

  public boolean isCrashPending() {
    return boundariesUntilCrash >= 0;
  }

  public MemoryStore takeSnapshot() {
    return rows.takeSnapshot();
  }

  void restoreSnapshot(MemoryStore snapshot) {
    rows = snapshot.takeSnapshot();
    if (flash != null) {
      flash.replaceRows(rows);
    }
  }

  /** Copies the rows to {@code attached}, which serves all reads and commits from now on. */
  public void attachFlash(TestFlash attached) {
    flash = attached;
    attached.replaceRows(rows);
  }

  void losePower() {
    if (flash != null) {
      flash.losePower(rows);
    }
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    reportDamage();
    return getBackend().get(table, key);
  }

  @Override
  public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
    reportDamage();
    getBackend().scan(table, visitor);
  }

  @Override
  public void commit(WriteBatch batch) {
    reportDamage();
    if (fullUntilChunkDeleted
        && batch.writes().stream()
            .anyMatch(
                write -> write.value() == null && write.table().name().equals("file_chunk"))) {
      setFull(false, false);
    }
    if (full) {
      throw new StoreFullException("injected full store");
    }
    if (flash != null && boundariesUntilCrash == 0 && flash.losePowerDuringCommit(rows, batch)) {
      recordCommit(batch);
    }
    passBoundary();
    if (flash != null) {
      flash.commit(batch);
    }
    recordCommit(batch);
    passBoundary();
  }

  @Override
  public long getFreeBytes() {
    return fullReported ? 0 : Math.min(maxFreeBytes, getBackend().getFreeBytes());
  }

  private Store getBackend() {
    return flash != null ? flash : rows;
  }

  private void recordCommit(WriteBatch batch) {
    rows.commit(batch);
    commitListener.accept(batch);
  }

  private void reportDamage() {
    if (damageUnreported) {
      damageUnreported = false;
      throw new StoreDamagedException("injected damage");
    }
  }

  private void passBoundary() {
    if (boundariesUntilCrash >= 0 && boundariesUntilCrash-- == 0) {
      throw new CrashException();
    }
  }
}
