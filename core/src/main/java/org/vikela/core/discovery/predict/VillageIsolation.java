package org.vikela.core.discovery.predict;

import java.util.List;
import org.vikela.core.discovery.numeric.Estimates;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Estimates how rarely a device's village meets the rest of the programme. The members of a hamlet
 * agree with each other perfectly, so clock statistics never reveal that they miss every visitor.
 *
 * <p>Each device counts its recent meetings with other villages, and neighbors average their
 * counts. Averaging conserves the sum, so the count times the village's size estimates the total.
 */
public final class VillageIsolation {
  private static final long MEMORY_MICROS = 7 * Micros.DAY;

  /** Isolation falls by a factor of e with this many recent outside meetings of the village. */
  private static final double MEETING_SCALE = 9;

  /** In its first days every village has few outside meetings; visitors are not told of that. */
  private static final double MIN_REPORTED_MATURITY = 0.4;

  private static final double FULL_MATURITY = 0.7;
  private static final double INITIAL_MATURITY = 0.1;

  /** Until a device has averaged with this many neighbors, its count says little about theirs. */
  private static final int MIN_NEIGHBOR_MEETINGS = 10;

  /** A village is rarely visited from about one outside meeting a day, until it has over two. */
  private static final double RARE_ENTRY_ISOLATION = 0.3;

  private static final double RARE_EXIT_ISOLATION = 0.12;

  private static final long MAX_AGE_MICROS = 30 * Micros.DAY;

  private final int villageIndex;
  private final int villageSize;
  private final int outsiderCount;
  private long updatedMicros;
  private double outsideCount;
  private int neighborMeetingCount;

  /** The time since the latest outside meeting of the village that this device knows of. */
  private long outsideAgeMicros = MAX_AGE_MICROS;

  /** The relative contact rate at the hours of the village's outside meetings; 0 if unknown. */
  private double visitHourRate;

  private boolean rarelyVisited;

  /** The recent hours in which this device itself met another village. */
  private double ownOutsideHours;

  private long nextOutsideHourMicros = Long.MIN_VALUE;

  /** The isolation of the most isolated other village that this device met recently. */
  private double visitedIsolation;

  /** The share of {@link #MEMORY_MICROS} for which this device has been counting. */
  private double maturity = INITIAL_MATURITY;

  public VillageIsolation(Member self, List<Member> members, long nowMicros) {
    villageIndex = self.villageIndex();
    int insideCount = 0;
    int totalCount = 0;
    for (Member member : members) {
      insideCount += !member.revoked() && member.villageIndex() == villageIndex ? 1 : 0;
      totalCount += member.revoked() ? 0 : 1;
    }
    villageSize = insideCount;
    outsiderCount = totalCount - insideCount;
    updatedMicros = nowMicros;
  }

  public void advanceTo(long nowMicros) {
    double decay = Estimates.computeDecay(nowMicros - updatedMicros, MEMORY_MICROS);
    outsideAgeMicros = Math.min(MAX_AGE_MICROS, outsideAgeMicros + nowMicros - updatedMicros);
    outsideCount *= decay;
    ownOutsideHours *= decay;
    visitedIsolation *= decay;
    maturity = Estimates.interpolate(1, maturity, decay);
    rarelyVisited |= getEstablishedIsolation() > RARE_ENTRY_ISOLATION;
    updatedMicros = nowMicros;
  }

  /** Returns from 0 to 1 how much this device depends on, or provides, a rare outside link. */
  public double getIsolation() {
    return Math.max(getEstablishedIsolation(), visitedIsolation);
  }

  /** Returns whether this is a rarely visited village of a larger programme, not a lone device. */
  public boolean isHamlet() {
    return rarelyVisited && villageSize > 1 && villageSize <= outsiderCount;
  }

  double getVisitHourRate() {
    return visitHourRate;
  }

  /**
   * Returns the time since the latest known meeting of this village with another; 30 days at most.
   */
  long getVisitAgeMicros() {
    return outsideAgeMicros;
  }

  /** Returns the share of hours in which this device itself meets another village. */
  public double getOutsidePerHour() {
    return ownOutsideHours * Micros.HOUR / (maturity * MEMORY_MICROS);
  }

