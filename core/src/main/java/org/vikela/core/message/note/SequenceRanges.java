package org.vikela.core.message.note;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of sequences, as disjoint ranges that do not touch. */
public final class SequenceRanges {
  private final NavigableMap<Long, Long> lastByFirst = new TreeMap<>();

  /** Adds the sequences from {@code first} to {@code last}, if there are any. */
  public void addRange(long first, long last) {
    if (first > last) {
      return;
    }
    long start = first;
    long end = last;
    for (Map.Entry<Long, Long> touching = lastByFirst.floorEntry(end + 1);
        touching != null && touching.getValue() >= start - 1;
        touching = lastByFirst.floorEntry(end + 1)) {
      start = Math.min(start, touching.getKey());
      end = Math.max(end, touching.getValue());
      lastByFirst.remove(touching.getKey());
    }
    lastByFirst.put(start, end);
  }

  public boolean containsSequence(long sequence) {
    Map.Entry<Long, Long> range = lastByFirst.floorEntry(sequence);
    return range != null && sequence <= range.getValue();
  }

  /** Returns a view that maps the first sequence of each range to its last. */
  public NavigableMap<Long, Long> getRanges() {
    return lastByFirst;
  }
}
