package org.vikela.core.uplink;

import java.util.List;
import org.vikela.core.identity.Member;

/**
 * A device's uplinks, as its user sees them.
 *
 * @param configured whether the device has a hub or another endpoint to dial
 * @param billed whether the present network's bytes count towards the limit
 * @param upstreamPeers the dialled devices with which a session is open and answers
 * @param sessionCount the open metered sessions, accepted ones included
 * @param usedBytes an estimate, with headers, of what billed networks have carried in 30 days
 * @param limitBytes the limit on {@code usedBytes}
 * @param programLimitBytes the limit that applies unless the user sets another
 * @param limitOverridden whether the user has
 */
public record UplinkStatus(
    boolean configured,
    boolean networkAvailable,
    boolean billed,
    List<Member> upstreamPeers,
    int sessionCount,
    long usedBytes,
    long limitBytes,
    long programLimitBytes,
    boolean limitOverridden,
    Allowance allowance) {
  /** What the rest of the limit pays for. */
  public enum Allowance {
    NORMAL,
    NOTES_ONLY,
    URGENT_ONLY,
    EMPTY
  }
}
