package org.vikela.core.crowd;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.Neighbor;
import org.vikela.core.kernel.Micros;
import org.vikela.core.session.SessionPolicy;

/** Matches the requests in neighbors' adverts with the titles that this device holds. */
final class OfferSelector {
  /** An unchanged request is not served again for this long: its tag may name another title. */
  private static final long RETRY_MICROS = 5 * Micros.MINUTE;

  /** A transfer of at most {@code byteCount} that a neighbor asks for. */
  record Offer(int peerIndex, int tag, long byteCount) {}

  private final Map<Offer, Long> retryMicrosByOffer = new HashMap<>();

  /** Returns the shortest offer, a random one of several, or null. Linear in both arguments. */
  @Nullable Offer selectOffer(
      Map<Long, Long> sizesByTitleKey,
      List<Neighbor> neighbors,
      long nowMicros,
      SplittableRandom random) {
    retryMicrosByOffer.values().removeIf(retryMicros -> retryMicros <= nowMicros);
    Map<Integer, Long> sizesByTag = new HashMap<>();
    sizesByTitleKey.forEach(
        (key, size) -> sizesByTag.merge(CrowdHints.computeTag(key), size, Math::min));
    List<Offer> shortest = new ArrayList<>();
    for (Neighbor neighbor : neighbors) {
      long hints = neighbor.getCrowdHints();
      if (neighbor.isInSession() || CrowdHints.getChannel(hints) != SessionPolicy.NO_CHANNEL) {
        continue;
      }
      for (int index = 0; index < CrowdHints.REQUEST_COUNT; index++) {
        long missingBytes = CrowdHints.getMissingBytes(hints, index);
        int tag = CrowdHints.getTag(hints, index);
        Long sizeBytes = missingBytes == 0 ? null : sizesByTag.get(tag);
        if (sizeBytes != null) {
          addIfShortest(
              shortest,
              new Offer(neighbor.getMember().index(), tag, Math.min(sizeBytes, missingBytes)));
        }
      }
    }
    return shortest.isEmpty() ? null : shortest.get(random.nextInt(shortest.size()));
  }

  void recordAttempt(Offer offer, long nowMicros) {
    retryMicrosByOffer.put(offer, nowMicros + RETRY_MICROS);
  }

  private void addIfShortest(List<Offer> shortest, Offer offer) {
    long minBytes = shortest.isEmpty() ? Long.MAX_VALUE : shortest.get(0).byteCount();
    if (offer.byteCount() <= minBytes && !retryMicrosByOffer.containsKey(offer)) {
      if (offer.byteCount() < minBytes) {
        shortest.clear();
      }
      shortest.add(offer);
    }
  }
}
