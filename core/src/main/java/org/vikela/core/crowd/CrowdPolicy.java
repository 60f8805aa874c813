package org.vikela.core.crowd;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.vikela.core.discovery.Advertiser;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.discovery.Neighbor;
import org.vikela.core.file.FileLibrary;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Timers;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.ScanMode;
import org.vikela.core.session.Session;
import org.vikela.core.session.SessionPlan;
import org.vikela.core.session.SessionPolicy;
import org.vikela.core.session.Sessions;

/**
 * Shares a crowd's radio channels, with no leader and no assumption that all hear each other.
 * Adverts carry the load. After each scan window a device starts a session, or a file transfer,
 * with the probability that brings the load around it to a target.
 *
 * <p>The target is about twice as many open sessions as BLE carries at full rate. Among 400, a
 * device then dials about every two minutes; in a smaller crowd, once a minute after its first
 * dozen. An urgent note's session hands no notes to carriers, so it is short, and a device with no
 * free link closes its oldest session for it.
 *
 * <p>A newcomer scans continuously and advertises fast for a few seconds. After that, adverts slow
 * down as the crowd grows, because faster ones would only collide.
 *
 * <p>In a large crowd the device coalesces its events and timers; see journal/event-coalescing.md.
 */
public final class CrowdPolicy implements SessionPolicy {
  /** A device decides once for each low-power scan window, however fast it scans. */
  private static final long DECISION_MICROS = RadioEvent.AdvertHeard.REPEAT_FILTER_MICROS;

  /** Long enough to hear most of a crowd at the slowest advert interval. */
  private static final long HINT_TTL_MICROS = 45 * Micros.SECOND;

  /** A sender advertises fast, so after two silent scan windows it has gone. */
  private static final long SENDER_TTL_MICROS = 15 * Micros.SECOND;

  /** A newcomer advertises fast for three low-power scan periods. */
  private static final long ARRIVAL_MICROS = 3 * ScanMode.LOW_POWER.getPeriodMicros();

  /** The sessions to keep open for each that the base bearer carries at its full rate. */
  private static final double SESSIONS_PER_FLOW = 2;

  /** Most sessions end within half of a scan period, so each free one can be started twice. */
  private static final double DIAL_GAIN = 2;

  /** Adverts slow down before an advert overlaps more than this many others on average. */
  private static final double MAX_ADVERT_LOAD = 0.4;

  /** With more neighbors than this, events are so frequent that the device coalesces them. */
  private static final int MAX_UNCOALESCED_NEIGHBORS = 50;

  /**
   * A coalesced session is on the air for less of its time, so each second allows this many more.
   */
  private static final double SESSIONS_PER_COALESCING_SECOND = 2;

  /**
   * The coalescing interval. Each doubling halves a replayed market's round trips, but slows urgent
   * notes; see journal/event-coalescing.md and journal/market-on-one-core.md.
   */
  private static final Parameter COALESCING_SECONDS =
      new Parameter("crowd.coalescing_s", 0.5, 0, 2);

  public static final List<Parameter> PARAMETERS = List.of(COALESCING_SECONDS);

  /** Creates a device's policy. */
  @FunctionalInterface
  public interface Factory {
    SessionPolicy createPolicy(
        Kernel kernel, Sessions sessions, Discovery discovery, FileLibrary files);
  }

  private final Kernel kernel;
  private final Sessions sessions;
  private final Discovery discovery;
  private final RadioProfile radio;
  private final TransferAdmission transfers;
  private final DialGate dialGate;
  private final double crowdCoalescingSeconds;
  private final Timers.Timer scanTimer;

  /** Sessions that began a large file outside a crowd, or before the device had heard the crowd. */
  private final Set<Session> unreservedSessions = new LinkedHashSet<>();

  private long nextDecisionMicros = Long.MIN_VALUE;
  private long scanEndMicros = Long.MIN_VALUE;
  private long arrivalMicros;
  private AdvertInterval fastestInterval = AdvertInterval.MILLIS_100;

  private boolean advertHeard;

  /** Requires a radio with Wi-Fi groups. */
  public CrowdPolicy(Kernel kernel, Sessions sessions, Discovery discovery, FileLibrary files) {
    this.kernel = kernel;
    this.sessions = sessions;
    this.discovery = discovery;
    radio = kernel.getSettings().radio();
    transfers = new TransferAdmission(kernel, sessions, files, discovery::getSpareJoules);
    dialGate = new DialGate(kernel.getRandom().nextDouble());
    crowdCoalescingSeconds = kernel.getPolicies().getValue(COALESCING_SECONDS);
    scanTimer = kernel.getTimers().createRadioTimer(() -> {});
    discovery.getNeighborhood().addAdvertListener(neighbor -> onAdvertHeard());
  }

  @Override
  public SessionPlan.Admission createAdmission(Session session, boolean crowded) {
    transfers.onSessionOpened(session);

    return (use, byteCount) -> {
      if (sessions.isCrowded()) {
        return transfers.admitTransfer(session, use, byteCount, this::surveyCrowd);
      }
      if (byteCount > radio.getWifiThresholdBytes()) {
        unreservedSessions.add(session);
      }
      return true;
    };
  }

  @Override
  public int selectChannel(Session session) {
    int channel = transfers.getReservedChannel();
    return channel != NO_CHANNEL ? channel : surveyCrowd().selectChannel();
  }

