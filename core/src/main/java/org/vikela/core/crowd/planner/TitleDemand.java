package org.vikela.core.crowd.planner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.crowd.beacon.Interest;
import org.vikela.core.crowd.transfer.Segments;
import org.vikela.core.kernel.Micros;

/** The claims on one title, and what a broadcast or a unicast of it is worth. */
final class TitleDemand {
  /** Defers a broadcast while the crowd grows, since late arrivals would need it again. */
  private static final double GROWING_FACTOR = 0.25;

  /** A burst is assumed to have ended this long after the window that announced it. */
  private static final long MAX_BURST_END_MICROS = 3 * CrowdHeader.ROUND_MICROS - Micros.SECOND;

  /** A title that this many attendees request, or this share of them, is valued by its bytes. */
  private static final int POPULAR_REQUEST_COUNT = 40;

  private static final double POPULAR_REQUEST_SHARE = 0.25;

  /**
   * About the least value for each second that a full crowd serves. Unicast would serve every
   * better claim in turn, so each counts the same in the choice of a broadcast.
   */
  private static final double MARGINAL_VALUE_PER_SECOND = 1.1;

  /** The most valuable segment to broadcast, among {@code segmentCount} that are worth it. */
  record BroadcastChoice(int segment, int segmentCount, double valuePerSecond) {}

  private final Segments segments;
  private final List<Claim> claims = new ArrayList<>();
  private final BitSet servedVillages = new BitSet();
  private final Census census;

  /** What the first copy is worth in each region that lacks the title. */
  private final Map<Region, Double> firstCopyWeights = new HashMap<>();

  private boolean broadcast;
  private boolean popular;

  /** Gives each village of {@code census} that lacks the title at {@code position} one claim. */
  TitleDemand(Segments segments, int position, Census census) {
    this.segments = segments;
    this.census = census;
    int count = segments.getCount();
    double broadcastJoules =
        count * segments.getBroadcastSeconds() * segments.radio().power().receiveWatts();
    for (Region region : census.getRegions()) {
      double firstCopyWeight = region.computeFirstCopyWeight(position);
      if (firstCopyWeight > 0) {
        firstCopyWeights.put(region, firstCopyWeight);
      }
      for (Village village : region.getVillages()) {
        if (village.hasTitle(position)) {
          servedVillages.set(village.getIndex());
        } else if (village.getClaimWeight(position) > 0) {
          claims.add(
              Claim.createForVillage(
                  village, position, count, village.getSpareJoules() < broadcastJoules));
        }
      }
    }
    // Equal claims take turns, which spreads a region's first copies over its villages.
    Collections.rotate(claims, position);
  }

  void addInterest(Attendee attendee, Interest interest) {
    claims.add(
        new Claim(
            attendee.getVillage(),
            interest,
            segments.getCount(),
            attendee.getHeardMicros(),
            () -> List.of(attendee)));
  }

  static boolean isPopularCount(long requestCount, Census census) {
    return requestCount
        >= Math.min(POPULAR_REQUEST_COUNT, POPULAR_REQUEST_SHARE * census.getAttendeeCount());
  }

  void updatePopularity() {
    popular =
        isPopularCount(claims.size(), census)
            && isPopularCount(claims.stream().filter(Claim::isRequest).count(), census);
  }

  boolean isPopular() {
    return popular;
  }

  void markVillageServed(int village) {
    servedVillages.set(village);
    firstCopyWeights.remove(census.findRegion(village));
  }

  /** Removes {@code segment} from the claims that do not yet reflect its broadcast. */
  void applyBroadcast(int segment, long windowMicros) {
    broadcast = true;
    for (Claim claim : claims) {
      if (claim.canReceiveBroadcast()
          && claim.getStatedMicros() < windowMicros + MAX_BURST_END_MICROS) {
        claim.getSegments().clear(segment);
        if (claim.countMissingSegments() == 0) {
          firstCopyWeights.remove(census.findRegion(claim.getVillage()));
        }
      }
    }
  }

