package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.uplink.Interest;

/**
 * Finds the copies and rumors for an {@link Interest} in time linear in those of its village. It is
 * built at the first lookup, so a device that accepts no uplink pays nothing for it.
 */
final class InterestIndex {
  private static final int EVERY_VILLAGE = -1;
  private static final int MIN_REBUILD_COUNT = 4_096;

  private record Item(int topicIndex, Rumor rumor) {}

  /** Gets a rumor, and the index of its topic in {@link Relay#listTopics}. */
  @FunctionalInterface
  interface RumorVisitor {
    void visitRumor(int topicIndex, Rumor rumor);
  }

  private final Membership membership;
  private final CopyBuffer buffer;
  private final List<Topic> topics;
  private final Map<Integer, Set<Integer>> destinationsByVillage = new HashMap<>();
  private final Map<Integer, List<Item>> rumorsByVillage = new HashMap<>();
  private boolean built;

  /** Lookups remove the rumors that are finished. The others go when this reaches 0. */
  private int additionsUntilRebuild;

  InterestIndex(Membership membership, Relay relay) {
    this.membership = membership;
    buffer = relay.buffer();
    topics = relay.listTopics();
    membership.addListener(member -> built = false);
  }

  void addCopy(Copy copy) {
    if (built) {
      addDestination(copy.getDestination());
    }
  }

  void addRumor(int topicIndex, Rumor rumor) {
    if (built) {
      indexRumor(topicIndex, rumor);
      built = --additionsUntilRebuild > 0;
    }
  }

  /** Returns the destinations that have copies, and a recipient with {@code interest}. */
  List<Integer> listDestinations(Interest interest) {
    buildIfNeeded();
    Set<Integer> destinations = destinationsByVillage.get(findVillage(interest));
    if (destinations == null) {
      return Collections.emptyList();
    }
    destinations.removeIf(destination -> buffer.getCopies(destination).isEmpty());
    return destinations.stream()
        .filter(
            destination ->
                interest.isVillage() || membership.isRecipient(interest.index(), destination))
        .collect(Collectors.toList());
  }

  /** Visits the rumors that a target with {@code interest} may lack, oldest first. */
  void visitRumors(Interest interest, RumorVisitor visitor) {
    for (Item item : listItems(findVillage(interest))) {
      if (interest.isVillage() || item.rumor().getTarget() == interest.index()) {
        visitor.visitRumor(item.topicIndex(), item.rumor());
      }
    }
  }

  void visitRumorsForEveryVillage(RumorVisitor visitor) {
    listItems(EVERY_VILLAGE).forEach(item -> visitor.visitRumor(item.topicIndex(), item.rumor()));
  }

  private List<Item> listItems(int village) {
    buildIfNeeded();
    List<Item> items = rumorsByVillage.get(village);
    if (items == null) {
      return Collections.emptyList();
    }
    items.removeIf(
        item ->
            (village != EVERY_VILLAGE && item.rumor().hasArrived())
                || !topics.get(item.topicIndex()).getLog().containsFrom(item.rumor(), 0));
    return items;
  }

  private int findVillage(Interest interest) {
    Member member = interest.isVillage() ? null : membership.findMember(interest.index());
    // A village that has no such device yields nothing for it.
    return member == null ? interest.index() : member.villageIndex();
  }

  private void buildIfNeeded() {
    if (built) {
      return;
    }
    built = true;
    destinationsByVillage.clear();
    rumorsByVillage.clear();
    buffer.listCopies(copy -> true).stream()
        .map(Copy::getDestination)
        .distinct()
        .forEach(this::addDestination);
    additionsUntilRebuild = MIN_REBUILD_COUNT;
    for (int topicIndex = 0; topicIndex < topics.size(); topicIndex++) {
      for (Rumor rumor : topics.get(topicIndex).getLog().listFrom(0)) {
        indexRumor(topicIndex, rumor);
        additionsUntilRebuild++;
      }
    }
  }

  private void addDestination(int destination) {
    for (int recipient : membership.listRecipients(destination)) {
      destinationsByVillage
          .computeIfAbsent(findVillage(Interest.ofDevice(recipient)), absent -> new TreeSet<>())
          .add(destination);
    }
  }

  private void indexRumor(int topicIndex, Rumor rumor) {
    boolean everyVillage = topics.get(topicIndex).isForEveryVillage(rumor);
    if (everyVillage || !rumor.hasArrived()) {
      rumorsByVillage
          .computeIfAbsent(
              everyVillage ? EVERY_VILLAGE : findVillage(Interest.ofDevice(rumor.getTarget())),
              absent -> new ArrayList<>())
          .add(new Item(topicIndex, rumor));
    }
  }
}
