package org.vikela.replay.radio;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjDoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Bearer;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.scenario.Micros;

/** The frames that one end of a link has queued, and the progress of the first one. */
final class Flow {
  /** The demand of a flow that has a bearer to itself; divisible by any small flow count. */
  static final int FULL_DEMAND = 5_040;

  private final RadioContext context;
  private final LinkEnd end;
  private final Deque<RadioCommand.Send> batches = new ArrayDeque<>(1);
  private int frameIndex;

  /** The channel that carries the first frame, unless the flow is idle or suspended. */
  private @Nullable SharedChannel channel;

  /** The fraction of the first frame that was sent before it was last suspended. */
  private double sentFraction;

  /** The airtime of the whole first frame on an otherwise idle channel. */
  private double frameMicros;

  /** The channel time since the frame was resumed, without and with collisions. */
  private double usefulMicros;

  private double occupiedMicros;
  private double share;
  private double efficiency;
  private @Nullable ActiveGathering gathering;

  /** The group's owner, if the frame travels between two clients. */
  private @Nullable Radio relay;

  /** The radios whose load includes {@code appliedDemand}. */
  private List<Radio> loadedRadios = List.of();

  private int appliedDemand;

  Flow(RadioContext context, LinkEnd end) {
    this.context = context;
    this.end = end;
  }

  Radio getSender() {
    return end.radio;
  }

  Radio getReceiver() {
    return end.getPeer().radio;
  }

  /** Replaces this flow's term in the load of every radio in range of its sender. */
  void applyDemand(int channelIndex, int demand) {
    if (demand != appliedDemand) {
      if (appliedDemand == 0) {
        loadedRadios = end.radio.range.listRadios();
      }
      for (Radio radio : loadedRadios) {
        radio.channelLoads[channelIndex] += demand - appliedDemand;
      }
      appliedDemand = demand;
    }
  }

  boolean isIdle() {
    return batches.isEmpty();
  }

  /** Returns the airtime of {@code frames} on an otherwise idle channel. */
  double computeAirMicros(List<Frame> frames) {
    double airMicros = 0;
    for (Frame frame : frames) {
      airMicros += context.profile().link().frameOverheadMicros() + toMicros(frame.getAirBytes());
    }
    return airMicros;
  }

  /**
   * Returns the share of the bearer's rate that the two radios can give this flow. On the base
   * bearer a radio divides its rate among all of its flows, and on Wi-Fi among those that it sends.
   */
  int computeDemand() {
    int flowCount =
        end.getBearer() == Bearer.WIFI
            ? end.radio.countWifiSends()
            : Math.max(end.radio.countBaseFlows(), end.getPeer().radio.countBaseFlows());
    return FULL_DEMAND / flowCount;
  }

  void setShare(double nextShare, double nextEfficiency) {
    share = nextShare;
    efficiency = nextEfficiency;
  }

  void advanceBy(long elapsedMicros) {
    occupiedMicros += elapsedMicros * share;
    usefulMicros += elapsedMicros * share * efficiency;
  }

  /** Returns the time until the first frame ends at the current share. */
  double computeDelayMicros() {
    return ((1 - sentFraction) * frameMicros - usefulMicros) / (share * efficiency);
  }

  void enqueueBatch(RadioCommand.Send batch) {
    batches.add(batch);
    resumeFrame();
  }

  /** Puts the first frame on the link's current bearer, unless it is on the air. */
  void resumeFrame() {
    if (channel == null && !batches.isEmpty()) {
      channel = end.radio.getChannel(end.getBearer());
      channel.addFlow(this);
      prepareFrame();
    }
  }

  /** Takes the first frame off the air, and charges for its airtime so far. */
  void suspendFrame() {
    if (channel != null) {
      channel.removeFlow(this);
      channel = null;
      sentFraction += usefulMicros / frameMicros;
      chargeAirtime();
    }
  }

  /** Empties a suspended flow, passing each batch and its remaining airtime to {@code consumer}. */
  void drainBatches(ObjDoubleConsumer<RadioCommand.Send> consumer) {
    while (!batches.isEmpty()) {
      double sentMicros = sentFraction * computeAirMicros(List.of(getFrame()));
      RadioCommand.Send batch = batches.remove();
      consumer.accept(
          batch,
          computeAirMicros(batch.frames().subList(frameIndex, batch.frames().size())) - sentMicros);
      frameIndex = 0;
      sentFraction = 0;
    }
  }

  /** Ends the first frame, which has had its airtime, and starts the next at the same share. */
  void completeFrame() {
    chargeAirtime();
    Frame frame = getFrame();
    end.radio.ledger.addControlBytes(frame.getAirBytes() - frame.payloadBytes());
    if (gathering != null) {
      gathering.addFrame(frame);
    }
    sentFraction = 0;
    RadioCommand.Send finished = null;
    if (++frameIndex == batches.element().frames().size()) {
      finished = batches.remove();
      frameIndex = 0;
    }
    if (batches.isEmpty()) {
      Objects.requireNonNull(channel).removeFlow(this);
      channel = null;
    } else {
      prepareFrame();
    }
    end.handleFrame(frame, finished);
  }

  private Frame getFrame() {
    return batches.element().frames().get(frameIndex);
  }

  private void prepareFrame() {
    gathering = end.radio.range.findGathering();
    relay =
        end.getBearer() == Bearer.WIFI
            ? end.radio.station.findRelay(end.getPeer().radio.station)
            : null;
    frameMicros = Math.max(1, computeAirMicros(List.of(getFrame()))) * getHopCount();
  }

  private int getHopCount() {
    return relay == null ? 1 : 2;
  }

  private void chargeAirtime() {
    if (end.getBearer() == Bearer.WIFI) {
      Radio receiver = end.getPeer().radio;
      chargeHop(end.radio, relay == null ? receiver : relay);
      if (relay != null) {
        chargeHop(relay, receiver);
      }
    }
    double payloadShare = toMicros(getFrame().payloadBytes()) * getHopCount() / frameMicros;
    if (gathering != null) {
      gathering.addAirtime(occupiedMicros * (1 - payloadShare), occupiedMicros * payloadShare);
    }
    end.getMeter().addPayloadAirtime(usefulMicros * payloadShare, context.getNowMicros());
    usefulMicros = 0;
    occupiedMicros = 0;
  }

  private void chargeHop(Radio sender, Radio receiver) {
    sender.chargeWifi(context.getWifi().sendWatts(), occupiedMicros / getHopCount());
    receiver.chargeWifi(context.getWifi().receiveWatts(), usefulMicros / getHopCount());
  }

  private double toMicros(int byteCount) {
    return (double) byteCount * Micros.PER_SECOND / end.getBytesPerSecond();
  }
}
