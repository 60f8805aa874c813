package org.vikela.core.message.api;

import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** What became of some referrals, by their senders' records. Immutable. */
public final class ReferralCounts {
  public static final ReferralCounts ZERO = new ReferralCounts(new long[Counter.values().length]);

  /** The ordinal is stored and sent. A minimum is proved; a maximum adds the uncertain ones. */
  public enum Counter {
    SENT,
    SHOWN_2H_MIN,
    SHOWN_2H_MAX,
    SHOWN_6H_MIN,
    SHOWN_6H_MAX,
    SHOWN_24H_MIN,
    SHOWN_24H_MAX,
    /** It has a receipt or a status. */
    DELIVERED,
    SEEN,
    /** The patient has arrived. */
    ARRIVED,
    /** It expired or was undeliverable, and has no receipt or status. */
    FAILED
  }

  private final long[] values;

  private ReferralCounts(long[] values) {
    this.values = values;
  }

  /** Returns the counts of one referral, for which {@code test} accepts the counters. */
  public static ReferralCounts countOne(Predicate<Counter> test) {
    return new ReferralCounts(
        Arrays.stream(Counter.values()).mapToLong(counter -> test.test(counter) ? 1 : 0).toArray());
  }

  /** Skips the counters of a later release. */
  public static ReferralCounts read(ByteReader reader) {
    ByteReader section = reader.readSection();
    long[] values = new long[ZERO.values.length];
    for (int index = 0; index < values.length && section.hasRemaining(); index++) {
      values[index] = section.readBounded(Integer.MAX_VALUE);
    }
    return new ReferralCounts(values);
  }

  public void write(ByteWriter writer) {
    ByteWriter section = new ByteWriter();
    Arrays.stream(values).forEach(section::writeVarint);
    writer.writeSection(section);
  }

  @SuppressWarnings("EnumOrdinal")
  public long getCount(Counter counter) {
    return values[counter.ordinal()];
  }

  public ReferralCounts add(ReferralCounts other) {
    long[] sums = new long[values.length];
    Arrays.setAll(sums, index -> values[index] + other.values[index]);
    return new ReferralCounts(sums);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ReferralCounts counts && Arrays.equals(values, counts.values);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(values);
  }

  @Override
  public String toString() {
    return Arrays.toString(values);
  }
}
