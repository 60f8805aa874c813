package org.vikela.core.uplink;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.identity.Hub;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.session.Session;
import org.vikela.core.session.Uplink;

/**
 * Opens and closes this device's uplinks. On mains power it keeps sessions with two hubs, so that
 * the loss of one needs no dial, and with each endpoint of its settings; a hub keeps one with every
 * other. On a battery, or a billed network, it opens one when the {@link DialSchedule} says so, and
 * lets it doze until the next time.
 *
 * <p>Each village ranks the hubs by a hash, so that its phones tend to use the same one.
 */
final class UplinkDialer {
  private static final int PERSISTENT_HUB_COUNT = 2;

  /** A dial that takes longer no longer keeps the next hub from being dialled. */
  private static final long SLOW_DIAL_MICROS = 4 * Micros.SECOND;

  private static final long MIN_BACKOFF_MICROS = 2 * Micros.SECOND;
  private static final long MAX_BACKOFF_MICROS = Micros.MINUTE;

  /** While another hub is connected, the backoff is this many times as long. */
  private static final int STANDBY_BACKOFF_FACTOR = 5;

  private static final long MIN_RENEWAL_MICROS = 4 * Micros.HOUR;

  private static final long RECOVERY_RENEWAL_MICROS = 10 * Micros.MINUTE;

  /** How often a dial that the energy or the bytes do not allow is considered again. */
  private static final long RECHECK_MICROS = 30 * Micros.MINUTE;

  /** How often a withdrawn handset asks a hub whether it has been reinstated. */
  private static final long PROBE_MICROS = 6 * Micros.HOUR;

  private final Kernel kernel;
  private final Membership membership;
  private final Discovery discovery;
  private final UplinkRoutes routes;
  private final DataBudget budget;
  private final LongSupplier commitRetryMicros;
  private final RadioProfile.Uplink modem;
  private final DialSchedule schedule;
  private final Timers.Timer timer;
  private List<DialTarget> targets = new ArrayList<>();
  private boolean networkAvailable;
  private boolean selfIsHub;
  private long nextProbeMicros = Long.MIN_VALUE;
  private int probeCount;

  UplinkDialer(
      Kernel kernel,
      Membership membership,
      Discovery discovery,
      UplinkRoutes routes,
      DataBudget budget,
      LongSupplier commitRetryMicros) {
    this.kernel = kernel;
    this.membership = membership;
    this.discovery = discovery;
    this.routes = routes;
    this.budget = budget;
    this.commitRetryMicros = commitRetryMicros;
    modem = kernel.getSettings().radio().uplink();
    schedule = new DialSchedule(kernel.getClock(), kernel.getSettings().radio().budget());
    timer = kernel.getTimers().createRadioTimer(this::updateLinks);
  }

  /** Keeps the state of the endpoints that remain, and closes the links of the others. */
  void setHubs(List<Hub> hubs) {
    int selfIndex = membership.getSelf().index();
    boolean wasHub = selfIsHub;
    selfIsHub = hubs.stream().anyMatch(hub -> hub.deviceIndex() == selfIndex);
    Map<String, Integer> indexesByEndpoint = new LinkedHashMap<>();
    hubs.stream()
        .filter(hub -> hub.deviceIndex() != selfIndex)
        .sorted(Comparator.comparingLong(this::computeRank))
        .forEach(hub -> indexesByEndpoint.putIfAbsent(hub.endpoint(), hub.deviceIndex()));
    kernel
        .getSettings()
        .uplinkEndpoints()
        .forEach(endpoint -> indexesByEndpoint.putIfAbsent(endpoint, DialTarget.UNKNOWN_INDEX));
    List<DialTarget> next = new ArrayList<>();
    indexesByEndpoint.forEach(
        (endpoint, index) -> {
          DialTarget known = findTarget(endpoint);
          boolean same =
              known != null
                  && (known.hub ? known.deviceIndex == index : index == DialTarget.UNKNOWN_INDEX);
          DialTarget target = known != null && same ? known : new DialTarget(endpoint, index);
          target.dialing = known != null && known.dialing;
          next.add(target);
        });
    for (DialTarget target : targets) {
      if (target.uplink != null && (wasHub != selfIsHub || !next.contains(target))) {
        target.uplink.close();
      }
    }
    targets = next;
    requestUpdate();
  }

  boolean isNetworkAvailable() {
    return networkAvailable;
  }

  boolean isNetworkWorking() {
    return networkAvailable && hasTargets() && schedule.hasCompletedLastDial();
  }

