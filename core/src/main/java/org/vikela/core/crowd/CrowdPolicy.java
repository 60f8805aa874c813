package org.vikela.core.crowd;

import org.vikela.core.platform.AdvertInterval;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.CrowdHints.Contention;
import org.vikela.core.crowd.OfferSelector.Offer;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.discovery.Neighbor;
import org.vikela.core.file.FileLibrary;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.ScanMode;
import org.vikela.core.session.Reopening;
import org.vikela.core.session.Session;
import org.vikela.core.session.SessionPlan;
import org.vikela.core.session.SessionPolicy;
import org.vikela.core.session.Sessions;

/**
 * Admission control for file transfers in a crowd, with no leader. Adverts list requests, and the
 * backlog on each channel. A device that holds a requested title reserves the least loaded channel
 * with the probability that keeps every channel's backlog at a target, and dials the requester.
 */
public final class CrowdPolicy implements SessionPolicy {
  /** A device decides once for each low-power scan window. */
  private static final long DECISION_MICROS = RadioEvent.AdvertHeard.REPEAT_FILTER_MICROS;

  /** Hints are believed for this long. It is also the timeout of a reservation's dial. */
  private static final long HINT_TTL_MICROS = Long.getLong("ttl", 45) * Micros.SECOND;

  /** The airtime to keep queued on a channel: several times the delay from an advert to a join. */
  private static final long TARGET_BACKLOG_SECONDS = Long.getLong("target", 120);

  /** A deferred transfer only enters a channel that would soon be idle. */
  private static final long DEFERRED_BACKLOG_SECONDS = Long.getLong("deferred", 40);

  /** The sessions to keep open for each that the base bearer carries at its full rate. */
  private static final double SESSIONS_PER_FLOW = Long.getLong("spf", 20) / 10.0;

  /** Adverts slow down before more than this share of them collides. */
  private static final double MAX_COLLISION_SHARE = Long.getLong("col", 40) / 100.0;

  /** A transfer is assumed to share its channel with this many, itself included. */
  private static final int EXPECTED_GROUP_COUNT = 3;

  /** Creates a device's policy. */
  @FunctionalInterface
  public interface Factory {
    SessionPolicy createPolicy(
        Kernel kernel, Sessions sessions, Discovery discovery, FileLibrary files);
  }

  /** The right to send files to one peer. {@code session} is null until the dial succeeds. */
  private record Reservation(
      Offer offer, int channel, long timeoutMicros, @Nullable Session session) {}

  private final Kernel kernel;
  private final Sessions sessions;
  private final Discovery discovery;
  private final FileLibrary files;
  private final RadioProfile.Wifi wifi;
  private final long targetBytes;
  private final OfferSelector offers = new OfferSelector();
  private @Nullable Reservation reservation;
  private @Nullable Offer deferredOffer;
  private int groupChannel = NO_CHANNEL;
  private long idleHints;
  private long nextDecisionMicros = Long.MIN_VALUE;
  private boolean advertHeard;

  /** Requires a radio with Wi-Fi groups. */
  public CrowdPolicy(Kernel kernel, Sessions sessions, Discovery discovery, FileLibrary files) {
    this.kernel = kernel;
    this.sessions = sessions;
    this.discovery = discovery;
    this.files = files;
    wifi = Objects.requireNonNull(kernel.getSettings().radio().wifi());
    targetBytes = TARGET_BACKLOG_SECONDS * wifi.bytesPerSecond();
    discovery.getNeighborhood().addAdvertListener(neighbor -> advertHeard = true);
  }

  @Override
  public SessionPlan createPlan(Session session, boolean crowded) {
    if (reservation != null && reservation.offer().peerIndex() == session.getPeer().index()) {
      reservation =
          new Reservation(reservation.offer(), reservation.channel(), Long.MAX_VALUE, session);
    }
    return new SessionPlan(crowded, (use, byteCount) -> admitsTransfer(session, use, byteCount));
  }

  @Override
  public int selectChannel(Session session) {
    if (reservation != null) {
      return reservation.channel();
    }
    return measureLoads(listNeighbors()).selectChannel(kernel.getRandom());
  }

