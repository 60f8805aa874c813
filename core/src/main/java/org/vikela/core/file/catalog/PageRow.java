package org.vikela.core.file.catalog;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * A stored page, followed by tagged fields.
 *
 * @param arrivalMicrosBySequence the age clock at the arrival of each part, by its first sequence.
 *     It only helps a person to choose a cut, and lacks what releases before 0.5.0 stored.
 */
record PageRow(LogPage page, NavigableMap<Integer, Long> arrivalMicrosBySequence) {
  /** Absent from a page with no expiry, and from a migrated row, which precedes every outage. */
  private static final int SAVED_AGE_TAG = 1;

  private static final int ARRIVAL_TAG = 2;

  /** Brings the expiries forward by the downtime that peers have proved since the row was saved. */
  static PageRow decode(byte[] row, DeviceClock clock, StatementTable statements) {
    ByteReader reader = new ByteReader(row);
    LogPage page = LogPage.read(reader, 0, statements);
    FieldReader fields = new FieldReader(reader);
    NavigableMap<Integer, Long> arrivals = new TreeMap<>();
    for (byte[] arrival : fields.listBytes(ARRIVAL_TAG)) {
      ByteReader pair = new ByteReader(arrival);
      arrivals.put(pair.readBounded(Integer.MAX_VALUE), pair.readVarint());
    }
    long outageSeconds = clock.getProvenOutageSeconds(fields.getVarint(SAVED_AGE_TAG, 0));
    return new PageRow(
        outageSeconds == 0
            ? page
            : LogPage.read(new ByteReader(row), -outageSeconds * Micros.SECOND, statements),
        arrivals);
  }

  byte[] encode(DeviceClock clock) {
    FieldWriter fields = new FieldWriter(new ByteWriter().writeRaw(page.encode(0)));
    if (page.hasExpiry()) {
      fields.writeVarint(SAVED_AGE_TAG, clock.getAgeMicros());
    }
    arrivalMicrosBySequence.forEach(
        (sequence, micros) ->
            fields.writeBytes(
                ARRIVAL_TAG,
                new ByteWriter().writeVarint(sequence).writeVarint(micros).toByteArray()));
    return fields.toByteArray();
  }
}
