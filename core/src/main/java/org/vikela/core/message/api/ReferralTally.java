package org.vikela.core.message.api;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The referrals that a device has sent in its last {@link #MONTH_COUNT} months. It names no note,
 * correspondent or content.
 *
 * @param month the present one of {@link Months}, by the device's clock
 * @param hasOlderNotes whether its outbox starts before those months
 * @param counts has no key without a referral
 */
public record ReferralTally(
    int month, long incarnation, boolean hasOlderNotes, Map<Key, ReferralCounts> counts) {
  public static final int MONTH_COUNT = 3;

  private static final int MAX_MONTH = 12 * 10_000;
  private static final long REUSE_MICROS_PER_REFERRAL = 20 * Micros.MILLISECOND;
  private static final int MAX_RECOUNTED_REFERRAL_COUNT = 16;

  /** An incarnation's counts stay at headquarters when the device loses its disk. */
  public record Key(int month, long incarnation) {
    public static final Comparator<Key> ORDER =
        Comparator.comparingInt(Key::month).thenComparingLong(Key::incarnation);
  }

  public static ReferralTally read(ByteReader reader) {
    int month = reader.readBounded(MAX_MONTH);
    ReferralTally tally =
        new ReferralTally(
            month, reader.readVarint(), reader.readBoolean(), new TreeMap<>(Key.ORDER));
    for (ByteReader section = reader.readSection(); section.hasRemaining(); ) {
      tally.counts.put(
          new Key(month - section.readBounded(month), section.readVarint()),
          ReferralCounts.read(section));
    }
    return tally;
  }

  public ByteWriter write(ByteWriter writer) {
    ByteWriter section = new ByteWriter();
    counts.forEach(
        (key, value) ->
            value.write(
                section.writeVarint(month - (long) key.month).writeVarint(key.incarnation)));
    return writer
        .writeVarint(month)
        .writeVarint(incarnation)
        .writeBoolean(hasOlderNotes)
        .writeSection(section);
  }

  /** Returns for how long a device repeats this tally, which bounds the CPU time of counting. */
  public long computeReuseMicros() {
    long sentCount =
        counts.values().stream()
            .mapToLong(value -> value.getCount(ReferralCounts.Counter.SENT))
            .sum();
    return Math.max(0, sentCount - MAX_RECOUNTED_REFERRAL_COUNT) * REUSE_MICROS_PER_REFERRAL;
  }

  public int getFirstMonth() {
    return month - MONTH_COUNT + 1;
  }
}
