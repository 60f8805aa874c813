package org.vikela.core.crowd.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Assignment;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Interest;
import org.vikela.core.crowd.beacon.TitleTags;
import org.vikela.core.crowd.transfer.Segments;
import org.vikela.core.crowd.transfer.TitleCatalog;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Micros;

/** Chooses the next transfer of one title, and its sender and receiver. */
final class TitlePlanner {
  /** While broadcasts wait for late arrivals, unicast makes up to this many senders. */
  private static final int TARGET_SENDER_COUNT = 3;

  /**
   * A longer broadcast first gets a second sender, which shares the work and survives the first.
   */
  private static final int MAX_SINGLE_SENDER_SEGMENTS = 8;

  /** Bounds the airtime that is reserved for a transfer that keeps failing. */
  private static final int MAX_UNICAST_ATTEMPTS = 3;

  /** Keeps the bursts of a popular title apart, since its many receivers pay for any overlap. */
  private static final double POPULAR_AIRTIME_FACTOR = 1.12;

  /** By then the receiver of a unicast has had several beacons to report it in. */
  private static final long UNICAST_REPORT_MICROS = 4 * Micros.MINUTE;

  private record StatedInterest(Attendee attendee, Interest interest) {}

  private final int titleTag;
  private final int position;
  private final Segments segments;
  private final Census census;
  private final Membership membership;
  private final List<StatedInterest> interests = new ArrayList<>();
  private final List<AssignmentLog.Entry> assignments = new ArrayList<>();
  private @Nullable TitleDemand demand;

  TitlePlanner(TitleCatalog.Entry title, int position, Census census, Membership membership) {
    this.position = position;
    this.census = census;
    this.membership = membership;
    titleTag = TitleTags.toTag(title.key());
    segments = title.segments();
  }

  /** Must precede {@link #getDemand}. */
  void addInterest(Attendee attendee, Interest interest) {
    interests.add(new StatedInterest(attendee, interest));
  }

  /** Removes from the claims what {@code entry} delivers. */
  void addAssignment(AssignmentLog.Entry entry) {
    assignments.add(entry);
    if (demand != null) {
      applyAssignment(demand, entry);
      demand.dropDuplicateClaims();
    }
  }

  /** Returns whether {@link #getDemand} has been called. Most titles of a round never need it. */
  boolean hasDemand() {
    return demand != null;
  }

  /** Bounds {@link TitleDemand#estimateValuePerSecond} from above, without creating the demand. */
  double computeValueBound() {
    if (TitleDemand.isPopularCount(interests.size(), census)
        || countAssignments(Assignment.Kind.SEGMENT, target -> true) > 0) {
      return Double.POSITIVE_INFINITY;
    }
    int count = segments.getCount();
    int minMissingCount = count;
    DoubleSummaryStatistics values = new DoubleSummaryStatistics();
    for (StatedInterest stated : interests) {
      int missingCount = Math.max(1, Math.min(count, stated.interest().missingCount()));
      minMissingCount = Math.min(minMissingCount, missingCount);
      values.accept((double) stated.interest().weight() / missingCount);
    }
    DoubleSummaryStatistics firstCopyValues = new DoubleSummaryStatistics();
    for (Region region : census.getRegions()) {
      firstCopyValues.accept(region.computeFirstCopyWeight(position) / minMissingCount);
      for (Village village : region.getVillages()) {
        values.accept(village.getClaimWeight(position) / count);
      }
    }
    return Math.max(
        (values.getMax() + firstCopyValues.getMax()) / segments.getUnicastSeconds(),
        (values.getSum() + firstCopyValues.getSum()) / segments.getBroadcastSeconds());
  }

  TitleDemand getDemand() {
    if (demand == null) {
      TitleDemand created = new TitleDemand(segments, position, census);
      interests.forEach(stated -> created.addInterest(stated.attendee(), stated.interest()));
      created.updatePopularity();
      assignments.forEach(entry -> applyAssignment(created, entry));
      created.dropDuplicateClaims();
      demand = created;
    }
    return demand;
  }

  private void applyAssignment(TitleDemand target, AssignmentLog.Entry entry) {
    Assignment assignment = entry.assignment();
    if (assignment.kind() == Assignment.Kind.SEGMENT) {
      target.applyBroadcast(assignment.target(), entry.windowMicros());
    } else if (assignment.kind() == Assignment.Kind.UNICAST && !isReflectedInInventory(entry)) {
      Member receiver = membership.findMember(assignment.target());
      if (receiver != null) {
        target.markVillageServed(receiver.villageIndex());
      }
    }
  }

