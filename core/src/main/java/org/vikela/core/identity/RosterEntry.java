package org.vikela.core.identity;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** A member and its keys, signed by the programme, so that it can travel on its own. */
public record RosterEntry(Member member, PublicKeys keys, byte[] signature) {
  private static final String PURPOSE = "vikela roster entry";

  static RosterEntry sign(Member member, PublicKeys keys, PrivateKeys programKeys) {
    return new RosterEntry(member, keys, programKeys.sign(PURPOSE, encodeContent(member, keys)));
  }

  /** Decodes an entry without verifying its signature. */
  public static RosterEntry read(ByteReader reader) {
    Member member =
        new Member(
            reader.readBounded(Member.MAX_VERSION),
            reader.readBounded(Member.MAX_VERSION),
            reader.readBounded(Member.MAX_VERSION),
            reader.readBounded(Member.MAX_GENERATION),
            reader.readBoolean(),
            new Enrolment(
                reader.readString(),
                reader.readString(),
                reader.readString(),
                reader.readBoolean()));
    return new RosterEntry(
        member, PublicKeys.read(reader), reader.readRaw(PublicKeys.SIGNATURE_BYTES));
  }

  public ByteWriter write(ByteWriter writer) {
    return writer.writeRaw(encodeContent(member, keys)).writeRaw(signature);
  }

  boolean isSignedBy(PublicKeys programKeys) {
    return programKeys.verify(PURPOSE, encodeContent(member, keys), signature);
  }

  private static byte[] encodeContent(Member member, PublicKeys keys) {
    Enrolment enrolment = member.enrolment();
    ByteWriter writer = new ByteWriter().writeVarint(member.version()).writeVarint(member.index());
    writer.writeVarint(member.villageIndex()).writeVarint(member.generation());
    writer.writeBoolean(member.revoked()).writeString(enrolment.deviceId());
    writer.writeString(enrolment.name()).writeString(enrolment.village());
    keys.write(writer.writeBoolean(enrolment.publisher()));
    return writer.toByteArray();
  }
}
