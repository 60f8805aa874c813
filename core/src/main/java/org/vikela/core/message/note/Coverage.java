package org.vikela.core.message.note;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The notes of one stream that a disk has whole, or as shared tombstones, up to an anchor note. A
 * restored sender repeats sequences, so she applies it only if her outbox has the anchor.
 *
 * @param anchor null for the note of the receipt
 * @param runLengths from the anchor downward, the lengths of held and of missing runs in turn. The
 *     notes below the last run are held.
 */
public record Coverage(@Nullable Anchor anchor, List<Long> runLengths) {
  /** A receipt's own stream, and those from before a fence of either end. */
  public static final int MAX_STREAM_COUNT = 4;

  static final int MAX_ENCODED_BYTES = 1_024;

  /** The newest held runs of a disk that receipts state in turn, and that the sender keeps. */
  public static final int MAX_HELD_RUN_COUNT = 256;

  private static final int MAX_MISSING_RUN_COUNT = 16;
  private static final int NEWEST_RUN_COUNT = 4;
  private static final int PAGE_SIZE = MAX_MISSING_RUN_COUNT - NEWEST_RUN_COUNT;

  /** A note, and the incarnation for which it was sealed when the disk got it. */
  public record Anchor(long messageId, long destinationIncarnation) {}

  /**
   * Returns the coverage of the sequences up to {@code anchorSequence} but {@code missing}. It
   * states the newest held runs and one page of the older ones, and counts the others as missing.
   *
   * @param receiptSequence selects the page, so that consecutive receipts state all pages
   */
  public static Coverage create(
      @Nullable Anchor anchor, long anchorSequence, SequenceRanges missing, long receiptSequence) {
    Map<Long, Long> runs = missing.getRanges().headMap(anchorSequence, true).descendingMap();
    int heldRunCount = Math.min(runs.size() + 1, MAX_HELD_RUN_COUNT);
    int pageCount = Math.max(1, (heldRunCount - NEWEST_RUN_COUNT + PAGE_SIZE - 1) / PAGE_SIZE);
    long page = receiptSequence % pageCount;
    IntPredicate isStated =
        index -> index < NEWEST_RUN_COUNT || (index - NEWEST_RUN_COUNT) / PAGE_SIZE == page;
    List<Long> lengths = new ArrayList<>();
    long top = anchorSequence;
    int runIndex = 0;
    for (Map.Entry<Long, Long> run : runs.entrySet()) {
      if (isStated.test(runIndex++)) {
        long last = Math.min(top, run.getValue());
        lengths.add(top - last);
        lengths.add(last + 1 - run.getKey());
      } else {
        extendLastRun(lengths, top + 1 - run.getKey());
      }
      top = run.getKey() - 1;
    }
    if (!isStated.test(runIndex)) {
      extendLastRun(lengths, top);
    }
    return new Coverage(anchor, lengths);
  }

  private static void extendLastRun(List<Long> lengths, long addedLength) {
    int lastIndex = lengths.size() - 1;
    lengths.set(lastIndex, lengths.get(lastIndex) + addedLength);
  }

  /** Adds the held sequences to {@code held}. */
  public void addHeldSequences(long anchorSequence, SequenceRanges held) {
    long top = anchorSequence;
    for (int index = 0; index < runLengths.size(); index += 2) {
      held.addRange(Math.max(1, top + 1 - runLengths.get(index)), top);
      top -= runLengths.get(index) + runLengths.get(index + 1);
    }
    held.addRange(1, top);
  }

  public static byte[] encodeAll(List<Coverage> coverages) {
    ByteWriter writer = new ByteWriter();
    for (Coverage coverage : coverages) {
      Anchor anchor = coverage.anchor;
      writer.writeVarint(coverage.runLengths.size() + (anchor == null ? 0L : 1L));
      if (anchor != null) {
        writer.writeLong(anchor.messageId).writeVarint(anchor.destinationIncarnation);
      }
      coverage.runLengths.forEach(writer::writeVarint);
    }
    return writer.toByteArray();
  }

  public static List<Coverage> decodeAll(byte[] encoded) {
    List<Coverage> coverages = new ArrayList<>();
    for (ByteReader reader = new ByteReader(encoded); reader.hasRemaining(); ) {
      int code = reader.readBounded(2 * MAX_MISSING_RUN_COUNT + 1);
      Anchor anchor = code % 2 == 0 ? null : new Anchor(reader.readLong(), reader.readVarint());
      List<Long> lengths = new ArrayList<>();
      while (lengths.size() < code - code % 2) {
        lengths.add((long) reader.readBounded(Integer.MAX_VALUE));
      }
      coverages.add(new Coverage(anchor, lengths));
    }
    return coverages;
  }
}
