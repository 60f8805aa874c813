package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.buffer.Copy;

/**
 * The copies that wait for one peer, in hierarchical fair-queueing order: by {@link TrafficClass},
 * then by sender, then by destination. The unit is a <em>run</em>: the first copies of a flow, as
 * many as give the most {@link CopyValuation value} for each byte. An urgent note is thus one run
 * with its predecessors, and a short contact finishes some streams instead of starting all. A run
 * is charged its bytes divided by its value, and senders and destinations get equal charges. A
 * relayed run starts later, the less its hop gains, but no flood delays it by more than that.
 *
 * <p>Shares are self-clocked, so neither idling nor earlier traffic changes a sender's turn. Copies
 * of one stream and class keep their order. An operation takes logarithmic time in the number of
 * streams, and a queued copy costs one reference.
 */
final class FairQueue {
  /** What a sender may send of each class before the rest counts as backlog. */
  static final long ALLOWANCE_BYTES = 1 << 20;

  /** Beyond this many bytes of one class, a sender is charged {@link #FLOOD_FACTOR} times. */
  private static final long BURST_BYTES = 32 << 10;

  /** A flood then delays a new urgent note with the lowest gain by four times that note's size. */
  private static final int FLOOD_FACTOR = 32;

  /** Bounds the time to choose a run. */
  private static final int MAX_RUN_COPIES = 32;

  /** The runs of a postponed flow gain this share of what they otherwise would. */
  private static final double POSTPONED_GAIN = 1.0 / 128;

  /** An urgent backlog gets this many times the share of the classes that take turns with it. */
  private static final int URGENT_BACKLOG_WEIGHT = 4;

  private static final Comparator<Flow> FLOW_ORDER =
      Comparator.<Flow, TrafficClass>comparing(flow -> flow.key.trafficClass())
          .thenComparingDouble(flow -> flow.finishCost)
          .thenComparingInt(flow -> flow.key.destination());

  private final CopyValuation valuation;
  private final Predicate<Copy> isCharged;
  private final Map<SenderKey, Sender> senders = new HashMap<>();
  private final Map<FlowKey, Flow> flows = new HashMap<>();

  /** The active senders of each class that has any. */
  private final Map<TrafficClass, Lane> lanes = new EnumMap<>(TrafficClass.class);

  /** The flows whose next run may have changed since the last query. */
  private final List<Flow> changedFlows = new ArrayList<>();

  private long queuedBytes;

  /** By how much the urgent backlog is ahead of the classes with which it takes turns. */
  private long urgentBacklogLeadBytes;

  /** A sender's urgent copies, replicas and other copies wait apart, so that none hides another. */
  private record SenderKey(int sender, boolean urgent, boolean replica) {}

  private record FlowKey(int sender, int destination, TrafficClass trafficClass) {}

  /** The copies of one sender, destination and class, and what they share with its other flows. */
  private static final class Flow {
    final Deque<Copy> copies = new ArrayDeque<>(2);
    final FlowKey key;
    final Sender sender;
    final Usage usage;
    double startCost;

    /** The next run's bytes divided by their value: what it uses of the shares. */
    double runCharge;

    /** That divided by the hop's gain: how far behind its start the run is served. */
    double runCost;

    double finishCost;

    /** The copies that are left of the next run. */
    int runCopyCount;

    boolean runStarted;
    boolean postponed;
    boolean changed;

    Flow(FlowKey key, Sender sender) {
      this.key = key;
      this.sender = sender;
      usage = sender.usages.computeIfAbsent(key.trafficClass(), absent -> new Usage());
    }
  }

  private static final class Usage {
    long byteCount;

    /** The highest start cost after a run, at which newcomers start. */
    double virtualCost;
  }

  private static final class Lane {
    final NavigableSet<Sender> senders = new TreeSet<>();

    /** The highest start cost after a run, at which newcomers start. */
    double virtualCost;
  }

  private static final class Sender implements Comparable<Sender> {
    final int index;
    final NavigableSet<Flow> activeFlows = new TreeSet<>(FLOW_ORDER);
    final Map<TrafficClass, Usage> usages = new EnumMap<>(TrafficClass.class);
    TrafficClass trafficClass = TrafficClass.URGENT;
    double startCost;
    double finishCost;

    Sender(int index) {
      this.index = index;
    }

