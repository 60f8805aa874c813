package org.vikela.core.platform;

/** The ports that a device calls. Clocks, battery and radio reach it as step arguments instead. */
public record Platform(
    Store store,
    CommitCounter counter,
    Entropy entropy,
    ReceiptObserver receiptObserver,
    TaskRunner taskRunner) {
  public Platform(
      Store store, CommitCounter counter, Entropy entropy, ReceiptObserver receiptObserver) {
    this(store, counter, entropy, receiptObserver, TaskRunner.SEQUENTIAL);
  }

  public Platform(Store store, CommitCounter counter, Entropy entropy) {
    this(store, counter, entropy, ReceiptObserver.NONE);
  }
}
