package org.vikela.core.message.relay;

import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.gossip.Rumor;

/** Learns what peers in range may need. */
public interface RelayListener {
  /** {@code copy} is new here, has more tokens or became urgent, through {@code sourceIndex}. */
  void onCopyAvailable(Copy copy, int sourceIndex);

  void onRumorAdded(Rumor rumor);
}
