package org.vikela.core.crowd.transfer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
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

  private FileAdvertiser() {}

  /** Reads every beacon in {@code attendees}. */
  public static void writeLists(
      SectionBuilder section,
      Collection<Attendee> attendees,
      DownloadPolicy policy,
      SplittableRandom random) {
    Map<Integer, Integer> offerCounts = new HashMap<>();
    Map<Integer, Integer> demands = new HashMap<>();
    for (Attendee attendee : attendees) {
      for (Field field : List.of(Field.CONFINED_OFFERS, Field.OFFERS)) {
        for (long titleTag : attendee.listEntries(field)) {
          offerCounts.merge((int) titleTag, 1, Integer::sum);
        }
      }
      for (long entry : attendee.listEntries(Field.INTERESTS)) {
        Interest interest = Interest.unpack(entry);
        demands.merge(interest.titleTag(), 1 + interest.weight(), Integer::sum);
      }
    }
    for (Interest interest : policy.listInterests(attendees, offerCounts.keySet(), MAX_INTERESTS)) {
      section.addEntry(Field.INTERESTS, interest.pack());
    }
    if (policy.getSpareJoules(EnergyUse.REQUESTED_FILES) > 0) {
      writeOffers(section, policy.getCatalog().blocks(), offerCounts, demands, random);
    }
  }

  private static void writeOffers(
      SectionBuilder section,
      BlockExchange blocks,
      Map<Integer, Integer> offerCounts,
      Map<Integer, Integer> demands,
      SplittableRandom random) {
    List<Offer> offers = new ArrayList<>();
    for (long key : blocks.listWholeKeys()) {
      double supply = 1.0 + offerCounts.getOrDefault(TitleTags.toTag(key), 0);
      double demand =
          demands.getOrDefault(TitleTags.toTag(key), 0) + PRIOR_DEMAND * (1 + random.nextDouble());
      offers.add(new Offer(key, demand / (supply * supply)));
    }
    offers.sort(Comparator.comparingDouble(offer -> -offer.score()));
    for (Offer offer : offers.subList(0, Math.min(MAX_OFFERS, offers.size()))) {
      section.addEntry(
          blocks.isConfined(offer.key()) ? Field.CONFINED_OFFERS : Field.OFFERS,
          TitleTags.toTag(offer.key()));
    }
  }
}
