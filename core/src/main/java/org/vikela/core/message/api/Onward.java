package org.vikela.core.message.api;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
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
 * @param version {@link Version#NONE} unless the kind is {@code REFERRAL}
 */
public record Onward(
    Kind kind,
    long referralId,
    int referralDestination,
    byte[] origin,
    byte[] grant,
    Version version) {
  private static final int KIND_TAG = 1;
  private static final int REFERRAL_ID_TAG = 2;
  private static final int REFERRAL_DESTINATION_TAG = 3;
  private static final int ORIGIN_TAG = 4;
  private static final int GRANT_TAG = 5;
  private static final int VERSION_KEY_TAG = 6;
  private static final int EARLIER_KEY_TAG = 7;
  private static final int ROUND_TAG = 8;

  /**
   * The position of a copy among the copies of one referral that any member sends to one
   * destination (journal/onward-referrals.md).
   *
   * @param key identifies the referral's version on every member
   * @param earlierKeys those of the versions that it replaces
   */
  public record Version(long key, List<Long> earlierKeys, Round round) {
    public static final Version NONE = new Version(0, List.of(), new Round(0, false));
  }

  /**
   * @param number rises when a destination must discard what it was told, as after a rejection. A
   *     copy replaces those with a lower one, whatever their versions.
   * @param automatic whether the device sent the copy with no request
   */
  public record Round(long number, boolean automatic) {
    private static final long MAX_CODE = Integer.MAX_VALUE;

    public static Round decode(long code) {
      return new Round((code & MAX_CODE) / 2, (code & 1) == 1);
    }

    public long encode() {
      return 2 * number + (automatic ? 1 : 0);
    }
  }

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
    this(kind, referralId, referralDestination, origin, new byte[0], Version.NONE);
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
            fields.hasField(GRANT_TAG) ? fields.getBytes(GRANT_TAG) : new byte[0],
            fields.hasField(VERSION_KEY_TAG)
                ? new Version(
                    fields.getLong(VERSION_KEY_TAG),
                    fields.listLongs(EARLIER_KEY_TAG).stream()
                        .limit(NoteContent.MAX_CORRECTED_IDS)
                        .collect(Collectors.toList()),
                    Round.decode(fields.getVarint(ROUND_TAG, 0)))
                : Version.NONE);
  }

  public FieldWriter encode() {
    FieldWriter fields =
        new FieldWriter()
            .writeVarint(KIND_TAG, kind.code)
            .writeLong(REFERRAL_ID_TAG, referralId)
            .writeVarint(REFERRAL_DESTINATION_TAG, referralDestination)
            .writeBytes(ORIGIN_TAG, origin);
    if (!version.equals(Version.NONE)) {
      fields
          .writeLong(VERSION_KEY_TAG, version.key)
          .writeNonZero(ROUND_TAG, version.round.encode());
      version.earlierKeys.forEach(key -> fields.writeLong(EARLIER_KEY_TAG, key));
    }
    return grant.length == 0 ? fields : fields.writeBytes(GRANT_TAG, grant);
  }
}
