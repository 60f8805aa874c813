package org.vikela.core.crowd;

import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.crowd.beacon.Schedule;
import org.vikela.core.crowd.beacon.SectionBuilder;
import org.vikela.core.crowd.beacon.Status;
import org.vikela.core.crowd.beacon.Term;
import org.vikela.core.crowd.presence.BeaconInterval;
import org.vikela.core.crowd.presence.CrowdContext;
import org.vikela.core.crowd.presence.DialQueue;
import org.vikela.core.crowd.presence.Directory;
import org.vikela.core.crowd.presence.Election;
import org.vikela.core.crowd.presence.OutsiderScan;
import org.vikela.core.crowd.presence.RoundClock;
import org.vikela.core.crowd.presence.WakePlan;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.session.BeaconSection;
import org.vikela.core.session.Neighbor;

/**
 * One stay in a crowd: its rounds, from the beacons heard to the beacon sent. All of it is soft
 * state.
 */
final class Participation {
  private static final int MIN_CROWD_SIZE = 6;
  private static final int MAX_SILENT_ROUNDS = 3;

  /** From this size on, the frames of a partner round wait for airtime in any case. */
  private static final int MIN_CONGESTED_SIZE = 64;

  /** A beacon is composed this long before its window, which leaves time for a commit. */
  private static final long COMPOSE_LEAD_MICROS = 200 * Micros.MILLISECOND;

  /** Copies of a beacon that everybody must hear: a newcomer's, a page and a schedule. */
  private static final int RELIABLE_BEACON_COUNT = 4;

  private static final int REPORT_BEACON_COUNT = 2;

  private final CrowdContext context;
  private final Runnable exitAction;
  private final RoundClock clock;
  private final WakePlan wakePlan;
  private final Directory directory;
  private final Election election;
  private final BeaconInterval beaconInterval;
  private final DialQueue dialQueue;
  private final OutsiderScan scan;
  private final Traffic traffic;
  private final Timers.Timer beaconTimer;
  private final Timers.Timer roundTimer;
  private @Nullable Schedule schedule;

  /** Joins the crowd of {@code header}; {@code exitAction} runs when it has thinned. */
  Participation(
      CrowdContext context, Crowd.Features features, CrowdHeader header, Runnable exitAction) {
    this.context = context;
    this.exitAction = exitAction;
    Kernel kernel = context.kernel();
    context.budget().resetOverdraft();
    // A radio that has just reported this device as an outsider would filter out its first beacon.
    long leadMicros =
        header.term().coordinator() == context.getOwnIndex()
            ? COMPOSE_LEAD_MICROS
            : WakePlan.REPEAT_FILTER_MICROS;
    clock = new RoundClock(header.phaseMicros(), context.getNowMicros() + leadMicros);
    wakePlan = new WakePlan(context, clock);
    directory = new Directory(header.crowdSize());
    election = new Election(context.getOwnIndex(), kernel.getRandom(), header.term());
    beaconInterval = new BeaconInterval(kernel.getRandom());
    dialQueue = new DialQueue(context);
    scan = new OutsiderScan(context, clock, wakePlan, dialQueue);
    traffic = new Traffic(context, features, directory, wakePlan, dialQueue);
    beaconTimer = kernel.getTimers().createTimer(this::sendBeacon);
    roundTimer = kernel.getTimers().createTimer(this::runRound);
    scheduleRound(true);
    if (election.isCoordinator()) {
      startScan();
    }
  }

  Traffic getTraffic() {
    return traffic;
  }

  /** Returns the crowd's header, with its phase on this device's clock. */
  CrowdHeader getHeader() {
    return new CrowdHeader(election.getTerm(), clock.getWindowMicros(), directory.getCrowdSize());
  }

  /**
   * Returns false if {@code attendee} is of a crowd with other windows that supersedes this one.
   */
  boolean onAttendeeHeard(Attendee attendee) {
    boolean inWindow = RoundClock.isInWindow(attendee.getHeardMicros(), attendee.header());
    Schedule heard = inWindow ? attendee.readSchedule() : null;
    Term term = attendee.header().term();
    boolean superseded = election.observeTerm(term);
    boolean fromCoordinator = heard != null && term.equals(election.getTerm());
    if ((superseded || fromCoordinator) && !clock.adjustPhase(attendee.header().phaseMicros())) {
      return false;
    }
    if (fromCoordinator && clock.isPending(attendee.getHeardMicros())) {
      schedule = heard;
    }
    // A beacon outside its sender's window is a scanner's repeat, or redirects another crowd.
    if (inWindow) {
      if (schedule != null) {
        roundTimer.scheduleAfter(0);
      }
      directory.recordAttendee(attendee);
      traffic.onAttendeeHeard(attendee);
    }
    return true;
  }

