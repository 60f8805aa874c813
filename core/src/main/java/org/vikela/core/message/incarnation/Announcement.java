package org.vikela.core.message.incarnation;

import org.vikela.core.identity.Member;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** A device's signed statement that it has fenced itself and now has {@code incarnation}. */
public record Announcement(int deviceIndex, long incarnation, byte[] signature) {
  private static final String PURPOSE = "vikela incarnation";

  static Announcement sign(int deviceIndex, long incarnation, PrivateKeys keys) {
    byte[] claim = writeClaim(new ByteWriter(), deviceIndex, incarnation).toByteArray();
    return new Announcement(deviceIndex, incarnation, keys.sign(PURPOSE, claim));
  }

  /** Decodes an announcement without verifying its signature. */
  public static Announcement read(ByteReader reader) {
    return new Announcement(
        reader.readBounded(Member.MAX_VERSION),
        reader.readVarint(),
        reader.readRaw(PublicKeys.SIGNATURE_BYTES));
  }

  public ByteWriter write(ByteWriter writer) {
    return writeClaim(writer, deviceIndex, incarnation).writeRaw(signature);
  }

  boolean isSignedBy(PublicKeys keys) {
    byte[] claim = writeClaim(new ByteWriter(), deviceIndex, incarnation).toByteArray();
    return keys.verify(PURPOSE, claim, signature);
  }

  private static ByteWriter writeClaim(ByteWriter writer, int deviceIndex, long incarnation) {
    return writer.writeVarint(deviceIndex).writeVarint(incarnation);
  }
}
