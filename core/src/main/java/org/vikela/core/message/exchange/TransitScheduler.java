package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.outbox.FacilityOutbox;
import org.vikela.core.message.relay.Receipts;
import org.vikela.core.message.relay.Relay;

/**
 * Decides when own or pinned notes and fragments with no spare token enter the {@link
 * TransitBuffer}: when the oldest note for a destination stays unconfirmed although a live path
 * leads there through a carrier. Soft state.
 *
 * <p>An attempt has the first undelivered copies, and then those that were sent least recently. So
 * no copy blocks another, although a delivered fragment stays until two members have its whole
 * attachment. Once every copy has been sent, attempts back off exponentially, until the oldest note
 * has an outcome or the path leads to another disk.
 */
final class TransitScheduler {
  /** A token and its receipt usually cross a live path within this time. */
  private static final long MIN_INTERVAL_MICROS = 10 * Micros.SECOND;

  /** Permanent neighbors have a session this often in any case. */
  private static final long MAX_INTERVAL_MICROS = Micros.HOUR;

  private static final double BACKOFF_FACTOR = 1.25;

  /** A path to a hub may end there, so its attempts back off faster. */
  private static final double UPLINK_BACKOFF_FACTOR = 2;

  /** A phone closes an idle metered session before {@link #MIN_INTERVAL_MICROS} have passed. */
  private static final long UPLINK_DELAY_MICROS = 5 * Micros.SECOND;

  /** Each of an attempt's two parts ends with the note that reaches this size. */
  private static final int PART_BYTES = 128 << 10;

  private final DeviceClock clock;
  private final Timers timers;
  private final Membership membership;
  private final CopyBuffer copies;
  private final FacilityOutbox facilities;
  private final Receipts receipts;
  private final Incarnations incarnations;
  private final ReroutingPolicy rerouting;
  private final TransitBuffer transit;
  private final LivePaths paths;
  private final UplinkPaths uplinkPaths;
  private final BiConsumer<Integer, Boolean> pollRequester;
  private final Map<Integer, Schedule> schedulesByDestination = new HashMap<>();

  /** The schedules whose next attempt waits only for a session with the next hop. */
  private final Set<Schedule> dueSchedules = new LinkedHashSet<>();

  /** {@code pollRequester} is given the next hop and the urgency of each due attempt. */
  TransitScheduler(
      Kernel kernel,
      Membership membership,
      Relay relay,
      TransitBuffer transit,
      LivePaths paths,
      UplinkPaths uplinkPaths,
      BiConsumer<Integer, Boolean> pollRequester) {
    clock = kernel.getClock();
    timers = kernel.getTimers();
    this.membership = membership;
    copies = relay.buffer();
    facilities = relay.outbox().getFacilities();
    receipts = relay.receipts();
    incarnations = relay.incarnations();
    rerouting = new ReroutingPolicy(clock, relay);
    this.transit = transit;
    this.paths = paths;
    this.uplinkPaths = uplinkPaths;
    this.pollRequester = pollRequester;
  }

  /** Schedules attempts for the own or pinned {@code offered} whose live path uses that carrier. */
  void onCopiesOffered(List<Copy> offered, int peerIndex) {
    Set<Schedule> schedules = new LinkedHashSet<>();
    for (Copy copy : offered) {
      int destination = copy.getDestination();
      if ((copies.isOwn(copy) || copy.isPinned())
          && !membership.isRecipient(peerIndex, destination)
          && uplinkPaths.findTransitHop(destination) == peerIndex) {
        Schedule schedule = schedulesByDestination.computeIfAbsent(destination, Schedule::new);
        if (!copies.isOwn(copy)) {
          schedule.pinnedCopies.add(copy);
        }
        schedules.add(schedule);
      }
    }
    // Each takes time linear in the destination's delivered copies.
    schedules.forEach(Schedule::resumeTimer);
  }

  boolean hasDueAttempt(int nextHop) {
    return !dueSchedules.isEmpty()
        && dueSchedules.stream().anyMatch(schedule -> schedule.findNextHop() == nextHop);
  }

  /** Adds the bodies of the due attempts through {@code nextHop} to the transit buffer. */
  void startDueAttempts(int nextHop) {
    for (Iterator<Schedule> due = dueSchedules.iterator(); due.hasNext(); ) {
      Schedule schedule = due.next();
      if (schedule.findNextHop() == nextHop) {
        due.remove();
        schedule.startAttempt();
      }
    }
  }

  /** The attempts for one destination. */
  private final class Schedule {
    private final int destination;
    private final Timers.Timer timer = timers.createTimer(this::onTimeout);
    private final Set<Copy> pinnedCopies = new LinkedHashSet<>();