    @Override
    public int compareTo(Sender other) {
      return finishCost != other.finishCost
          ? Double.compare(finishCost, other.finishCost)
          : Integer.compare(index, other.index);
    }
  }

  /** Only the copies that {@code isCharged} accepts use their sender's allowance. */
  FairQueue(CopyValuation valuation, Predicate<Copy> isCharged) {
    this.isCharged = isCharged;
    this.valuation = valuation;
  }

  boolean isEmpty() {
    return lanes.isEmpty() && changedFlows.isEmpty();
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
    scheduleChangedFlows();
    return lanes.keySet().iterator().next();
  }

  /** Returns the class of the next copy. The queue must not be empty. */
  TrafficClass getNextClass() {
    scheduleChangedFlows();
    if (urgentBacklogLeadBytes > 0 && !lanes.containsKey(TrafficClass.URGENT)) {
      for (TrafficClass trafficClass : lanes.keySet()) {
        if (takesTurnsWithUrgentBacklog(trafficClass)) {
          return trafficClass;
        }
      }
    }
    return getFirstClass();
  }

  /** Returns the finish cost of the next run of {@code trafficClass}, or infinity. */
  double getNextCost(TrafficClass trafficClass) {
    Lane lane = findLane(trafficClass);
    return lane == null ? Double.POSITIVE_INFINITY : lane.senders.first().finishCost;
  }

  /** Returns the next copy of {@code trafficClass}. A sender's later classes wait for it. */
  @Nullable Copy peekNext(TrafficClass trafficClass) {
    Lane lane = findLane(trafficClass);
    return lane == null ? null : lane.senders.first().activeFlows.first().copies.element();
  }

  void addCopy(Copy copy, boolean replica) {
    TrafficClass trafficClass = TrafficClass.ofCopy(copy, replica);
    Flow flow =
        flows.computeIfAbsent(
            new FlowKey(copy.getSender(), copy.getDestination(), trafficClass),
            key ->
                new Flow(
                    key,
                    senders.computeIfAbsent(
                        new SenderKey(key.sender(), trafficClass == TrafficClass.URGENT, replica),
                        absent -> new Sender(key.sender()))));
    flow.copies.add(copy);
    queuedBytes += copy.getSizeBytes();
    if (!flow.runStarted && flow.copies.size() <= getMaxRunCopies(flow)) {
      markChanged(flow);
    }
    if (flow.copies.size() == 1) {
      markSuccessorsChanged(flow);
    }
  }

  /**
   * Moves the flow of the copy that {@link #peekNext} returns behind most others of its class.
   * Returns false if that was done before.
   */
  boolean postponeNext(TrafficClass trafficClass) {
    Flow flow = Objects.requireNonNull(findLane(trafficClass)).senders.first().activeFlows.first();
    if (flow.postponed) {
      return false;
    }
    flow.postponed = true;
    markChanged(flow);
    return true;
  }

  /** Removes the copy that {@link #peekNext} returns, which must exist. */
  Copy removeNext(TrafficClass trafficClass) {
    Lane lane = Objects.requireNonNull(findLane(trafficClass));
    Sender sender = lane.senders.first();
    Flow flow = sender.activeFlows.first();
    Copy copy = flow.copies.remove();
    queuedBytes -= copy.getSizeBytes();
    flow.usage.byteCount += isCharged.test(copy) ? copy.getSizeBytes() : 0;
    flow.runStarted = --flow.runCopyCount > 0;
    if (!flow.runStarted) {
      double charge = flow.runCharge * (flow.usage.byteCount > BURST_BYTES ? FLOOD_FACTOR : 1);
      flow.startCost += charge;
      sender.startCost += charge;
      flow.usage.virtualCost = Math.max(flow.usage.virtualCost, flow.startCost);
      lane.virtualCost = Math.max(lane.virtualCost, sender.startCost);
      scheduleRun(flow);
    }
    if (flow.copies.isEmpty()) {
      markSuccessorsChanged(flow);
    }
    if (trafficClass == TrafficClass.URGENT_BACKLOG) {
      urgentBacklogLeadBytes = Math.min(0, urgentBacklogLeadBytes) + copy.getSizeBytes();
    } else if (takesTurnsWithUrgentBacklog(trafficClass) && urgentBacklogLeadBytes > 0) {
      urgentBacklogLeadBytes -= (long) URGENT_BACKLOG_WEIGHT * copy.getSizeBytes();
    }
    scheduleSender(sender, true);
    return copy;
  }

