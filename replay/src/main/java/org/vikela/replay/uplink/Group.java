package org.vikela.replay.uplink;

import static org.vikela.replay.time.EventQueue.NEVER;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/** The covered devices and gateways of one encounter, as the router's client. Not thread-safe. */
public final class Group {
  /** How far a group that waits for nothing may run between two reports. */
  private static final long REPORT_INTERVAL_MICROS = 10_000_000;

  private final GroupId id;
  private final Consumer<GroupReport> router;
  private final Map<Integer, GroupReport.Member> membersByDevice = new LinkedHashMap<>();
  private final Queue<Packet> inbox = new PriorityQueue<>(1, Packet.ARRIVAL_ORDER);
  private final List<Packet> outbox = new ArrayList<>();
  private List<GroupReport.Member> reportedMembers = List.of();
  private boolean membersChanged;
  private int receiverCount;
  private long limitMicros;
  private long ticket;
  private boolean waiting;

  /** The bound that the router has, or -1 if it may have lowered that. */
  private long reportedMicros = -1;

  public Group(GroupId id, Consumer<GroupReport> router) {
    this.id = id;
    this.router = router;
  }

  /** Adds a device, with the {@code packets} that it got from its previous group. */
  public void addMember(int device, long stayStartMicros, List<Packet> packets) {
    membersByDevice.put(device, new GroupReport.Member(device, stayStartMicros));
    inbox.addAll(packets);
    membersChanged = true;
    limitMicros = 0;
  }

  /** Removes the device of {@code promise} if it is a member, and returns its pending packets. */
  public List<Packet> removeMember(Promise promise) {
    List<Packet> pending = new ArrayList<>();
    if (membersByDevice.remove(promise.device()) != null) {
      membersChanged = true;
      limitMicros = 0;
      inbox.removeIf(packet -> packet.getDestination() == promise.device() && pending.add(packet));
    }
    submitReport(promise.timeMicros(), false, List.of(promise));
    return pending;
  }

  /** Adds {@code change} to the number of members on which a packet can have an effect. */
  public void countReceivers(int change) {
    receiverCount += change;
  }

  public void sendPacket(Packet packet) {
    outbox.add(packet);
    limitMicros = Math.min(limitMicros, packet.arrivalMicros());
  }

  public long getNextArrivalMicros() {
    Packet next = inbox.peek();
    return next == null ? NEVER : next.arrivalMicros();
  }

  public Packet takeNextPacket() {
    return inbox.remove();
  }

  /**
   * Returns whether the encounter may run its next event, which is at {@code timeMicros}. If not,
   * an {@link #acceptGrant} follows.
   */
  public boolean requestAdvance(long timeMicros) {
    if (receiverCount > 0 && timeMicros >= limitMicros) {
      if (!waiting || membersChanged || timeMicros < reportedMicros) {
        submitReport(timeMicros, true, List.of());
      }
      return false;
    }
    if (waiting || timeMicros - reportedMicros >= REPORT_INTERVAL_MICROS) {
      reportBound(timeMicros);
    }
    return true;
  }

  /** Lets other groups run until {@code timeMicros}, before the encounter blocks there. */
  public void reportBound(long timeMicros) {
    if (!membersByDevice.isEmpty()
        && (waiting || membersChanged || timeMicros != reportedMicros || !outbox.isEmpty())) {
      submitReport(timeMicros, false, List.of());
    }
  }

  /** Takes the packets of {@code grant}, and its limit unless a later report has replaced it. */
  public void acceptGrant(Grant grant) {
    List<Packet> misrouted = new ArrayList<>(0);
    for (Packet packet : grant.packets()) {
      (membersByDevice.containsKey(packet.getDestination()) ? inbox : misrouted).add(packet);
    }
    if (waiting && grant.ticket() == ticket) {
      waiting = false;
      limitMicros = membersChanged ? 0 : grant.limitMicros();
    }
    if (!waiting && !grant.packets().isEmpty()) {
      reportedMicros = -1;
    }
    if (!misrouted.isEmpty()) {
      outbox.addAll(misrouted);
      submitReport(reportedMicros, false, List.of());
    }
  }

  private void submitReport(long boundMicros, boolean nextWaiting, List<Promise> promises) {
    if (membersChanged) {
      reportedMembers = List.copyOf(membersByDevice.values());
      membersChanged = false;
    }
    reportedMicros = boundMicros;
    waiting = nextWaiting;
    List<Packet> packets = List.copyOf(outbox);
    outbox.clear();
    router.accept(
        new GroupReport(
            id, ++ticket, reportedMembers, boundMicros, waiting, limitMicros, packets, promises));
  }
}
