package org.vikela.core.advice;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.routing.Routing;
import org.vikela.core.routing.Trips;
import org.vikela.core.routing.estimate.Address;
import org.vikela.core.routing.estimate.HistoryView;
import org.vikela.core.uplink.UplinkStatus;
import org.vikela.core.uplink.Uplinks;

/**
 * Advises this device's user from the routes that its peers advertised. It stores and sends
 * nothing. See journal/advice.md.
 */
public final class Advisor {
  /** A smaller expected gain does not pay for the walk, and is within the estimates' error. */
  private static final double MIN_GAIN_HOURS = 3;

  private static final int MAX_VISIT_COUNT = 2;

  /** A meeting within this time of an uplink says where the signal was. */
  private static final int MAX_SIGNAL_GAP_MINUTES = 10;

  /** A trip that was declared for "now" has not left the village for this long. */
  private static final long DEPARTURE_SLACK_MICROS = 30 * Micros.MINUTE;

  private final DeviceClock clock;
  private final Membership membership;
  private final Routing routing;
  private final Uplinks uplinks;

  public Advisor(DeviceClock clock, Membership membership, Routing routing, Uplinks uplinks) {
    this.clock = clock;
    this.membership = membership;
    this.routing = routing;
    this.uplinks = uplinks;
  }

  /** Returns null unless the user can do something that beats every present copy of the note. */
  public @Nullable Advice findAdvice(PendingNote note) {
    HistoryView history = findHistory();
    if (history == null) {
      return null;
    }
    Address destination = Address.of(note.destination());
    double downlinkHours = history.computeDownlinkHours(destination);
    Set<Integer> takerIndexes =
        note.takers().stream().map(Member::index).collect(Collectors.toSet());
    if (takerIndexes.stream().anyMatch(destination::hasRecipient)) {
      return null;
    }
    boolean uploaded =
        note.hasUplinkPath()
            || uplinks.isOnline()
            || takerIndexes.stream().anyMatch(uplinks.getRoutes()::isHub);
    double waitHours = selectFasterHours(history.computeOwnDelays(destination), downlinkHours);
    for (HistoryView.Peer peer : history.listPeers()) {
      if (takerIndexes.contains(peer.getIndex())) {
        waitHours =
            Math.min(waitHours, selectFasterHours(peer.computeDelays(destination), downlinkHours));
      }
    }
    double limitHours =
        Math.min(
            (uploaded ? Math.min(waitHours, downlinkHours) : waitHours) - MIN_GAIN_HOURS,
            (double) note.remainingMicros() / Micros.HOUR);
    List<Advice.Visit> visits = selectVisits(history, note, downlinkHours, limitHours);
    Advice.LastSignal signal = downlinkHours < limitHours ? findLastSignal(history) : null;
    return visits.isEmpty() && signal == null ? null : new Advice(visits, signal);
  }

  /**
   * Returns the relay that the user should pass as she leaves on {@code trip}, to collect notes.
   */
  public @Nullable Member findRelayToPass(Trips.DeclaredTrip trip) {
    HistoryView history = findHistory();
    if (history == null
        || trip.leadMicros() < -DEPARTURE_SLACK_MICROS
        || trip.village().equals(membership.getSelf().enrolment().village())) {
      return null;
    }
    Village.Resident relay = new Village(history, membership).findRelay();
    return relay == null
            || relay.peer().computeMeetingGapMinutes(0) * Micros.MINUTE + trip.leadMicros()
                < DEPARTURE_SLACK_MICROS
        ? null
        : relay.member();
  }

  /** A device whose roster may be out of date could name a revoked one. */
  private @Nullable HistoryView findHistory() {
    return membership.isWithdrawn() || membership.isRecovering() ? null : routing.findHistory();
  }

  /** Returns the residents with a delay below {@code limitHours}: the relay and the fastest. */
  private List<Advice.Visit> selectVisits(
      HistoryView history, PendingNote note, double downlinkHours, double limitHours) {
    Address destination = Address.of(note.destination());
    Village village = new Village(history, membership);
    Village.Resident relay = village.findRelay();
    List<Candidate> candidates = new ArrayList<>();
    for (Village.Resident resident : village.getResidents()) {
      HistoryView.Delays delays = resident.peer().computeDelays(destination);
      double hours = selectFasterHours(delays, downlinkHours);
      Advice.Reason reason =
          hours < delays.carrierHours() ? Advice.Reason.SIGNAL : Advice.Reason.ROUTE;
      if (destination.hasRecipient(resident.member().index())) {
        if (limitHours > 0) {
          return List.of(new Advice.Visit(resident.member(), Advice.Reason.RECIPIENT));
        }
      } else if (hours < limitHours && note.hasSpareToken()) {
        candidates.add(
            new Candidate(
                new Advice.Visit(
                    resident.member(), resident.equals(relay) ? Advice.Reason.RELAY : reason),
                hours));
      }
    }
    Comparator<Candidate> byHours = Comparator.comparingDouble(Candidate::hours);
    // A neighbor may be out when the user calls, so the relay always keeps its position in the
    // list.
    return candidates.stream()
        .sorted(
            Comparator.comparing((Candidate other) -> other.visit().reason() != Advice.Reason.RELAY)
                .thenComparing(byHours))
        .limit(MAX_VISIT_COUNT)
        .sorted(byHours)
        .map(Candidate::visit)
        .collect(Collectors.toList());
  }

  private Advice.@Nullable LastSignal findLastSignal(HistoryView history) {
    Integer ageMinutes = history.findUplinkAgeMinutes();
    if (ageMinutes == null
        || !uplinks.canDial()
        || uplinks.getStatus().allowance() == UplinkStatus.Allowance.EMPTY) {
      return null;
    }
    Member nearDevice =
        history.listPeers().stream()
            .filter(peer -> peer.computeMeetingGapMinutes(ageMinutes) <= MAX_SIGNAL_GAP_MINUTES)
            .sorted(Comparator.comparingInt(peer -> peer.computeMeetingGapMinutes(ageMinutes)))
            .map(peer -> membership.findMember(peer.getIndex()))
            .filter(Objects::nonNull)
            .filter(Member::isActiveDevice)
            .findFirst()
            .orElse(null);
    long ageMicros = ageMinutes * Micros.MINUTE;
    // The age clock runs no faster than the habit clock, so this stamp precedes the uplink.
    long stampMicros = Math.max(0, clock.getAgeMicros() - ageMicros - Micros.MINUTE);
    return new Advice.LastSignal(
        clock.getAgeSince(stampMicros).isUncertain() ? null : ageMicros, nearDevice);
  }

  private static double selectFasterHours(HistoryView.Delays delays, double downlinkHours) {
    return Math.min(delays.carrierHours(), delays.uplinkHours() + downlinkHours);
  }

  private record Candidate(Advice.Visit visit, double hours) {}
}
