package org.vikela.core.identity;

import java.util.Arrays;

/** What enrolment puts on a handset: a roster, the handset's index in it, and its keys. */
public record Identity(Roster roster, int index, PrivateKeys keys) {
  /** Returns the handset's own entry, after checking that it names {@code keys}. */
  public Member getMember() {
    Member member = roster.findMember(index);
    if (member == null
        || !Arrays.equals(roster.getKeys(member).signingKey(), keys.getPublicKeys().signingKey())) {
      throw new IllegalArgumentException(
          "the roster has no entry for this device key at index "
              + index
              + "; the handset may have been replaced");
    }
    return member;
  }
}
