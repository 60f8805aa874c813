package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.platform.Bearer;

/** The channels of one encounter: the BLE band and each Wi-Fi channel. */
final class Airtime {

  private final List<SharedChannel> channels = new ArrayList<>();

  Airtime(RadioContext context) {
    channels.add(
        new SharedChannel(
            context.queue(), 0, Bearer.BASE, context.profile().link().sharedRateFactor()));
    for (int index = 1; index <= context.getWifi().channelCount(); index++) {
      channels.add(new SharedChannel(context.queue(), index, Bearer.WIFI, 1));
    }
  }

  int getChannelCount() {
    return channels.size();
  }

  SharedChannel getBaseChannel() {
    return channels.get(0);
  }

  SharedChannel getWifiChannel(int channel) {

    return channels.get(channel + 1);
  }

  void handleRangeChange() {
    channels.forEach(SharedChannel::handleRangeChange);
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
