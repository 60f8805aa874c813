package org.vikela.core.message.exchange;

import java.util.HashSet;
import java.util.Set;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.session.SessionPlan;

/** Limits the fragments that one session sends. */
final class FragmentAllowance {
  /** In a crowd, a long transfer would hold a link and airtime that other people's notes need. */
  private static final long CROWDED_SESSION_BYTES = 128 << 10;

  private final Set<StreamId> streamsOverQuota = new HashSet<>();
  private long remainingBytes;

  FragmentAllowance(SessionPlan plan) {
    remainingBytes = plan.crowded() ? CROWDED_SESSION_BYTES : Long.MAX_VALUE;
  }

  /** Charges for the body of {@code fragment}, and returns false if the allowance is used up. */
  boolean chargeBody(Copy fragment) {
    remainingBytes -= fragment.getSizeBytes();
    return remainingBytes >= 0;
  }

  void markOverQuota(Copy fragment) {
    streamsOverQuota.add(fragment.getStream());
  }

  void clearQuotas() {
    streamsOverQuota.clear();
  }

  boolean isOverQuota(Copy fragment) {
    return streamsOverQuota.contains(fragment.getStream());
  }
}
