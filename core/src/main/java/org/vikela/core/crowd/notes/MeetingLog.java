package org.vikela.core.crowd.notes;

import java.util.HashMap;
import java.util.Map;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;

/** When this device last met each peer and village in the crowd, and when its copies changed. */
final class MeetingLog {
  /** The time of a copy that has not changed in the crowd; later than {@link #NEVER}. */
  private static final long BEFORE_JOINING = Long.MIN_VALUE / 4;

  private static final long NEVER = Long.MIN_VALUE / 2;

  /** A peer that was just met or dialed regains its full utility over this time. */
  private static final double RECOVERY_MICROS = 10.0 * Micros.MINUTE;

  private final Map<Long, Long> changeMicrosByNote = new HashMap<>();
  private final Map<Integer, Long> meetingMicrosByPeer = new HashMap<>();
  private final Map<Integer, Long> meetingMicrosByVillage = new HashMap<>();
  private final Map<Integer, Long> contactMicrosByPeer = new HashMap<>();
  private long lastContactMicros = NEVER;

  void recordChange(Copy copy, long nowMicros) {
    changeMicrosByNote.put(copy.getMessageId(), nowMicros);
  }

  void recordDial(int peerIndex, long nowMicros) {
    contactMicrosByPeer.put(peerIndex, nowMicros);
    lastContactMicros = nowMicros;
  }

  void recordMeeting(Member peer, long nowMicros) {
    recordDial(peer.index(), nowMicros);
    meetingMicrosByPeer.put(peer.index(), nowMicros);
    meetingMicrosByVillage.put(peer.villageIndex(), nowMicros);
  }

  void dropDeletedCopies(CopyBuffer buffer) {
    changeMicrosByNote.keySet().removeIf(messageId -> buffer.findCopy(messageId) == null);
  }

  long getChangeMicros(Copy copy) {
    return changeMicrosByNote.getOrDefault(copy.getMessageId(), BEFORE_JOINING);
  }

  long getMeetingMicros(int peerIndex) {
    return meetingMicrosByPeer.getOrDefault(peerIndex, NEVER);
  }

  long getVillageMeetingMicros(int village) {
    return meetingMicrosByVillage.getOrDefault(village, NEVER);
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
