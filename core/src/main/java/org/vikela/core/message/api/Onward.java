package org.vikela.core.message.api;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Marks a note that passes a referral on, or that follows such a note. Release 0.5.0 skips this
 * field, and shows the note as a reply.
 *
 * @param referralId the referral in the inbox of the note's sender
 * @param referralDestination the roster index of the address at which that referral arrived
 * @param origin who first wrote the referral, encoded; empty unless the kind is {@code REFERRAL}
 * @param grant an encoded {@code OnwardGrant}; empty unless the note copies a facility's referral
 */
public record Onward(
    Kind kind, long referralId, int referralDestination, byte[] origin, byte[] grant) {
  private static final int KIND_TAG = 1;
  private static final int REFERRAL_ID_TAG = 2;
  private static final int REFERRAL_DESTINATION_TAG = 3;
  private static final int ORIGIN_TAG = 4;
  private static final int GRANT_TAG = 5;

  /** What the note is. The last three are warnings, each of which subsumes those before it. */
  public enum Kind {
    /** A copy of the referral. */
    REFERRAL(1),
    /** Attachments that had not arrived when the referral was sent onward. */
    ATTACHMENTS(2),
    /** A revoked handset has retracted or corrected the referral. */
    DISPUTED(10),
    CORRECTED(20),
    RETRACTED(30);

    private final int code;

    Kind(int code) {
      this.code = code;
    }

    /** Returns null for 0, and for the code of a later release. */
    public static @Nullable Kind findByCode(long code) {
      return Arrays.stream(values()).filter(kind -> kind.code == code).findAny().orElse(null);
    }

    /** Returns the number that is stored and sent. */
    public int getCode() {
      return code;
    }

    public boolean isWarning() {
      return code >= DISPUTED.code;
    }
  }

  public Onward(Kind kind, long referralId, int referralDestination, byte[] origin) {
    this(kind, referralId, referralDestination, origin, new byte[0]);
  }

  /** Returns null for a kind of a later release. */
  public static @Nullable Onward decode(FieldReader fields) {
    Kind kind = Kind.findByCode(fields.getVarint(KIND_TAG));
    return kind == null
        ? null
        : new Onward(
            kind,
            fields.getLong(REFERRAL_ID_TAG),
            fields.getBounded(REFERRAL_DESTINATION_TAG, Member.MAX_VERSION),
            fields.getBytes(ORIGIN_TAG),
            fields.hasField(GRANT_TAG) ? fields.getBytes(GRANT_TAG) : new byte[0]);
  }

  public FieldWriter encode() {
    FieldWriter fields =
        new FieldWriter()
            .writeVarint(KIND_TAG, kind.code)
            .writeLong(REFERRAL_ID_TAG, referralId)
            .writeVarint(REFERRAL_DESTINATION_TAG, referralDestination)
            .writeBytes(ORIGIN_TAG, origin);
    return grant.length == 0 ? fields : fields.writeBytes(GRANT_TAG, grant);
  }
}
