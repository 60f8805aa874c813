package org.vikela.core.routing.estimate;

import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** All that routing knows of a member: its roster index and that of its home village. */
public record Address(int device, int village) {
  public static Address of(Member member) {
    return new Address(member.index(), member.villageIndex());
  }

  static Address read(ByteReader reader) {
    return new Address(
        reader.readBounded(Member.MAX_VERSION), reader.readBounded(Member.MAX_VERSION));
  }

  ByteWriter write(ByteWriter writer) {
    return writer.writeVarint(device).writeVarint(village);
  }
}
