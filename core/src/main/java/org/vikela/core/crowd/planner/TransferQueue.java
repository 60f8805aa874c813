package org.vikela.core.crowd.planner;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Field;
import org.vikela.core.crowd.beacon.Interest;
import org.vikela.core.crowd.beacon.TitleTags;
import org.vikela.core.crowd.transfer.TitleCatalog;
import org.vikela.core.identity.Membership;

/** The next transfer of every title, the most valuable for each second of airtime first. */
final class TransferQueue {
  /**
   * Each time that a title reaches the head, its value is refined: a bound, an estimate, then a
   * {@code proposal}.
   */
  private record Candidate(
      TitlePlanner title, double valuePerSecond, @Nullable Proposal proposal) {}

  private final RoundState round;
  private final Map<Integer, TitlePlanner> titlesByTag = new LinkedHashMap<>();
  private final PriorityQueue<Candidate> candidates =
      new PriorityQueue<>(Comparator.comparingDouble(candidate -> -candidate.valuePerSecond()));

  /** Takes time proportional to the number of {@code attendees} times that of titles. */
  TransferQueue(
      TitleCatalog catalog,
      Membership membership,
      RoundState round,
      List<Attendee> attendees,
      AssignmentLog log,
      InventoryLog inventories) {
    this.round = round;
    Hosts hosts = new Hosts(attendees, membership.getBaseRoster());
    Census census = new Census(attendees, hosts, inventories, catalog.getPages());
    for (int position = 0; position < catalog.getTitleCount(); position++) {
      if (census.hasHolder(position)) {
        TitleCatalog.Entry title = catalog.getTitle(position);
        titlesByTag.putIfAbsent(
            TitleTags.toTag(title.key()), new TitlePlanner(title, position, census, membership));
      }
    }
    attendees.forEach(this::addInterests);
    for (AssignmentLog.Entry entry : log.getEntries()) {
      TitlePlanner title = titlesByTag.get(entry.assignment().titleTag());
      if (title != null) {
        title.addAssignment(entry);
      }
    }
    titlesByTag.values().forEach(title -> enqueueTitle(title, title.computeValueBound()));
  }

  /** Returns the best transfer whose participants are available, and marks them as assigned. */
  @Nullable Proposal pollProposal(long windowMicros) {
    while (!candidates.isEmpty()) {
      Candidate candidate = candidates.remove();
      TitlePlanner title = candidate.title();
      Proposal proposal = candidate.proposal();
      if (!title.hasDemand()) {
        enqueueEstimate(title);
        continue;
      }
      if (proposal != null
          && Collections.disjoint(
              round.assignedDevices(), proposal.assignment().listParticipants())) {
        round.assignedDevices().addAll(proposal.assignment().listParticipants());
        title.addAssignment(new AssignmentLog.Entry(proposal.assignment(), windowMicros));
        enqueueEstimate(title);
        return proposal;
      }
      Proposal next = title.proposeTransfer(round);
      if (next != null) {
        candidates.add(new Candidate(title, next.valuePerSecond(), next));
      }
    }
    return null;
  }

  private void addInterests(Attendee attendee) {
    for (long entry : attendee.listEntries(Field.INTERESTS)) {
      Interest interest = Interest.unpack(entry);
      TitlePlanner title = titlesByTag.get(interest.titleTag());
      if (title != null) {
        title.addInterest(attendee, interest);
      }
    }
  }

  private void enqueueEstimate(TitlePlanner title) {
    enqueueTitle(title, title.getDemand().estimateValuePerSecond(round));
  }

  private void enqueueTitle(TitlePlanner title, double valuePerSecond) {
    if (valuePerSecond > 0) {
      candidates.add(new Candidate(title, valuePerSecond, null));
    }
  }
}
