package org.vikela.core.message.note;

import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;

/** Names the other end of a stored note. */
public final class Correspondents {
  private Correspondents() {}

  /** Returns the index that new notes get if they name the id of {@code index}. */
  public static int resolveAddressIndex(Membership membership, int index) {
    Member address =
        membership.findDestination(describeMember(membership, index).enrolment().deviceId());
    return address == null ? index : address.index();
  }

  /** Returns the roster's entry, or a placeholder while damage has removed it from the roster. */
  public static Member describeMember(Membership membership, int index) {
    Member member = membership.findMember(index);
    return member != null
        ? member
        : new Member(
            0,
            index,
            0,
            0,
            false,
            new Enrolment("unknown-" + index, "Unknown device", "unknown", false));
  }
}
