package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.time.EventQueue;

/** Shares the channel among backlogged senders, and ends each frame when it has had its airtime. */
final class Airtime {
  private final EventQueue queue;
  private final List<ShareGroup> groups = new ArrayList<>();
  private long timeMicros;
  private boolean sharesValid = true;
  private long frameEndMicros = EventQueue.NEVER;
  private @Nullable ShareGroup frameEndGroup;

  Airtime(EventQueue queue) {
    this.queue = queue;
  }

  void startFlow(Flow flow) {
    Transmitter transmitter = flow.sender.transmitter;
    suspendTransmitter(transmitter);
    transmitter.flows.add(flow);
    resumeTransmitter(transmitter);
  }

  /** Removes {@code flow}, after crediting it with its airtime until now. */
  void stopFlow(Flow flow) {
    Transmitter transmitter = flow.sender.transmitter;
    suspendTransmitter(transmitter);
    transmitter.flows.remove(flow);
    resumeTransmitter(transmitter);
  }

  void handleRangeChange(Radio radio) {
    suspendTransmitter(radio.transmitter);
    resumeTransmitter(radio.transmitter);
  }

  /** Integrates the current shares until now; they are computed again before time advances. */
  void invalidateShares() {
    long elapsedMicros = queue.getNowMicros() - timeMicros;
    if (elapsedMicros > 0) {
      groups.forEach(group -> group.advanceBy(elapsedMicros));
      timeMicros += elapsedMicros;
    }
    sharesValid = false;
  }

  /** Returns when the next frame ends, or never. Must be called before time advances. */
  long getFrameEndMicros() {
    if (!sharesValid) {
      sharesValid = true;
      frameEndMicros = EventQueue.NEVER;
      frameEndGroup = null;
      ChannelLoad.assignShares(groups);
      for (ShareGroup group : groups) {
        long endMicros = timeMicros + group.computeDelayMicros();
        if (endMicros < frameEndMicros) {
          frameEndMicros = endMicros;
          frameEndGroup = group;
        }
      }
    }
    return frameEndMicros;
  }

  /** Ends the frame that {@link #getFrameEndMicros} announced for now. */
  void endNextFrame() {
    Transmitter transmitter = Objects.requireNonNull(frameEndGroup).members.first();
    suspendTransmitter(transmitter);
    Flow finished =
        Collections.min(transmitter.flows, Comparator.comparingDouble(Flow::getRemainingMicros));
    transmitter.flows.remove(finished);
    resumeTransmitter(transmitter);
    finished.completeFrame();
  }

  private void suspendTransmitter(Transmitter transmitter) {
    invalidateShares();
    ShareGroup group = transmitter.leaveGroup();
    if (group != null && group.members.isEmpty()) {
      groups.remove(group);
    }
  }

  private void resumeTransmitter(Transmitter transmitter) {
    if (!transmitter.flows.isEmpty()) {
      Range range = transmitter.radio.range;
      ShareGroup group =
          range.isOneVenue() ? range.presences.get(0).venue().senders : new ShareGroup();
      if (group.members.isEmpty()) {
        groups.add(group);
      }
      transmitter.joinGroup(group);
    }
  }
}
