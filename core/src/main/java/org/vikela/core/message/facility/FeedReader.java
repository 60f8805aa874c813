package org.vikela.core.message.facility;

/** The receiving end of a {@link Feed}. */
public interface FeedReader {
  /** Applies another member's summary, and returns whether this device needs the whole item. */
  boolean mergeSummary(int facility, byte[] summary);

  /** Stores another member's item, and returns false if that must wait for a later session. */
  boolean importItem(int facility, byte[] item);

  /** Called when a session has ended in which {@code memberIndex} had no more items to send. */
  default void onFeedCompleted(int facility, int memberIndex) {}
}
