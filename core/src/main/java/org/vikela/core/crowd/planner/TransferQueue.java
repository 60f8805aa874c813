package org.vikela.core.crowd.planner;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Assignment;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Field;
import org.vikela.core.crowd.beacon.Interest;
import org.vikela.core.crowd.transfer.TitleCatalog;
import org.vikela.core.identity.Membership;

/** The best next transfer of every title, the most valuable for each second of airtime first. */
final class TransferQueue {
  private final TitleCatalog catalog;
  private final Membership membership;
  private final RoundState round;
  private final Map<Integer, TitleDemand> demands = new LinkedHashMap<>();
  private final PriorityQueue<Proposal> proposals =
      new PriorityQueue<>(Comparator.comparingDouble(proposal -> -proposal.valuePerSecond()));

  /** Aggregates the beacons of {@code attendees}, in time linear in their number. */
  TransferQueue(
      TitleCatalog catalog,
      Membership membership,
      RoundState round,
      List<Attendee> attendees,
      AssignmentLog log) {
    this.catalog = catalog;
    this.membership = membership;
    this.round = round;
    for (Attendee attendee : attendees) {
      addOffers(attendee, Field.CONFINED_OFFERS);
      addOffers(attendee, Field.OFFERS);
    }
    attendees.forEach(this::addInterests);
    demands.values().forEach(demand -> demand.updatePopularity(attendees.size()));
    log.getEntries().forEach(this::applyAssignment);
    demands.values().forEach(this::enqueueProposal);
  }

  /** Returns the best transfer whose participants are available, and marks them as assigned. */
  @Nullable Proposal pollProposal(long windowMicros) {
    while (!proposals.isEmpty()) {
      Proposal proposal = proposals.remove();
      Assignment assignment = proposal.assignment();
      boolean available =
          Collections.disjoint(round.assignedDevices(), assignment.listParticipants());
      if (available) {
        round.assignedDevices().addAll(assignment.listParticipants());
        applyAssignment(new AssignmentLog.Entry(assignment, windowMicros));
      }
      enqueueProposal(Objects.requireNonNull(demands.get(assignment.titleTag())));
      if (available) {
        return proposal;
      }
    }
    return null;
  }

  private void addOffers(Attendee attendee, Field field) {
    for (long titleTag : attendee.listEntries(field)) {
      TitleDemand demand = demands.get((int) titleTag);
      TitleCatalog.Entry title = demand == null ? catalog.findTitle((int) titleTag) : null;
      if (title != null) {
        demand = new TitleDemand((int) titleTag, title.segments());
        demands.put((int) titleTag, demand);
      }
      if (demand != null) {
        demand.addHolder(attendee, field == Field.CONFINED_OFFERS);
      }
    }
  }

  private void addInterests(Attendee attendee) {
    for (long entry : attendee.listEntries(Field.INTERESTS)) {
      Interest interest = Interest.unpack(entry);
      TitleDemand demand = demands.get(interest.titleTag());
      if (demand != null) {
        demand.addInterest(attendee, interest);
      }
    }
  }

  private void applyAssignment(AssignmentLog.Entry entry) {
    TitleDemand demand = demands.get(entry.assignment().titleTag());
    if (demand != null && entry.assignment().kind() != Assignment.Kind.RECEIPTS) {
      demand.applyAssignment(entry, membership);
    }
  }

  private void enqueueProposal(TitleDemand demand) {
    demand.devalueDuplicateClaims();
    Proposal proposal = demand.proposeTransfer(round);
    if (proposal != null) {
      proposals.add(proposal);
    }
  }
}
