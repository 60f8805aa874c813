package org.vikela.core.routing.split;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;

/** How a carrier relates to a note's sender. */
public enum Origin {
  SENDER,
  SAME_VILLAGE,
  OTHER_VILLAGE;

  /** Classifies {@code carrier}; a null {@code sender} is one that the roster lacks. */
  public static Origin of(Member carrier, @Nullable Member sender) {
    if (sender == null || sender.villageIndex() != carrier.villageIndex()) {
      return OTHER_VILLAGE;
    }
    return sender.index() == carrier.index() ? SENDER : SAME_VILLAGE;
  }
}
