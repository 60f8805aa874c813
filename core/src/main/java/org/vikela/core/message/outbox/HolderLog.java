package org.vikela.core.message.outbox;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Facility;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.Coverage;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.SequenceRanges;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What receipts have said about disks besides their own notes: each device's highest incarnation,
 * and the sequences of each own stream that each disk has.
 */
public final class HolderLog {
  /** A key starts with a holder's disk. */
  private static final Table TABLE = new Table(1021, "receipt_holder");

  /** A key is a stream, and a row lists holders with their ranges. */
  private static final Table COVERAGE_TABLE = new Table(1072, "holder_coverage");

  /** Bounds a row, whatever a peer states. What it drops can only cause a false warning. */
  private static final int MAX_HOLDER_COUNT = 2 * Facility.MAX_MEMBERS;

  private final Transaction transaction;
  private final Map<Integer, Long> incarnationsByDevice = new HashMap<>();

  public HolderLog(Transaction transaction) {
    this.transaction = transaction;
    transaction
        .getCommitted()
        .scan(TABLE, (key, row) -> indexHolder(Holder.readDisk(new ByteReader(key))));
  }

  /** Records that a receipt names {@code holder}, and returns whether its incarnation is news. */
  public boolean recordHolder(Holder holder) {
    boolean isNews = holder.incarnation() > getIncarnation(holder.deviceIndex());
    if (isNews) {
      indexHolder(holder);
      transaction.put(TABLE, holder.writeDisk(new ByteWriter()).toByteArray(), new byte[0]);
    }
    return isNews;
  }

  /** Returns the highest incarnation of {@code deviceIndex} in any receipt, or 0. */
  long getIncarnation(int deviceIndex) {
    return incarnationsByDevice.getOrDefault(deviceIndex, 0L);
  }

  /**
   * Records the {@code coverage} of {@code holder} up to the note with header {@code anchor}, and
   * forgets the holders that pass {@code isLost}.
   */
  void recordCoverage(
      Holder holder, Coverage coverage, NoteHeader anchor, Predicate<Holder> isLost) {
    byte[] key = anchor.stream().write(new ByteWriter()).toByteArray();
    byte[] previous = transaction.get(COVERAGE_TABLE, key);
    Map<Holder, SequenceRanges> rangesByHolder = decodeRow(previous);
    SequenceRanges held = rangesByHolder.computeIfAbsent(holder, absent -> new SequenceRanges());
    coverage.addHeldSequences(anchor.sequence(), held);
    while (held.getRanges().size() > Coverage.MAX_HELD_RUN_COUNT) {
      held.getRanges().pollFirstEntry();
    }
    rangesByHolder.keySet().removeIf(isLost);
    if (rangesByHolder.size() > MAX_HOLDER_COUNT) {
      rangesByHolder.remove(rangesByHolder.keySet().iterator().next());
    }
    ByteWriter row = new ByteWriter();
    rangesByHolder.forEach(
        (named, ranges) -> {
          named.write(row).writeVarint(ranges.getRanges().size());
          ranges.getRanges().forEach((first, last) -> row.writeVarint(first).writeVarint(last));
        });
    if (!Arrays.equals(previous, row.toByteArray())) {
      transaction.put(COVERAGE_TABLE, key, row.toByteArray());
    }
  }

  /** Returns whether a disk that fails {@code isLost} has the own note with {@code header}. */
  boolean isCovered(NoteHeader header, Predicate<Holder> isLost) {
    return countCoveringDevices(header, isLost) > 0;
  }

  /** Counts the devices with such a disk. */
  long countCoveringDevices(NoteHeader header, Predicate<Holder> isLost) {
    byte[] key = header.stream().write(new ByteWriter()).toByteArray();
    return decodeRow(transaction.get(COVERAGE_TABLE, key)).entrySet().stream()
        .filter(
            entry ->
                entry.getValue().containsSequence(header.sequence())
                    && !isLost.test(entry.getKey()))
        .map(entry -> entry.getKey().deviceIndex())
        .distinct()
        .count();
  }

  private static Map<Holder, SequenceRanges> decodeRow(byte @Nullable [] row) {
    Map<Holder, SequenceRanges> rangesByHolder = new LinkedHashMap<>();
    for (ByteReader reader = new ByteReader(row == null ? new byte[0] : row);
        reader.hasRemaining(); ) {
      SequenceRanges ranges = new SequenceRanges();
      rangesByHolder.put(Holder.read(reader), ranges);
      for (long count = reader.readVarint(); count > 0; count--) {
        ranges.addRange(reader.readVarint(), reader.readVarint());
      }
    }
    return rangesByHolder;
  }

  private void indexHolder(Holder holder) {
    incarnationsByDevice.merge(holder.deviceIndex(), holder.incarnation(), Math::max);
  }
}
