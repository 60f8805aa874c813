package org.vikela.core.session;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;

/**
 * The addresses of adverts that belong to the programme but name no current member: the sender has
 * a newer group key, was enrolled later or has been withdrawn. One link settles each of these.
 */
final class UnresolvedAddresses {
  private static final int MAX_ADDRESSES = 64;
  private static final long MAX_BACKOFF_MICROS = 10 * Micros.MINUTE;

  private record Backoff(long endMicros, long durationMicros) {}

  /** The least recently dialed first. */
  private final Map<Integer, Backoff> backoffsByAddress = new LinkedHashMap<>();

  private @Nullable Integer dueAddress;

  void recordAdvert(int address, long nowMicros) {
    Backoff backoff = backoffsByAddress.get(address);
    if (backoff == null || nowMicros >= backoff.endMicros()) {
      dueAddress = address;
    }
  }

  boolean hasDueAddress(Set<Integer> dialedAddresses) {
    return dueAddress != null && !dialedAddresses.contains(dueAddress);
  }

  /** Returns the address to dial now, and doubles the time before its next dial. */
  int takeDueAddress(long nowMicros) {
    int address = Objects.requireNonNull(dueAddress);
    dueAddress = null;
    Backoff previous = backoffsByAddress.remove(address);
    long durationMicros =
        previous == null
            ? Micros.SECOND
            : Math.min(MAX_BACKOFF_MICROS, 2 * previous.durationMicros());
    backoffsByAddress.put(address, new Backoff(nowMicros + durationMicros, durationMicros));
    if (backoffsByAddress.size() > MAX_ADDRESSES) {
      backoffsByAddress.remove(backoffsByAddress.keySet().iterator().next());
    }
    return address;
  }
}
