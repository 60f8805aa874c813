package org.vikela.core.crowd.planner;

import java.util.ArrayList;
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
import org.vikela.core.crowd.beacon.InventoryPage;
import org.vikela.core.crowd.beacon.TitleTags;
import org.vikela.core.crowd.transfer.CatalogPages;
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

  private final Membership membership;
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
    this.membership = membership;
    this.round = round;
    List<Village> villages = groupByVillage(attendees, inventories, catalog.getPages());
    for (int position = 0; position < catalog.getTitleCount(); position++) {
      if (hasHolder(villages, position)) {
        TitleCatalog.Entry title = catalog.getTitle(position);
        titlesByTag.putIfAbsent(
            TitleTags.toTag(title.key()), new TitlePlanner(title, position, villages));
      }
    }
    attendees.forEach(this::addInterests);
    for (TitlePlanner title : titlesByTag.values()) {
      if (title.hasDemand()) {
        title.getDemand().updatePopularity(attendees.size());
      }
    }
    for (AssignmentLog.Entry entry : log.getEntries()) {
      TitlePlanner title = titlesByTag.get(entry.assignment().titleTag());
      if (title != null) {
        title.applyAssignment(entry, membership);
      }
    }
    for (TitlePlanner title : titlesByTag.values()) {
      if (title.hasDemand()) {
        enqueueEstimate(title);
      } else {
        enqueueTitle(title, title.computeValueBound());
      }
    }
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
        title.applyAssignment(
            new AssignmentLog.Entry(proposal.assignment(), windowMicros), membership);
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

  private static List<Village> groupByVillage(
      List<Attendee> attendees, InventoryLog inventories, CatalogPages pages) {
    Map<Integer, Village> villages = new LinkedHashMap<>();
    for (Attendee attendee : attendees) {
      InventoryLog.Inventory inventory = inventories.findInventory(attendee.getIndex());
      if (inventory != null) {
        villages
            .computeIfAbsent(attendee.getVillage(), index -> new Village(index, pages))
            .addResident(attendee, inventory);
      }
    }
    return new ArrayList<>(villages.values());
  }

  private static boolean hasHolder(List<Village> villages, int position) {
    int codeSet = 0;
    for (Village village : villages) {
      codeSet |= village.getCodeSet(position);
    }
    return (codeSet & InventoryPage.HOLDER_CODES) != 0;
  }

  private void addInterests(Attendee attendee) {
    for (long entry : attendee.listEntries(Field.INTERESTS)) {
      Interest interest = Interest.unpack(entry);
      TitlePlanner title = titlesByTag.get(interest.titleTag());
      if (title != null) {
        title.getDemand().addInterest(attendee, interest);
      }
    }
  }

  private void enqueueEstimate(TitlePlanner title) {
    title.getDemand().dropDuplicateClaims();
    enqueueTitle(title, title.getDemand().estimateValuePerSecond(round));
  }

  private void enqueueTitle(TitlePlanner title, double valuePerSecond) {
    if (valuePerSecond > 0) {
      candidates.add(new Candidate(title, valuePerSecond, null));
    }
  }
}
