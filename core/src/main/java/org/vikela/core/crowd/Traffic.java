package org.vikela.core.crowd;

import org.vikela.core.cache.HomeRegion;
import org.vikela.core.crowd.beacon.Assignment;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.crowd.beacon.Interest;
import org.vikela.core.crowd.beacon.Schedule;
import org.vikela.core.crowd.beacon.SectionBuilder;
import org.vikela.core.crowd.beacon.Status;
import org.vikela.core.crowd.notes.NoteAdvertiser;
import org.vikela.core.crowd.notes.PartnerSelector;
import org.vikela.core.crowd.notes.UrgentDelivery;
import org.vikela.core.crowd.planner.AssignmentLog;
import org.vikela.core.crowd.planner.InventoryLog;
import org.vikela.core.crowd.planner.RegionLearner;
import org.vikela.core.crowd.planner.RoundPlanner;
import org.vikela.core.crowd.presence.CrowdContext;
import org.vikela.core.crowd.presence.DialQueue;
import org.vikela.core.crowd.presence.Directory;
import org.vikela.core.crowd.presence.RoundClock;
import org.vikela.core.crowd.presence.WakePlan;
import org.vikela.core.crowd.transfer.AssignmentRunner;
import org.vikela.core.crowd.transfer.BroadcastReceiver;
import org.vikela.core.crowd.transfer.DownloadPolicy;
import org.vikela.core.crowd.transfer.FileAdvertiser;
import org.vikela.core.crowd.transfer.ReceiptBroadcast;
import org.vikela.core.crowd.transfer.TitleCatalog;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;

/** The notes and files of one device in one crowd. */
final class Traffic {
  private final Crowd.Features features;
  private final CrowdContext context;

  private final CopyBuffer buffer;
  private final UrgentDelivery urgentDelivery;
  private final PartnerSelector partners;
  private final DownloadPolicy downloads;
  private final ReceiptBroadcast receipts;
  private final BroadcastReceiver receiver;
  private final AssignmentRunner runner;
  private final AssignmentLog log = new AssignmentLog();
  private final InventoryLog inventories = new InventoryLog();
  private final FileAdvertiser advertiser;
  private final TitleCatalog catalog;
  private final RoundPlanner planner;
  private final HomeRegion homeRegion;
  private final RegionLearner regionLearner;
  private boolean lowEnergyReported;

  Traffic(
      CrowdContext context,
      Crowd.Features features,
      Directory directory,
      WakePlan wakePlan,
      DialQueue dialQueue) {
    this.context = context;
    this.features = features;

    buffer = features.messages().getRelay().buffer();
    catalog = new TitleCatalog(features.files().getBlockExchange(), context.getRadio());
    urgentDelivery = new UrgentDelivery(context, directory, dialQueue);
    partners = new PartnerSelector(context, directory, buffer, features.routing());
    downloads = new DownloadPolicy(context, catalog);
    receipts = new ReceiptBroadcast(features.messages().getRelay());
    advertiser = new FileAdvertiser(downloads, context.kernel().getRandom());
    receiver = new BroadcastReceiver(context, wakePlan, downloads, advertiser, receipts);
    runner = new AssignmentRunner(context, directory, downloads, receipts);
    homeRegion = features.files().getBlockExchange().getHomeRegion();
    regionLearner = new RegionLearner(context.membership(), directory, homeRegion);
    planner = new RoundPlanner(context, directory, catalog, log, inventories);

    buffer.listCopies(Copy::isUrgent).forEach(urgentDelivery::onCopyAvailable);
  }

  RoundPlanner getPlanner() {
    return planner;
  }

  BroadcastReceiver getReceiver() {
    return receiver;
  }

  AssignmentRunner getRunner() {
    return runner;
  }

  UrgentDelivery getUrgentDelivery() {
    return urgentDelivery;
  }

  DownloadPolicy getDownloads() {
    return downloads;
  }

  FileAdvertiser getAdvertiser() {
    return advertiser;
  }

  void onAttendeeHeard(Attendee attendee) {
    urgentDelivery.onAttendeeHeard(attendee);
    receiver.onAttendeeHeard(attendee);
    downloads.onAttendeeHeard(attendee);
    advertiser.onAttendeeHeard(attendee);
    inventories.recordBeacon(attendee);
  }

  void onCopyAvailable(Copy copy) {
    urgentDelivery.onCopyAvailable(copy);
    partners.onCopyAvailable();
  }

  void onSessionCompleted(Member peer) {
    urgentDelivery.onSessionCompleted(peer.index());
    partners.onSessionCompleted(peer);
  }

  /** Starts the round whose window opened at {@code windowMicros}. */
  void runRound(Schedule schedule, long windowMicros) {
    regionLearner.updateRegion();
    long baseMicros = windowMicros + RoundClock.getTransferDelayMicros(context.getRadio());
    for (Assignment assignment : schedule.assignments()) {
      log.recordAssignment(assignment, windowMicros);
      long startMicros = baseMicros + assignment.offsetSeconds() * Micros.SECOND;
      if (assignment.listParticipants().contains(context.getOwnIndex())) {
        runner.onAssignment(assignment, startMicros);
      } else {
        receiver.onAssignment(assignment, startMicros);
      }
    }
    partners.dialCatalogSource();
    if (schedule.partnerRound()) {
      partners.dialPartners();
    }
  }

  /** Returns whether the crowd has to learn something before this device's next regular beacon. */
  boolean hasNews() {
    return runner.findAssignment() != null
        || urgentDelivery.hasPages()
        || advertiser.hasNews()
        || (context.budget().isLow() && !lowEnergyReported);
  }

  /** Describes this device, except for its inventory. It reads the whole copy buffer. */
  SectionBuilder createSection(CrowdHeader header, int intervalRounds, boolean newcomer) {
    SectionBuilder section = new SectionBuilder();
    urgentDelivery.writePages(section);
    NoteAdvertiser.writeReach(section, buffer, features.routing().getReachCosts());
    NoteAdvertiser.writeReceived(section, features.messages());
    advertiser.writeInterests(section);
    partners.refreshCandidates(advertiser.pollCatalogSource());
    lowEnergyReported = context.budget().isLow();
    Assignment assignment = runner.findAssignment();
    if (assignment != null) {
      advertiser.markChanged(assignment.titleTag());
    }
    int backlogSeconds = runner.updateBacklogSeconds();
    int[] spareJoules =
        Interest.USES.stream().mapToInt(use -> (int) downloads.getSpareJoules(use)).toArray();
    section.setControl(
        header,
        new Status(
            intervalRounds,
            newcomer,
            lowEnergyReported,
            runner.isBusy(),
            backlogSeconds,
            receipts.getUnheardCount(),
            catalog.getTitleCount(),
            homeRegion.getNews().label(),
            spareJoules));
    return section;
  }
}
