package org.vikela.core.crowd.notes;

import java.util.HashMap;
import java.util.Map;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.OfferLog;

/** When this device last dialed or met each peer in the crowd, and what each has been offered. */
final class MeetingLog {
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** A peer that was just met or dialed regains its full utility over this time. */
  private static final double RECOVERY_MICROS = 10 * Micros.MINUTE;

  private final OfferLog offers;
  private final Map<Integer, Integer> offeredSerialsByVillage = new HashMap<>();
  private final Map<Integer, Long> contactMicrosByPeer = new HashMap<>();
  private long lastContactMicros = NEVER;

  /** Clears {@code offers}, whose entries are from an earlier crowd. */
  MeetingLog(OfferLog offers) {
    this.offers = offers;
    offers.clear();
  }

  void recordDial(int peerIndex, long nowMicros) {
    contactMicrosByPeer.put(peerIndex, nowMicros);
    lastContactMicros = nowMicros;
  }

  void recordMeeting(Member peer, long nowMicros) {
    recordDial(peer.index(), nowMicros);
    offeredSerialsByVillage.put(peer.villageIndex(), offers.getLastSerial());
  }

  int getOfferedSerial(int peerIndex) {
    return offers.getOfferedSerial(peerIndex);
  }

  int getVillageOfferedSerial(int village) {
    return offeredSerialsByVillage.getOrDefault(village, OfferLog.NEVER_OFFERED);
  }

  long getLastContactMicros() {
    return lastContactMicros;
  }

  /** Returns a factor from 0 to 1 that batches small changes and spaces out failed attempts. */
  double computeRecovery(int peerIndex, long nowMicros) {
    long elapsedMicros = nowMicros - contactMicrosByPeer.getOrDefault(peerIndex, NEVER);
    double share = Math.min(1, elapsedMicros / RECOVERY_MICROS);
    return share * share;
  }
}
