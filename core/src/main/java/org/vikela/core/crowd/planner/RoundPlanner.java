package org.vikela.core.crowd.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Assignment;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.crowd.beacon.Schedule;
import org.vikela.core.crowd.presence.CrowdContext;
import org.vikela.core.crowd.presence.Directory;
import org.vikela.core.crowd.presence.Election;
import org.vikela.core.crowd.presence.RoundClock;
import org.vikela.core.crowd.transfer.ReceiptBroadcast;
import org.vikela.core.crowd.transfer.TitleCatalog;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;

/**
 * Fills one round of the channel. A device is assigned again only after it has reported, so one
 * that dies costs a single assignment. The coordinator is not in its own directory and never sends,
 * so its death costs a single round.
 */
public final class RoundPlanner {
  /** A segment with fewer receivers goes by unicast, which is about five times as fast. */
  private static final Parameter MIN_BROADCAST_RECEIVERS =
      new Parameter("crowd.min_broadcast_receivers", 5, 1, 1e9);

  /**
   * A broadcast must be worth this many times its best claim, or unicast serves that claim first.
   */
  private static final Parameter MIN_BROADCAST_RATIO =
      new Parameter("crowd.min_broadcast_ratio", 2.5, 0, 1e9);

  private static final Parameter RECEIPTS =
      Parameter.createSwitch("crowd.broadcast_receipts", true);

  /** Partners are dialed in one of this many rounds, so that a session carries more changes. */
  private static final Parameter PARTNER_INTERVAL =
      new Parameter("crowd.partner_interval_rounds", 8, 1, 16);

  /** A smaller crowd has spare airtime and changes sooner, so its partner rounds are closer. */
  private static final int ATTENDEES_PER_INTERVAL_ROUND = 32;

  public static final List<Parameter> PARAMETERS =
      List.of(PARTNER_INTERVAL, MIN_BROADCAST_RECEIVERS, MIN_BROADCAST_RATIO, RECEIPTS);

  private static final double ROUND_SECONDS = (double) CrowdHeader.ROUND_MICROS / Micros.SECOND;

  /** Reports overstate the backlog, so a share of 1 would leave the channel idle 7% of the time. */
  private static final double CHANNEL_SHARE = 1.06;

  /**
   * A unicast is dialed this much early, since its handshake and summaries leave the channel idle.
   */
  private static final double UNICAST_LEAD_SECONDS = 3;

  /** A device that sent a file this recently is likely to be needed as a sender again. */
  private static final long RECENT_SENDER_MICROS = 20 * Micros.MINUTE;

  private static final int MIN_RECEIPT_COUNT = 64;
  private static final int GROWTH_ROUNDS = 2;
  private static final double MIN_GROWTH_SHARE = 0.01;

  /** In a crowd that never stops growing, broadcasts start with this term. */
  private static final int MAX_GROWING_TERMS = 3;

  private final CrowdContext context;
  private final Directory directory;
  private final TitleCatalog catalog;
  private final AssignmentLog log;
  private final InventoryLog inventories;
  private double lastRoundSeconds;
  private long lastWindowMicros = Long.MIN_VALUE / 2;

  public RoundPlanner(
      CrowdContext context,
      Directory directory,
      TitleCatalog catalog,
      AssignmentLog log,
      InventoryLog inventories) {
    this.context = context;
    this.directory = directory;
    this.catalog = catalog;
    this.log = log;
    this.inventories = inventories;
  }

  /** Returns the schedule to announce in the window that opens at {@code windowMicros}. */
  public Schedule planRound(long windowMicros, Election election) {
    List<Attendee> attendees = new ArrayList<>(directory.getAttendees());
    attendees.removeIf(
        attendee ->
            Directory.countRoundsSince(attendee, windowMicros)
                > attendee.status().intervalRounds() + 1);
    RoundState round =
        new RoundState(
            listUnreportedDevices(),
            election.getTerm().number() < MAX_GROWING_TERMS && isGrowing(attendees, windowMicros),
            context.kernel().getPolicies().getValue(MIN_BROADCAST_RECEIVERS),
            context.kernel().getPolicies().getValue(MIN_BROADCAST_RATIO));
    // Only a device that was heard in the last window is known to be present.
    List<Attendee> present = new ArrayList<>(attendees);
    present.removeIf(
        attendee ->
            Directory.countRoundsSince(attendee, windowMicros) > 1 || !round.isAvailable(attendee));
    // A coordinator does not send. The directory is in order of arrival, and the earliest arrival
    // has heard the most.
    Set<Integer> senders = log.listFileSenders(windowMicros - RECENT_SENDER_MICROS);
    present.sort(Comparator.comparing(attendee -> senders.contains(attendee.getIndex())));
    int deputy = present.isEmpty() ? context.getOwnIndex() : present.get(0).getIndex();
    int scanner =
        present.isEmpty()
            ? deputy
            : present.get(context.kernel().getRandom().nextInt(present.size())).getIndex();
    if (election.isHandoverDue()) {
      round.assignedDevices().add(deputy);
    }
    int partnerInterval =
        Math.min(
            (int) context.kernel().getPolicies().getValue(PARTNER_INTERVAL),
            Integer.highestOneBit(1 + directory.getListedSize() / ATTENDEES_PER_INTERVAL_ROUND));
    return new Schedule(
        deputy,
        election.isHandoverDue(),
        scanner,
        (election.getTermRoundCount() + 1) % partnerInterval == 0,
        fillRound(round, attendees, present, windowMicros));
  }

