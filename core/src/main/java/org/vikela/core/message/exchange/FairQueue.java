package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.vikela.core.message.buffer.Copy;

/**
 * The copies that wait for one peer, in hierarchical fair-queueing order: by {@link TrafficClass},
 * then equal bytes for each sender, then equal bytes for each of a sender's destinations. Shares
 * are self-clocked, so neither idling nor earlier traffic changes a sender's turn. Copies of one
 * stream and class keep their order. An operation takes logarithmic time in the number of streams,
 * and a queued copy costs one reference.
 */
final class FairQueue {
  /** What a sender may send of each class before the rest counts as backlog. */
  static final long ALLOWANCE_BYTES = 1 << 20;

  /** A stream that ends at the peer gets this many times the share of a relayed one. */
  private static final int DIRECT_WEIGHT = 4;

  /** An urgent backlog gets this many times the share of the classes that take turns with it. */
  private static final int URGENT_BACKLOG_WEIGHT = 4;

  private static final Comparator<Flow> FLOW_ORDER =
      Comparator.<Flow, TrafficClass>comparing(flow -> flow.trafficClass)
          .thenComparingLong(flow -> flow.finishCost);

  private final Predicate<Copy> isDirect;
  private final Predicate<Copy> isCharged;
  private final Map<SenderKey, Sender> senders = new HashMap<>();
  private final Map<FlowKey, Flow> flows = new HashMap<>();

  /** The active senders of each class that has any. */
  private final Map<TrafficClass, Lane> lanes = new EnumMap<>(TrafficClass.class);

  private long queuedBytes;

  /** By how much the urgent backlog is ahead of the classes with which it takes turns. */
  private long urgentBacklogLeadBytes;

  /** A sender's replicas wait apart from its other copies, so that neither blocks the other. */
  private record SenderKey(int sender, boolean replica) {}

  private record FlowKey(int sender, int destination, TrafficClass trafficClass) {}

  /** The copies of one sender, destination and class, and what they share with its other flows. */
  private static final class Flow {
    final Deque<Copy> copies = new ArrayDeque<>(2);
    final TrafficClass trafficClass;
    final Usage usage;
    long finishCost;

    Flow(TrafficClass trafficClass, Usage usage) {
      this.trafficClass = trafficClass;
      this.usage = usage;
    }
  }

  private static final class Usage {
    long byteCount;

    /** The finish cost of the flow that was served last. */
    long virtualCost;
  }

  private static final class Lane {
    final NavigableSet<Sender> senders = new TreeSet<>();

    /** The finish cost of the sender that was served last. */
    long virtualCost;
  }

  private static final class Sender implements Comparable<Sender> {
    final int index;
    final PriorityQueue<Flow> activeFlows = new PriorityQueue<>(2, FLOW_ORDER);
    final Map<TrafficClass, Usage> usages = new EnumMap<>(TrafficClass.class);
    TrafficClass trafficClass = TrafficClass.URGENT;
    long startCost;
    long finishCost;

    Sender(int index) {
      this.index = index;
    }

    @Override
    public int compareTo(Sender other) {
      return finishCost != other.finishCost
          ? Long.compare(finishCost, other.finishCost)
          : Integer.compare(index, other.index);
    }
  }

  /** Only the copies that {@code isCharged} accepts use their sender's allowance. */
  FairQueue(Predicate<Copy> isDirect, Predicate<Copy> isCharged) {
    this.isCharged = isCharged;
    this.isDirect = isDirect;
  }

  boolean isEmpty() {
    return lanes.isEmpty();
  }

