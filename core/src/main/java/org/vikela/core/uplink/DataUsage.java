package org.vikela.core.uplink;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.CounterRecord;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The bytes that billed networks have carried in the last 30 days, and the user's limit on them.
 *
 * <p>Usage leaves the window by the lower bound on its age, so no date change frees any. The store
 * has the usage of each day. The commit counter has a total that is written ahead of use, so a
 * crash, a restore or a wipe can only overstate it: what the store lacks counts as used today.
 */
final class DataUsage {
  static final long WINDOW_MICROS = 30 * Micros.DAY;

  private static final Table TABLE = new Table(1076, "data_usage");
  private static final byte[] KEY = {0};

  /** The counter's unit, and so the most that a restart adds. */
  private static final long UNIT_BYTES = 16 << 10;

  /** The bytes of one day, which count until {@code lastMicros} has left the window. */
  private record Day(long firstMicros, long lastMicros, long byteCount) {}

  private final Kernel kernel;
  private final DeviceClock clock;
  private final Deque<Day> days = new ArrayDeque<>();
  private final Runnable rowWriter = this::writeRow;
  private long windowBytes;
  private long totalBytes;
  private long reservedUnits;
  private @Nullable Integer limitMegabytes;

  DataUsage(Kernel kernel) {
    this.kernel = kernel;
    clock = kernel.getClock();
    byte[] row = kernel.getTransaction().get(TABLE, KEY);
    if (row != null) {
      ByteReader reader = new ByteReader(row);
      totalBytes = reader.readVarint();
      while (reader.hasRemaining()) {
        days.add(new Day(reader.readVarint(), reader.readVarint(), reader.readVarint()));
        windowBytes += days.getLast().byteCount();
      }
    }
    ByteReader record = new ByteReader(kernel.readCounterRecord(CounterRecord.DATA_USAGE));
    if (record.hasRemaining()) {
      reservedUnits = record.readVarint();
      long reservedWindowBytes = record.readVarint() * UNIT_BYTES;
      limitMegabytes = record.hasRemaining() ? record.readBounded(Integer.MAX_VALUE) : null;
      long missingBytes = reservedUnits * UNIT_BYTES - totalBytes;
      if (missingBytes > 0) {
        totalBytes += missingBytes;
        addToWindow(Math.min(missingBytes, reservedWindowBytes));
      }
    }
  }

  long getWindowBytes() {
    while (!days.isEmpty()
        && clock.getAgeSince(days.getFirst().lastMicros()).minimumMicros() >= WINDOW_MICROS) {
      windowBytes -= days.removeFirst().byteCount();
    }
    return windowBytes;
  }

  void addBytes(long byteCount) {
    totalBytes += byteCount;
    addToWindow(byteCount);
    if (totalBytes > reservedUnits * UNIT_BYTES) {
      reservedUnits = totalBytes / UNIT_BYTES + 1;
      writeCounterRecord();
    }
  }

  @Nullable Integer findLimitMegabytes() {
    return limitMegabytes;
  }

  /** Makes the user's limit durable at once, where no restore undoes it. */
  void setLimitMegabytes(@Nullable Integer megabytes) {
    limitMegabytes = megabytes;
    writeCounterRecord();
  }

  private void addToWindow(long byteCount) {
    long nowMicros = clock.getAgeMicros();
    Day today =
        !days.isEmpty()
                && clock.getAgeSince(days.getLast().firstMicros()).minimumMicros() < Micros.DAY
            ? days.removeLast()
            : new Day(nowMicros, nowMicros, 0);
    days.add(new Day(today.firstMicros(), nowMicros, today.byteCount() + byteCount));
    windowBytes += byteCount;
    kernel.getTransaction().runBeforeNextCommit(rowWriter);
  }

  private void writeCounterRecord() {
    ByteWriter record =
        new ByteWriter().writeVarint(reservedUnits).writeVarint(getWindowBytes() / UNIT_BYTES + 2);
    if (limitMegabytes != null) {
      record.writeVarint(limitMegabytes);
    }
    kernel.writeCounterRecord(CounterRecord.DATA_USAGE, record.toByteArray());
  }

  private void writeRow() {
    ByteWriter row = new ByteWriter().writeVarint(totalBytes);
    days.forEach(
        day ->
            row.writeVarint(day.firstMicros())
                .writeVarint(day.lastMicros())
                .writeVarint(day.byteCount()));
    kernel.getTransaction().writeDeferred(TABLE, KEY, row.toByteArray());
  }
}
