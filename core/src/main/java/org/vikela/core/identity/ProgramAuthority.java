package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The holder of the programme key, who adds, replaces and revokes devices. */
public final class ProgramAuthority {
  private final PrivateKeys programKeys;
  private final MemberLog log = new MemberLog();
  private final List<RosterEntry> entries = new ArrayList<>();

  /** Starts an empty roster. */
  public ProgramAuthority(PrivateKeys programKeys) {
    this.programKeys = programKeys;
  }

  /** Continues {@code roster}, which must be the latest one signed with {@code programKeys}. */
  public ProgramAuthority(PrivateKeys programKeys, Roster roster) {
    this(programKeys);
    if (!Arrays.equals(
        roster.getProgramKeys().signingKey(), programKeys.getPublicKeys().signingKey())) {
      throw new IllegalArgumentException("the roster was signed with another programme key");
    }
    for (int version = 1; version <= roster.getVersion(); version++) {
      log.append(roster.getLoggedMember(version));
      entries.add(roster.getEntry(version));
    }
  }

  public Member enroll(Enrolment enrolment, PublicKeys keys) {
    return signEntry(log.enroll(enrolment), keys);
  }

  /** Gives an enrolled or revoked address to a new handset; the old keys stop working. */
  public Member replace(Enrolment enrolment, PublicKeys keys) {
    return signEntry(log.replace(enrolment), keys);
  }

  public Member revoke(String deviceId) {
    Member member = log.getMember(deviceId);
    return member.revoked()
        ? member
        : signEntry(log.revoke(member), entries.get(member.version() - 1).keys());
  }

  public Roster getRoster() {
    return Roster.fromEntries(programKeys.getPublicKeys(), new ArrayList<>(entries));
  }

  /** Returns the signed file that {@link RosterFile#decode} reads. */
  public byte[] encodeRoster() {
    return RosterFile.encode(entries, programKeys);
  }

  private Member signEntry(Member member, PublicKeys keys) {
    entries.add(RosterEntry.sign(member, keys, programKeys));
    return member;
  }
}
