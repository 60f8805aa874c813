package org.vikela.core.crowd.beacon;

import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * All that a device needs to join a crowd.
 *
 * @param phaseMicros the start of the shared window modulo {@link #ROUND_MICROS}, on one device's
 *     monotonic clock
 * @param crowdSize the estimated number of devices
 */
public record CrowdHeader(Term term, long phaseMicros, int crowdSize) {
  public static final long ROUND_MICROS = 20 * Micros.SECOND;
  public static final int MAX_CROWD_SIZE = 2_048;

  public CrowdHeader {
    phaseMicros = Math.floorMod(phaseMicros, ROUND_MICROS);
    crowdSize = Math.min(crowdSize, MAX_CROWD_SIZE);
  }

  public static CrowdHeader read(ByteReader reader) {
    return new CrowdHeader(
        new Term(reader.readBounded(Term.MAX_NUMBER), reader.readBounded(Member.MAX_VERSION)),
        reader.readFixed(Short.BYTES) * Micros.MILLISECOND,
        reader.readBounded(MAX_CROWD_SIZE));
  }

  public ByteWriter write(ByteWriter writer) {
    writer.writeVarint(term.number()).writeVarint(term.coordinator());
    return writer.writeFixed(phaseMicros / Micros.MILLISECOND, Short.BYTES).writeVarint(crowdSize);
  }

  /** Returns this header for a clock that is {@code offsetMicros} ahead. */
  public CrowdHeader shiftPhase(long offsetMicros) {
    return new CrowdHeader(term, phaseMicros + offsetMicros, crowdSize);
  }
}
