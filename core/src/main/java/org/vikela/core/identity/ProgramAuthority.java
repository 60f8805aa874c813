package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The holder of the programme key, who adds, replaces and revokes devices. */
public final class ProgramAuthority {
  private record Village(int index, String name) {}

  private final PrivateKeys programKeys;
  private final List<byte[]> entries = new ArrayList<>();
  private final Roster roster;

  /** By {@link Names#getComparisonKey}; the first spelling stands for all. */
  private final Map<String, String> deviceIds = new HashMap<>();

  private final Map<String, Village> villages = new HashMap<>();
  private @Nullable GroupKey groupKey;
  private int lastWithdrawalVersion;

  /** Starts an empty roster. */
  public ProgramAuthority(PrivateKeys programKeys) {
    this.programKeys = programKeys;
    roster = new Roster(new GrowingLog());
  }

  /** Continues {@code latest}, which must be the last roster signed with {@code programKeys}. */
  public ProgramAuthority(PrivateKeys programKeys, Roster latest) {
    this(programKeys);
    if (!Arrays.equals(
        latest.getProgramKeys().signingKey(), programKeys.getPublicKeys().signingKey())) {
      throw new IllegalArgumentException("the roster was signed with another programme key");
    }
    groupKey = latest.getLog().findGroupKey();
    for (int version = 1; version <= latest.getVersion(); version++) {
      appendEntry(latest.getLog().getEntry(version));
    }
  }

  /** Adds a device. Its village takes the spelling with which that village was first enrolled. */
  public Member enroll(Enrolment enrolment, PublicKeys keys) {
    String deviceId = enrolment.deviceId();
    String enrolledId = deviceIds.get(Names.getComparisonKey(deviceId));
    if (enrolledId != null) {
      throw new IllegalArgumentException(
          "device_id '"
              + deviceId
              + "' is already enrolled"
              + (enrolledId.equals(deviceId) ? "" : " as '" + enrolledId + "'"));
    }
    return signHandset(roster.getMembers().size(), 0, enrolment, keys);
  }

  /** Gives an enrolled or revoked address to a new handset; the old keys stop working. */
  public Member replace(Enrolment enrolment, PublicKeys keys) {
    Member previous = getMember(enrolment.deviceId());
    if (previous.generation() == Member.MAX_GENERATION) {
      throw new IllegalArgumentException(
          "device_id '"
              + enrolment.deviceId()
              + "' has reached the limit of "
              + Member.MAX_GENERATION
              + " replacements");
    }
    return signHandset(previous.index(), previous.generation() + 1, enrolment, keys);
  }

  public Member revoke(String deviceId) {
    Member member = getMember(deviceId);
    if (member.revoked()) {
      return member;
    }
    Member revocation =
        new Member(
            entries.size() + 1,
            member.index(),
            member.villageIndex(),
            member.generation(),
            true,
            member.enrolment());
    return signEntry(revocation, roster.getLog().getKeys(member.version()));
  }

  /** Returns an immutable copy of the roster. */
  public Roster getRoster() {
    return RosterFile.decode(encodeRoster());
  }

  /**
   * Returns the signed file that {@link RosterFile} reads. It has a new group key if a handset was
   * withdrawn since the last one.
   */
  public byte[] encodeRoster() {
    int generation = groupKey == null ? 0 : groupKey.getGeneration();
    if (lastWithdrawalVersion > (groupKey == null ? 0 : groupKey.getRosterVersion())
        && generation < GroupKey.MAX_GENERATION) {
      groupKey = GroupKey.sign(generation + 1, lastWithdrawalVersion, programKeys);
    }
    return RosterFile.encode(entries, groupKey, programKeys);
  }

  private Member getMember(String deviceId) {
    Member member = roster.findMember(deviceId);
    if (member == null) {
      String similarId = deviceIds.get(Names.getComparisonKey(deviceId));
      throw new IllegalArgumentException(
          "device_id '"
              + deviceId
              + "' is not enrolled"
              + (similarId == null ? "" : ", but '" + similarId + "' is"));
    }
    return member;
  }

  private Member signHandset(int index, int generation, Enrolment given, PublicKeys keys) {
    Names.requireLegible("device_id", given.deviceId());
    Names.requireLegible("name", given.name());
    Names.requireLegible("village", given.village());
    Village village =
        villages.getOrDefault(
            Names.getComparisonKey(given.village()),
            new Village(roster.getVillageCount(), given.village()));
    Enrolment enrolment =
        new Enrolment(given.deviceId(), given.name(), village.name(), given.publisher());
    return signEntry(
        new Member(entries.size() + 1, index, village.index(), generation, false, enrolment), keys);
  }

  private Member signEntry(Member member, PublicKeys keys) {
    if (member.version() > Member.MAX_VERSION) {
      throw new IllegalArgumentException(
          "the roster has reached the limit of " + Member.MAX_VERSION + " entries");
    }
    appendEntry(RosterEntry.sign(member, keys, programKeys));
    return member;
  }

  private void appendEntry(RosterEntry entry) {
    Member member = entry.getMember();
    Enrolment enrolment = member.enrolment();
    entries.add(entry.getEncoded());
    roster.addMember(member);
    roster.addToVillage(member);
    deviceIds.putIfAbsent(Names.getComparisonKey(enrolment.deviceId()), enrolment.deviceId());
    villages.putIfAbsent(
        Names.getComparisonKey(enrolment.village()),
        new Village(member.villageIndex(), enrolment.village()));
    if (member.revoked() || member.generation() > 0) {
      lastWithdrawalVersion = member.version();
    }
  }

  private final class GrowingLog implements RosterLog {
    @Override
    public PublicKeys getProgramKeys() {
      return programKeys.getPublicKeys();
    }

    @Override
    public @Nullable GroupKey findGroupKey() {
      return groupKey;
    }

    @Override
    public int getVersion() {
      return entries.size();
    }

    @Override
    public RosterEntry getEntry(int version) {
      return RosterEntry.decode(entries.get(version - 1));
    }
  }
}
