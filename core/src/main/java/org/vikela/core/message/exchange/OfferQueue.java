package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.session.Session;

/**
 * The copies that one peer has yet to be offered. Those that it may lack are in {@link FairQueue}
 * order. Those that it is known to hold are rechecked last, as their answers can bring only second
 * receipts and requests for tokens.
 */
final class OfferQueue {
  /**
   * The replicas that may stay ahead of their successors in one session, so that a member who lacks
   * only a few gets them in send order.
   */
  private static final int IN_ORDER_BATCH_COUNT = 4;

  record Entry(Copy copy, TrafficClass trafficClass) {}

  private final Session session;
  private final TokenPolicy policy;
  private final AnswerCache.PeerView answers;
  private final FairQueue queue;
  private final Deque<Copy> rechecks = new ArrayDeque<>();
  private long inOrderBytes;

  OfferQueue(Session session, CopyValuation valuation, AnswerCache.PeerView answers) {
    this.session = session;
    policy = valuation.policy();
    this.answers = answers;
    queue = new FairQueue(valuation, copy -> !answers.isHeld(copy));
  }

  boolean isEmpty() {
    return queue.isEmpty() && rechecks.isEmpty();
  }

  void resetAllowances() {
    queue.resetAllowances();
    inOrderBytes = 0;
  }

  boolean hasOnlyRechecks() {
    return queue.isEmpty();
  }

  boolean hasUrgentCopy() {
    return queue.hasCopyDownTo(TrafficClass.URGENT);
  }

  /** Returns the earliest class that waits. Rechecks count as the last one. */
  TrafficClass getFirstClass() {
    return queue.isEmpty() ? TrafficClass.ATTACHMENT_REPLICA : queue.getFirstClass();
  }

  /** Returns the size of the copies that the peer may lack. */
  long getQueuedBytes() {
    return queue.getQueuedBytes();
  }

  /** Adds {@code copies}, in which those of one stream are adjacent and in send order. */
  void addCopies(List<Copy> copies) {
    answers.countOffers(copies);
    List<Copy> heldCopies = new ArrayList<>();
    List<Copy> replicas = new ArrayList<>();
    for (Copy copy : copies) {
      if (answers.isHeld(copy) && !policy.isHandedOver(copy)) {
        heldCopies.add(copy);
      } else if (!policy.isReplica(copy)) {
        addReplicas(replicas, isInOrderAffordable(replicas, copy));
        queue.addCopy(copy, false);
      } else if (copy.isFragment() || !policy.isDirect(copy)) {
        queue.addCopy(copy, true);
      } else {
        if (!replicas.isEmpty() && !isSameFlow(replicas.get(0), copy)) {
          addReplicas(replicas, false);
        }
        replicas.add(copy);
      }
    }
    addReplicas(replicas, false);
    addHeldCopies(heldCopies);
  }

  /** Removes the next copy. The queue must not be empty. */
  Entry removeNext() {
    if (queue.isEmpty()) {
      Copy copy = rechecks.remove();
      return new Entry(copy, TrafficClass.ofCopy(copy, policy.isReplica(copy)));
    }
    TrafficClass trafficClass = queue.getNextClass();
    return new Entry(queue.removeNext(trafficClass), trafficClass);
  }

  /** Removes the next routine copy if it is for the peer, and waits behind urgent ones. */
  @Nullable Entry pollBlockedDelivery() {
    Copy next = hasUrgentCopy() ? queue.peekNext(TrafficClass.ROUTINE) : null;
    return next == null || !policy.isDirect(next)
        ? null
        : new Entry(queue.removeNext(TrafficClass.ROUTINE), TrafficClass.ROUTINE);
  }

  /**
   * The peer may have passed a copy on, so a sample that differs in each session keeps its class,
   * undelivered urgent notes first. The others are rechecks.
   */
  private void addHeldCopies(List<Copy> copies) {
    List<Copy> ordered = new ArrayList<>();
    List<Copy> others = new ArrayList<>();
    copies.forEach(
        copy -> (copy.isUrgent() && !policy.isReplica(copy) ? ordered : others).add(copy));
    Collections.rotate(ordered, (int) session.getId());
    Collections.rotate(others, (int) session.getId());
    ordered.addAll(others);
    int sampleCount = Math.min(ordered.size(), AnswerCache.MIN_OFFER_COUNT);
    ordered.subList(0, sampleCount).forEach(copy -> queue.addCopy(copy, policy.isReplica(copy)));
    rechecks.addAll(ordered.subList(sampleCount, ordered.size()));
  }

  /** Charges for {@code replicas} if they precede {@code successor} and fit the allowance. */
  private boolean isInOrderAffordable(List<Copy> replicas, Copy successor) {
    if (replicas.isEmpty() || !isSameFlow(replicas.get(0), successor)) {
      return false;
    }
    long totalBytes = inOrderBytes + replicas.stream().mapToLong(Copy::getSizeBytes).sum();
    boolean affordable = totalBytes <= (long) IN_ORDER_BATCH_COUNT * session.getBatchBytes();
    inOrderBytes = affordable ? totalBytes : inOrderBytes;
    return affordable;
  }

  /** Moves {@code replicas} to the queue: as replicas, unless they stay {@code inOrder}. */
  private void addReplicas(List<Copy> replicas, boolean inOrder) {
    replicas.forEach(replica -> queue.addCopy(replica, !inOrder));
    replicas.clear();
  }

  private static boolean isSameFlow(Copy first, Copy second) {
    return first.getSender() == second.getSender()
        && first.getDestination() == second.getDestination()
        && first.isFragment() == second.isFragment();
  }
}
