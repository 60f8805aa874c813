package org.vikela.core.crowd.planner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Assignment;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.crowd.beacon.Interest;
import org.vikela.core.crowd.transfer.Segments;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Micros;

/** The holders of one title and the claims on it, and the best next transfer for them. */
final class TitleDemand {
  /** Multiplies the value of a title that only one village is known to have. */
  private static final double CONFINED_FACTOR = 3;

  /** While broadcasts wait for late arrivals, unicast makes up to this many senders. */
  private static final int TARGET_SENDER_COUNT = 3;

  /**
   * A longer broadcast first gets a second sender, which shares the work and survives the first.
   */
  private static final int MAX_SINGLE_SENDER_SEGMENTS = 8;

  /** A burst is assumed to have ended this long after the window that announced it. */
  private static final long MAX_BURST_END_MICROS = 3 * CrowdHeader.ROUND_MICROS - Micros.SECOND;

  /** Bounds the airtime that is reserved for a transfer that keeps failing. */
  private static final int MAX_UNICAST_ATTEMPTS = 3;

  /** A title that this many attendees request, or this share of them, is valued by its bytes. */
  private static final int POPULAR_REQUEST_COUNT = 40;

  private static final double POPULAR_REQUEST_SHARE = 0.25;

  /**
   * A broadcast must be worth this many times its best claim, or unicast serves that claim first.
   */
  private static final double MIN_BROADCAST_VALUE_RATIO = 3;

  private final int titleTag;
  private final Segments segments;
  private final List<Attendee> holders = new ArrayList<>();
  private final List<Claim> claims = new ArrayList<>();
  private final Set<Integer> servedVillages = new HashSet<>();
  private final Map<Integer, Integer> unicastCounts = new HashMap<>();
  private boolean confined = true;
  private boolean broadcast;
  private boolean popular;

  TitleDemand(int titleTag, Segments segments) {
    this.titleTag = titleTag;
    this.segments = segments;
  }

  void addHolder(Attendee holder, boolean confinedToVillage) {
    holders.add(holder);
    servedVillages.add(holder.getVillage());
    confined &= confinedToVillage;
  }

  void addInterest(Attendee attendee, Interest interest) {
    claims.add(new Claim(attendee, interest, segments.getCount()));
  }

  /** Removes from the claims what {@code entry} delivers and their beacons do not yet reflect. */
  void applyAssignment(AssignmentLog.Entry entry, Membership membership) {
    Assignment assignment = entry.assignment();
    if (assignment.kind() == Assignment.Kind.SEGMENT) {
      broadcast = true;
      for (Claim claim : claims) {
        if (claim.canReceiveBroadcast()
            && claim.getAttendee().getHeardMicros() < entry.windowMicros() + MAX_BURST_END_MICROS) {
          claim.getSegments().clear(assignment.target());
        }
      }
      return;
    }
    if (unicastCounts.merge(assignment.target(), 1, Integer::sum) >= MAX_UNICAST_ATTEMPTS) {
      claims.removeIf(claim -> claim.getAttendee().getIndex() == assignment.target());
    }
    Member receiver = membership.findMember(assignment.target());
    if (receiver != null) {
      confined &= !servedVillages.add(receiver.villageIndex());
    }
  }

  void updatePopularity(int attendeeCount) {
    popular =
        claims.stream().filter(claim -> claim.getUse() == EnergyUse.REQUESTED_FILES).count()
            >= Math.min(POPULAR_REQUEST_COUNT, POPULAR_REQUEST_SHARE * attendeeCount);
  }

  /** Leaves the requests, and one other claim of each village that lacks the title, their value. */
  void devalueDuplicateClaims() {
    claims.removeIf(claim -> claim.getSegments().isEmpty());
    claims.sort(Comparator.comparingDouble(claim -> -claim.getSegmentValue()));
    Set<Integer> villages = new HashSet<>(servedVillages);
    for (Claim claim : claims) {
      if (!villages.add(claim.getAttendee().getVillage())) {
        claim.markVillageServed();
      }
    }
  }

  @Nullable Proposal proposeTransfer(RoundState round) {
    if (holders.isEmpty() || claims.isEmpty()) {
      return null;
    }
    double[] values = computeBroadcastValues(round.minBroadcastReceivers());
    int bestSegment = 0;
    int segmentCount = 0;
    for (int segment = 0; segment < values.length; segment++) {
      segmentCount += values[segment] > 0 ? 1 : 0;
      bestSegment = values[segment] > values[bestSegment] ? segment : bestSegment;
    }
    if (segmentCount == 0) {
      return proposeUnicast(round, Comparator.comparingDouble(this::getUnicastValue), 0);
    }
    double valuePerSecond = values[bestSegment] / segments.getBroadcastSeconds();
    Proposal seeding =
        isSenderNeeded(round, segmentCount)
            ? proposeUnicast(
                round,
                Comparator.comparingInt(claim -> getRequestJoules(claim.getAttendee())),
                valuePerSecond)
            : null;
    return seeding != null || isWaitingForArrivals(round)
        ? seeding
        : proposeBroadcast(round, bestSegment, valuePerSecond);
  }

