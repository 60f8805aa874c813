package org.vikela.core.crowd.transfer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.cache.Placement;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.Interest;
import org.vikela.core.crowd.beacon.TitleTags;
import org.vikela.core.crowd.presence.CrowdContext;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.model.FileInterest;
import org.vikela.core.kernel.Parameter;

/**
 * Decides which titles this device receives in a crowd. Its own requests always qualify. Any other
 * title goes to a few attendees of each village, who pass it on at home for less energy.
 */
public final class DownloadPolicy {
  /** How many attendees of a village receive a title that none of them requested. */
  public static final Parameter COPIES_PER_VILLAGE =
      new Parameter("crowd.copies_per_village", 3, 0, 1_000);

  private static final int MARGIN_SEGMENTS = 3;
  private static final int REQUEST_WEIGHT = 8;

  private static final int PAST_REQUESTER_WEIGHT = 2;

  /** What receiving for others leaves, so that a visitor can still send what only it holds. */
  private static final double SENDING_RESERVE_JOULES = 250;

  private final CrowdContext context;
  private final TitleCatalog catalog;
  private final double copiesPerVillage;
  private final List<Attendee> residents = new ArrayList<>();
  private double requestJoules;

  public DownloadPolicy(CrowdContext context, TitleCatalog catalog) {
    this.context = context;
    this.catalog = catalog;
    copiesPerVillage = context.kernel().getPolicies().getValue(COPIES_PER_VILLAGE);
  }

  /** Returns what {@code use} may spend without taking the energy for this device's requests. */
  public double getSpareJoules(EnergyUse use) {
    double unreservedJoules =
        context.budget().getFileJoules(EnergyUse.REQUESTED_FILES) - requestJoules;
    return Math.max(0, Math.min(context.budget().getFileJoules(use), unreservedJoules));
  }

  TitleCatalog getCatalog() {
    return catalog;
  }

  /** Returns the interests in own requests and in {@code offeredTags}, the most valuable first. */
  List<Interest> listInterests(
      Collection<Attendee> attendees, IntPredicate offeredTags, int limit) {
    int village = context.membership().getSelf().villageIndex();
    residents.clear();
    attendees.stream().filter(attendee -> attendee.getVillage() == village).forEach(residents::add);
    requestJoules = 0;
    List<Interest> interests = new ArrayList<>();
    for (FileInterest candidate :
        catalog
            .blocks()
            .listInterests(limit, key -> isCandidate(TitleTags.toTag(key), offeredTags))) {
      TitleCatalog.Entry title = catalog.findTitle(TitleTags.toTag(candidate.key()));
      Interest interest = title == null ? null : createInterest(title, candidate);
      if (title != null && interest != null) {
        interests.add(interest);
        boolean reserved =
            interest.use() == EnergyUse.REQUESTED_FILES && offeredTags.test(interest.titleTag());
        requestJoules +=
            reserved ? computeJoules(title, candidate.missingBytes(), interest.unicastOnly()) : 0;
      }
    }
    return interests;
  }

  boolean shouldReceiveSegment(TitleCatalog.Entry title, int segment) {
    FileInterest candidate = catalog.blocks().findInterest(title.key());
    Interest interest = candidate == null ? null : createInterest(title, candidate);
    return candidate != null
        && interest != null
        && !interest.unicastOnly()
        && (interest.use() == EnergyUse.REQUESTED_FILES
            || candidate.missingBytes() < title.segments().layout().sizeBytes()
            || isVillageReceiver(title))
        && listMissingSegments(title).get(segment);
  }

  private boolean isCandidate(int titleTag, IntPredicate offeredTags) {
    TitleCatalog.Entry title = offeredTags.test(titleTag) ? catalog.findTitle(titleTag) : null;
    return title != null && isVillageReceiver(title);
  }

  /** Returns whether few residents with enough energy precede this device in the title's order. */
  private boolean isVillageReceiver(TitleCatalog.Entry title) {
    double ownRank = Placement.getRank(title.key(), context.getOwnIndex());
    double joules =
        computeJoules(
            title, title.segments().layout().sizeBytes(), !title.segments().isBroadcastPossible());
    int earlierCount = 0;
    for (int index = 0; index < residents.size() && earlierCount < copiesPerVillage; index++) {
      Attendee resident = residents.get(index);
      if (Placement.getRank(title.key(), resident.getIndex()) < ownRank
          && resident.status().getSpareJoules(EnergyUse.CUSTODY) >= joules) {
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
        computeWeight(title, candidate),
        !segments.isBroadcastPossible() || spareJoules < requiredJoules,
        firstSegment,
        missing.nextClearBit(firstSegment) - firstSegment,
        missing.cardinality());
  }

  private BitSet listMissingSegments(TitleCatalog.Entry title) {
    return title.segments().listSegments(catalog.blocks().listMissingBlocks(title.key()));
  }

  private double computeJoules(TitleCatalog.Entry title, long missingBytes, boolean unicast) {
    Segments segments = title.segments();
    double segmentSeconds = unicast ? segments.getUnicastSeconds() : segments.getBroadcastSeconds();
    double segmentCount =
        (double) missingBytes / segments.layout().sizeBytes() * segments.getCount();
    return segmentCount * segmentSeconds * context.getRadio().power().receiveWatts();
  }

  /**
   * The first copy in a village also serves the village's other and future requests. A request for
   * a title that the village has will probably be met at home. A request that is half received is
   * finished first.
   */
  private static int computeWeight(TitleCatalog.Entry title, FileInterest interest) {
    boolean requested = interest.use() == EnergyUse.REQUESTED_FILES;
    if (requested && 2 * interest.missingBytes() < title.segments().layout().sizeBytes()) {
      return Interest.MAX_WEIGHT;
    }
    return switch (interest.villageCopy()) {
      case UNKNOWN -> requested ? REQUEST_WEIGHT : 0;
      case PRESENT -> requested ? 1 : 0;
      case ABSENT ->
          Math.min(
              Interest.MAX_WEIGHT,
              1
                  + PAST_REQUESTER_WEIGHT * interest.requesterCount()
                  + (requested || interest.openDemand() ? REQUEST_WEIGHT : 0));
    };
  }
}