  /** A transfer that has lost its group must not continue on the base bearer. */
  @Override
  public void onGroupChanged(int channel) {
    groupChannel = channel;
    if (channel == NO_CHANNEL) {
      if (reservation != null && reservation.session() != null) {
        reservation.session().close();
      }
      reservation = null;
      idleHints = sessions.isCrowded() ? encodeIdleHints(Contention.NONE) : 0;
    }
  }

  /** Makes the decisions of a scan window, so a crowd's dials follow only those. */
  @Override
  public boolean allowsPacedDial() {
    boolean decisionDue = advertHeard && getNowMicros() >= nextDecisionMicros;
    advertHeard = false;
    if (!sessions.isCrowded()) {
      return true;
    }
    if (!decisionDue) {
      return false;
    }
    nextDecisionMicros = getNowMicros() + DECISION_MICROS;
    List<Neighbor> neighbors = listNeighbors();
    ChannelLoads loads = measureLoads(neighbors);
    if (isIdle()) {
      idleHints = encodeIdleHints(contendForChannel(neighbors, loads));
    }
    double targetCount = SESSIONS_PER_FLOW * kernel.getSettings().radio().link().sharedRateFactor();
    return !sessions.isUsingBaseBearer() && kernel.getRandom().nextDouble() < loads.computeDialProbability(discovery.getNeighborhood().getCount() + 1, targetCount);
  }

  @Override
  public void flush() {
    if (reservation != null && hasEnded(reservation)) {
      reservation = null;
    }
    boolean crowded = sessions.isCrowded();
    if (!crowded) {
      idleHints = 0;
    }
    discovery.getAdvertiser().setCrowdHints(CrowdHints.addLinked(encodeHints(), crowded && sessions.isUsingBaseBearer()));
    discovery.getAdvertiser().setFastestInterval(crowded ? selectFastestInterval() : AdvertInterval.MILLIS_100);
    boolean scanNeeded = !CrowdHints.hasContention(idleHints, Contention.NONE) || (sessions.hasUnmetCrowd() && discovery.getSpareJoules(EnergyUse.ROUTINE_NOTES) > 0);
    discovery.getScanner().setMinimumScan(scanNeeded ? ScanMode.LOW_POWER : ScanMode.OFF);
  }

  private AdvertInterval selectFastestInterval() {
    double collisionSeconds = kernel.getSettings().radio().advert().collisionSeconds() * discovery.getNeighborhood().getCount();
    for (AdvertInterval interval : List.of(AdvertInterval.MILLIS_100, AdvertInterval.MILLIS_250)) {
      if (collisionSeconds * interval.getAdvertsPerSecond() <= MAX_COLLISION_SHARE) {
        return interval;
      }
    }
    return AdvertInterval.MILLIS_1000;
  }

  private boolean admitsTransfer(Session session, EnergyUse use, long byteCount) {
    boolean requested = use == EnergyUse.REQUESTED_FILES;
    if (!sessions.isCrowded()
        || (requested && byteCount <= kernel.getSettings().radio().getWifiThresholdBytes())) {
      return true;
    }
    if (use == EnergyUse.PREFETCH) {
      return false;
    }
    if (isReservedFor(session)
        && (requested || !measureLoads(listNeighbors()).hasWaitingRequest())) {
      return true;
    }
    deferredOffer = new Offer(session.getPeer().index(), 0, byteCount);
    return false;
  }

  /** Starts a transfer by chance, and returns what kind there was to start. */
  private Contention contendForChannel(List<Neighbor> neighbors, ChannelLoads loads) {
    Offer offer =
        offers.selectOffer(
            files.getHeldBytesByKey(), neighbors, getNowMicros(), kernel.getRandom());
    if (offer != null
        && canAfford(EnergyUse.REQUESTED_FILES, offer.byteCount(), wifi.sendWatts())) {
      drawReservation(offer, Contention.REQUESTED, targetBytes, loads);
      return Contention.REQUESTED;
    }
    offer = deferredOffer;
    if (offer != null
        && discovery.getNeighborhood().findNeighbor(offer.peerIndex()) != null
        && canAfford(EnergyUse.CUSTODY, offer.byteCount(), wifi.sendWatts())) {
      drawReservation(
          offer,
          Contention.DEFERRED,
          DEFERRED_BACKLOG_SECONDS * wifi.bytesPerSecond(), loads);
      return Contention.DEFERRED;
    }
    deferredOffer = null;
    return Contention.NONE;
  }