  boolean hasTargets() {
    return !targets.isEmpty();
  }

  boolean isTarget(int deviceIndex) {
    return targets.stream().anyMatch(target -> target.deviceIndex == deviceIndex);
  }

  /** Returns whether sessions stay open while they are idle. */
  boolean isPersistent() {
    return kernel.getSettings().isMainsPowered() && !budget.isBilled();
  }

  /** The links of the earlier network are dead, although that may never be reported. */
  void onNetworkChanged(boolean available) {
    networkAvailable = available;
    for (DialTarget target : targets) {
      Uplink uplink = target.uplink;
      target.uplink = null;
      if (uplink != null) {
        budget.chargeBytes(uplink.takeByteCount());
        uplink.close();
        chargeAttempt(target, uplink.getActivityMicros(), false);
      }
      target.failed = false;
      target.backoffMicros = 0;
      target.retryMicros = Long.MIN_VALUE;
    }
    schedule.onNetworkJoined();
    requestUpdate();
  }

  void addNeed(UplinkNeed need) {
    if (schedule.addNeed(need)) {
      requestUpdate();
    }
  }

  void onDialFailed(String endpoint) {
    DialTarget target = findTarget(endpoint);
    if (target != null && target.dialing) {
      target.dialing = false;
      chargeAttempt(target, target.wakeMicros, false);
      recordFailure(target);
    }
  }

  /** Returns whether this device has asked for {@code uplink}. */
  boolean onLinkOpened(Uplink uplink) {
    DialTarget target = findTarget(uplink.getEndpoint());
    if (target == null || !target.dialing) {
      return false;
    }
    target.dialing = false;
    target.uplink = uplink;
    target.renewalMicros =
        getNowMicros() + MIN_RENEWAL_MICROS + kernel.getRandom().nextLong(MIN_RENEWAL_MICROS);
    return true;
  }

  /** Returns whether {@code peer} may answer at the endpoint of {@code uplink}. */
  boolean onAuthenticated(Uplink uplink, Member peer) {
    DialTarget target = findTarget(uplink.getEndpoint());
    if (target == null || (target.hub && target.deviceIndex != peer.index())) {
      return false;
    }
    target.deviceIndex = peer.index();
    return true;
  }

  void onFlushed(Uplink uplink) {
    DialTarget target = findTarget(uplink.getEndpoint());
    Session session = uplink.getSession();
    if (target == null || !uplink.equals(target.uplink)) {
      return;
    }
    if (target.dozing && !uplink.isDozing()) {
      recordWake(target);
    }
    target.skipSilence(uplink.getActivityMicros(), modem.tailMicros());
    if (session != null && session.isQuiescent() && !target.dozing) {
      target.waking = false;
      target.failed = false;
      target.backoffMicros = 0;
      schedule.recordCompletion();
      requestUpdate();
    }
  }

  /** A link may have died while it dozed, which says nothing about its hub. */
  void onStallChanged(Uplink uplink) {
    DialTarget target = findTarget(uplink.getEndpoint());
    if (target != null && uplink.equals(target.uplink) && uplink.isStalled() && target.waking) {
      target.uplink = null;
      uplink.close();
      chargeAttempt(target, target.wakeMicros, false);
      schedule.onNetworkJoined();
    }
    requestUpdate();
  }

  void onClosed(Uplink uplink) {
    DialTarget target = findTarget(uplink.getEndpoint());
    Session session = uplink.getSession();
    if (target != null && uplink.equals(target.uplink)) {
      target.uplink = null;
      boolean completed = target.dozing || (session != null && session.isQuiescent());
      boolean productive = completed || (session != null && session.hasMadeProgress());
      if (completed && !target.dozing) {
        schedule.recordSleep();
      }
      chargeAttempt(target, uplink.getActivityMicros(), productive);
      if (completed) {
        target.retryMicros = getNowMicros() + drawRetryDelayMicros(MIN_BACKOFF_MICROS);
      } else {
        target.backoffMicros = productive ? 0 : target.backoffMicros;
        recordFailure(target);
      }
      // The same cause may have cut the others.
      routes.getSubscribers().stream()
          .filter(peer -> uplink.isStalled())
          .forEach(UplinkPeer::sendKeepalive);
    }
    requestUpdate();
  }

  void requestUpdate() {
    if (networkAvailable && !targets.isEmpty()) {
      timer.scheduleAfter(0);
    }
  }