  @Override
  public void onGroupChanged(int channel) {
    transfers.onGroupChanged(channel);
  }

  @Override
  public boolean decidePacedDial() {
    updateFastestInterval();
    boolean decisionDue = advertHeard && getNowMicros() >= nextDecisionMicros;
    advertHeard = false;

    if (!sessions.isCrowded()) {

      return true;
    }
    if (!decisionDue) {
      return false;
    }
    nextDecisionMicros = getNowMicros() + DECISION_MICROS;
    CrowdSurvey survey = surveyCrowd();
    transfers.contendForChannel(survey);
    double probability =
        survey.computeDialProbability(
            discovery.getNeighborhood().getCount() + 1,
            (SESSIONS_PER_FLOW + SESSIONS_PER_COALESCING_SECOND * getCoalescingSeconds())
                * radio.link().sharedRateFactor());

    return !sessions.isUsingBaseBearer()
        && dialGate.admitDial(DIAL_GAIN * probability, getNowMicros());
  }

  @Override
  public void flush() {
    boolean crowded = sessions.isCrowded();
    unreservedSessions.retainAll(sessions.getOpenSessions());
    long hints = transfers.updateHints(crowded);
    Advertiser advertiser = discovery.getAdvertiser();
    advertiser.setCrowdHints(CrowdHints.addLinked(hints, crowded && sessions.isUsingBaseBearer()));
    // Every scan window must hear the few devices that are new or that load a channel.
    if (hasArrivedWithin(ARRIVAL_MICROS) || (crowded && CrowdHints.isSending(hints))) {
      advertiser.setIntervalLimits(AdvertInterval.MILLIS_100, AdvertInterval.MILLIS_100);
    } else {
      advertiser.setIntervalLimits(AdvertInterval.OFF, fastestInterval);
    }
    discovery.getScanner().setMinimumScan(selectMinimumScan(crowded));
    kernel.getTimers().setCoalescingMicros(Math.round(getCoalescingSeconds() * Micros.SECOND));
  }

  private double getCoalescingSeconds() {
    return discovery.getNeighborhood().getCount() > MAX_UNCOALESCED_NEIGHBORS
        ? crowdCoalescingSeconds
        : 0;
  }

  private void onAdvertHeard() {
    advertHeard = true;
    if (!unreservedSessions.isEmpty() && sessions.isCrowded()) {
      unreservedSessions.forEach(Session::close);
      unreservedSessions.clear();
    }
  }

  private ScanMode selectMinimumScan(boolean crowded) {
    if (crowded
        && (hasArrivedWithin(DECISION_MICROS)
            || transfers.isActive()
            || sessions.hasPeersToMeet())) {
      scanEndMicros = getNowMicros() + HINT_TTL_MICROS;
    }
    boolean scanNeeded = crowded && getNowMicros() < scanEndMicros;
    // With no neighbor left, no advert causes the step that ends the scan.
    scanTimer.scheduleAt(scanNeeded ? scanEndMicros : Long.MAX_VALUE);
    if (!scanNeeded) {
      return ScanMode.OFF;
    }
    return hasArrivedWithin(DECISION_MICROS) ? ScanMode.CONTINUOUS : ScanMode.LOW_POWER;
  }

  /** Returns whether the device has just entered a crowd whose adverts are slowed down. */
  private boolean hasArrivedWithin(long durationMicros) {
    return fastestInterval != AdvertInterval.MILLIS_100
        && getNowMicros() < arrivalMicros + durationMicros
        && discovery.hasSpareEnergy(EnergyUse.URGENT_NOTES);
  }

  /** A newcomer has heard only part of the crowd, and scans for the rest before it decides. */
  private void updateFastestInterval() {
    AdvertInterval next = selectFastestInterval();
    if (fastestInterval == AdvertInterval.MILLIS_100 && next != fastestInterval) {
      arrivalMicros = getNowMicros();
      nextDecisionMicros = arrivalMicros + DECISION_MICROS;
    }
    fastestInterval = next;
  }

  private AdvertInterval selectFastestInterval() {
    double collisionSeconds =
        radio.advert().collisionSeconds() * discovery.getNeighborhood().getCount();
    for (AdvertInterval interval : List.of(AdvertInterval.MILLIS_100, AdvertInterval.MILLIS_250)) {
      if (collisionSeconds * interval.getAdvertsPerSecond() <= MAX_ADVERT_LOAD) {
        return interval;
      }
    }
    return AdvertInterval.MILLIS_1000;
  }

  private CrowdSurvey surveyCrowd() {
    long nowMicros = getNowMicros();
    CrowdSurvey survey =
        new CrowdSurvey(Objects.requireNonNull(radio.wifi()).channelCount(), kernel.getRandom());
    for (Neighbor neighbor :
        discovery.getNeighborhood().listHeardAfter(nowMicros - HINT_TTL_MICROS)) {
      long ttlMicros =
          CrowdHints.isSending(neighbor.getCrowdHints()) && sessions.isCrowded()
              ? SENDER_TTL_MICROS
              : HINT_TTL_MICROS;
      if (neighbor.getHeardMicros() > nowMicros - ttlMicros) {
        survey.addHints(
            neighbor.getMemberIndex(),
            neighbor.getCrowdHints(),
            neighbor.getHeardMicros() > nowMicros - DECISION_MICROS);
      }
    }
    return survey;
  }

  private long getNowMicros() {
    return kernel.getClock().getMonotonicMicros();
  }
}
