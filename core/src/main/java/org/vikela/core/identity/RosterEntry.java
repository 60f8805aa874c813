package org.vikela.core.identity;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A member and its keys, signed by the programme, so that it can travel on its own. It is stored
 * and relayed as the bytes that were signed, so tagged fields that a later release adds between the
 * keys and the signature survive.
 */
public final class RosterEntry {
  private static final String PURPOSE = "vikela roster entry";

  private final Member member;
  private final PublicKeys keys;
  private final byte[] encoded;

  private RosterEntry(Member member, PublicKeys keys, byte[] encoded) {
    this.member = member;
    this.keys = keys;
    this.encoded = encoded;
  }

  public static RosterEntry sign(Member member, PublicKeys keys, PrivateKeys programKeys) {
    Enrolment enrolment = member.enrolment();
    ByteWriter writer = new ByteWriter().writeVarint(member.version()).writeVarint(member.index());
    writer.writeVarint(member.villageIndex()).writeVarint(member.generation());
    writer.writeBoolean(member.revoked()).writeString(enrolment.deviceId());
    writer.writeString(enrolment.name()).writeString(enrolment.village());
    keys.write(writer.writeBoolean(enrolment.publisher()));
    return new RosterEntry(member, keys, programKeys.appendSignature(PURPOSE, writer));
  }

  /** Decodes an entry without verifying its signature. */
  public static RosterEntry decode(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    RosterEntry entry = new RosterEntry(readMember(reader), PublicKeys.read(reader), encoded);
    reader.skipBytes(PublicKeys.SIGNATURE_BYTES);
    return entry;
  }

  public Member getMember() {
    return member;
  }

  PublicKeys getKeys() {
    return keys;
  }

  /** Returns the signed bytes and their signature, which the caller must not modify. */
  public byte[] getEncoded() {
    return encoded;
  }

  boolean isSignedBy(PublicKeys programKeys) {
    return programKeys.verifyAppendedSignature(PURPOSE, encoded);
  }

  /** Reads the part of an entry that precedes its keys. */
  static Member readMember(ByteReader reader) {
    return new Member(
        reader.readBounded(Member.MAX_VERSION),
        reader.readBounded(Member.MAX_VERSION),
        reader.readBounded(Member.MAX_VERSION),
        reader.readBounded(Member.MAX_GENERATION),
        reader.readBoolean(),
        new Enrolment(
            reader.readString(), reader.readString(), reader.readString(), reader.readBoolean()));
  }
}
