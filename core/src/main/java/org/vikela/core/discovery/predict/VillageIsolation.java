package org.vikela.core.discovery.predict;

import java.util.List;
import org.vikela.core.discovery.clock.ClockAuthority;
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

  /** What remains of one outside meeting after two days, when its correction still holds. */
  private static final double LINKED_TOTAL = 0.75;

  /** What remains of it after four days, when the clocks have probably drifted apart again. */
  private static final double UNLINKED_TOTAL = 0.55;

  /** In its first days every village has few outside meetings; visitors are not told of that. */
  private static final double MIN_REPORTED_MATURITY = 0.4;

  private static final double INITIAL_MATURITY = 0.1;

  /** Above this isolation a village copies the outside slot time instead of averaging with it. */
  private static final double MIN_FOLLOWER_ISOLATION = 0.02;

  /** Samples of the outside slot time whose ages differ by less than this are equally good. */
  private static final long MIN_AGE_DIFFERENCE_MICROS = 12 * Micros.HOUR;

  /** The von Mises concentration of outside meetings around the latest one's time of day. */
  private static final double VISIT_CONCENTRATION = 2;

  private static final double FULL_CONCENTRATION_ISOLATION = 0.25;

  /** Keeps the window wide enough at other hours for neighbors that lack the latest correction. */
  private static final double MIN_VISIT_FACTOR = 1;

  private static final long MAX_AGE_MICROS = 30 * Micros.DAY;

  private final int villageIndex;
  private final int villageSize;
  private final boolean otherVillagesExist;
  private long updatedMicros;
  private double outsideCount;

  /** The time since the latest outside meeting of the village that this device knows of. */
  private long outsideAgeMicros = MAX_AGE_MICROS;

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
    boolean outsiderFound = false;
    for (Member member : members) {
      insideCount += !member.revoked() && member.villageIndex() == villageIndex ? 1 : 0;
      outsiderFound |= !member.revoked() && member.villageIndex() != villageIndex;
    }
    villageSize = insideCount;
    otherVillagesExist = outsiderFound;
    updatedMicros = nowMicros;
  }

  public void advanceTo(long nowMicros) {
    double decay = Estimates.computeDecay(nowMicros - updatedMicros, MEMORY_MICROS);
    outsideAgeMicros = Math.min(MAX_AGE_MICROS, outsideAgeMicros + nowMicros - updatedMicros);
    outsideCount *= decay;
    ownOutsideHours *= decay;
    visitedIsolation *= decay;
    maturity = Estimates.interpolate(1, maturity, decay);
    updatedMicros = nowMicros;
  }

  /** Returns from 0 to 1 how much this device depends on, or provides, a rare outside link. */
  public double getIsolation() {
    return Math.max(getOwnIsolation(), visitedIsolation);
  }

  /** Returns from 0 to 1 how probable it is that the rare link has carried the slot clock. */
  public double getLinkedShare() {
    return visitedIsolation > getOwnIsolation()
        ? 1
        : Estimates.clamp(
            (outsideCount * villageSize - UNLINKED_TOTAL) / (LINKED_TOTAL - UNLINKED_TOTAL), 0, 1);
  }

  /**
   * Returns the relative rate of outside meetings {@code aheadMicros} from now. In an isolated
   * village it peaks at the time of day of the latest one; with no such meeting it is 1.
   */
  public double predictVisitFactor(long aheadMicros) {
    if (outsideAgeMicros >= MAX_AGE_MICROS - MIN_AGE_DIFFERENCE_MICROS
        || getEstablishedIsolation() <= Math.max(MIN_FOLLOWER_ISOLATION, visitedIsolation)) {
      return 1;
    }
    double angle = 2 * Math.PI * (outsideAgeMicros + aheadMicros) / Micros.DAY;
    double concentration =
        VISIT_CONCENTRATION * Math.min(1, getOwnIsolation() / FULL_CONCENTRATION_ISOLATION);
    return Math.max(MIN_VISIT_FACTOR, StrictMath.exp(concentration * StrictMath.cos(angle)));
  }

  /** Returns the share of hours in which this device itself meets another village. */
  public double getOutsidePerHour() {
    return ownOutsideHours * Micros.HOUR / (maturity * MEMORY_MICROS);
  }

  /** Returns the isolation of the own village, or 0 while it is too early to tell. */
  public double getEstablishedIsolation() {
    return maturity > MIN_REPORTED_MATURITY ? getOwnIsolation() : 0;
  }

  /** Writes the count and age for a neighbor, or the village's isolation for an outsider. */
  public void writeReport(ByteWriter writer, Member peer) {
    if (peer.villageIndex() == villageIndex) {
      Estimates.writeMagnitude(writer, outsideCount);
      Estimates.writeMagnitude(writer, (double) outsideAgeMicros);
    } else {
      Estimates.writeMagnitude(writer, getEstablishedIsolation());
    }
  }

  /** Reads the report of {@code peer}, and returns which slot clock, if any, is the reference. */
  public ClockAuthority mergeReport(ByteReader reader, Member peer) {
    double value = Estimates.readMagnitude(reader);
    long ownAgeMicros = outsideAgeMicros;
    return new ClockAuthority(
        peer.villageIndex() == villageIndex
            ? mergeNeighbor(value, readAgeMicros(reader))
            : mergeOutsider(value),
        ownAgeMicros);
  }

  private ClockAuthority.Source mergeNeighbor(double peerCount, long peerAgeMicros) {
    // The count of a device that just met an outsider overstates the village's total.
    boolean isolated = computeIsolation(Math.min(outsideCount, peerCount)) > MIN_FOLLOWER_ISOLATION;
    long differenceMicros = outsideAgeMicros - peerAgeMicros;
    outsideCount = (outsideCount + peerCount) / 2;
    outsideAgeMicros = Math.min(outsideAgeMicros, peerAgeMicros);
    if (!isolated || Math.abs(differenceMicros) < MIN_AGE_DIFFERENCE_MICROS) {
      return ClockAuthority.Source.NEITHER;
    }
    return differenceMicros > 0 ? ClockAuthority.Source.PEER : ClockAuthority.Source.SELF;
  }

  private ClockAuthority.Source mergeOutsider(double peerIsolation) {
    boolean isolated =
        getOwnIsolation() > MIN_FOLLOWER_ISOLATION && outsideAgeMicros >= MIN_AGE_DIFFERENCE_MICROS;
    boolean peerIsolated = peerIsolation > MIN_FOLLOWER_ISOLATION;
    outsideCount++;
    outsideAgeMicros = 0;
    if (updatedMicros >= nextOutsideHourMicros) {
      ownOutsideHours++;
      nextOutsideHourMicros = updatedMicros + Micros.HOUR;
    }
    visitedIsolation = Estimates.clamp(peerIsolation, visitedIsolation, 1);
    if (isolated == peerIsolated) {
      return ClockAuthority.Source.NEITHER;
    }
    return isolated ? ClockAuthority.Source.PEER : ClockAuthority.Source.SELF;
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
  }

  private static long readAgeMicros(ByteReader reader) {
    return Math.min(MAX_AGE_MICROS, (long) Estimates.readMagnitude(reader));
  }

  private double getOwnIsolation() {
    return computeIsolation(outsideCount);
  }

  private double computeIsolation(double meetingCount) {
    return otherVillagesExist
        ? StrictMath.exp(-meetingCount * villageSize / (MEETING_SCALE * maturity))
        : 0;
  }
}
