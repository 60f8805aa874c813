package org.vikela.core.session;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The versions of a protocol that a release speaks, from 1. */
record VersionRange(int minimum, int maximum) {
  static final int NO_VERSION = 0;

  static VersionRange read(ByteReader reader) {
    return new VersionRange(
        reader.readBounded(Integer.MAX_VALUE), reader.readBounded(Integer.MAX_VALUE));
  }

  ByteWriter write(ByteWriter writer) {
    return writer.writeVarint(minimum).writeVarint(maximum);
  }

  /** Returns the highest version in both ranges, or {@link #NO_VERSION}. */
  int selectVersion(VersionRange other) {
    int version = Math.min(maximum, other.maximum);
    return version >= Math.max(minimum, other.minimum) ? version : NO_VERSION;
  }
}
