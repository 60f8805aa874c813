package org.vikela.core.crowd.transfer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.cache.Placement;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Interest;
import org.vikela.core.crowd.beacon.TitleTags;
import org.vikela.core.crowd.presence.CrowdContext;
import org.vikela.core.crowd.presence.Directory;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.model.FileInterest;
import org.vikela.core.file.transfer.BlockExchange;
import org.vikela.core.kernel.Parameter;

/**
 * Decides which titles this device receives in a crowd. Its own requests always qualify. Any other
 * title goes to a few attendees of each village, who pass it on at home for less energy.
 */
public final class DownloadPolicy {
  /** How many attendees of a village receive a title that none of them requested. */
  public static final Parameter COPIES_PER_VILLAGE =
      new Parameter("crowd.copies_per_village", 4, 0, 1_000);

  private static final int MARGIN_SEGMENTS = 3;

  private static final int MAX_REQUEST_INTERESTS = 6;
  private static final int MAX_PARTIAL_INTERESTS = 2;

  /** What receiving for others leaves, so that a visitor can still send what only it holds. */
  public static final double SENDING_RESERVE_JOULES = 150;

  private final CrowdContext context;
  private final TitleCatalog catalog;
  private final double copiesPerVillage;
  private final int village;
  private final Map<Integer, Attendee> residents = new LinkedHashMap<>();
  private boolean onlySource;
  private double requestJoules;

  public DownloadPolicy(CrowdContext context, TitleCatalog catalog) {
    this.context = context;
    this.catalog = catalog;
    village = context.membership().getSelf().villageIndex();
    copiesPerVillage = context.kernel().getPolicies().getValue(COPIES_PER_VILLAGE);
  }

  /** Returns what {@code use} may spend without taking the energy for this device's requests. */
  public double getSpareJoules(EnergyUse use) {
    double unreservedJoules =
        context.budget().getFileJoules(EnergyUse.REQUESTED_FILES) - requestJoules;
    return Math.max(
        use == EnergyUse.REQUESTED_FILES ? getServingJoules() : 0,
        Math.min(context.budget().getFileJoules(use), unreservedJoules));
  }

  /** Returns the overdraft with which the only source of a title serves requests; 0 for others. */
  public double getServingJoules() {
    return onlySource ? context.budget().getOwnRequestJoules() : 0;
  }

  public void onAttendeeHeard(Attendee attendee) {
    if (attendee.getVillage() == village) {
      residents.put(attendee.getIndex(), attendee);
    }
  }

  /** Returns how many other members of this device's village are present. */
  int getResidentCount() {
    return residents.size();
  }

  TitleCatalog getCatalog() {
    return catalog;
  }

  /** Returns a random few of the requests, and the partial copies that are nearest completion. */
  List<Interest> listInterests() {
    residents
        .values()
        .removeIf(
            resident ->
                Directory.countRoundsSince(resident, context.getNowMicros())
                    > 2 * resident.status().intervalRounds() + 2);
    BlockExchange blocks = catalog.getBlocks();
    onlySource = blocks.isOnlySource();
    List<Long> requestedKeys = blocks.listRequestedKeys();
    Collections.rotate(
        requestedKeys, context.kernel().getRandom().nextInt(requestedKeys.size() + 1));
    requestJoules = 0;
    List<Interest> interests = createInterests(requestedKeys, MAX_REQUEST_INTERESTS);
    createInterests(blocks.listPartialKeys(), Integer.MAX_VALUE).stream()
        .sorted(
            Comparator.comparingDouble(
                interest -> (double) interest.missingCount() / interest.weight()))
        .limit(MAX_PARTIAL_INTERESTS)
        .forEach(interests::add);
    return interests;
  }

  boolean shouldReceiveSegment(TitleCatalog.Entry title, int segment) {
    // Most members stop here, before the costlier test of whether the title fits.
    if (!catalog.getBlocks().isRequestedOrPartial(title.key()) && !isVillageReceiver(title)) {
      return false;
    }
    FileInterest candidate = catalog.getBlocks().findInterest(title.key());
    Interest interest = candidate == null ? null : createInterest(title, candidate);
    return interest != null && !interest.unicastOnly() && listMissingSegments(title).get(segment);
  }

