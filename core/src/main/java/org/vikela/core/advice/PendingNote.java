package org.vikela.core.advice;

import java.util.List;
import org.vikela.core.identity.Member;

/**
 * An own urgent note that has no receipt and no live path to its destination.
 *
 * @param remainingMicros the time until it expires
 * @param takers the devices that have confirmed a copy
 * @param hasSpareToken whether the sender can give a copy to another carrier
 * @param hasUplinkPath whether a neighbor leads to an online device now
 */
public record PendingNote(
    Member destination,
    long remainingMicros,
    List<Member> takers,
    boolean hasSpareToken,
    boolean hasUplinkPath) {}
