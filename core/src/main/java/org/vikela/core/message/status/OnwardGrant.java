package org.vikela.core.message.status;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.note.FacilityFields;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * A member's signed statement that she sends a facility's referral onward. The onward note carries
 * it, and its destination returns it to her colleagues, who so need not meet her.
 *
 * @param incarnation the first one of the signer's handset, so that a repeat has equal bytes
 * @param positions those of the referral's attachments that the onward note has
 */
public record OnwardGrant(
    long referralId,
    int destination,
    Onward.Round round,
    int signer,
    long incarnation,
    List<Long> positions,
    byte[] signature) {
  private static final String SIGNATURE_PURPOSE = "vikela onward grant";
  private static final int REFERRAL_ID_TAG = 1;
  private static final int DESTINATION_TAG = 2;
  private static final int SIGNER_TAG = 3;
  private static final int INCARNATION_TAG = 4;
  private static final int POSITION_TAG = 5;
  private static final int SIGNATURE_TAG = 6;
  private static final int ROUND_TAG = 7;

  /** Returns an encoded grant of this device. */
  public static byte[] signGrant(
      Membership membership,
      long referralId,
      int destination,
      Onward.Round round,
      List<Long> positions) {
    Member self = membership.getSelf();
    byte[] signed =
        new OnwardGrant(
                referralId,
                destination,
                round,
                self.index(),
                self.getFirstIncarnation(),
                positions,
                new byte[0])
            .encodeSignedFields();
    return new FieldWriter(new ByteWriter().writeRaw(signed))
        .writeBytes(SIGNATURE_TAG, membership.getPrivateKeys().sign(SIGNATURE_PURPOSE, signed))
        .toByteArray();
  }

  /** Returns an encoded grant with no signature, which only names the referral. */
  static byte[] encodeUnsigned(long referralId) {
    OnwardGrant grant =
        new OnwardGrant(referralId, 0, Onward.Round.decode(0), 0, 0, List.of(), new byte[0]);
    return new FieldWriter(new ByteWriter().writeRaw(grant.encodeSignedFields()))
        .writeBytes(SIGNATURE_TAG, grant.signature)
        .toByteArray();
  }

  /** Returns null if {@code encoded} is empty or malformed. */
  public static @Nullable OnwardGrant decode(byte[] encoded) {
    try {
      FieldReader fields = new FieldReader(encoded);
      return encoded.length == 0
          ? null
          : new OnwardGrant(
              fields.getLong(REFERRAL_ID_TAG),
              fields.getBounded(DESTINATION_TAG, Member.MAX_VERSION),
              Onward.Round.decode(fields.getVarint(ROUND_TAG, 0)),
              fields.getBounded(SIGNER_TAG, Member.MAX_VERSION),
              fields.getVarint(INCARNATION_TAG),
              fields.listLongs(POSITION_TAG),
              fields.getBytes(SIGNATURE_TAG));
    } catch (MalformedDataException e) {
      return null;
    }
  }

  /**
   * Returns whether a handset that could read the referral with {@code header} has signed this. It
   * may have been withdrawn since, as a lost one is.
   */
  boolean isValid(Membership membership, NoteHeader header) {
    Member handset = membership.findHandset(signer, incarnation);
    return handset != null
        && signature.length > 0
        && membership
            .getRoster()
            .hadFacilityKeySince(
                handset,
                header.stream().destination(),
                FacilityFields.readFrom(header).keyGeneration())
        && membership.verifyHandset(
            handset, keys -> keys.verify(SIGNATURE_PURPOSE, encodeSignedFields(), signature));
  }

  private byte[] encodeSignedFields() {
    FieldWriter fields =
        new FieldWriter()
            .writeLong(REFERRAL_ID_TAG, referralId)
            .writeVarint(DESTINATION_TAG, destination)
            .writeNonZero(ROUND_TAG, round.encode())
            .writeVarint(SIGNER_TAG, signer)
            .writeVarint(INCARNATION_TAG, incarnation);
    positions.forEach(position -> fields.writeLong(POSITION_TAG, position));
    return fields.toByteArray();
  }
}
