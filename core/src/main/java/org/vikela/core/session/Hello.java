package org.vikela.core.session;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The only plaintext frame of a session. It claims an identity, which the next frame proves.
 *
 * @param entryVersion the version of the sender's own roster entry
 * @param rosterVersion the version up to which the sender has every entry
 * @param entry the sender's own entry, for a peer whose roster is older
 */
record Hello(
    int index, int entryVersion, int rosterVersion, byte[] nonce, @Nullable RosterEntry entry) {
  static final int NONCE_BYTES = 12;
  private static final int PROTOCOL_VERSION = 3;

  static Hello decode(byte[] frame) {
    ByteReader reader = new ByteReader(frame);
    int version = reader.readByte();
    if (version != PROTOCOL_VERSION) {
      throw new MalformedDataException("unsupported protocol version " + version);
    }
    return new Hello(
        reader.readBounded(Member.MAX_VERSION),
        reader.readBounded(Member.MAX_VERSION),
        reader.readBounded(Member.MAX_VERSION),
        reader.readRaw(NONCE_BYTES),
        reader.hasRemaining() ? RosterEntry.decode(reader.readBytes()) : null);
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter().writeByte(PROTOCOL_VERSION).writeVarint(index);
    writer.writeVarint(entryVersion).writeVarint(rosterVersion).writeRaw(nonce);
    return (entry == null ? writer : writer.writeBytes(entry.getEncoded())).toByteArray();
  }
}
