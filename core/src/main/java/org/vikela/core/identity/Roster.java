package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A programme's log of enrolments. Immutable and thread-safe: a process shares one instance. */
public final class Roster {
  /** The keys and signature of each log entry, which a seeded programme computes on demand. */
  interface Credentials {
    PublicKeys getKeys(int version);

    byte[] getSignature(int version);
  }

  private final PublicKeys programKeys;
  private final List<Member> log;
  private final Credentials credentials;
  private final List<Member> members = new ArrayList<>();
  private final Map<String, Member> membersByDeviceId = new HashMap<>();
  private final int[] villagePositions;
  private final Map<Integer, Integer> villageSizes = new HashMap<>();

  Roster(PublicKeys programKeys, List<Member> log, Credentials credentials) {
    this.programKeys = programKeys;
    this.log = log;
    this.credentials = credentials;
    for (Member member : log) {
      if (member.index() == members.size()) {
        members.add(member);
      } else {
        members.set(member.index(), member);
      }

      membersByDeviceId.put(member.enrolment().deviceId(), member);
    }
    villagePositions = new int[members.size()];
    for (Member member : members) {
      villagePositions[member.index()] =
          villageSizes.merge(member.villageIndex(), 1, Integer::sum) - 1;
    }
  }

  static Roster fromEntries(PublicKeys programKeys, List<RosterEntry> entries) {
    List<Member> log = new ArrayList<>();
    entries.forEach(entry -> log.add(entry.member()));
    return new Roster(
        programKeys,
        log,
        new Credentials() {
          @Override
          public PublicKeys getKeys(int version) {
            return entries.get(version - 1).keys();
          }

          @Override
          public byte[] getSignature(int version) {
            return entries.get(version - 1).signature();
          }
        });
  }

  public PublicKeys getProgramKeys() {
    return programKeys;
  }

  /** Returns the number of entries in the log. */
  public int getVersion() {
    return log.size();
  }

  /** Returns the entry in force for each device, by index; revoked devices are included. */
  public List<Member> getMembers() {
    return Collections.unmodifiableList(members);
  }

  public @Nullable Member findMember(int index) {
    return index >= 0 && index < members.size() ? members.get(index) : null;
  }

  public @Nullable Member findMember(String deviceId) {
    return membersByDeviceId.get(deviceId);
  }

  public int getVillageCount() {
    return villageSizes.size();
  }

  public int getVillageSize(int villageIndex) {
    return villageSizes.getOrDefault(villageIndex, 0);
  }

  /** Returns the rank of {@code member} by index in its village, or -1 if it joined it later. */
  public int getVillagePosition(Member member) {
    Member known = findMember(member.index());
    return known != null && known.villageIndex() == member.villageIndex()
        ? villagePositions[member.index()]
        : -1;
  }

  Member getLoggedMember(int version) {
    return log.get(version - 1);
  }

  PublicKeys getKeys(int version) {
    return credentials.getKeys(version);
  }

  RosterEntry getEntry(int version) {
    return new RosterEntry(
        getLoggedMember(version), getKeys(version), credentials.getSignature(version));
  }
}