  /** Returns the value of broadcasting each segment, or 0 if it has too few receivers. */
  private double[] computeBroadcastValues(double minReceivers) {
    if (claims.size() < minReceivers || !segments.isBroadcastPossible()) {
      return new double[0];
    }
    double[] values = new double[segments.getCount()];
    int[] counts = new int[values.length];
    double maxValue = 0;
    for (Claim claim : claims) {
      if (claim.canReceiveBroadcast() && claim.isEssential()) {
        double value = popular ? claim.getPopularSegmentValue() : claim.getSegmentValue();
        maxValue = Math.max(maxValue, value);
        claim.getSegments().stream()
            .forEach(
                segment -> {
                  values[segment] += value;
                  counts[segment]++;
                });
      }
    }
    double minValue = popular || broadcast ? 0 : MIN_BROADCAST_VALUE_RATIO * maxValue;
    Arrays.setAll(
        values,
        segment ->
            counts[segment] < minReceivers || values[segment] < minValue ? 0 : values[segment]);
    return values;
  }

  /** Other titles need only one receiver from each village, so they do not wait. */
  private boolean isWaitingForArrivals(RoundState round) {
    return popular && round.growing();
  }

  private boolean isSenderNeeded(RoundState round, int segmentCount) {
    double requiredJoules =
        segmentCount * segments.getBroadcastSeconds() * segments.radio().power().transmitWatts();
    return (isWaitingForArrivals(round)
            && holders.size() < Math.min(segmentCount, TARGET_SENDER_COUNT))
        || (popular && holders.size() == 1 && segmentCount > MAX_SINGLE_SENDER_SEGMENTS)
        || holders.stream().mapToInt(TitleDemand::getRequestJoules).sum() < requiredJoules;
  }

  private @Nullable Proposal proposeBroadcast(
      RoundState round, int segment, double valuePerSecond) {
    double seconds = segments.getBroadcastSeconds();
    Attendee sender = selectSender(round, seconds, EnergyUse.REQUESTED_FILES);
    return sender == null
        ? null
        : createProposal(Assignment.Kind.SEGMENT, sender, segment, seconds, valuePerSecond);
  }

  private @Nullable Proposal proposeUnicast(
      RoundState round, Comparator<Claim> order, double addedValuePerSecond) {
    Claim claim =
        claims.stream()
            .filter(candidate -> round.isAvailable(candidate.getAttendee()))
            .max(order)
            .orElse(null);
    if (claim == null) {
      return null;
    }
    double seconds = claim.countMissingSegments() * segments.getUnicastSeconds();
    Attendee sender = selectSender(round, seconds, claim.getUse());
    double valuePerSecond =
        getUnicastValue(claim) / segments.getUnicastSeconds() + addedValuePerSecond;
    return sender == null
        ? null
        : createProposal(
            Assignment.Kind.UNICAST,
            sender,
            claim.getAttendee().getIndex(),
            seconds,
            valuePerSecond);
  }

  /** The requesters that a broadcast missed keep its priority. */
  private double getUnicastValue(Claim claim) {
    return broadcast ? claim.getPopularSegmentValue() : claim.getSegmentValue();
  }

  /** Returns the available holder with the most energy, so that senders rotate as they spend it. */
  private @Nullable Attendee selectSender(RoundState round, double seconds, EnergyUse use) {
    double bestJoules = seconds * segments.radio().power().transmitWatts();
    Attendee best = null;
    for (Attendee holder : holders) {
      if (holder.status().getSpareJoules(use) > bestJoules && round.isAvailable(holder)) {
        best = holder;
        bestJoules = holder.status().getSpareJoules(use);
      }
    }
    return best;
  }

  private Proposal createProposal(
      Assignment.Kind kind, Attendee sender, int target, double seconds, double valuePerSecond) {
    return new Proposal(
        new Assignment(kind, 0, sender.getIndex(), titleTag, target),
        seconds,
        valuePerSecond * (confined ? CONFINED_FACTOR : 1));
  }

  private static int getRequestJoules(Attendee attendee) {
    return attendee.status().getSpareJoules(EnergyUse.REQUESTED_FILES);
  }
}
