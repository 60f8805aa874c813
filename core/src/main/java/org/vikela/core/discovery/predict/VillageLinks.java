package org.vikela.core.discovery.predict;

import java.util.List;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Tells whether a device may be the next visitor of a village that does not share its windows. Such
 * a village cannot afford to find the visitor alone, so the visitor has to beacon for it.
 *
 * <p>While the roster lists a village with no known link, any device may be that visitor. Once a
 * rare link is found, only the visitor's village, its <em>gateway</em>, continues. A village that
 * met the missing one while the network started becomes its gateway without waiting for a visit.
 */
final class VillageLinks {
  /** In a larger programme a device is too unlikely to be the first visitor. */
  private static final int MAX_VILLAGES = Long.SIZE - 1;

  /** News of an ordinary link is still travelling for this long after the last such news. */
  private static final long SEARCH_DELAY_MICROS = 2 * Micros.DAY;

  /** This long after a meeting, a village with an ordinary link is known to have one. */
  private static final long GATEWAY_DELAY_MICROS = 84 * Micros.HOUR;

  /** Both delays for a device that meets few others, in meetings. */
  private static final int SEARCH_DELAY_MEETINGS = 8;

  /** A village that is visited in busy hours is usually met while the network starts. */
  private static final long BUSY_SEARCH_DELAY_MICROS = 6 * Micros.DAY;

  /** A village that is not found in this time probably has no running device. */
  private static final long SEARCH_TIMEOUT_MICROS = 14 * Micros.DAY;

  private static final int MAX_UNCHANGED_HOURS = 30 * 24;
  private static final int GATEWAY_HOURS = 14 * 24;

  private final int villageIndex;
  private final long rosterMask;
  private long linkedMask;

  /** The villages that this device has met, and the time and meetings since it met a new one. */
  private long metMask;

  private long metAgeMicros;
  private int metMeetingCount;

  /** The time and the meetings since {@link #linkedMask} last changed. */
  private long unchangedMicros;

  private int unchangedMeetingCount;
  private long gatewayRemainingMicros;
  private VisitHours gatewayHours = VisitHours.QUIET;

  VillageLinks(Member self, List<Member> members) {
    villageIndex = self.villageIndex();
    long seenMask = 0;
    long mask = 0;
    boolean small = true;
    for (Member member : members) {
      // A village of one device never listens for visitors.
      long bit = member.revoked() ? 0 : getBit(member.villageIndex());
      mask |= seenMask & bit;
      seenMask |= bit;
      small &= member.villageIndex() < MAX_VILLAGES;
    }
    rosterMask = small && Long.bitCount(mask) > 1 ? mask : 0;
  }

  void advanceTime(long elapsedMicros) {
    unchangedMicros =
        isComplete()
            ? 0
            : Math.min(MAX_UNCHANGED_HOURS * Micros.HOUR, unchangedMicros + elapsedMicros);
    gatewayRemainingMicros = Math.max(0, gatewayRemainingMicros - elapsedMicros);
    metAgeMicros += elapsedMicros;
    if ((metMask & ~linkedMask) != 0
        && metAgeMicros >= GATEWAY_DELAY_MICROS
        && metMeetingCount >= SEARCH_DELAY_MEETINGS) {
      addLinked(metMask);
      startGateway(VisitHours.UNKNOWN);
    }
  }

  /**
   * Returns whether to beacon, {@code aheadMicros} from now, in an hour of {@code relativeRate}.
   */
  boolean isVisitPossible(long aheadMicros, double relativeRate) {
    long visitAgeMicros = GATEWAY_HOURS * Micros.HOUR - gatewayRemainingMicros + aheadMicros;
    if (aheadMicros < gatewayRemainingMicros
        && (gatewayHours.includes(relativeRate) || visitAgeMicros > VisitHours.VALID_MICROS)) {
      return true;
    }
    long searchMicros = unchangedMicros + aheadMicros - SEARCH_DELAY_MICROS;
    return !isComplete()
        && unchangedMeetingCount >= SEARCH_DELAY_MEETINGS
        && searchMicros >= (VisitHours.QUIET.includes(relativeRate) ? 0 : BUSY_SEARCH_DELAY_MICROS)
        && searchMicros < SEARCH_TIMEOUT_MICROS;
  }

  boolean isLinked(int index) {
    return (linkedMask & getBit(index)) != 0;
  }

  boolean isGateway() {
    return gatewayRemainingMicros > 0;
  }

  void markMet(int metIndex) {
    long newMask = getBit(metIndex) & rosterMask & ~metMask & ~linkedMask;
    if (newMask != 0) {
      metMask |= newMask;
      metAgeMicros = 0;
      metMeetingCount = 0;
    }
  }

  /** Records that the village {@code linkedIndex} needs no search by the whole programme. */
  void markLinked(int linkedIndex) {
    addLinked(getBit(linkedIndex));
  }

  /** Makes the own village the gateway of a rare link. */
  void startGateway(VisitHours hours) {
    gatewayHours = hours;
    gatewayRemainingMicros = GATEWAY_HOURS * Micros.HOUR;
  }

  /** Writes the state, for a peer or for the store. */
  void writeState(ByteWriter writer) {
    writer
        .writeVarint(linkedMask)
        .writeVarint(unchangedMicros / Micros.HOUR)
        .writeVarint(unchangedMeetingCount);
    gatewayHours.write(writer.writeVarint(gatewayRemainingMicros / Micros.HOUR));
  }

  /**
   * Merges what {@link #writeState} wrote on a device of the village {@code writerVillageIndex}.
   */
  void mergeState(ByteReader reader, int writerVillageIndex) {
    long peerMask = reader.readVarint();
    long peerUnchangedMicros = reader.readBounded(MAX_UNCHANGED_HOURS) * Micros.HOUR;
    int peerMeetingCount = reader.readBounded(SEARCH_DELAY_MEETINGS);
    unchangedMeetingCount = Math.min(SEARCH_DELAY_MEETINGS, unchangedMeetingCount + 1);
    addLinked(peerMask);
    if (peerMask == linkedMask && !isComplete()) {
      unchangedMicros = Math.max(unchangedMicros, peerUnchangedMicros);
      unchangedMeetingCount = Math.max(unchangedMeetingCount, peerMeetingCount);
    }
    metMeetingCount = Math.min(SEARCH_DELAY_MEETINGS, metMeetingCount + 1);
    long remainingMicros = reader.readBounded(GATEWAY_HOURS) * Micros.HOUR;
    VisitHours hours = VisitHours.read(reader);
    if (writerVillageIndex == villageIndex && remainingMicros > gatewayRemainingMicros) {
      gatewayRemainingMicros = remainingMicros;
      gatewayHours = hours;
    }
  }

  private boolean isComplete() {
    return linkedMask == rosterMask;
  }

  private void addLinked(long mask) {
    if ((mask & rosterMask & ~linkedMask) != 0) {
      linkedMask |= mask & rosterMask;
      unchangedMicros = 0;
      unchangedMeetingCount = 0;
    }
  }

  private static long getBit(int index) {
    return index < MAX_VILLAGES ? 1L << index : 0;
  }
}
