package org.vikela.core.kernel;

import java.io.UncheckedIOException;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.CounterRecord;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Keeps the age clock's advance since the last commit in the commit counter, whose space is
 * allocated, for a device that has no space to commit. The record is the low 32 bits of that
 * commit's age, which identify it, and the advance in seconds.
 */
final class ClockRecord {
  private static final long SAVE_INTERVAL_MICROS = 5 * Micros.MINUTE;

  private final CommitCounter counter;
  private long committedAgeMicros;
  private long advanceMicros;

  ClockRecord(CommitCounter counter, CommitHeader header) {
    this.counter = counter;
    DeviceClock.Checkpoint clocks = header.clocks();
    committedAgeMicros = clocks == null ? 0 : clocks.ageMicros();
    ByteReader record = new ByteReader(CounterRecord.CLOCK_ADVANCE.readFrom(counter));
    if (record.hasRemaining() && record.readInt() == (int) committedAgeMicros) {
      advanceMicros = record.readInt() * Micros.SECOND;
    }
  }

  /** Returns how far the age clock is known to have run after the last commit. */
  long getAdvanceMicros() {
    return advanceMicros;
  }

  void onCommit(long ageMicros) {
    committedAgeMicros = ageMicros;
    advanceMicros = 0;
  }

  boolean isSaveDue(long ageMicros) {
    return ageMicros - committedAgeMicros - advanceMicros >= SAVE_INTERVAL_MICROS;
  }

  void saveAdvance(long ageMicros) {
    advanceMicros = ageMicros - committedAgeMicros;
    ByteWriter record = new ByteWriter().writeInt((int) committedAgeMicros);
    try {
      CounterRecord.CLOCK_ADVANCE.writeTo(
          counter, record.writeInt((int) (advanceMicros / Micros.SECOND)).toByteArray());
    } catch (UncheckedIOException unused) {
      // A copy-on-write file system may need space even for this. The age stays a lower bound.
    }
  }
}
