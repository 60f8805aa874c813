package org.vikela.core.message.facility;

import java.util.Arrays;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A member's request that {@code colleague} sign for a note or attachment that the member has. It
 * is unsigned, as its issuer accepts a response only to a challenge that it has stored.
 *
 * <p>The encoding is 4 bytes of the SHA-256 of the rest, then the components. A response has the
 * complement of those 4 bytes, the components, the colleague's incarnation, and an Ed25519
 * signature of all that.
 *
 * @param receipt the note's first receipt, or an encoded {@link AttachmentReceipt}
 * @param incarnation that of {@code challenger}
 * @param nonce unpredictable, so that the response cannot precede the challenge
 */
public record PossessionChallenge(
    byte[] receipt,
    int sender,
    int facility,
    int challenger,
    long incarnation,
    long nonce,
    int colleague) {
  private static final String PURPOSE = "vikela possession response";

  /** Reads a challenge, or the part of a response that repeats it. */
  public static PossessionChallenge read(ByteReader reader) {
    reader.readInt();
    return new PossessionChallenge(
        reader.readRaw(ReceiptHash.RECEIPT_BYTES),
        reader.readBounded(Member.MAX_VERSION),
        reader.readBounded(Member.MAX_VERSION),
        reader.readBounded(Member.MAX_VERSION),
        reader.readVarint(),
        reader.readLong(),
        reader.readBounded(Member.MAX_VERSION));
  }

  public PossessionChallenge withColleague(int memberIndex) {
    return new PossessionChallenge(
        receipt, sender, facility, challenger, incarnation, nonce, memberIndex);
  }

  public byte[] encode() {
    return writeComponents(new ByteWriter().writeInt(~computeResponsePrefix())).toByteArray();
  }

  /** Returns the first 4 bytes of each response to this challenge. */
  public int computeResponsePrefix() {
    byte[] digest = Hashes.computeSha256(writeComponents(new ByteWriter()).toByteArray());
    return ~new ByteReader(digest).readInt();
  }

  /** Returns the response of this device, which is {@code colleague} in {@code ownIncarnation}. */
  public byte[] signResponse(Membership membership, long ownIncarnation) {
    ByteWriter response = writeClaim(ownIncarnation);
    return response
        .writeRaw(membership.getPrivateKeys().sign(PURPOSE, response.toByteArray()))
        .toByteArray();
  }

  /**
   * Returns whether {@code response} answers this challenge, and the present handset of {@code
   * signer} signed it in {@code minIncarnation} or a later one.
   */
  public boolean isAnsweredBy(
      byte[] response, Membership membership, Member signer, long minIncarnation) {
    ByteReader reader = new ByteReader(response);
    read(reader);
    if (!reader.hasRemaining()) {
      return false;
    }
    long signerIncarnation = reader.readVarint();
    byte[] claim = writeClaim(signerIncarnation).toByteArray();
    byte[] signature = reader.readRaw(PublicKeys.SIGNATURE_BYTES);
    return signerIncarnation >= minIncarnation
        && Arrays.equals(
            response, new ByteWriter().writeRaw(claim).writeRaw(signature).toByteArray())
        && membership.getKeys(signer).verify(PURPOSE, claim, signature);
  }

  private ByteWriter writeClaim(long signerIncarnation) {
    return writeComponents(new ByteWriter().writeInt(computeResponsePrefix()))
        .writeVarint(signerIncarnation);
  }

  private ByteWriter writeComponents(ByteWriter writer) {
    return writer
        .writeRaw(receipt)
        .writeVarint(sender)
        .writeVarint(facility)
        .writeVarint(challenger)
        .writeVarint(incarnation)
        .writeLong(nonce)
        .writeVarint(colleague);
  }
}
