package org.vikela.replay.radio;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Frame;
import org.vikela.scenario.Micros;

/** A queue of frame batches from one sender: one direction of a link, or a radio's broadcasts. */
abstract class Flow {
  /** The frames of one {@code Send} or {@code Broadcast} command; never empty. */
  record Batch(List<Frame> frames, boolean reportCompletion) {}

  final RadioContext context;
  final Radio sender;
  final Deque<Batch> batches = new ArrayDeque<>(1);

  private final Airtime airtime;
  private int frameIndex;
  private @Nullable Frame activeFrame;
  private @Nullable Venue venue;
  private double requiredMicros;
  private double usefulMicros;
  private double occupiedMicros;

  Flow(RadioContext context, Airtime airtime, Radio sender) {
    this.context = context;
    this.airtime = airtime;
    this.sender = sender;
  }

  abstract long getBytesPerSecond();

  /**
   * Called for each whole or interrupted frame, with its useful airtime and that of its payload.
   */
  abstract void handleAirtime(double frameMicros, double payloadMicros);

  /** Called for each whole frame; {@code batch} has left the queue if {@code lastInBatch}. */
  abstract void handleFrame(Frame frame, Batch batch, boolean lastInBatch);

  final boolean isIdle() {
    return batches.isEmpty();
  }

  /** Returns the airtime of {@code frame} on an otherwise idle channel. */
  final double computeAirMicros(Frame frame) {
    return context.profile().channel().frameOverheadMicros() + toMicros(frame.getAirBytes());
  }

  final double computeAirMicros(Batch batch) {
    double airMicros = 0;
    for (Frame frame : batch.frames()) {
      airMicros += computeAirMicros(frame);
    }
    return airMicros;
  }

  final void enqueueBatch(Batch batch) {
    batches.add(batch);
    startFrame();
  }

  final double getRemainingMicros() {
    return requiredMicros - usefulMicros;
  }

  final void addAirtime(double addedUsefulMicros, double addedOccupiedMicros) {
    usefulMicros += addedUsefulMicros;
    occupiedMicros += addedOccupiedMicros;
  }

  /** Ends the active frame, which has had its airtime and has left the channel. */
  final void completeFrame() {
    Frame frame = settleFrame();
    sender.ledger.addControlBytes(frame.getAirBytes() - frame.payloadBytes());
    Batch batch = batches.element();
    boolean lastInBatch = ++frameIndex == batch.frames().size();
    if (lastInBatch) {
      batches.remove();
      frameIndex = 0;
    }
    handleFrame(frame, batch, lastInBatch);
    startFrame();
  }

  /** Empties the queue. An interrupted frame is charged for, and is lost. */
  final void discardBatches() {
    if (activeFrame != null) {
      airtime.stopFlow(this);
      settleFrame();
    }
    batches.clear();
    frameIndex = 0;
  }

  private void startFrame() {
    if (activeFrame == null && !batches.isEmpty()) {
      activeFrame = batches.element().frames().get(frameIndex);
      venue = sender.range.findVenue();
      requiredMicros = Math.max(1, computeAirMicros(activeFrame));
      usefulMicros = 0;
      occupiedMicros = 0;
      airtime.startFlow(this);
    }
  }

  private Frame settleFrame() {
    Frame frame = Objects.requireNonNull(activeFrame);
    activeFrame = null;
    double payloadShare = toMicros(frame.payloadBytes()) / requiredMicros;
    sender.chargeAirtime(context.profile().power().transmitWatts(), occupiedMicros);
    if (venue != null) {
      venue.addAirtime(occupiedMicros * (1 - payloadShare), occupiedMicros * payloadShare);
    }
    handleAirtime(usefulMicros, usefulMicros * payloadShare);
    return frame;
  }

  private double toMicros(int byteCount) {
    return (double) byteCount * Micros.PER_SECOND / getBytesPerSecond();
  }
}