  /** Forgets what each sender has sent, unless a copy waits. */
  void resetAllowances() {
    if (isEmpty()) {
      senders.clear();
      flows.clear();
    }
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns whether a copy of {@code trafficClass} or of an earlier one waits. */
  boolean hasCopyDownTo(TrafficClass trafficClass) {
    return !isEmpty() && !trafficClass.precedes(getFirstClass());
  }

  /** Returns the earliest class that has a copy. The queue must not be empty. */
  TrafficClass getFirstClass() {
    return lanes.keySet().iterator().next();
  }

  /** Returns the class of the next copy. The queue must not be empty. */
  TrafficClass getNextClass() {
    if (urgentBacklogLeadBytes > 0 && !lanes.containsKey(TrafficClass.URGENT)) {
      for (TrafficClass trafficClass : lanes.keySet()) {
        if (takesTurnsWithUrgentBacklog(trafficClass)) {
          return trafficClass;
        }
      }
    }
    return getFirstClass();
  }

  void addCopy(Copy copy, boolean replica) {
    Sender sender =
        senders.computeIfAbsent(
            new SenderKey(copy.getSender(), replica), key -> new Sender(key.sender()));
    Flow flow =
        flows.computeIfAbsent(
            new FlowKey(
                copy.getSender(), copy.getDestination(), TrafficClass.ofCopy(copy, replica)),
            key ->
                new Flow(
                    key.trafficClass(),
                    sender.usages.computeIfAbsent(key.trafficClass(), absent -> new Usage())));
    flow.copies.add(copy);
    queuedBytes += copy.getSizeBytes();
    if (flow.copies.size() == 1) {
      scheduleNext(sender, flow, !sender.activeFlows.isEmpty());
    }
  }

  /** Removes the next copy. The queue must not be empty. */
  Copy removeNext() {
    TrafficClass trafficClass = getNextClass();
    Lane lane = Objects.requireNonNull(lanes.get(trafficClass));
    Sender sender = lane.senders.first();
    Flow flow = sender.activeFlows.remove();
    Copy copy = flow.copies.remove();
    queuedBytes -= copy.getSizeBytes();
    flow.usage.byteCount += isCharged.test(copy) ? copy.getSizeBytes() : 0;
    flow.usage.virtualCost = flow.finishCost;
    lane.virtualCost = Math.max(lane.virtualCost, sender.finishCost);
    sender.startCost = sender.finishCost;
    if (trafficClass == TrafficClass.URGENT_BACKLOG) {
      urgentBacklogLeadBytes = Math.min(0, urgentBacklogLeadBytes) + copy.getSizeBytes();
    } else if (takesTurnsWithUrgentBacklog(trafficClass) && urgentBacklogLeadBytes > 0) {
      urgentBacklogLeadBytes -= (long) URGENT_BACKLOG_WEIGHT * copy.getSizeBytes();
    }
    scheduleNext(sender, flow, true);
    return copy;
  }

  private static boolean takesTurnsWithUrgentBacklog(TrafficClass trafficClass) {
    return TrafficClass.URGENT_BACKLOG.precedes(trafficClass)
        && !TrafficClass.BACKLOG.precedes(trafficClass);
  }

  /**
   * Activates {@code flow} if it has a copy, and moves {@code sender}, which is in a lane if it is
   * {@code active}, to the lane and position of its next copy.
   */
  private void scheduleNext(Sender sender, Flow flow, boolean active) {
    if (!flow.copies.isEmpty()) {
      flow.finishCost = flow.usage.virtualCost + computeCost(flow.copies.element());
      sender.activeFlows.add(flow);
    }
    TrafficClass previousClass = sender.trafficClass;
    Lane previous = active ? Objects.requireNonNull(lanes.get(previousClass)) : null;
    if (previous != null) {
      previous.senders.remove(sender);
    }
    Flow next = sender.activeFlows.peek();
    if (next != null) {
      sender.trafficClass =
          next.usage.byteCount < ALLOWANCE_BYTES
              ? next.trafficClass
              : next.trafficClass.getBacklogClass();
      Lane lane = lanes.computeIfAbsent(sender.trafficClass, absent -> new Lane());
      if (!lane.equals(previous)) {
        sender.startCost = lane.virtualCost;
      }
      sender.finishCost = sender.startCost + computeCost(next.copies.element());
      lane.senders.add(sender);
    }
    if (previous != null && previous.senders.isEmpty()) {
      lanes.remove(previousClass);
    }
  }

  private long computeCost(Copy copy) {
    return (long) copy.getSizeBytes() * (isDirect.test(copy) ? 1 : DIRECT_WEIGHT);
  }
}
