package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.session.Session;

/** The copies whose bodies one peer has accepted, and the choice of the next batch of them. */
final class BodyQueue {
  private final Session session;
  private final TokenPolicy policy;
  private final LinkArbiter arbiter;
  private final StreamClaims claims;
  private final BlockedNoteRetry retry;
  private final Predicate<EnergyUse> hasEnergyFor;
  private final FairQueue queue;
  private final FragmentAllowance fragments;

  /** A promoted copy can be in {@link #queue} twice; only the first removal finds it here. */
  private final Set<Copy> queuedCopies = new HashSet<>();

  private final Set<Copy> copiesWithKnownKey = new HashSet<>();

  /** The streams over the peer's quota, and whether that applies to their urgent notes too. */
  private final Map<StreamId, Boolean> streamsOverQuota = new HashMap<>();

  /** The streams whose delivered copies the peer refuses, which says nothing of their others. */
  private final Set<StreamId> replicaStreamsOverQuota = new HashSet<>();

  private Consumer<Copy> skipListener = copy -> {};

  BodyQueue(
      Session session,
      CopyValuation valuation,
      LinkArbiter arbiter,
      StreamClaims claims,
      BlockedNoteRetry retry,
      Predicate<EnergyUse> hasEnergyFor) {
    this.session = session;
    this.arbiter = arbiter;
    this.claims = claims;
    this.retry = retry;
    this.hasEnergyFor = hasEnergyFor;
    policy = valuation.policy();
    queue = new FairQueue(valuation, copy -> true);
    fragments = new FragmentAllowance(session.getPlan());
  }

  BlockedNoteRetry getRetry() {
    return retry;
  }

  LinkArbiter getArbiter() {
    return arbiter;
  }

  void setSkipListener(Consumer<Copy> listener) {
    skipListener = listener;
  }

  void reportSkipped(Copy copy) {
    skipListener.accept(copy);
  }

  void resetAllowances() {
    queue.resetAllowances();
    streamsOverQuota.clear();
    replicaStreamsOverQuota.clear();
    fragments.clearQuotas();
  }

  long getQueuedBytes() {
    return queue.getQueuedBytes();
  }

  boolean hasCopyDownTo(TrafficClass trafficClass) {
    return queue.hasCopyDownTo(trafficClass);
  }

  /** Returns whether the next body waits for the peer's, which are worth more. */
  boolean isPaused() {
    return arbiter.isPaused(queue);
  }

  void sendCosts() {
    arbiter.sendCosts(queue);
  }

  /** Adds {@code copy}, unless it is an attachment's fragment beyond the session's allowance. */
  void addCopyIfAllowed(Copy copy, boolean replica) {
    if (!copy.isAttachment() || fragments.chargeBody(copy)) {
      addCopy(copy, replica);
    }
  }

  void addCopy(Copy copy, boolean replica) {
    queuedCopies.add(copy);
    queue.addCopy(copy, replica);
  }

  void markKeyKnown(Copy copy) {
    copiesWithKnownKey.add(copy);
  }

  /** Returns whether the peer's answer said that it has the key of {@code copy}, once. */
  boolean pollKeyKnown(Copy copy) {
    return copiesWithKnownKey.remove(copy);
  }

  void markOverQuota(Copy copy) {
    if (policy.isReplica(copy) && !policy.isDirect(copy)) {
      replicaStreamsOverQuota.add(copy.getStream());
    } else if (copy.isFragment()) {
      fragments.markOverQuota(copy);
    } else {
      streamsOverQuota.merge(copy.getStream(), copy.isUrgent(), Boolean::logicalOr);
    }
  }

  boolean isOverQuota(Copy copy) {
    if (!replicaStreamsOverQuota.isEmpty()
        && replicaStreamsOverQuota.contains(copy.getStream())
        && policy.isReplica(copy)) {
      return true;
    } else if (copy.isFragment()) {
      return fragments.isOverQuota(copy);
    }
    Boolean urgentRefused =
        streamsOverQuota.isEmpty() ? null : streamsOverQuota.get(copy.getStream());
    return urgentRefused != null && (urgentRefused || !copy.isUrgent());
  }