  private void updateLinks() {
    if (!networkAvailable) {
      return;
    } else if (membership.isWithdrawn()) {
      probeIfDue();
      return;
    }
    boolean persistent = isPersistent();
    long dueMicros = Long.MAX_VALUE;
    for (DialTarget target : targets) {
      Uplink uplink = target.uplink;
      UplinkPeer peer = routes.findPeer(target.deviceIndex);
      if (uplink != null && peer != null && uplink.equals(peer.getUplink())) {
        dueMicros =
            Math.min(
                dueMicros, persistent ? keepLinkAlive(target, peer) : dozeIfIdle(target, peer));
      }
    }
    if (commitRetryMicros.getAsLong() > getNowMicros()) {
      // Space that is freed ends that backoff with no event.
      dueMicros =
          Math.min(
              dueMicros,
              Math.min(commitRetryMicros.getAsLong(), getNowMicros() + MAX_BACKOFF_MICROS));
    } else {
      dueMicros = Math.min(dueMicros, persistent ? dialPersistentTargets() : dialIfDue());
    }
    for (DialTarget target : targets) {
      if (target.dialing && isCountedOn(target)) {
        dueMicros = Math.min(dueMicros, target.wakeMicros + SLOW_DIAL_MICROS);
      }
    }
    timer.scheduleAt(dueMicros);
  }

  /** A hub refuses the handshake unless its roster lets this handset work. */
  private void probeIfDue() {
    if (!membership.mayBeReinstated() || targets.isEmpty()) {
      return;
    } else if (getNowMicros() >= nextProbeMicros) {
      nextProbeMicros = getNowMicros() + PROBE_MICROS;
      DialTarget target = targets.get(probeCount++ % targets.size());
      if (!target.isInUse() && (isPersistent() || canAfford(false))) {
        startDial(target);
      }
    }
    timer.scheduleAt(nextProbeMicros);
  }

  /** Returns when to call this again. */
  private long dialPersistentTargets() {
    long dueMicros = Long.MAX_VALUE;
    long hubCount = targets.stream().filter(target -> target.hub && isCountedOn(target)).count();
    for (DialTarget target : targets) {
      if (target.isInUse()
          || routes.findPeer(target.deviceIndex) != null
          || (target.hub && !selfIsHub && hubCount >= PERSISTENT_HUB_COUNT)) {
        continue;
      }
      if (target.retryMicros > getNowMicros()) {
        dueMicros = Math.min(dueMicros, target.retryMicros);
      } else {
        startDial(target);
        hubCount += target.hub ? 1 : 0;
      }
    }
    return dueMicros;
  }

  /**
   * Wakes the dozing link, or dials the best target that has not failed, or else the least recent.
   * Returns when to call this again.
   */
  private long dialIfDue() {
    DialTarget dozing =
        targets.stream()
            .filter(target -> target.uplink != null && target.dozing)
            .findFirst()
            .orElse(null);
    DialTarget target =
        dozing != null
            ? dozing
            : targets.stream()
                .filter(candidate -> !candidate.isInUse())
                .min(
                    Comparator.comparingLong(
                        candidate -> candidate.failed ? candidate.wakeMicros : Long.MIN_VALUE))
                .orElse(null);
    if (target == null
        || targets.stream().anyMatch(other -> !other.dozing && isCountedOn(other))
        || (target.failed && targets.stream().anyMatch(DialTarget::isInUse))) {
      return Long.MAX_VALUE;
    }
    long dialMicros = schedule.computeDialMicros(!target.failed);
    if (dialMicros > getNowMicros()) {
      return dialMicros;
    } else if (!canAfford(schedule.isUrgent())) {
      return getNowMicros() + RECHECK_MICROS;
    }
    UplinkPeer peer = routes.findPeer(target.deviceIndex);
    if (dozing != null && peer != null) {
      recordWake(dozing);
      peer.getUplink().wake();
      peer.sendKeepalive();
    } else {
      startDial(target);
    }
    return Long.MAX_VALUE;
  }

  private boolean canAfford(boolean urgent) {
    EnergyUse use = urgent ? EnergyUse.URGENT_NOTES : EnergyUse.ROUTINE_NOTES;
    return discovery.getSpareJoules(use) >= 2 * modem.wakeJoules()
        && (urgent ? budget.allowsUse(use) : budget.allowsPolls());
  }