  private static boolean takesTurnsWithUrgentBacklog(TrafficClass trafficClass) {
    return TrafficClass.URGENT_BACKLOG.precedes(trafficClass)
        && !TrafficClass.BACKLOG.precedes(trafficClass);
  }

  private @Nullable Lane findLane(TrafficClass trafficClass) {
    scheduleChangedFlows();
    return lanes.get(trafficClass);
  }

  private void markChanged(Flow flow) {
    if (!flow.changed) {
      flow.changed = true;
      changedFlows.add(flow);
    }
  }

  /**
   * The routine copies of a stream follow its urgent ones, and are inactive until those have left.
   */
  private void markSuccessorsChanged(Flow flow) {
    Flow successors =
        flow.key.trafficClass() == TrafficClass.URGENT
            ? findSibling(flow, TrafficClass.ROUTINE)
            : null;
    if (successors != null) {
      markChanged(successors);
    }
  }

  /** Returns the flow of {@code trafficClass} with the same two ends, if it has a copy. */
  private @Nullable Flow findSibling(Flow flow, TrafficClass trafficClass) {
    Flow sibling = flows.get(new FlowKey(flow.key.sender(), flow.key.destination(), trafficClass));
    return sibling == null || sibling.copies.isEmpty() ? null : sibling;
  }

  private void scheduleChangedFlows() {
    for (Flow flow : changedFlows) {
      boolean active = !flow.sender.activeFlows.isEmpty();
      flow.changed = false;
      scheduleRun(flow);
      scheduleSender(flow.sender, active);
    }
    changedFlows.clear();
  }

  /** Chooses the next run of {@code flow}, which is active afterwards if it has one. */
  private void scheduleRun(Flow flow) {
    if (!flow.sender.activeFlows.remove(flow)) {
      flow.startCost = flow.usage.virtualCost;
    }
    if (flow.key.trafficClass() == TrafficClass.ROUTINE
        && findSibling(flow, TrafficClass.URGENT) != null) {
      return;
    }
    Copy lastInRun = null;
    flow.runCharge = Double.POSITIVE_INFINITY;
    long byteCount = 0;
    double value = 0;
    Iterator<Copy> copies = flow.copies.iterator();
    for (int count = 1; count <= getMaxRunCopies(flow) && copies.hasNext(); count++) {
      Copy copy = copies.next();
      byteCount += copy.getSizeBytes();
      value += valuation.getDeliveryValue(copy, !copies.hasNext());
      if (byteCount / value < flow.runCharge) {
        flow.runCharge = byteCount / value;
        lastInRun = copy;
        flow.runCopyCount = count;
      }
    }
    if (lastInRun != null) {
      double gain = valuation.estimateHopGain(lastInRun) * (flow.postponed ? POSTPONED_GAIN : 1);
      flow.runCost = flow.runCharge / gain;
      flow.finishCost = flow.startCost + flow.runCost;
      flow.sender.activeFlows.add(flow);
    }
  }

  private static int getMaxRunCopies(Flow flow) {
    return flow.key.trafficClass() == TrafficClass.URGENT ? MAX_RUN_COPIES : 1;
  }

  /** Moves {@code sender}, which is in a lane if it is {@code active}, to that of its next run. */
  private void scheduleSender(Sender sender, boolean active) {
    TrafficClass previousClass = sender.trafficClass;
    Lane previous = active ? Objects.requireNonNull(lanes.get(previousClass)) : null;
    if (previous != null) {
      previous.senders.remove(sender);
    }
    if (!sender.activeFlows.isEmpty()) {
      Flow next = sender.activeFlows.first();
      sender.trafficClass =
          next.usage.byteCount < ALLOWANCE_BYTES
              ? next.key.trafficClass()
              : next.key.trafficClass().getBacklogClass();
      Lane lane = lanes.computeIfAbsent(sender.trafficClass, absent -> new Lane());
      if (!lane.equals(previous)) {
        sender.startCost = lane.virtualCost;
      }
      sender.finishCost = sender.startCost + next.runCost;
      lane.senders.add(sender);
    }
    if (previous != null && previous.senders.isEmpty()) {
      lanes.remove(previousClass);
    }
  }
}
