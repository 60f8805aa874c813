package org.vikela.replay.uplink;

import java.util.List;

/**
 * A group's state, which replaces its previous report.
 *
 * @param ticket counts the group's reports
 * @param members empty if the group no longer exists
 * @param waiting whether the group is blocked until it has a limit above {@code boundMicros}
 * @param limitMicros the limit that the group still relies on
 * @param packets those sent since the previous report
 * @param promises those of the devices that have left since the previous report
 */
public record GroupReport(
    GroupId group,
    long ticket,
    List<Member> members,
    long boundMicros,
    boolean waiting,
    long limitMicros,
    List<Packet> packets,
    List<Promise> promises) {
  /** A covered device, and the start of its stay in the group's encounter. */
  public record Member(int device, long stayStartMicros) {}

  /** Returns a report that only hands {@code packets} back, of a group that no longer exists. */
  public static GroupReport returnPackets(GroupId group, List<Packet> packets) {
    return new GroupReport(group, 0, List.of(), 0, false, 0, packets, List.of());
  }

  /** Returns this state with another limit, and without the packets and promises. */
  public GroupReport withLimit(boolean nextWaiting, long nextLimitMicros) {
    return new GroupReport(
        group, ticket, members, boundMicros, nextWaiting, nextLimitMicros, List.of(), List.of());
  }
}