  /** Returns the isolation of the own village, or 0 while it is too early to tell. */
  private double getEstablishedIsolation() {
    return isEstablished() ? getOwnIsolation() : 0;
  }

  /** Returns whether the device has counted for long enough to know its village's isolation. */
  boolean isEstablished() {
    return maturity > MIN_REPORTED_MATURITY
        && neighborMeetingCount >= Math.min(MIN_NEIGHBOR_MEETINGS, villageSize / 2);
  }

  /** Returns whether the device has counted for over a week, which includes a full weekly cycle. */
  boolean isMature() {
    return maturity > FULL_MATURITY;
  }

  /** Writes the count and age for a neighbor, or the village's isolation for an outsider. */
  public void writeReport(ByteWriter writer, Member peer) {
    if (peer.villageIndex() == villageIndex) {
      Estimates.writeMagnitude(writer, outsideCount);
      Estimates.writeMagnitude(writer, (double) outsideAgeMicros);
      Estimates.writeMagnitude(writer, visitHourRate);
    } else {
      Estimates.writeMagnitude(writer, getEstablishedIsolation());
    }
  }

  /**
   * Reads what the {@link #writeReport} of {@code peer} wrote.
   *
   * @param relativeRate the device's contact rate at this time of day, over its mean rate
   */
  public void mergeReport(ByteReader reader, Member peer, double relativeRate) {
    double value = Estimates.readMagnitude(reader);
    if (peer.villageIndex() == villageIndex) {
      mergeNeighbor(value, readAgeMicros(reader), Estimates.readMagnitude(reader));
    } else {
      mergeOutsider(value, relativeRate);
    }
  }

  private void mergeNeighbor(double peerCount, long peerAgeMicros, double peerVisitHourRate) {
    // The count of a device that just met an outsider overstates the village's total.
    rarelyVisited &= computeIsolation(Math.min(outsideCount, peerCount)) > RARE_EXIT_ISOLATION;
    visitHourRate =
        peerVisitHourRate > 0 && (visitHourRate == 0 || peerAgeMicros < outsideAgeMicros)
            ? peerVisitHourRate
            : visitHourRate;
    outsideCount = (outsideCount + peerCount) / 2;
    outsideAgeMicros = Math.min(outsideAgeMicros, peerAgeMicros);
    neighborMeetingCount = Math.min(MIN_NEIGHBOR_MEETINGS, neighborMeetingCount + 1);
  }

  private void mergeOutsider(double peerIsolation, double relativeRate) {
    outsideCount++;
    // In the first days, a visit alone makes its hour look busy.
    if (isEstablished()) {
      visitHourRate = visitHourRate > 0 ? (visitHourRate + relativeRate) / 2 : relativeRate;
    }

    outsideAgeMicros = 0;
    if (updatedMicros >= nextOutsideHourMicros) {
      ownOutsideHours++;
      nextOutsideHourMicros = updatedMicros + Micros.HOUR;
    }
    visitedIsolation = Estimates.clamp(peerIsolation, visitedIsolation, 1);
  }

  public void saveState(ByteWriter writer) {
    Estimates.writeMagnitude(writer, outsideCount);
    Estimates.writeMagnitude(writer, visitedIsolation);
    Estimates.writeMagnitude(writer, maturity);
    Estimates.writeMagnitude(writer, ownOutsideHours);
    Estimates.writeMagnitude(writer, (double) outsideAgeMicros);
  }

  public void restoreState(ByteReader reader) {
    outsideCount = Estimates.readMagnitude(reader);
    visitedIsolation = Estimates.readMagnitude(reader);
    maturity = Estimates.readMagnitude(reader);
    ownOutsideHours = Estimates.readMagnitude(reader);
    outsideAgeMicros = readAgeMicros(reader);
    neighborMeetingCount = maturity > MIN_REPORTED_MATURITY ? MIN_NEIGHBOR_MEETINGS : 0;
  }

  private static long readAgeMicros(ByteReader reader) {
    return Math.min(MAX_AGE_MICROS, (long) Estimates.readMagnitude(reader));
  }

  private double getOwnIsolation() {
    return computeIsolation(outsideCount);
  }

  private double computeIsolation(double meetingCount) {
    return outsiderCount > 0
        ? StrictMath.exp(-meetingCount * villageSize / (MEETING_SCALE * maturity))
        : 0;
  }
}
