package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.List;
import org.vikela.replay.time.EventQueue;

/** The channels of one encounter: the BLE band, and each Wi-Fi channel that has been used. */
final class Airtime {
  private final EventQueue queue;
  private final List<SharedChannel> channels = new ArrayList<>(1);

  Airtime(RadioContext context) {
    queue = context.queue();
    channels.add(new SharedChannel(queue, context.profile().link().sharedRateFactor(), false));
  }

  SharedChannel getBaseChannel() {
    return channels.get(0);
  }

  SharedChannel getWifiChannel(int channel) {
    while (channels.size() <= channel + 1) {
      channels.add(new SharedChannel(queue, 1, true));
    }
    return channels.get(channel + 1);
  }

  void invalidateShares() {
    channels.forEach(SharedChannel::invalidateShares);
  }

  /** Returns when the next frame ends, or never. Must be called before time advances. */
  long getFrameEndMicros() {
    return findNextChannel().getFrameEndMicros();
  }

  /** Ends the frame that {@link #getFrameEndMicros} announced for now. */
  void endNextFrame() {
    findNextChannel().endNextFrame();
  }

  private SharedChannel findNextChannel() {
    SharedChannel next = channels.get(0);
    for (int index = 1; index < channels.size(); index++) {
      if (channels.get(index).getFrameEndMicros() < next.getFrameEndMicros()) {
        next = channels.get(index);
      }
    }
    return next;
  }
}