  /** If so, a unicast that failed is claimed again. */
  private boolean isReflectedInInventory(AssignmentLog.Entry unicast) {
    Attendee receiver = census.findAttendee(unicast.assignment().target());
    return receiver != null
        && !receiver.status().busy()
        && receiver.getHeardMicros() > unicast.windowMicros() + UNICAST_REPORT_MICROS;
  }

  private int countAssignments(Assignment.Kind kind, IntPredicate targetFilter) {
    int count = 0;
    for (AssignmentLog.Entry entry : assignments) {
      Assignment assignment = entry.assignment();
      count += assignment.kind() == kind && targetFilter.test(assignment.target()) ? 1 : 0;
    }
    return count;
  }

  /** Takes time linear in the number of attendees. */
  @Nullable Proposal proposeTransfer(RoundState round) {
    List<Attendee> holders = census.listHolders(position);
    TitleDemand.BroadcastChoice choice = getDemand().chooseBroadcast(round);
    if (choice == null) {
      return proposeUnicast(round, holders, getDemand().listClaims(), 0);
    }
    Proposal seeding =
        isSenderNeeded(round, holders, choice.segmentCount())
            ? proposeUnicast(round, holders, listClaimsByEnergy(round), choice.valuePerSecond())
            : null;
    if (seeding != null || isWaitingForArrivals(round)) {
      return seeding;
    }
    double seconds = segments.getBroadcastSeconds();
    Attendee sender =
        round.selectByEnergy(holders, EnergyUse.REQUESTED_FILES, computeSendingJoules(seconds));
    return sender == null
        ? null
        : new Proposal(
            new Assignment(
                Assignment.Kind.SEGMENT, 0, sender.getIndex(), titleTag, choice.segment()),
            seconds * (getDemand().isPopular() ? POPULAR_AIRTIME_FACTOR : 1),
            choice.valuePerSecond());
  }

  /** Other titles need only one receiver from each village, so they do not wait. */
  private boolean isWaitingForArrivals(RoundState round) {
    return getDemand().isPopular() && round.growing();
  }

  private boolean isSenderNeeded(RoundState round, List<Attendee> holders, int segmentCount) {
    return (isWaitingForArrivals(round)
            && holders.size() < Math.min(segmentCount, TARGET_SENDER_COUNT))
        || (getDemand().isPopular()
            && holders.size() == 1
            && segmentCount > MAX_SINGLE_SENDER_SEGMENTS)
        || holders.stream().mapToInt(TitlePlanner::getRequestJoules).sum()
            < computeSendingJoules(segmentCount * segments.getBroadcastSeconds());
  }

  /** Requests come first, because a sender can spend the most on them. */
  private List<Claim> listClaimsByEnergy(RoundState round) {
    List<Claim> claims = new ArrayList<>(getDemand().listClaims());
    claims.sort(
        Comparator.comparing(Claim::getUse)
            .thenComparingInt(claim -> -getRequestJoules(claim.selectReceiver(round, 0))));
    return claims;
  }

  /** Serves the first of {@code claims} that has a receiver and a sender. */
  private @Nullable Proposal proposeUnicast(
      RoundState round, List<Attendee> holders, List<Claim> claims, double minValuePerSecond) {
    for (Claim claim : claims) {
      double seconds = claim.countMissingSegments() * segments.getUnicastSeconds();
      Attendee sender =
          round.selectByEnergy(holders, claim.getUse(), computeSendingJoules(seconds));
      Attendee receiver =
          sender == null
              ? null
              : claim.selectReceiver(round, seconds * segments.radio().power().receiveWatts());
      if (sender != null
          && receiver != null
          && sender.getIndex() != receiver.getIndex()
          && countAssignments(Assignment.Kind.UNICAST, target -> target == receiver.getIndex())
              < MAX_UNICAST_ATTEMPTS) {
        return new Proposal(
            new Assignment(
                Assignment.Kind.UNICAST, 0, sender.getIndex(), titleTag, receiver.getIndex()),
            seconds,
            Math.max(minValuePerSecond, getDemand().getUnicastValuePerSecond(claim)));
      }
    }
    return null;
  }

  private double computeSendingJoules(double seconds) {
    return seconds * segments.radio().power().transmitWatts();
  }

  private static int getRequestJoules(@Nullable Attendee attendee) {
    return attendee == null ? 0 : attendee.status().getSpareJoules(EnergyUse.REQUESTED_FILES);
  }
}
