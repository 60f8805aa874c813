package org.vikela.replay.radio;

import org.vikela.core.platform.Frame;
import org.vikela.history.HistoryRecord;

/** The traffic of a link in both directions. */
final class LinkMeter {
  private final long openMicros;
  private final boolean inGathering;
  private long controlBytes;
  private long payloadBytes;
  private double payloadAirMicros;
  private long lastPayloadMicros;

  LinkMeter(long openMicros, boolean inGathering) {
    this.openMicros = openMicros;
    this.inGathering = inGathering;
  }

  void addFrame(Frame frame) {
    payloadBytes += frame.payloadBytes();
    controlBytes += frame.getAirBytes() - frame.payloadBytes();
  }

  void addPayloadAirtime(double airMicros, long endMicros) {
    if (airMicros > 0) {
      payloadAirMicros += airMicros;
      lastPayloadMicros = endMicros;
    }
  }

  HistoryRecord createRecord(int address, int peerAddress, long closeMicros) {
    return new HistoryRecord.SessionEnded(
        Math.min(address, peerAddress),
        Math.max(address, peerAddress),
        openMicros,
        closeMicros,
        controlBytes,
        payloadBytes,
        Math.round(payloadAirMicros),
        Math.max(openMicros, lastPayloadMicros),
        inGathering);
  }
}
