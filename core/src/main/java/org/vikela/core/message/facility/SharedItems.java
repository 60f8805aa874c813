package org.vikela.core.message.facility;

import org.jspecify.annotations.Nullable;
import org.vikela.core.message.note.SendOrder;

/** One kind of item that the members of a facility copy. A key has a meaning on one device only. */
public interface SharedItems extends FeedReader {
  int ENTRY_CODE = 0;
  int FRAGMENT_CODE = 1;
  int REPLY_CODE = 2;
  int FORWARDER_CODE = 3;
  int HELD_CODE = 4;
  int FORM_CODE = 5;

  /** An item follows the earlier ones of its sender. An urgent one takes them to the front. */
  record Position(int sender, SendOrder order, boolean urgent) {}

  /** Returns the number that names the kind in a {@link Feed}. */
  int getCode();

  /** Returns null if the item has no order. */
  default @Nullable Position findPosition(byte[] key) {
    return null;
  }

  /** Returns the item without its content, or null if there is nothing to offer. */
  byte @Nullable [] summarizeItem(byte[] key);

  byte @Nullable [] exportItem(byte[] key);

  /**
   * Returns how a member reads this kind from a former member, or null if she does not. The result
   * takes only what a note's sender has signed, and proves no second copy.
   */
  default @Nullable FeedReader findRecoveryReader() {
    return null;
  }
}