  private void drawReservation(
      Offer offer, Contention contention, long backlogBytes, ChannelLoads loads) {
    if (kernel.getRandom().nextDouble()
        < loads.computeStartProbability(contention, offer.byteCount(), backlogBytes)) {
      reservation =
          new Reservation(
              offer,
              loads.selectChannel(kernel.getRandom()),
              getNowMicros() + HINT_TTL_MICROS,
              null);
      deferredOffer = null;
      offers.recordAttempt(offer, getNowMicros());
      sessions.reopen(offer.peerIndex(), Reopening.URGENT);
    }
  }

  private long encodeHints() {
    if (groupChannel != NO_CHANNEL) {
      return CrowdHints.encodeTransfer(groupChannel, sessions.getBacklogBytes());
    }
    return reservation == null
        ? idleHints
        : CrowdHints.encodeTransfer(reservation.channel(), reservation.offer().byteCount());
  }

  /** Lists the affordable requests. If they do not fit, they take turns. */
  private long encodeIdleHints(Contention contention) {
    List<Map.Entry<Long, Long>> requests = new ArrayList<>(files.getMissingBytesByKey().entrySet());
    requests.removeIf(
        request -> !canAfford(EnergyUse.REQUESTED_FILES, request.getValue(), wifi.receiveWatts()));
    long hints = CrowdHints.encodeIdle(contention);
    long firstIndex =
        requests.size() > CrowdHints.REQUEST_COUNT
            ? getNowMicros() / HINT_TTL_MICROS * CrowdHints.REQUEST_COUNT
            : 0;
    for (int index = 0; index < Math.min(requests.size(), CrowdHints.REQUEST_COUNT); index++) {
      Map.Entry<Long, Long> request =
          requests.get((int) Math.floorMod(firstIndex + index, (long) requests.size()));
      hints = CrowdHints.addRequest(hints, index, request.getKey(), request.getValue());
    }
    return hints;
  }

  /**
   * Returns whether the spare energy moves {@code byteCount}, or a target's worth of a larger file.
   */
  private boolean canAfford(EnergyUse use, long byteCount, double watts) {
    double airSeconds = (double) Math.min(byteCount, targetBytes) / wifi.bytesPerSecond();
    return discovery.getSpareJoules(use)
        > 2 * wifi.joinJoules()
            + airSeconds * (watts + (EXPECTED_GROUP_COUNT - 1) * wifi.idleWatts());
  }

  private ChannelLoads measureLoads(List<Neighbor> neighbors) {
    ChannelLoads loads = new ChannelLoads(wifi.channelCount());
    neighbors.forEach(neighbor -> loads.addHints(neighbor.getCrowdHints()));
    return loads;
  }

  private List<Neighbor> listNeighbors() {
    long startMicros = getNowMicros() - HINT_TTL_MICROS;
    List<Neighbor> neighbors = discovery.getNeighborhood().listHeardWithin(HINT_TTL_MICROS);
    neighbors.removeIf(neighbor -> neighbor.getHeardMicros() < startMicros);
    return neighbors;
  }

  private boolean isIdle() {
    return reservation == null && groupChannel == NO_CHANNEL;
  }

  private boolean isReservedFor(Session session) {
    return reservation != null && session.equals(reservation.session());
  }

  private boolean hasEnded(Reservation current) {
    return current.session() == null
        ? getNowMicros() >= current.timeoutMicros()
        : !sessions.getOpenSessions().contains(current.session());
  }

  private long getNowMicros() {
    return kernel.getClock().getMonotonicMicros();
  }
}
