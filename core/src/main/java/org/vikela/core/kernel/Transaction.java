package org.vikela.core.kernel;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;

/**
 * The writes of the current step. They become durable together, before any frame or reply of the
 * step leaves the device. If the commit fails, the device discards its whole heap state and loads
 * it again, so a feature never has to undo anything.
 */
public final class Transaction {
  private final Store store;
  private final LostRows lostRows;
  private Map<StoreKey, WriteBatch.Write> writes = new LinkedHashMap<>();
  private List<AuditEvent> events = new ArrayList<>();
  private final Set<Runnable> deferredWriters = new LinkedHashSet<>();
  private boolean commitRequired;
  private boolean erasureRequired;
  private boolean reserveAllowed;

  public Transaction(Store store) {
    this.store = store;
    lostRows = new LostRows(store);
  }

  /** Returns what flash damage has cost since the last load, for loading state at start-up. */
  public LostRows getLostRows() {
    return lostRows;
  }

  /** Returns the value of {@code key}, uncommitted writes included. */
  public byte @Nullable [] get(Table table, byte[] key) {
    WriteBatch.Write write = writes.get(new StoreKey(table.id(), key));
    return write != null ? write.value() : store.get(table, key);
  }

  /** Returns the committed rows only, for loading state at start-up. */
  public StoreReader getCommitted() {
    return store;
  }

  public long getFreeBytes() {
    return store.getFreeBytes();
  }

  public void put(Table table, byte[] key, byte[] value) {
    writeDeferred(table, key, value);
    requireCommit();
  }

  public void delete(Table table, byte[] key) {
    writeDeferred(table, key, null);
    requireCommit();
  }

  /**
   * Puts {@code value}, or deletes if it is null, as part of the next commit, without causing one.
   * For state that a crash may lose.
   */
  public void writeDeferred(Table table, byte[] key, byte @Nullable [] value) {
    writes.put(new StoreKey(table.id(), key), new WriteBatch.Write(table, key, value));
  }

  /** Runs {@code writer} once, just before the next commit, so that it encodes its state once. */
  public void runBeforeNextCommit(Runnable writer) {
    deferredWriters.add(writer);
  }

  /** Attaches {@code event} to the next commit, without causing one. */
  public void audit(AuditEvent event) {
    events.add(event);
  }

  /** Returns whether an event of the next commit satisfies {@code filter}. */
  public boolean hasEvent(Predicate<AuditEvent> filter) {
    return !events.isEmpty() && events.stream().anyMatch(filter);
  }

  /** Makes the current step commit, deferred writes included. */
  public void requireCommit() {
    commitRequired = true;
  }

  /**
   * Makes the current step commit, and then erase every value that this or an earlier commit
   * deleted or overwrote, so that the store's key cannot recover it. An erasure costs a checkpoint
   * however few rows it covers, so delete many rows in one step.
   */
  public void requireErasure() {
    erasureRequired = true;
    requireCommit();
  }

  /** Sets {@link WriteBatch#usesReserve} for the commit that is now required, if there is one. */
  public void allowReserve() {
    reserveAllowed = commitRequired;
  }

  /** See {@link Store#finishErasure}. */
  public boolean finishErasure() {
    return store.finishErasure();
  }

  /** Runs {@code action}, whose writes join the next commit but do not cause one. */
  public <T> T callDeferred(Supplier<T> action) {
    boolean wasRequired = commitRequired;
    T result = action.get();
    commitRequired = wasRequired;
    return result;
  }

  /**
   * Runs {@code action}, and ignores its {@link #requireErasure}; the caller requires one later.
   */
  public <T> T callWithoutErasure(Supplier<T> action) {
    boolean wasRequired = erasureRequired;
    T result = action.get();
    erasureRequired = wasRequired;
    return result;
  }

  public boolean isCommitRequired() {
    return commitRequired;
  }

  /** Returns the writes and starts again. Only the kernel and a migration call this. */
  public WriteBatch drainBatch() {
    List<Runnable> writers = new ArrayList<>(deferredWriters);
    deferredWriters.clear();
    writers.forEach(Runnable::run);
    WriteBatch batch =
        new WriteBatch(new ArrayList<>(writes.values()), events, erasureRequired, reserveAllowed);
    writes = new LinkedHashMap<>();
    events = new ArrayList<>();
    commitRequired = false;
    erasureRequired = false;
    reserveAllowed = false;
    return batch;
  }
}