  /** Leaves the requests, and one claim of each other village that lacks the title. */
  void dropDuplicateClaims() {
    claims.sort(Comparator.comparingDouble(claim -> -claim.getSegmentValue()));
    BitSet villages = (BitSet) servedVillages.clone();
    for (boolean requests : new boolean[] {true, false}) {
      for (Claim claim : claims) {
        if (claim.isRequest() == requests) {
          if (villages.get(claim.getVillage())) {
            claim.markVillageServed();
          }
          villages.set(claim.getVillage());
        }
      }
    }
    claims.removeIf(claim -> claim.getSegmentValue() == 0);
  }

  /** Returns the claims, the most valuable unicast first. */
  List<Claim> listClaims() {
    claims.sort(Comparator.comparingDouble(claim -> -getUnicastValuePerSecond(claim)));
    return claims;
  }

  /** Returns the value of the best transfer, if its participants are available. */
  double estimateValuePerSecond(RoundState round) {
    BroadcastChoice choice = chooseBroadcast(round);
    if (choice != null) {
      return choice.valuePerSecond();
    }
    double bestValue = 0;
    for (Claim claim : claims) {
      bestValue = Math.max(bestValue, getUnicastValuePerSecond(claim));
    }
    return bestValue;
  }

  /** Returns null if no segment has enough receivers. */
  @Nullable BroadcastChoice chooseBroadcast(RoundState round) {
    if (claims.size() < round.minBroadcastReceivers() || !segments.isBroadcastPossible()) {
      return null;
    }
    double[] values = computeBroadcastValues(round);
    int bestSegment = 0;
    int segmentCount = 0;
    for (int segment = 0; segment < values.length; segment++) {
      segmentCount += values[segment] > 0 ? 1 : 0;
      bestSegment = values[segment] > values[bestSegment] ? segment : bestSegment;
    }
    return segmentCount == 0
        ? null
        : new BroadcastChoice(
            bestSegment,
            segmentCount,
            (round.growing() && !popular && !broadcast ? GROWING_FACTOR : 1)
                * values[bestSegment]
                / segments.getBroadcastSeconds());
  }

  /** The requesters that a broadcast missed keep its priority. */
  double getUnicastValuePerSecond(Claim claim) {
    return ((broadcast ? claim.getPopularSegmentValue() : claim.getSegmentValue())
            + getFirstCopyValue(claim))
        / segments.getUnicastSeconds();
  }

  /** Returns what a segment of {@code claim} gains in value if its region lacks the title. */
  private double getFirstCopyValue(Claim claim) {
    return firstCopyWeights.isEmpty()
        ? 0
        : firstCopyWeights.getOrDefault(census.findRegion(claim.getVillage()), 0.0)
            / claim.countMissingSegments();
  }

  /** Returns the value of broadcasting each segment, or 0 if it has too few receivers. */
  private double[] computeBroadcastValues(RoundState round) {
    double[] values = new double[segments.getCount()];
    int[] counts = new int[values.length];
    double[] savings = new double[values.length];
    double savingLimit = MARGINAL_VALUE_PER_SECOND * segments.getUnicastSeconds();
    double maxSaving = 0;
    Set<@Nullable Region> countedRegions = new HashSet<>();
    for (Claim claim : claims) {
      if (claim.canReceiveBroadcast()) {
        double value = popular ? claim.getPopularSegmentValue() : claim.getSegmentValue();
        double firstCopyValue = getFirstCopyValue(claim);
        if (firstCopyValue > 0 && countedRegions.add(census.findRegion(claim.getVillage()))) {
          value += firstCopyValue;
        }
        double saving = Math.min(savingLimit, value);
        maxSaving = Math.max(maxSaving, saving);
        BitSet needed = claim.getSegments();
        for (int index = needed.nextSetBit(0); index >= 0; index = needed.nextSetBit(index + 1)) {
          values[index] += value;
          savings[index] += saving;
          counts[index]++;
        }
      }
    }
    double minSaving = popular || broadcast ? 0 : round.minBroadcastRatio() * maxSaving;
    Arrays.setAll(
        values,
        segment ->
            counts[segment] < round.minBroadcastReceivers() || savings[segment] < minSaving
                ? 0
                : values[segment]);
    return values;
  }
}
