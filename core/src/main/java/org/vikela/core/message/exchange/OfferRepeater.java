package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.relay.Relay;

/**
 * Offers a copy to the next hop of its path again, with a backoff, until it has a receipt. A
 * carrier can refuse the token, or lose it or the receipt, and that changes no path. The next hop
 * then returns the receipt, or takes another token if it has none. With no token to spare, the
 * offer starts the {@link TransitScheduler}. Soft state.
 */
final class OfferRepeater {
  /** A token and its receipt usually cross a path within this time. */
  private static final long MIN_DELAY_MICROS = 10 * Micros.SECOND;

  private static final long MAX_DELAY_MICROS = Micros.HOUR;
  private static final int BACKOFF_FACTOR = 2;

  /** Bounds the rate of timeouts, each of which takes time linear in the unconfirmed copies. */
  private static final long MIN_INTERVAL_MICROS = 5 * Micros.SECOND;

  private record Repeat(long delayMicros, long dueMicros) {}

  private final DeviceClock clock;
  private final Membership membership;
  private final Relay relay;
  private final UplinkPaths paths;
  private final BiConsumer<Integer, List<Copy>> offerSender;
  private final Timers.Timer timer;
  private final Map<Copy, Repeat> repeats = new LinkedHashMap<>();
  private long nextMicros = Long.MAX_VALUE;

  /** {@code offerSender} is given each next hop and the copies that are due for it. */
  OfferRepeater(
      Kernel kernel,
      Membership membership,
      Relay relay,
      UplinkPaths paths,
      BiConsumer<Integer, List<Copy>> offerSender) {
    clock = kernel.getClock();
    timer = kernel.getTimers().createTimer(this::repeatDueOffers);
    this.membership = membership;
    this.relay = relay;
    this.paths = paths;
    this.offerSender = offerSender;
  }

  /** An own copy may cross an uplink with no offer. */
  void onCopiesChanged(List<Copy> copies) {
    copies.stream().filter(relay.buffer()::isOwn).forEach(this::addCopy);
  }

  void onCopiesOffered(List<Copy> copies, int peerIndex) {
    copies.stream()
        .filter(copy -> !membership.isRecipient(peerIndex, copy.getDestination()))
        .forEach(this::addCopy);
  }

  private void addCopy(Copy copy) {
    if (!repeats.containsKey(copy) && findNextHop(copy) != LivePaths.NO_PATH) {
      long dueMicros = clock.getMonotonicMicros() + MIN_DELAY_MICROS;
      repeats.put(copy, new Repeat(MIN_DELAY_MICROS, dueMicros));
      nextMicros = Math.min(nextMicros, dueMicros);
      timer.scheduleAt(nextMicros);
    }
  }

  /** Returns {@link LivePaths#NO_PATH} if {@code copy} needs no repeat, or has no path for one. */
  private int findNextHop(Copy copy) {
    if (copy.getTokenCount() == 0
        || relay.receipts().isDelivered(copy)
        || relay.receipts().hasExpired(copy)) {
      return LivePaths.NO_PATH;
    }
    int nextHop = paths.findRepeatHop(copy.getDestination());
    return membership.isRecipient(nextHop, copy.getDestination()) ? LivePaths.NO_PATH : nextHop;
  }

  private void repeatDueOffers() {
    long nowMicros = clock.getMonotonicMicros();
    Map<Integer, List<Copy>> copiesByHop = new TreeMap<>();
    nextMicros = Long.MAX_VALUE;
    repeats.keySet().removeIf(copy -> findNextHop(copy) == LivePaths.NO_PATH);
    for (Map.Entry<Copy, Repeat> entry : repeats.entrySet()) {
      if (entry.getValue().dueMicros() <= nowMicros) {
        Copy copy = entry.getKey();
        copiesByHop.computeIfAbsent(findNextHop(copy), absent -> new ArrayList<>()).add(copy);
        long delayMicros =
            Math.min(MAX_DELAY_MICROS, BACKOFF_FACTOR * entry.getValue().delayMicros());
        entry.setValue(new Repeat(delayMicros, nowMicros + delayMicros));
      }
      nextMicros = Math.min(nextMicros, entry.getValue().dueMicros());
    }
    nextMicros = Math.max(nextMicros, nowMicros + MIN_INTERVAL_MICROS);
    timer.scheduleAt(nextMicros);
    copiesByHop.forEach(offerSender);
  }
}
