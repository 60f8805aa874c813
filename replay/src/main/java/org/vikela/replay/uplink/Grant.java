package org.vikela.replay.uplink;

import java.util.List;

/**
 * Packets for a group's members, which now has all those that arrive before {@code limitMicros}.
 *
 * @param ticket that of the report that this answers, or 0 if it only delivers {@code packets}
 */
public record Grant(GroupId group, long ticket, long limitMicros, List<Packet> packets) {}
