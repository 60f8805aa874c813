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

  /** What remains of one outside meeting after two days, when its correction still holds. */
  private static final double LINKED_TOTAL = 0.75;

  /** What remains of it after four days, when the clocks have probably drifted apart again. */
  private static final double UNLINKED_TOTAL = 0.55;

  /** In its first days every village has few outside meetings; visitors are not told of that. */
  private static final double MIN_REPORTED_MATURITY = 0.4;

  private static final double INITIAL_MATURITY = 0.1;

  private final int villageIndex;
  private final int villageSize;
  private final boolean otherVillagesExist;
  private long updatedMicros;
  private double outsideCount;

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

  /** Returns the share of hours in which this device itself meets another village. */
  public double getOutsidePerHour() {
    return ownOutsideHours * Micros.HOUR / (maturity * MEMORY_MICROS);
  }

  /** Returns the isolation of the own village, or 0 while it is too early to tell. */
  public double getEstablishedIsolation() {
    return maturity > MIN_REPORTED_MATURITY ? getOwnIsolation() : 0;
  }

  /** Writes the count for a neighbor, or the village's isolation for an outsider. */
  public void writeReport(ByteWriter writer, Member peer) {
    Estimates.writeMagnitude(
        writer, peer.villageIndex() == villageIndex ? outsideCount : getEstablishedIsolation());
  }

  public void mergeReport(ByteReader reader, Member peer) {
    double value = Estimates.readMagnitude(reader);
    if (peer.villageIndex() == villageIndex) {
      outsideCount = (outsideCount + value) / 2;
    } else {
      outsideCount++;
      if (updatedMicros >= nextOutsideHourMicros) {
        ownOutsideHours++;
        nextOutsideHourMicros = updatedMicros + Micros.HOUR;
      }
      visitedIsolation = Estimates.clamp(value, visitedIsolation, 1);
    }
  }

  public void saveState(ByteWriter writer) {
    Estimates.writeMagnitude(writer, outsideCount);
    Estimates.writeMagnitude(writer, visitedIsolation);
    Estimates.writeMagnitude(writer, maturity);
    Estimates.writeMagnitude(writer, ownOutsideHours);
  }

  public void restoreState(ByteReader reader) {
    outsideCount = Estimates.readMagnitude(reader);
    visitedIsolation = Estimates.readMagnitude(reader);
    maturity = Estimates.readMagnitude(reader);
    ownOutsideHours = Estimates.readMagnitude(reader);
  }

  private double getOwnIsolation() {
    return otherVillagesExist
        ? StrictMath.exp(-outsideCount * villageSize / (MEETING_SCALE * maturity))
        : 0;
  }
}
