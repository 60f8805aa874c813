package org.vikela.core.message.facility;

import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.note.GracePeriod;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A member's signed statement that it and another member have a note, or its tombstone. The
 * encoding is the first receipt or an {@link AttachmentReceipt}, the facility, the member and an
 * Ed25519 signature of those.
 *
 * <p>A <i>sole receipt</i> has another signature purpose. It states that the only member has a
 * note, whose first receipt may be from a disk that the facility has lost. A <i>completion
 * receipt</i> has a third purpose, and states that one member has had a whole attachment.
 */
public record SecondReceipt(byte[] receipt, int facility, int signer, byte[] signature) {
  /** A second receipt is issued, and awaited, for up to this long after its note's expiry. */
  public static final long GRACE_MICROS = GracePeriod.MAX_MICROS;

  private static final String PURPOSE = "vikela second receipt";
  private static final String SOLE_PURPOSE = "vikela sole receipt of incarnation ";
  private static final String COMPLETION_PURPOSE = "vikela completion receipt";

  /** Returns how long after its expiry the copies of a note with {@code lifetimeMicros} stay. */
  public static long computeGraceMicros(long lifetimeMicros) {
    return GracePeriod.computeMicros(lifetimeMicros);
  }

  public static SecondReceipt sign(Membership membership, int facility, byte[] receipt) {
    return signFor(PURPOSE, membership, facility, receipt);
  }

  /** The signature covers this device's {@code incarnation}, so a fence invalidates it. */
  public static SecondReceipt signAsSole(
      Membership membership, long incarnation, int facility, byte[] receipt) {
    return signFor(SOLE_PURPOSE + incarnation, membership, facility, receipt);
  }

  public static SecondReceipt signAsCompletion(
      Membership membership, int facility, AttachmentReceipt attachment) {
    return signFor(COMPLETION_PURPOSE, membership, facility, attachment.encode());
  }

  private static SecondReceipt signFor(
      String purpose, Membership membership, int facility, byte[] receipt) {
    int signer = membership.getSelf().index();
    byte[] claim = writeClaim(receipt, facility, signer).toByteArray();
    return new SecondReceipt(
        receipt, facility, signer, membership.getPrivateKeys().sign(purpose, claim));
  }

  /** Decodes a receipt without verifying its signature. */
  public static SecondReceipt decode(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    return new SecondReceipt(
        reader.readRaw(ReceiptHash.RECEIPT_BYTES),
        reader.readBounded(Member.MAX_VERSION),
        reader.readBounded(Member.MAX_VERSION),
        reader.readRaw(PublicKeys.SIGNATURE_BYTES));
  }

  public byte[] encode() {
    return writeClaim(receipt, facility, signer).writeRaw(signature).toByteArray();
  }

  /** Returns whether the present handset of a present member signed it. */
  public boolean isValid(Membership membership) {
    return isSignedFor(PURPOSE, membership);
  }

  /**
   * Returns whether it is a sole receipt of the facility's only present member, in {@code
   * signerIncarnation}.
   */
  public boolean isValidAsSole(Membership membership, long signerIncarnation) {
    return membership.listRecipients(facility).size() == 1
        && isSignedFor(SOLE_PURPOSE + signerIncarnation, membership);
  }

  /** Returns whether it is a completion receipt of a present member's present handset. */
  public boolean isValidAsCompletion(Membership membership) {
    return isSignedFor(COMPLETION_PURPOSE, membership);
  }

  private boolean isSignedFor(String purpose, Membership membership) {
    Member member = membership.findMember(signer);
    return member != null
        && membership.findFacility(facility) != null
        && membership.isRecipient(signer, facility)
        && membership
            .getKeys(member)
            .verify(purpose, writeClaim(receipt, facility, signer).toByteArray(), signature);
  }

  private static ByteWriter writeClaim(byte[] receipt, int facility, int signer) {
    return new ByteWriter().writeRaw(receipt).writeVarint(facility).writeVarint(signer);
  }
}
