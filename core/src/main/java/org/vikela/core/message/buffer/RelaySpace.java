package org.vikela.core.message.buffer;

import java.util.function.Consumer;
import java.util.function.Predicate;
import org.vikela.core.kernel.Transaction;

/**
 * Admits other senders' copies, and evicts the delivered ones that keep an undelivered one out.
 * Their tokens are lost, but each sender keeps her own copy.
 */
public final class RelaySpace {
  /** Flash that relayed copies leave free for the device's own inbox and outbox. */
  static final long FLASH_RESERVE_BYTES = 4L << 20;

  /** Keeps an eviction within the deletions that a full store can still commit. */
  static final int MAX_EVICTIONS_PER_COMMIT = 256;

  private final Transaction transaction;
  private final Consumer<Copy> discarder;
  private final RelayQuota noteQuota;
  private final RelayQuota fragmentQuota;
  private Predicate<Copy> deliveryTest = copy -> false;

  /** Whether an undelivered copy was refused for lack of flash since the latest eviction. */
  private boolean flashRequested;

  /** {@code discarder} must pass its copy to {@link #removeCopy}. */
  RelaySpace(
      Transaction transaction,
      RelayQuota noteQuota,
      RelayQuota fragmentQuota,
      Consumer<Copy> discarder) {
    this.transaction = transaction;
    this.noteQuota = noteQuota;
    this.fragmentQuota = fragmentQuota;
    this.discarder = discarder;
  }

  /** Applies {@code deliveryTest} to the copies that are added from now on. */
  public void setDeliveryTest(Predicate<Copy> deliveryTest) {
    this.deliveryTest = deliveryTest;
  }

  /** Ends the charge for the relayed {@code copy}, which a member of its facility has stored. */
  public void markDelivered(Copy copy) {
    if (!isDelivered(copy)) {
      getQuota(copy).removeCopy(copy);
      getQuota(copy).addCopy(copy, true);
    }
  }

  public boolean isDelivered(Copy copy) {
    return getQuota(copy).isDelivered(copy);
  }

  /** Returns whether a note of a sender with no other copy here would be admitted. */
  public boolean requestSpace() {
    boolean admitted = noteQuota.getFreeBytes(getAvailableBytes(false)) > 0;
    flashRequested |= !admitted && noteQuota.getFreeBytes(Long.MAX_VALUE) > 0;
    return admitted;
  }

  /**
   * Returns whether the sender and the stream of {@code copy} are within their share of space.
   *
   * @param delivered whether a member has the note, so that {@code copy} may evict no other
   */
  public boolean requestSpaceFor(Copy copy, boolean urgent, boolean delivered) {
    RelayQuota quota = getQuota(copy);
    boolean urgentNote = urgent && !copy.isFragment();
    boolean admitted = quota.canAdmit(copy, urgentNote, getAvailableBytes(copy.isFragment()));
    if (delivered) {
      return admitted && quota.canAdmitDelivered();
    }
    flashRequested |= !admitted && quota.canAdmit(copy, urgentNote, Long.MAX_VALUE);
    return admitted;
  }

  /** Evicts some delivered copies after a refusal for lack of flash, and returns whether it did. */
  boolean releaseFlash() {
    int evictedCount = 0;
    while (flashRequested
        && evictedCount < MAX_EVICTIONS_PER_COMMIT
        && (evictOldest(fragmentQuota) || evictOldest(noteQuota))) {
      evictedCount++;
    }
    flashRequested = false;
    if (evictedCount > 0) {
      transaction.requireCommit();
    }
    return evictedCount > 0;
  }

  /** Evicts delivered copies until the space for copies like {@code added} is within capacity. */
  void evictExcess(Copy added) {
    RelayQuota quota = getQuota(added);
    boolean evicted = true;
    while (evicted && quota.isOverCapacity()) {
      evicted = evictOldest(quota);
    }
  }

  void addCopy(Copy copy) {
    getQuota(copy).addCopy(copy, deliveryTest.test(copy));
  }

  void removeCopy(Copy copy) {
    getQuota(copy).removeCopy(copy);
  }

  private boolean evictOldest(RelayQuota quota) {
    Copy oldest = quota.findOldestDelivered();
    if (oldest != null) {
      discarder.accept(oldest);
    }
    return oldest != null;
  }

  private RelayQuota getQuota(Copy copy) {
    return copy.isFragment() ? fragmentQuota : noteQuota;
  }

  private long getAvailableBytes(boolean fragment) {
    return transaction.getFreeBytes()
        - (fragment ? CopyBuffer.FRAGMENT_RESERVE_BYTES : FLASH_RESERVE_BYTES);
  }
}