  /**
   * Takes about {@code batchBytes} down to {@code lowestClass}, or a turn of routine deliveries. An
   * urgent note shares no batch with a later class, whose bodies would delay it or its tokens.
   */
  List<Copy> takeBatch(TrafficClass lowestClass, int batchBytes) {
    List<Copy> batch = takeDeliveryTurn();
    if (!batch.isEmpty() || isPaused()) {
      return batch;
    }
    int remainingBytes = batchBytes;
    TrafficClass lastClass = hasCopyDownTo(TrafficClass.URGENT) ? TrafficClass.URGENT : lowestClass;
    while (remainingBytes > 0 && batch.size() < OfferSender.MAX_PAGE_SIZE) {
      Copy copy = takeNext(lastClass);
      if (copy == null && batch.isEmpty() && lastClass != lowestClass) {
        return takeBatch(lowestClass, batchBytes);
      } else if (copy == null) {
        break;
      }
      batch.add(copy);
      remainingBytes -= copy.getSizeBytes();
    }
    return batch;
  }

  void onClosed() {
    retry.cancelRepeats();
    claims.releaseStreams(session);
  }

  private List<Copy> takeDeliveryTurn() {
    List<Copy> batch = new ArrayList<>();
    long remainingBytes = arbiter.countDeliveryTurnBytes(queue);
    while (remainingBytes > 0 && batch.size() < OfferSender.MAX_PAGE_SIZE) {
      Copy next = queue.peekNext(TrafficClass.ROUTINE);
      if (next == null || !policy.isDirect(next) || next.getSizeBytes() > remainingBytes) {
        break;
      } else if (!postponeIfClaimed(TrafficClass.ROUTINE)
          && admitCopy(queue.removeNext(TrafficClass.ROUTINE), TrafficClass.ROUTINE)) {
        batch.add(next);
        remainingBytes -= next.getSizeBytes();
        arbiter.recordDeliveryTurn(next.getSizeBytes());
      }
    }
    return batch;
  }

  /** A repeat precedes the queued copies of its class. */
  private @Nullable Copy takeNext(TrafficClass lowestClass) {
    while (true) {
      boolean queued = queue.hasCopyDownTo(lowestClass);
      TrafficClass trafficClass = queued ? queue.getNextClass() : lowestClass;
      Copy repeat = retry.pollRepeat(trafficClass);
      if (repeat != null || !queued) {
        return repeat;
      }
      if (postponeIfClaimed(trafficClass)) {
        continue;
      }
      Copy copy = queue.removeNext(trafficClass);
      if (admitCopy(copy, trafficClass)) {
        return copy;
      }
    }
  }

  /** Returns whether to send {@code copy}, which has just left the queue. */
  private boolean admitCopy(Copy copy, TrafficClass trafficClass) {
    boolean direct = policy.isDirect(copy);
    if (queuedCopies.remove(copy)
        && (direct ? policy.isLive(copy) : policy.chooseTokenCount(copy, 0) > 0)) {
      if (isOverQuota(copy) || !hasEnergyFor.test(trafficClass.getEnergyUse(direct))) {
        reportSkipped(copy);
      } else if (direct || policy.reserveBody(copy)) {
        return true;
      }
    }
    copiesWithKnownKey.remove(copy);
    return false;
  }

  /**
   * Postpones the next stream if a colleague of the peer gets it, and returns whether it did. The
   * stream keeps its class, as that colleague may have stalled.
   */
  private boolean postponeIfClaimed(TrafficClass trafficClass) {
    Copy copy = Objects.requireNonNull(queue.peekNext(trafficClass));
    return !trafficClass.isReplica()
        && !copy.isFragment()
        && policy.isForPeerFacility(copy)
        && !claims.claimStream(copy.getStream(), session)
        && queue.postponeNext(trafficClass);
  }
}