    /** The disks that the path has led to. */
    private final Set<Holder> recipients = new HashSet<>();

    /** When each copy was last sent, if that was after the latest addition to the recipients. */
    private final Map<Copy, Long> sentMicrosByCopy = new HashMap<>();

    private long oldestMessageId;
    private long intervalMicros = MIN_INTERVAL_MICROS;
    private long nextAttemptMicros = Long.MIN_VALUE;

    Schedule(int destination) {
      this.destination = destination;
    }

    int findNextHop() {
      return uplinkPaths.findTransitHop(destination);
    }

    void resumeTimer() {
      if (!resetAfterProgress() && !timer.isScheduled() && !dueSchedules.contains(this)) {
        timer.scheduleAfter(getDelayMicros());
      }
    }

    /** The bodies time out before the next attempt, and share a priority to stay in send order. */
    void startAttempt() {
      long nowMicros = clock.getMonotonicMicros();
      long deadlineMicros = nowMicros + Math.min(intervalMicros, TransitBuffer.MAX_TIMEOUT_MICROS);
      boolean urgent = isUrgent();
      nextAttemptMicros = nowMicros + intervalMicros;
      timer.scheduleAt(deadlineMicros);
      boolean bodyAdded = false;
      Set<Copy> candidates =
          streamCandidates().collect(Collectors.toCollection(LinkedHashSet::new));
      sentMicrosByCopy.keySet().removeIf(copy -> copy.getTokenCount() == 0);
      Copy oldest = findBlockableNote();
      for (Copy copy : selectCopies(candidates)) {
        TransitBuffer.Body body =
            new TransitBuffer.Body(
                new StagedBody(
                    copies.readNote(copy),
                    copy.getAge(clock),
                    clock.getAgeMicros(),
                    urgent && !copy.isFragment()),
                copy.getSender(),
                deadlineMicros,
                copy.equals(oldest) ? signClaim(copy) : null);
        if (!transit.addBody(body)) {
          break;
        }
        bodyAdded = true;
        sentMicrosByCopy.put(copy, nowMicros);
      }
      // An attempt that found the buffer full keeps its interval, and so goes first next time.
      if (bodyAdded && !sentMicrosByCopy.keySet().containsAll(candidates)) {
        intervalMicros = MIN_INTERVAL_MICROS;
        nextAttemptMicros = deadlineMicros;
      } else if (bodyAdded) {
        double factor = isPathLive() ? BACKOFF_FACTOR : UPLINK_BACKOFF_FACTOR;
        intervalMicros = Math.min(MAX_INTERVAL_MICROS, (long) (intervalMicros * factor));
      }
    }

    private boolean isPathLive() {
      return uplinkPaths.findLiveHop(destination) != LivePaths.NO_PATH;
    }

    /** Returns the time from an offer to the first attempt. */
    private long getDelayMicros() {
      return isPathLive() || findNextHop() == paths.findUplinkHop()
          ? MIN_INTERVAL_MICROS
          : UPLINK_DELAY_MICROS;
    }

    /**
     * Returns the oldest pending note, if its header may still make the destination wait. A copy
     * that is held back there needs the claim as much as one that has no token.
     */
    private @Nullable Copy findBlockableNote() {
      Copy oldest = facilities.findOldestPending(destination);
      return oldest != null
              && copies.readHeader(oldest).listPredecessors().stream()
                  .anyMatch(range -> range.expiries().getExpirySeconds(range.firstSequence()) > 0)
          ? oldest
          : null;
    }

    private OldestPendingClaim signClaim(Copy oldest) {
      SendOrder receipted =
          membership.findFacility(destination) == null
              ? SendOrder.NONE
              : facilities.findReceipted(destination);
      return OldestPendingClaim.sign(
          copies.readNote(oldest), receipted, membership.getPrivateKeys());
    }

    private boolean isUrgent() {
      return streamPendingCopies()
          .anyMatch(copy -> copy.isUrgent() && !copy.isFragment() && !rerouting.isSuspended(copy));
    }

    /** With no copy to send, the timer stays off until the next offer along a live path. */
    private void onTimeout() {
      pinnedCopies.removeIf(copy -> copy.getTokenCount() == 0);
      if (resetAfterProgress()) {
        return;
      }
      if (clock.getMonotonicMicros() < nextAttemptMicros) {
        timer.scheduleAt(nextAttemptMicros);
      } else if (streamCandidates().findAny().isPresent()) {
        dueSchedules.add(this);
        pollRequester.accept(findNextHop(), isUrgent());
      }
    }