  void onOutsiderHeard(Neighbor outsider) {
    directory.recordActivity();
    scan.onOutsiderHeard(outsider);
  }

  void onSessionCompleted(Member peer) {
    dialQueue.removePeer(peer.index());
    traffic.onSessionCompleted(peer);
  }

  /** Beacons in the next window of {@code previous}, so that its members follow to this crowd. */
  void redirectMembersOf(Participation previous) {
    SectionBuilder section = new SectionBuilder();
    section.setControl(getHeader(), Status.MINIMAL);
    context.sessions().getRadioPlan().setBeaconSection(BeaconSection.CROWD, section.encode());
    wakePlan.addBeacons(
        previous.clock.findWindowAfter(context.getNowMicros()), REPORT_BEACON_COUNT);
  }

  /** Stops every timer, and gives the radio back to the listening policy. */
  void close() {
    beaconTimer.cancel();
    roundTimer.cancel();
    dialQueue.close();
    traffic.getRunner().close();
    context.sessions().getRadioPlan().setOverride(null);
    context.sessions().getRadioPlan().setBeaconSection(BeaconSection.CROWD, new byte[0]);
  }

  /** Runs at the first beacon with which the schedule is known, or when none can arrive. */
  private void runRound() {
    Schedule current = schedule;
    schedule = null;
    directory.endRound();
    if (directory.getCrowdSize() < MIN_CROWD_SIZE
        || directory.getSilentRoundCount() >= MAX_SILENT_ROUNDS) {
      exitAction.run();
      return;
    }
    election.endRound(current, directory.getCrowdSize());
    scan.dialOutsiders(directory);
    if (current != null) {
      traffic.runRound(current, clock.getWindowMicros());
    }
    clock.advanceRound(context.getNowMicros());
    if (current != null && current.scanner() == context.getOwnIndex()) {
      startScan();
    }
    boolean intervalEnded = beaconInterval.endRound(directory.getListedSize());
    scheduleRound(intervalEnded || election.isCoordinator() || traffic.hasNews());
  }

  private void scheduleRound(boolean beaconDue) {
    if (beaconDue && context.budget().canDeliverUrgentNotes() && !beaconTimer.isScheduled()) {
      beaconTimer.scheduleAt(clock.getWindowMicros() - COMPOSE_LEAD_MICROS);
    }
    roundTimer.scheduleAt(clock.getWindowMicros() + RoundClock.REPORT_DELAY_MICROS);
    // The channel is idle while a scheduled unicast opens.
    wakePlan.setLowLatency(
        traffic.getRunner().isBusy() || directory.getListedSize() < MIN_CONGESTED_SIZE);
    wakePlan.applySchedule();
  }

  /** A repeated beacon would make radios filter out a coordinator's next schedule. */
  private void startScan() {
    scan.start(
        clock.getWindowMicros() + RoundClock.REPORT_DELAY_MICROS,
        directory.hasRecentArrival() && !election.isCoordinator());
  }

  private void sendBeacon() {
    boolean newcomer = beaconInterval.isFirstBeacon();
    boolean reliable =
        newcomer || election.isCoordinator() || traffic.getUrgentDelivery().hasPages();
    int ordinaryCount = traffic.hasNews() ? REPORT_BEACON_COUNT : 1;
    wakePlan.addBeacons(clock.getWindowMicros(), reliable ? RELIABLE_BEACON_COUNT : ordinaryCount);
    directory.dropExpired(context.getNowMicros());
    int intervalRounds = beaconInterval.startInterval(directory.getListedSize());
    SectionBuilder section = traffic.createSection(getHeader(), intervalRounds, newcomer);
    if (election.isCoordinator()) {
      schedule = traffic.getPlanner().planRound(clock.getWindowMicros(), election);
      section.setSchedule(schedule);
    }
    traffic.getAdvertiser().writeInventory(section);
    context.sessions().getRadioPlan().setBeaconSection(BeaconSection.CROWD, section.encode());
  }
}
