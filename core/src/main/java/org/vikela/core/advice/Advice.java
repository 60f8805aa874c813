package org.vikela.core.advice;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;

/**
 * What would speed up a note. It has a visit, a signal or both.
 *
 * @param visits the devices of the sender's village to hand the note to, the fastest first
 */
public record Advice(List<Visit> visits, @Nullable LastSignal lastSignal) {
  /** Why a device is worth a visit. */
  public enum Reason {
    /** It is the destination, or a member of it. */
    RECIPIENT,
    /** It is the village's relay, and has a faster route. */
    RELAY,
    /** It has a faster route by carriers. */
    ROUTE,
    /** It has a faster route through a hub. */
    SIGNAL
  }

  public record Visit(Member device, Reason reason) {}

  /**
   * The sender's last uplink.
   *
   * @param ageMicros the time since then, or null if the device's clocks cannot tell
   * @param nearDevice a device that the sender met within minutes of it
   */
  public record LastSignal(@Nullable Long ageMicros, @Nullable Member nearDevice) {}
}