    /**
     * Ends the backoff, and returns true, if the oldest note has changed or the recipient is new.
     */
    private boolean resetAfterProgress() {
      Copy oldest = streamPendingCopies().findFirst().orElse(null);
      boolean recipientAdded = recordRecipient();
      if (oldest == null) {
        timer.cancel();
        schedulesByDestination.remove(destination);
      } else if (oldest.getMessageId() == oldestMessageId && !recipientAdded) {
        return false;
      } else {
        oldestMessageId = oldest.getMessageId();
        intervalMicros = MIN_INTERVAL_MICROS;
        nextAttemptMicros = clock.getMonotonicMicros() + getDelayMicros();
        timer.scheduleAt(nextAttemptMicros);
      }
      dueSchedules.remove(this);
      return true;
    }

    /** Returns whether the path leads to a new disk, to which no copy counts as sent. */
    private boolean recordRecipient() {
      int deviceIndex = paths.findRecipient(destination);
      Member member = deviceIndex == LivePaths.NO_PATH ? null : membership.findMember(deviceIndex);
      boolean added =
          member != null
              && recipients.add(new Holder(deviceIndex, incarnations.getIncarnation(member)));
      if (added) {
        sentMicrosByCopy.clear();
      }
      return added;
    }

    /**
     * Returns the pending notes, then the pinned copies and fragments that have no receipt, then
     * the delivered copies.
     */
    private Stream<Copy> streamPendingCopies() {
      return Stream.concat(
              Stream.concat(
                  getPendingNotes().stream(),
                  streamPinnedAndFragments().filter(copy -> !receipts.isDelivered(copy))),
              Stream.concat(copies.getOwnCopies(destination).stream(), streamPinnedAndFragments())
                  .filter(receipts::isDelivered))
          .filter(copy -> copy.getTokenCount() > 0 && !receipts.hasExpired(copy))
          .distinct();
    }

    private Stream<Copy> streamPinnedAndFragments() {
      return Stream.concat(pinnedCopies.stream(), copies.getOwnFragments(destination).stream());
    }

    /** Returns the own notes after those that have expired or only await a second receipt. */
    private List<Copy> getPendingNotes() {
      List<Copy> ownCopies = copies.getOwnCopies(destination);
      int start = 0;
      while (start < ownCopies.size()
          && (ownCopies.get(start).isRetained() || receipts.isDelivered(ownCopies.get(start)))) {
        start++;
      }
      return ownCopies.subList(start, ownCopies.size());
    }

    /**
     * Returns the live copies with no spare token and the {@link #findBlockableNote blockable
     * note}, or none without a path via a carrier. A suspended one is sent once, and only toward
     * another member than its holder, who may have failed silently.
     */
    private Stream<Copy> streamCandidates() {
      if (findNextHop() == LivePaths.NO_PATH
          || membership.isRecipient(findNextHop(), destination)) {
        return Stream.empty();
      }
      int nextHop = findNextHop();
      int recipient = paths.findRecipient(destination);
      Copy blockable = findBlockableNote();
      return streamPendingCopies()
          .filter(copy -> copy.getTokenCount() == 1 || copy.equals(blockable))
          .filter(
              copy ->
                  uplinkPaths.allowsUse(
                      nextHop, TrafficClass.ofCopy(copy, false).getEnergyUse(false)))
          .filter(
              copy ->
                  !rerouting.isSuspended(copy)
                      || (!sentMicrosByCopy.containsKey(copy)
                          && receipts.namesOtherHolder(copy, recipient)));
    }

    private Set<Copy> selectCopies(Set<Copy> candidates) {
      Set<Copy> selected = new LinkedHashSet<>();
      selected.addAll(takePart(candidates.stream().filter(copy -> !receipts.isDelivered(copy))));
      selected.addAll(
          takePart(
              candidates.stream()
                  .filter(copy -> !selected.contains(copy))
                  .sorted(
                      Comparator.comparingLong(
                          copy -> sentMicrosByCopy.getOrDefault(copy, Long.MIN_VALUE)))));
      return selected;
    }
  }

  private static List<Copy> takePart(Stream<Copy> candidates) {
    List<Copy> part = new ArrayList<>();
    Iterator<Copy> remaining = candidates.iterator();
    for (int remainingBytes = PART_BYTES; remainingBytes > 0 && remaining.hasNext(); ) {
      Copy copy = remaining.next();
      part.add(copy);
      remainingBytes -= TransitBuffer.computeReservationBytes(copy.getSizeBytes());
    }
    return part;
  }
}
