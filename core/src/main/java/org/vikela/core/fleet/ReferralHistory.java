package org.vikela.core.fleet;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.message.api.ReferralCounts;
import org.vikela.core.message.api.ReferralTally;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What headquarters has gathered from the {@link ReferralTally tallies} of one device and of its
 * earlier handsets. Immutable.
 *
 * @param tally the month and incarnation of the latest tally, with the counts of all
 * @param coveredMonths the months for which a tally has stated all the referrals so far
 * @param lostMonths those in which the device may have lost referrals that it had not reported
 * @param startMonth the device sent nothing before this month; 0 if that is not known
 */
public record ReferralHistory(
    ReferralTally tally, Set<Integer> coveredMonths, Set<Integer> lostMonths, int startMonth) {
  /** How many months are kept, the present one included. */
  public static final int MONTH_COUNT = 25;

  static ReferralHistory decode(byte[] row) {
    ByteReader reader = new ByteReader(row);
    return new ReferralHistory(
        ReferralTally.read(reader),
        readMonths(reader),
        readMonths(reader),
        reader.readBounded(Integer.MAX_VALUE));
  }

  byte[] encode() {
    ByteWriter writer = tally.write(new ByteWriter());
    writeMonths(writer, coveredMonths);
    writeMonths(writer, lostMonths);
    return writer.writeVarint(startMonth).toByteArray();
  }

  /** Adds {@code latest}, which is newer than every tally of {@code earlier}. */
  static ReferralHistory addTally(@Nullable ReferralHistory earlier, ReferralTally latest) {
    Map<ReferralTally.Key, ReferralCounts> counts = new TreeMap<>(ReferralTally.Key.ORDER);
    Set<Integer> covered = new TreeSet<>();
    Set<Integer> lost = new TreeSet<>();
    boolean fenced =
        latest.incarnation()
            != (earlier == null ? Member.getFirstIncarnationOf(0) : earlier.tally.incarnation());
    if (earlier != null) {
      counts.putAll(earlier.tally.counts());
      covered.addAll(earlier.coveredMonths);
      lost.addAll(earlier.lostMonths);
      // The earlier tally's own month has gone on since.
      covered.remove(earlier.tally.month());
    }
    counts
        .keySet()
        .removeIf(
            key ->
                key.incarnation() == latest.incarnation() && key.month() >= latest.getFirstMonth());
    // A restored disk has only some of the notes of its earlier incarnations.
    latest
        .counts()
        .forEach((key, value) -> counts.merge(key, value, ReferralHistory::selectLarger));
    IntStream.rangeClosed(latest.getFirstMonth(), latest.month()).forEach(covered::add);
    int oldestMonth = latest.month() - MONTH_COUNT + 1;
    if (fenced) {
      IntStream.rangeClosed(
              earlier == null ? oldestMonth : Math.max(oldestMonth, earlier.tally.month()),
              latest.month())
          .forEach(lost::add);
    }
    counts.keySet().removeIf(key -> key.month() < oldestMonth || key.month() > latest.month());
    covered.removeIf(month -> month < oldestMonth);
    lost.removeIf(month -> month < oldestMonth);
    int startMonth =
        earlier != null
            ? earlier.startMonth
            : fenced || latest.hasOlderNotes() ? 0 : latest.getFirstMonth();
    return new ReferralHistory(
        new ReferralTally(latest.month(), latest.incarnation(), latest.hasOlderNotes(), counts),
        covered,
        lost,
        startMonth);
  }

  public ReferralCounts sumCounts(int month) {
    return tally.counts().entrySet().stream()
        .filter(entry -> entry.getKey().month() == month)
        .map(Map.Entry::getValue)
        .reduce(ReferralCounts.ZERO, ReferralCounts::add);
  }

  /** An ended month needs a tally from after its end, and {@code presentMonth} one from within. */
  public boolean isComplete(int month, int presentMonth) {
    return month < startMonth
        || (coveredMonths.contains(month)
            && !lostMonths.contains(month)
            && (month < tally.month() || month >= presentMonth));
  }

  private static ReferralCounts selectLarger(ReferralCounts earlier, ReferralCounts later) {
    ReferralCounts.Counter sent = ReferralCounts.Counter.SENT;
    return later.getCount(sent) > earlier.getCount(sent)
            || (later.getCount(sent) == earlier.getCount(sent)
                && getProgress(later) >= getProgress(earlier))
        ? later
        : earlier;
  }

  private static long getProgress(ReferralCounts counts) {
    return Stream.of(
            ReferralCounts.Counter.DELIVERED,
            ReferralCounts.Counter.SEEN,
            ReferralCounts.Counter.ARRIVED)
        .mapToLong(counts::getCount)
        .sum();
  }

  private static Set<Integer> readMonths(ByteReader reader) {
    Set<Integer> months = new TreeSet<>();
    for (ByteReader section = reader.readSection(); section.hasRemaining(); ) {
      months.add(section.readBounded(Integer.MAX_VALUE));
    }
    return months;
  }

  private static void writeMonths(ByteWriter writer, Set<Integer> months) {
    ByteWriter section = new ByteWriter();
    months.stream().filter(month -> month >= 0).forEach(section::writeVarint);
    writer.writeSection(section);
  }
}
