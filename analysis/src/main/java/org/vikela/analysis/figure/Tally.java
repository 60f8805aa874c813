package org.vikela.analysis.figure;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Exact counters, and histograms with an error under 1%, by metric and group. Not thread-safe. */
public final class Tally {
  /** The group of a metric that has no others. */
  public static final String ALL = "";

  private static final int SIGNIFICANT_DIGITS = 2;

  private final Map<Key, Long> counters = new LinkedHashMap<>();
  private final Map<Key, Histogram> histograms = new LinkedHashMap<>();

  record Key(Metric metric, String group) {}

  record Counter(Key key, long count) {}

  record EncodedHistogram(Key key, byte[] bytes) {}

  /** An immutable copy that can be encoded. */
  public record Snapshot(List<Counter> counters, List<EncodedHistogram> histograms) {}

  void addCount(Metric metric, String group, long count) {
    counters.merge(new Key(metric, group), count, Long::sum);
  }

  void countIf(Metric metric, String group, boolean condition) {
    if (condition) {
      addCount(metric, group, 1);
    }
  }

  void recordValue(Metric metric, String group, long value) {
    getHistogram(metric, group).recordValue(Math.max(0, value));
  }

  public long getCount(Metric metric, String group) {
    return counters.getOrDefault(new Key(metric, group), 0L);
  }

  public long getCount(Metric metric) {
    return getCount(metric, ALL);
  }

  /** Returns the groups that have a counter of {@code metric}, sorted. */
  public List<String> listGroups(Metric metric) {
    return counters.keySet().stream()
        .filter(key -> key.metric() == metric)
        .map(Key::group)
        .sorted()
        .toList();
  }

  public Histogram getHistogram(Metric metric, String group) {
    return histograms.computeIfAbsent(
        new Key(metric, group), key -> new Histogram(SIGNIFICANT_DIGITS));
  }

  /** Returns the quotient of two counters, or NaN if both are 0. */
  public double computeShare(Metric numerator, Metric denominator, String group) {
    return (double) getCount(numerator, group) / (double) getCount(denominator, group);
  }

  public void addAll(Snapshot snapshot) {
    snapshot
        .counters()
        .forEach(counter -> counters.merge(counter.key(), counter.count(), Long::sum));
    for (EncodedHistogram encoded : snapshot.histograms()) {
      getHistogram(encoded.key().metric(), encoded.key().group())
          .add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encoded.bytes()), 0));
    }
  }

  /** Applies {@code adder} to {@code items} in parallel, each thread on a tally of its own. */
  <T> void addInParallel(Stream<T> items, BiConsumer<Tally, T> adder) {
    addTally(items.parallel().collect(Tally::new, adder, Tally::addTally));
  }

  void addTally(Tally other) {
    other.counters.forEach((key, count) -> counters.merge(key, count, Long::sum));
    other.histograms.forEach(
        (key, histogram) -> getHistogram(key.metric(), key.group()).add(histogram));
  }

  Snapshot toSnapshot() {
    return new Snapshot(
        counters.entrySet().stream()
            .map(entry -> new Counter(entry.getKey(), entry.getValue()))
            .toList(),
        histograms.entrySet().stream()
            .map(entry -> new EncodedHistogram(entry.getKey(), encodeHistogram(entry.getValue())))
            .toList());
  }

  private static byte[] encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), length);
  }
}
