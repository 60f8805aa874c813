package org.vikela.core.message.note;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The positions of cancelled notes between one sender and one destination, oldest cancellation
 * first. A destination skips them with no entry (journal/cancellation.md).
 */
public record CancelledRanges(List<Predecessors> ranges) {
  public static final CancelledRanges NONE = new CancelledRanges(Collections.emptyList());

  /** Bounds what one header or summary states. A destination keeps every range. */
  private static final int MAX_RANGES = 256;

  /**
   * Unused by the other fields of a header, of an outbound stream's row and of an entry summary.
   */
  private static final int RANGE_TAG = 17;

  /**
   * Reads the ranges among {@code fields} that are of the handset that sent {@code stream}.
   * Malformed ranges cancel nothing.
   */
  public static CancelledRanges readFields(byte[] fields, StreamId stream) {
    try {
      List<Predecessors> stated = new ArrayList<>();
      for (byte[] encoded : new FieldReader(fields).listBytes(RANGE_TAG)) {
        Predecessors range = Predecessors.read(new ByteReader(encoded), stream);
        if (Member.getGenerationOf(range.source().stream().senderIncarnation())
            == Member.getGenerationOf(stream.senderIncarnation())) {
          stated.add(range);
        }
      }
      return NONE.addRanges(new CancelledRanges(stated));
    } catch (MalformedDataException e) {
      return NONE;
    }
  }

  public static CancelledRanges readFrom(NoteHeader header) {
    return header.extension().isEmpty()
        ? NONE
        : readFields(header.extension().fields(), header.stream());
  }

  /** Returns {@code fields}, followed by a field for each range. */
  public byte[] appendFields(byte[] fields) {
    FieldWriter writer = new FieldWriter(new ByteWriter().writeRaw(fields));
    ranges.forEach(
        range -> writer.writeBytes(RANGE_TAG, range.write(new ByteWriter()).toByteArray()));
    return writer.toByteArray();
  }

  /** As {@link #addRanges} for one range, followed by {@link #limitToNewest}. */
  public CancelledRanges addRange(EpochStream source, long firstSequence, long lastSequence) {
    Predecessors range = new Predecessors(source, firstSequence, lastSequence, ExpiryBounds.NONE);
    return addRanges(new CancelledRanges(List.of(range))).limitToNewest();
  }

  /** Adds each range that is new, and merges it with those that it overlaps or adjoins. */
  public CancelledRanges addRanges(CancelledRanges added) {
    if (added.ranges.isEmpty()) {
      return this;
    }
    Set<Predecessors> merged = new LinkedHashSet<>(ranges);
    Map<EpochStream, NavigableMap<Long, Predecessors>> indexes = new HashMap<>();
    for (Predecessors range : ranges) {
      indexes
          .computeIfAbsent(range.source(), key -> new TreeMap<>())
          .put(range.firstSequence(), range);
    }
    for (Predecessors range : added.ranges) {
      NavigableMap<Long, Predecessors> index =
          indexes.computeIfAbsent(range.source(), key -> new TreeMap<>());
      long first = range.firstSequence();
      long last = range.lastSequence();
      Map.Entry<Long, Predecessors> previous = index.floorEntry(first);
      if (first > last || (previous != null && previous.getValue().lastSequence() >= last)) {
        continue;
      }
      for (Map.Entry<Long, Predecessors> touching = index.floorEntry(last + 1);
          touching != null && touching.getValue().lastSequence() >= first - 1;
          touching = index.floorEntry(last + 1)) {
        first = Math.min(first, touching.getKey());
        last = Math.max(last, touching.getValue().lastSequence());
        merged.remove(index.remove(touching.getKey()));
      }
      Predecessors joined = new Predecessors(range.source(), first, last, ExpiryBounds.NONE);
      index.put(first, joined);
      merged.add(joined);
    }
    return new CancelledRanges(new ArrayList<>(merged));
  }

  public CancelledRanges limitToNewest() {
    return new CancelledRanges(
        ranges.subList(Math.max(0, ranges.size() - MAX_RANGES), ranges.size()));
  }

  public CancelledRanges filterRanges(Predicate<Predecessors> filter) {
    return new CancelledRanges(ranges.stream().filter(filter).collect(Collectors.toList()));
  }

  public CancelledRanges filterByStream(StreamId stream) {
    return filterRanges(range -> range.source().stream().equals(stream));
  }

  public boolean containsNote(NoteHeader header) {
    return skipCancelled(header.getSource(), header.sequence()) > header.sequence();
  }

  /** Returns the first sequence from {@code sequence} on that is not cancelled. */
  public long skipCancelled(EpochStream source, long sequence) {
    for (Predecessors range : ranges) {
      if (range.source().equals(source)
          && range.firstSequence() <= sequence
          && sequence <= range.lastSequence()) {
        return range.lastSequence() + 1;
      }
    }
    return sequence;
  }

  /**
   * Passes the bounds of each run of sequences from {@code firstSequence} to {@code lastSequence}
   * that is in no range, whatever its source, to {@code visitor}.
   */
  public void visitUncancelledRuns(
      long firstSequence, long lastSequence, BiConsumer<Long, Long> visitor) {
    List<Predecessors> sorted = new ArrayList<>(ranges);
    sorted.sort(Comparator.comparingLong(Predecessors::firstSequence));
    long start = firstSequence;
    for (Predecessors range : sorted) {
      long end = Math.min(lastSequence, range.firstSequence() - 1);
      if (start <= end) {
        visitor.accept(start, end);
      }
      start = Math.max(start, range.lastSequence() + 1);
    }
    if (start <= lastSequence) {
      visitor.accept(start, lastSequence);
    }
  }
}