  /** Creates up to {@code limit} interests, and reserves the energy of those that are requests. */
  private List<Interest> createInterests(List<Long> keys, int limit) {
    List<Interest> interests = new ArrayList<>();
    for (int index = 0; index < keys.size() && interests.size() < limit; index++) {
      TitleCatalog.Entry title = catalog.findTitle(TitleTags.toTag(keys.get(index)));
      FileInterest candidate = catalog.getBlocks().findInterest(keys.get(index));
      if (title == null || candidate == null) {
        continue;
      }
      Interest interest = createInterest(title, candidate);
      if (interest != null) {
        interests.add(interest);
        if (interest.use() == EnergyUse.REQUESTED_FILES) {
          requestJoules += computeJoules(title, candidate.missingBytes(), interest.unicastOnly());
        }
      }
    }
    return interests;
  }

  /** Returns whether few residents with enough energy precede this device in the title's order. */
  private boolean isVillageReceiver(TitleCatalog.Entry title) {
    double ownRank = Placement.getRank(title.key(), context.getOwnIndex());
    double joules =
        computeJoules(
            title, title.segments().layout().sizeBytes(), !title.segments().isBroadcastPossible());
    int earlierCount = 0;
    for (Attendee resident : residents.values()) {
      if (Placement.getRank(title.key(), resident.getIndex()) < ownRank
          && resident.status().titleCount() >= catalog.getTitleCount()
          && resident.status().getSpareJoules(EnergyUse.CUSTODY)
              >= joules + SENDING_RESERVE_JOULES) {
        earlierCount++;
      }
    }
    return earlierCount < copiesPerVillage;
  }

  /** Returns null if this device cannot afford the title. */
  private @Nullable Interest createInterest(TitleCatalog.Entry title, FileInterest candidate) {
    EnergyUse use = candidate.use();
    Segments segments = title.segments();
    BitSet missing = listMissingSegments(title);
    boolean requested = use == EnergyUse.REQUESTED_FILES;
    double spareJoules =
        requested
            ? context.budget().getOwnRequestJoules()
            : getSpareJoules(use) - SENDING_RESERVE_JOULES;
    double unicastJoules = computeJoules(title, candidate.missingBytes(), true);
    if (missing.isEmpty() || spareJoules < unicastJoules) {
      return null;
    }
    // A requester takes broadcasts for as long as it could still afford the rest by unicast.
    double broadcastJoules = computeJoules(title, candidate.missingBytes(), false);
    double marginJoules =
        MARGIN_SEGMENTS
            * segments.getBroadcastSeconds()
            * context.getRadio().power().receiveWatts();
    double requiredJoules =
        requested ? Math.min(broadcastJoules, unicastJoules + marginJoules) : broadcastJoules;
    int firstSegment = missing.nextSetBit(0);
    return new Interest(
        TitleTags.toTag(title.key()),
        use,
        Interest.toWeight(candidate.value()),
        !segments.isBroadcastPossible() || spareJoules < requiredJoules,
        firstSegment,
        missing.nextClearBit(firstSegment) - firstSegment,
        missing.cardinality());
  }

  private BitSet listMissingSegments(TitleCatalog.Entry title) {
    return title.segments().listSegments(catalog.getBlocks().listMissingBlocks(title.key()));
  }

  private double computeJoules(TitleCatalog.Entry title, long missingBytes, boolean unicast) {
    Segments segments = title.segments();
    double segmentSeconds = unicast ? segments.getUnicastSeconds() : segments.getBroadcastSeconds();
    double segmentCount =
        (double) missingBytes / segments.layout().sizeBytes() * segments.getCount();
    return segmentCount * segmentSeconds * context.getRadio().power().receiveWatts();
  }
}
