package org.vikela.core.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Arrays;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * One statement of a device to headquarters, relayed as its encoded bytes: the subject, epoch,
 * sequence, content and a MAC. Only the origin and headquarters have the MAC's key.
 *
 * @param subject the origin's roster index and the kind of content; a report supersedes the earlier
 *     ones with its subject
 * @param epoch random for each load of the origin's state, so that a restore reuses no sequence
 */
record Report(int subject, int epoch, long sequence, byte[] content, byte[] encoded) {
  /** The content is a {@link DeviceHealth}. */
  static final int HEALTH_KIND = 0;

  /** The content is {@link Holdings}. */
  static final int HOLDINGS_KIND = 1;

  /** The content is a {@code ReferralTally}. */
  static final int REFERRALS_KIND = 2;

  private static final int KIND_BITS = 2;
  private static final int EPOCH_BYTES = 3;
  private static final int MAC_BYTES = 8;
  private static final int MAX_BYTES = 4_096;

  static int toSubject(int originIndex, int kind) {
    return originIndex << KIND_BITS | kind;
  }

  static byte[] encodeKey(int subject) {
    return new ByteWriter(Integer.BYTES).writeInt(subject).toByteArray();
  }

  /** Returns the MAC key between this device and {@code other}. */
  static byte[] deriveKey(Membership membership, Member other) {
    return Hashes.computeHmac(
        membership.getPrivateKeys().getSharedSecret(membership.getKeys(other)),
        "vikela fleet report".getBytes(UTF_8));
  }

  /** Creates a report with the low bytes of {@code epoch}. */
  static Report seal(int subject, long epoch, long sequence, byte[] content, byte[] key) {
    ByteWriter writer = new ByteWriter().writeVarint(subject);
    writer.writeFixed(epoch % (1L << (Byte.SIZE * EPOCH_BYTES)), EPOCH_BYTES);
    writer.writeVarint(sequence).writeRaw(content);
    return decode(writer.writeRaw(computeMac(key, writer.toByteArray())).toByteArray());
  }

  static Report decode(byte[] encoded) {
    if (encoded.length < MAC_BYTES || encoded.length > MAX_BYTES) {
      throw new MalformedDataException(
          "a fleet report has " + MAC_BYTES + " to " + MAX_BYTES + " bytes, got " + encoded.length);
    }
    ByteReader reader = new ByteReader(encoded).readSlice(encoded.length - MAC_BYTES);
    return new Report(
        reader.readBounded(toSubject(Member.MAX_VERSION, 0) - 1),
        (int) reader.readFixed(EPOCH_BYTES),
        reader.readVarint(),
        reader.readRaw(reader.getRemainingBytes()),
        encoded);
  }

  int getOriginIndex() {
    return subject >> KIND_BITS;
  }

  boolean isAuthentic(byte[] key) {
    int macOffset = encoded.length - MAC_BYTES;
    return MessageDigest.isEqual(
        computeMac(key, Arrays.copyOf(encoded, macOffset)),
        Arrays.copyOfRange(encoded, macOffset, encoded.length));
  }

  private static byte[] computeMac(byte[] key, byte[] data) {
    return Arrays.copyOf(Hashes.computeHmac(key, data), MAC_BYTES);
  }
}
