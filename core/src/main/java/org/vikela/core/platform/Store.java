package org.vikela.core.platform;

/** A device's flash: an ordered key-value store with atomic, durable commits. */
public interface Store extends StoreReader {
  /**
   * Applies {@code batch} atomically and returns after it would survive a power loss.
   *
   * @throws StoreFullException if nothing was applied because there is no space
   */
  void commit(WriteBatch batch);

  /** Returns about how many more bytes fit. Cheap enough to call at every step. */
  long getFreeBytes();

  /**
   * Durably marks the store's own files, so that earlier releases do not open them. The device
   * calls this once its rows have a new format.
   */
  default void raiseFormatVersion() {}

  /** Tries an erasure again that a commit had no space for, and returns whether none is pending. */
  default boolean finishErasure() {
    return true;
  }
}
