package org.vikela.core.discovery.predict;

import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The half of the day in which a hamlet is visited. Each device finds it from its own contact rate
 * by the hour, relative to its mean rate. The halves overlap, because habits differ.
 */
enum VisitHours {
  QUIET,
  BUSY,
  UNKNOWN;

  /** After this long with no visit, the visitors may have changed their hours. */
  static final long VALID_MICROS = 6 * Micros.DAY;

  private static final double MAX_QUIET_RATE = 0.65;
  private static final double MIN_BUSY_RATE = 0.6;

  /** Above 1, because a visit itself raises the rate of its hour. */
  private static final double MIN_BUSY_VISIT_RATE = 1.3;

  static VisitHours classifyVisit(double relativeRate) {
    return relativeRate < MIN_BUSY_VISIT_RATE ? QUIET : BUSY;
  }

  static VisitHours read(ByteReader reader) {
    return values()[reader.readBounded(UNKNOWN.ordinal())];
  }

  void write(ByteWriter writer) {
    writer.writeVarint(ordinal());
  }

  boolean includes(double relativeRate) {
    return switch (this) {
      case QUIET -> relativeRate < MAX_QUIET_RATE;
      case BUSY -> relativeRate > MIN_BUSY_RATE;
      case UNKNOWN -> true;
    };
  }
}
