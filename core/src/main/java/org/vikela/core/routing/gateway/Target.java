package org.vikela.core.routing.gateway;

import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A gateway at the end of a narrowband route. It is a destination itself, and hands the notes for
 * its village to carriers.
 *
 * @param hopCount the links on the route; 0 withdraws it
 */
record Target(int deviceIndex, int villageIndex, int hopCount) {
  /** Reaches a village of another clinic through the hospital, and ends any routing loop. */
  static final int MAX_HOP_COUNT = 4;

  /** The device and village index of any gateway that is a site with an uplink. */
  static final int UPLINK_INDEX = Member.MAX_VERSION;

  static Target read(ByteReader reader) {
    return new Target(
        reader.readBounded(Member.MAX_VERSION),
        reader.readBounded(Member.MAX_VERSION),
        reader.readByte());
  }

  void write(ByteWriter writer) {
    writer.writeVarint(deviceIndex).writeVarint(villageIndex).writeByte(hopCount);
  }

  Target withHopCount(int nextHopCount) {
    return new Target(deviceIndex, villageIndex, nextHopCount);
  }
}
