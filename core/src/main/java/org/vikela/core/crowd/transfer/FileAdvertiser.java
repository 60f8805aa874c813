package org.vikela.core.crowd.transfer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Field;
import org.vikela.core.crowd.beacon.Interest;
import org.vikela.core.crowd.beacon.SectionBuilder;
import org.vikela.core.crowd.beacon.TitleTags;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.transfer.BlockExchange;

/**
 * Fills a beacon with offers and interests. A beacon lists about a dozen of each, so a device
 * offers the titles with the most demand for each other offer, and the crowd as a whole lists them
 * all.
 */
public final class FileAdvertiser {
  private static final int MAX_OFFERS = 12;
  private static final int MAX_INTERESTS = 16;

  /** The demand assumed for a title that nobody has listed, which may be for lack of an offer. */
  private static final double PRIOR_DEMAND = 8;

  private record Offer(long key, double score) {}

  /** What the crowd's beacons say about one title. */
  private static final class Tally {
    int offerCount;
    int demand;
    @Nullable Attendee randomLister;
  }

  private final Collection<Attendee> attendees;
  private final DownloadPolicy policy;
  private final SplittableRandom random;
  private final Map<Integer, Tally> tallies = new HashMap<>();

  /** Reads every beacon in {@code attendees}, which start at a random position. */
  public FileAdvertiser(List<Attendee> attendees, DownloadPolicy policy, SplittableRandom random) {
    this.attendees = attendees;
    this.policy = policy;
    this.random = random;
    for (Attendee attendee : attendees) {
      countOffers(attendee, Field.CONFINED_OFFERS);
      countOffers(attendee, Field.OFFERS);
      for (long entry : attendee.listEntries(Field.INTERESTS)) {
        Interest interest = Interest.unpack(entry);
        recordListing(interest.titleTag(), attendee).demand += 1 + interest.weight();
      }
    }
  }

  public void writeLists(SectionBuilder section) {
    for (Interest interest :
        policy.listInterests(
            attendees, titleTag -> getTally(titleTag).offerCount > 0, MAX_INTERESTS)) {
      section.addEntry(Field.INTERESTS, interest.pack());
    }
    if (policy.getSpareJoules(EnergyUse.REQUESTED_FILES) > 0) {
      writeOffers(section, policy.getCatalog().blocks());
    }
  }

  /** Returns an attendee that lists a title which this device's catalog lacks. */
  public @Nullable Attendee findCatalogSource() {
    for (Map.Entry<Integer, Tally> entry : tallies.entrySet()) {
      if (policy.getCatalog().findTitle(entry.getKey()) == null) {
        return entry.getValue().randomLister;
      }
    }
    return null;
  }

  private void countOffers(Attendee attendee, Field field) {
    for (long titleTag : attendee.listEntries(field)) {
      recordListing((int) titleTag, attendee).offerCount++;
    }
  }

  private Tally recordListing(int titleTag, Attendee attendee) {
    Tally tally = tallies.computeIfAbsent(titleTag, key -> new Tally());
    tally.randomLister = attendee;
    return tally;
  }

  private Tally getTally(int titleTag) {
    return tallies.getOrDefault(titleTag, new Tally());
  }

  private void writeOffers(SectionBuilder section, BlockExchange blocks) {
    List<Offer> offers = new ArrayList<>();
    for (long key : blocks.listWholeKeys()) {
      Tally tally = getTally(TitleTags.toTag(key));
      double supply = 1.0 + tally.offerCount;
      offers.add(
          new Offer(
              key, (tally.demand + PRIOR_DEMAND * (1 + random.nextDouble())) / (supply * supply)));
    }
    offers.sort(Comparator.comparingDouble(offer -> -offer.score()));
    for (Offer offer : offers.subList(0, Math.min(MAX_OFFERS, offers.size()))) {
      section.addEntry(
          blocks.isConfined(offer.key()) ? Field.CONFINED_OFFERS : Field.OFFERS,
          TitleTags.toTag(offer.key()));
    }
  }
}
