package org.vikela.core.uplink;

import org.jspecify.annotations.Nullable;
import org.vikela.core.session.Uplink;

/** An endpoint at which this device opens uplinks, and the state of its attempts. */
final class DialTarget {
  static final int UNKNOWN_INDEX = -1;

  final String endpoint;

  /** Whether the endpoint is that of a roster's hub, which alone may answer there. */
  final boolean hub;

  /** The device that answers, if it is known. */
  int deviceIndex;

  boolean dialing;

  /** When the modem last woke for this target: for a dial, or for a link that was dozing. */
  long wakeMicros;

  /** The latest activity of the link that {@link #skipSilence} has seen. */
  private long activityMicros = Long.MIN_VALUE;

  /** Whether the link dozes, so that its last wake has been charged. */
  boolean dozing;

  /** Whether the link has been woken and has not been idle since. */
  boolean waking;

  @Nullable Uplink uplink;

  /** When the session is replaced by one with new keys. */
  long renewalMicros;

  /** Whether an attempt has failed since the last success or the latest network. */
  boolean failed;

  long backoffMicros;
  long retryMicros = Long.MIN_VALUE;

  DialTarget(String endpoint, int hubIndex) {
    this.endpoint = endpoint;
    hub = hubIndex != UNKNOWN_INDEX;
    deviceIndex = hubIndex;
  }

  /**
   * Moves {@link #wakeMicros} past the time that the modem slept before {@code nextActivityMicros},
   * as it does after {@code tailMicros} of silence while this process is suspended.
   */
  void skipSilence(long nextActivityMicros, long tailMicros) {
    long silenceMicros = nextActivityMicros - Math.max(activityMicros, wakeMicros);
    wakeMicros += Math.max(0, silenceMicros - tailMicros);
    activityMicros = nextActivityMicros;
  }

  boolean isInUse() {
    return dialing || uplink != null;
  }
}