  private List<Assignment> fillRound(
      RoundState round, List<Attendee> attendees, List<Attendee> present, long windowMicros) {
    double backlogSeconds = estimateBacklogSeconds(attendees, windowMicros);
    lastWindowMicros = windowMicros;
    lastRoundSeconds = 0;
    List<Assignment> assignments = new ArrayList<>();
    if (backlogSeconds >= ROUND_SECONDS) {
      return assignments;
    }
    Proposal proposal = proposeReceipts(round, present);
    inventories.decodeReports(directory);
    TransferQueue queue =
        new TransferQueue(catalog, context.membership(), round, attendees, log, inventories);
    proposal = proposal != null ? proposal : queue.pollProposal(windowMicros);
    while (proposal != null
        && backlogSeconds + lastRoundSeconds < ROUND_SECONDS
        && assignments.size() < Schedule.MAX_ASSIGNMENTS) {
      double leadSeconds =
          proposal.assignment().kind() == Assignment.Kind.UNICAST ? UNICAST_LEAD_SECONDS : 0;
      double offsetSeconds = Math.max(0, backlogSeconds + lastRoundSeconds - leadSeconds);
      assignments.add(proposal.assignment().withOffset((int) Math.round(offsetSeconds)));
      lastRoundSeconds += proposal.seconds() / CHANNEL_SHARE;
      proposal = queue.pollProposal(windowMicros);
    }
    return assignments;
  }

  /**
   * Returns the airtime that earlier assignments will still need when this round's start: what
   * devices reported in the last window, plus what was announced in it, less the time until then.
   */
  private double estimateBacklogSeconds(List<Attendee> attendees, long windowMicros) {
    double reportedSeconds = 0;
    for (Attendee attendee : attendees) {
      int missedRounds = Math.max(0, Directory.countRoundsSince(attendee, windowMicros) - 1);
      reportedSeconds +=
          Math.max(0, attendee.status().backlogSeconds() - missedRounds * ROUND_SECONDS);
    }
    double delaySeconds =
        (double) RoundClock.getTransferDelayMicros(context.getRadio()) / Micros.SECOND;
    boolean plannedLastRound = windowMicros - lastWindowMicros < 3 * CrowdHeader.ROUND_MICROS / 2;
    double carriedSeconds = Math.max(0, reportedSeconds / CHANNEL_SHARE - delaySeconds);
    return Math.max(0, carriedSeconds + (plannedLastRound ? lastRoundSeconds - ROUND_SECONDS : 0));
  }

  private @Nullable Proposal proposeReceipts(RoundState round, List<Attendee> present) {
    // Every member wakes for the burst, so a larger crowd needs more news to be worth one.
    int minCount = Math.max(MIN_RECEIPT_COUNT, directory.getListedSize());
    Attendee sender =
        present.stream()
            .filter(attendee -> attendee.status().receiptCount() >= minCount)
            .max(Comparator.comparingInt(attendee -> attendee.status().receiptCount()))
            .orElse(null);
    if (sender == null
        || context.getRadio().channel().broadcastNeedsLink()
        || !context.kernel().getPolicies().isEnabled(RECEIPTS)) {
      return null;
    }
    round.assignedDevices().add(sender.getIndex());
    return new Proposal(
        new Assignment(Assignment.Kind.RECEIPTS, 0, sender.getIndex(), 0, 0),
        ReceiptBroadcast.getMaxSeconds(context.getRadio()),
        0);
  }

  private Set<Integer> listUnreportedDevices() {
    Set<Integer> devices = new HashSet<>();
    for (AssignmentLog.Entry entry : log.getEntries()) {
      for (int index : entry.assignment().listParticipants()) {
        Attendee attendee = directory.findAttendee(index);
        if (attendee != null
            && attendee.getHeardMicros() < entry.windowMicros() + CrowdHeader.ROUND_MICROS / 2) {
          devices.add(index);
        }
      }
    }
    return devices;
  }

  private static boolean isGrowing(List<Attendee> attendees, long windowMicros) {
    long newcomerCount =
        attendees.stream()
            .filter(
                attendee ->
                    attendee.status().newcomer()
                        && Directory.countRoundsSince(attendee, windowMicros) <= GROWTH_ROUNDS)
            .count();
    return newcomerCount > MIN_GROWTH_SHARE * attendees.size();
  }
}
