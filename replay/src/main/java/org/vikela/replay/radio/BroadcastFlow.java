package org.vikela.replay.radio;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioEvent;
import org.vikela.replay.energy.EnergyLedger;
import org.vikela.replay.energy.RadioMode;
import org.vikela.replay.settings.RandomStream;

/** A radio's broadcast bursts. Each is resolved at its end, as one event for each receiver. */
final class BroadcastFlow extends Flow {
  private static final int RECEIVER_WORK_MICROS = 5;

  private record SentFrame(byte[] bytes, long startMicros, long endMicros, double airMicros) {}

  private final List<SentFrame> sentFrames = new ArrayList<>();
  private long frameStartMicros;

  BroadcastFlow(RadioContext context, Airtime airtime, Radio sender) {
    super(context, airtime, sender);
  }

  void enqueueBurst(List<Frame> frames) {
    if (isIdle()) {
      frameStartMicros = context.getNowMicros();
    }
    enqueueBatch(new Batch(frames, true));
    if (sender.getMode() == RadioMode.OFF) {
      abortBursts(true);
    }
    sender.updateMode();
  }

  /** Delivers the whole frames so far. Each dropped burst completes after its nominal airtime. */
  void abortBursts(boolean reported) {
    if (isIdle()) {
      return;
    }
    if (reported) {
      double completionMicros = (double) context.getArrivalMicros();
      for (Batch burst : batches) {
        completionMicros += computeAirMicros(burst);
        sender.deliverEvent((long) completionMicros + 1, new RadioEvent.BroadcastCompleted());
      }
    }
    discardBatches();
    endBurst();
  }

  /** Delivers the current burst's whole frames since {@code rangeStartMicros} to one radio. */
  void deliverSentFrames(Radio receiver, long rangeStartMicros) {
    receiveBurst(receiver, rangeStartMicros);
    receiver.scheduleBatteryCheck();
  }

  /** Charges {@code receiver}, and delivers its event, if any. Changes no other radio. */
  private void receiveBurst(Radio receiver, long rangeStartMicros) {
    if (sentFrames.isEmpty() || receiver == sender) {
      return;
    }
    long startMicros = Math.max(rangeStartMicros, sentFrames.get(0).startMicros());
    if (context.profile().channel().broadcastNeedsLink()) {
      LinkEnd link = sender.findLink(receiver.address);
      if (link == null || !link.isOpen()) {
        return;
      }
      startMicros = Math.max(startMicros, link.getReadyMicros());
    }
    LongList bounds = receiver.timeline.listListeningIntervals(startMicros, context.getNowMicros());
    if (!bounds.isEmpty()) {
      receiveFrames(receiver, bounds);
    }
  }

  @Override
  long getBytesPerSecond() {
    return context.profile().channel().broadcastBytesPerSecond();
  }

  @Override
  void handleAirtime(double frameMicros, double payloadMicros) {
    // Receivers are known, and charged, only when the burst is resolved.
  }

  @Override
  void handleFrame(Frame frame, Batch batch, boolean lastInBatch) {
    long nowMicros = context.getNowMicros();
    sentFrames.add(
        new SentFrame(frame.bytes(), frameStartMicros, nowMicros, computeAirMicros(frame)));
    frameStartMicros = nowMicros;
    if (lastInBatch) {
      sender.deliverEvent(nowMicros, new RadioEvent.BroadcastCompleted());
      endBurst();
    }
  }

  private void endBurst() {
    List<Radio> receivers = sender.range.listRadios();
    List<Boolean> checksNeeded =
        context
            .loop()
            .mapItems(
                receivers,
                receivers.size() * RECEIVER_WORK_MICROS,
                receiver -> {
                  receiveBurst(receiver, sender.range.findRangeStart(receiver));
                  return receiver.needsEarlierBatteryCheck();
                });
    for (int index = 0; index < receivers.size(); index++) {
      if (checksNeeded.get(index)) {
        receivers.get(index).scheduleBatteryCheck();
      }
    }
    sentFrames.clear();
    sender.updateMode();
  }

  /** Charges for each frame within {@code bounds}, lost or not, and reports those not lost. */
  private void receiveFrames(Radio receiver, LongList bounds) {
    SplittableRandom random =
        new SplittableRandom(
            RandomStream.BROADCAST_LOSS.drawLong(
                context.settings().seed(), receiver.address, sender.address, bounds.getLong(0)));
    double loss = context.profile().channel().broadcastLoss();
    List<byte[]> received = new ArrayList<>(sentFrames.size());
    double airMicros = 0;
    int bound = 0;
    for (SentFrame frame : sentFrames) {
      while (bound < bounds.size() && bounds.getLong(bound + 1) < frame.endMicros()) {
        bound += 2;
      }
      if (bound < bounds.size() && bounds.getLong(bound) <= frame.startMicros()) {
        airMicros += frame.airMicros();
        if (random.nextDouble() >= loss) {
          received.add(frame.bytes());
        }
      }
    }
    EnergyLedger ledger = receiver.settleLedger();
    ledger.chargeTransfer(
        ledger.computeExtraJoules(
            context.profile().power().receiveWatts(), airMicros, receiver.getMode()));
    if (!received.isEmpty() && !ledger.isEmpty()) {
      receiver.beaconReceiver.addKnownAddress(sender.address);
      receiver.deliverEvent(
          context.getArrivalMicros(), new RadioEvent.BroadcastReceived(sender.address, received));
    }
  }
}
