package org.vikela.core.message;

import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.wire.ByteWriter;

/**
 * Decides whether apps may read or change the notes and drafts of this handset, and read its files.
 * They may not once it knows that it is revoked, since a thief may hold it. The lock stores and
 * erases nothing.
 */
public final class NoteLock {
  public static final String ERROR_CODE = "notes_locked";

  private static final String PURPOSE = "vikela export of a revoked handset";

  private final Membership membership;

  NoteLock(Membership membership) {
    this.membership = membership;
  }

  /** Returns the programme's permit to export the notes of the handset with {@code incarnation}. */
  public static byte[] signPermit(PrivateKeys programKeys, String deviceId, long incarnation) {
    return programKeys.sign(PURPOSE, encodeHandset(deviceId, incarnation));
  }

  public boolean isLocked() {
    Member self = membership.getSelf();
    return membership.getStanding(self.index(), self.getFirstIncarnation()) == Standing.REVOKED;
  }

  /**
   * Fails with the code {@code notes_locked} if the notes are locked.
   *
   * @param permit this handset's {@link #signPermit}, which overrides the lock, or empty
   */
  public void requireAccess(byte[] permit) {
    if (isLocked() && !isPermitValid(permit)) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.FORBIDDEN,
          ERROR_CODE,
          permit.length == 0
              ? "this handset is revoked, so its notes are locked; 'vikela inbox --export FILE"
                  + " --program-key FILE' recovers them"
              : "this handset is revoked, and the permit is not signed by its programme's key");
    }
  }

  private boolean isPermitValid(byte[] permit) {
    Member self = membership.getSelf();
    byte[] handset = encodeHandset(self.enrolment().deviceId(), self.getFirstIncarnation());
    return membership.getRoster().getProgramKeys().verify(PURPOSE, handset, permit);
  }

  private static byte[] encodeHandset(String deviceId, long incarnation) {
    return new ByteWriter()
        .writeString(deviceId)
        .writeVarint(Member.getGenerationOf(incarnation))
        .toByteArray();
  }
}