  /** Sends a keepalive or renews the session if that is due. Returns when to call this again. */
  private long keepLinkAlive(DialTarget target, UplinkPeer peer) {
    Session session = Objects.requireNonNull(peer.getUplink().getSession());
    long intervalMicros =
        Uplink.MAX_KEEPALIVE_MICROS / (routes.getSubscribers().size() > 1 ? 1 : 2);
    long dueMicros = peer.getUplink().getActivityMicros() + intervalMicros;
    if (session.isQuiescent() && isRenewalDue(target, peer)) {
      session.close();
    } else if (getNowMicros() >= dueMicros) {
      peer.sendKeepalive();
    }
    return dueMicros > getNowMicros() ? dueMicros : getNowMicros() + intervalMicros;
  }

  /**
   * Lets an idle link doze, so that the hub can push urgent notes, or closes it while that costs no
   * wake. Returns when to call this again.
   */
  private long dozeIfIdle(DialTarget target, UplinkPeer peer) {
    Uplink uplink = peer.getUplink();
    long nowMicros = getNowMicros();
    if (target.dozing) {
      return Long.MAX_VALUE;
    } else if (nowMicros < uplink.getDozeMicros()) {
      return uplink.getDozeMicros();
    } else if (!uplink.isDozing()) {
      peer.sendKeepalive();
      return nowMicros + modem.tailMicros();
    }
    schedule.recordSleep();
    chargeAttempt(target, uplink.getActivityMicros(), true);
    target.dozing = true;
    if (!canAfford(false)
        || !routes.isActiveUpstream(peer)
        || isRenewalDue(target, peer)
        || !schedule.isPollDueBefore(uplink.getActivityMicros() + Uplink.MAX_DOZE_MICROS)) {
      uplink.close();
    }
    return Long.MAX_VALUE;
  }

  /** A peer states only in its hello whether it can confirm the roster of a restored device. */
  private boolean isRenewalDue(DialTarget target, UplinkPeer peer) {
    return getNowMicros()
        >= (membership.canWitness()
            ? target.renewalMicros
            : peer.getUplink().getOpenedMicros() + RECOVERY_RENEWAL_MICROS);
  }

  private void recordWake(DialTarget target) {
    target.dozing = false;
    target.waking = true;
    target.wakeMicros = getNowMicros();
  }

  /** Returns whether {@code target} has a session, or is likely to have one soon. */
  private boolean isCountedOn(DialTarget target) {
    return target.dialing
        ? getNowMicros() < target.wakeMicros + SLOW_DIAL_MICROS
        : target.uplink != null && !target.uplink.isStalled();
  }

  private void startDial(DialTarget target) {
    target.dialing = true;
    target.dozing = false;
    target.waking = false;
    target.wakeMicros = getNowMicros();
    kernel.submit(new RadioCommand.OpenUplink(target.endpoint));
  }

  private void recordFailure(DialTarget target) {
    target.failed = true;
    target.backoffMicros =
        Math.min(MAX_BACKOFF_MICROS, Math.max(MIN_BACKOFF_MICROS, 2 * target.backoffMicros));
    target.retryMicros = getNowMicros() + drawRetryDelayMicros(target.backoffMicros);
    schedule.recordFailure();
    requestUpdate();
  }

  /** The jitter keeps the sites of a failed hub from returning together. */
  private long drawRetryDelayMicros(long backoffMicros) {
    long maxMicros = backoffMicros * (routes.hasUpstream() ? STANDBY_BACKOFF_FACTOR : 1);
    return maxMicros / 4 + kernel.getRandom().nextLong(maxMicros * 3 / 4);
  }

  /** Counts the modem as active from the dial until {@code endMicros}, which is an upper bound. */
  private void chargeAttempt(DialTarget target, long endMicros, boolean productive) {
    if (!kernel.getSettings().isMainsPowered() && !target.dozing) {
      target.skipSilence(endMicros, modem.tailMicros());
      double joules =
          modem.wakeJoules()
              + modem.activeWatts() * (endMicros - target.wakeMicros) / Micros.SECOND;
      schedule.chargeJoules(joules, productive);
      discovery.recordUplink(joules);
    }
  }

  private long computeRank(Hub hub) {
    long seed = ((long) membership.getSelf().villageIndex() << Integer.SIZE) | hub.deviceIndex();
    return new SplittableRandom(seed).nextLong();
  }

  private @Nullable DialTarget findTarget(@Nullable String endpoint) {
    for (DialTarget target : targets) {
      if (target.endpoint.equals(endpoint)) {
        return target;
      }
    }
    return null;
  }

  private long getNowMicros() {
    return kernel.getClock().getMonotonicMicros();
  }
}
