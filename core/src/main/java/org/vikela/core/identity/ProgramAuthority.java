package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The holder of the programme key, who adds, replaces and revokes devices and facilities. */
public final class ProgramAuthority {
  private record Village(int index, String name) {}

  private final PrivateKeys programKeys;
  private final List<byte[]> entries = new ArrayList<>();
  private final Roster roster;

  /** By {@link Names#getComparisonKey}; the first spelling stands for all. */
  private final Map<String, String> deviceIds = new HashMap<>();

  private final Map<String, Village> villages = new HashMap<>();
  private final Map<Integer, String> villageNames = new HashMap<>();
  private @Nullable GroupKey groupKey;
  private @Nullable LongSupplier wallClock;
  private int lastWithdrawalVersion;
  private int withdrawalCount;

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

  /** Sets the source of the date, in Unix milliseconds, that a withdrawal states. */
  public ProgramAuthority setWallClock(LongSupplier wallClock) {
    this.wallClock = wallClock;
    return this;
  }

  /** Adds a device. Its village takes the spelling with which that village was first enrolled. */
  public Member enroll(Enrolment enrolment, PublicKeys keys) {
    requireUnusedId(enrolment.deviceId());
    return signEntry(createMember(roster.getMembers().size(), 0, enrolment, null), keys);
  }

  /**
   * Sets the name, village and right to publish of a device, or the first two of a facility, and
   * keeps its keys. Returns the entry in force, which is the previous one if nothing differs.
   */
  public Member editMember(Enrolment enrolment) {
    Member previous = getMember(enrolment.deviceId());
    Member edited =
        createMember(previous.index(), previous.generation(), enrolment, previous.facility());
    if (previous.revoked()) {
      throw new IllegalArgumentException("'" + enrolment.deviceId() + "' is revoked");
    } else if (edited.enrolment().equals(previous.enrolment())) {
      return previous;
    } else if (!previous.isFacility()) {
      return signEntry(edited, roster.getLog().getKeys(previous.version()));
    } else if (enrolment.publisher()) {
      throw new IllegalArgumentException(
          "facility '" + enrolment.deviceId() + "' cannot publish; its members can");
    }
    return signFacility(new FacilityDraft(roster, edited));
  }

  /**
   * Gives a village a {@code name} that none has. It keeps its index, and so its alerts and
   * assignments. Only revoked entries keep the former name.
   */
  public void renameVillage(int villageIndex, String name) {
    if (villages.containsKey(Names.getComparisonKey(name))) {
      throw new IllegalArgumentException("village '" + name + "' exists already");
    }
    List<Member> residents =
        listMembers().stream()
            .filter(member -> member.villageIndex() == villageIndex && !member.revoked())
            .collect(Collectors.toList());
    if (residents.isEmpty()) {
      throw new IllegalArgumentException(
          "village '"
              + getVillageName(villageIndex)
              + "' has no working device to carry a new name");
    }
    villages.put(Names.getComparisonKey(name), new Village(villageIndex, name));
    residents.forEach(member -> editMember(member.enrolment().withVillage(name)));
  }

  /** Throws an {@link IllegalArgumentException} for an unknown {@code name}. */
  public int getVillageIndex(String name) {
    Village village = villages.get(Names.getComparisonKey(name));
    if (village == null) {
      throw new IllegalArgumentException("the roster has no village '" + name + "'");
    }
    return village.index();
  }

  public String getVillageName(int villageIndex) {
    return Objects.requireNonNull(villageNames.get(villageIndex));
  }

  /** Adds a shared address, whose notes any of the devices {@code memberIds} receives. */
  public Member createFacility(Enrolment enrolment, List<String> memberIds) {
    requireUnusedId(enrolment.deviceId());
    FacilityDraft draft =
        new FacilityDraft(roster, createMember(roster.getMembers().size(), 0, enrolment, null));
    memberIds.forEach(id -> draft.addMember(getDevice(id)));
    return signFacility(draft);
  }

  /** Gives devices the facility's key, which also opens the notes that are on their way. */
  public Member addFacilityMembers(String facilityId, List<String> deviceIds) {
    return changeFacility(facilityId, deviceIds, FacilityDraft::addMember);
  }

  /** Removes members, and rotates the facility's key. */
  public Member removeFacilityMembers(String facilityId, List<String> deviceIds) {
    return changeFacility(facilityId, deviceIds, FacilityDraft::removeMember);
  }

  /** Makes new notes to {@code deviceIds} go to the facility, even after those are revoked. */
  public Member addFacilityAliases(String facilityId, List<String> deviceIds) {
    return changeFacility(facilityId, deviceIds, FacilityDraft::addAlias);
  }

  public Member removeFacilityAliases(String facilityId, List<String> deviceIds) {
    return changeFacility(facilityId, deviceIds, FacilityDraft::removeAlias);
  }

  public void setSettings(ProgramSettings settings) {
    if (!settings.equals(roster.getSettings())) {
      appendEntry(RosterEntry.signSettings(getNextVersion(), settings, programKeys));
    }
  }

  /** Returns a view that follows the entries that this signs. */
  public CatalogCuts getCuts() {
    return new CatalogCuts(roster);
  }

  /** Replaces the cut of a {@code handset} that has lost the right to publish. */
  public void signCut(Member handset, CatalogCut cut) {
    if (!cut.equals(getCuts().getCut(handset.index(), handset.generation()))) {
      for (CutPart part : CutPart.splitCut(handset, cut)) {
        appendEntry(
            RosterEntry.signCutPart(getNextVersion(), part, roster.getSettings(), programKeys));
      }
    }
  }

  /** Returns the latest entry of a device or facility. */
  public @Nullable Member findMember(String id) {
    return roster.findMember(id);
  }

  /** Returns a view of the latest entry of every device and facility, by index. */
  public List<Member> listMembers() {
    return roster.getMembers();
  }

  /** Throws an {@link IllegalArgumentException} if any spelling of {@code deviceId} is enrolled. */
  public void requireUnusedId(String deviceId) {
    String enrolledId = deviceIds.get(Names.getComparisonKey(deviceId));
    if (enrolledId != null) {
      throw new IllegalArgumentException(
          "device_id '"
              + deviceId
              + "' is already enrolled"
              + (enrolledId.equals(deviceId) ? "" : " as '" + enrolledId + "'"));
    }
  }

  /**
   * Gives an enrolled or revoked address to a new handset; the old keys stop working. It stays in
   * its facilities, whose keys rotate.
   */
  public Member replace(Enrolment enrolment, PublicKeys keys) {
    Member previous = getDevice(enrolment.deviceId());
    if (previous.generation() == Member.MAX_GENERATION) {
      throw new IllegalArgumentException(
          "device_id '"
              + enrolment.deviceId()
              + "' has reached the limit of "
              + Member.MAX_GENERATION
              + " replacements");
    }
    return signWithdrawal(
        createMember(previous.index(), previous.generation() + 1, enrolment, null),
        keys,
        HandsetStatement.EMPTY);
  }

  /**
   * Closes a facility. For a device, revokes its current handset and each replaced one that is not
   * retired, and rotates the keys of its facilities.
   */
  public Member revoke(String deviceId) {
    Member member = getMember(deviceId);
    if (!member.isFacility()) {
      SortedSet<Integer> generations = listReplacedGenerations(member, Standing.REPLACED);
      if (roster.getStanding(member.index(), member.generation()) != Standing.REVOKED) {
        generations.add(member.generation());
      }
      return signHandsets(member, new HandsetStatement(generations, new TreeSet<>()));
    } else if (member.revoked()) {
      return member;
    }
    FacilityDraft draft = new FacilityDraft(roster, member);
    draft.revokeFacility();
    return signFacility(draft);
  }

  /** Revokes every replaced handset of a device, and leaves its current one as it is. */
  public Member revokeReplacedHandsets(String deviceId) {
    Member member = getDevice(deviceId);
    SortedSet<Integer> generations = listReplacedGenerations(member, Standing.REPLACED);
    generations.addAll(listReplacedGenerations(member, Standing.RETIRED));
    return signHandsets(member, new HandsetStatement(generations, new TreeSet<>()));
  }

  /** As {@link #revoke}, but for a current handset that was returned. A revocation stays. */
  public Member retire(String deviceId) {
    Member member = getDevice(deviceId);
    SortedSet<Integer> generations = new TreeSet<>();
    if (!member.revoked()) {
      generations.add(member.generation());
    }
    return signHandsets(member, new HandsetStatement(new TreeSet<>(), generations));
  }

  /** Retires the replaced handsets of a device that are not revoked. */
  public Member retireReplacedHandsets(String deviceId) {
    Member member = getDevice(deviceId);
    return signHandsets(
        member,
        new HandsetStatement(new TreeSet<>(), listReplacedGenerations(member, Standing.REPLACED)));
  }

  private SortedSet<Integer> listReplacedGenerations(Member device, Standing standing) {
    return IntStream.range(0, device.generation())
        .filter(generation -> roster.getStanding(device.index(), generation) == standing)
        .boxed()
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Repeats the entry of {@code device} with {@code handsets}, unless that names none. */
  private Member signHandsets(Member device, HandsetStatement handsets) {
    if (handsets.equals(HandsetStatement.EMPTY)) {
      return device;
    }
    Member entry =
        new Member(
            getNextVersion(),
            device.index(),
            device.villageIndex(),
            device.generation(),
            device.revoked()
                || handsets.revokedGenerations().contains(device.generation())
                || handsets.retiredGenerations().contains(device.generation()),
            device.enrolment());
    return signWithdrawal(entry, roster.getLog().getKeys(device.version()), handsets);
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
    if (isGroupKeyOutdated()) {
      advanceGroupKey();
    }
    return RosterFile.encode(entries, groupKey, programKeys);
  }

  /** Appends {@code signedEntries}, which a restored roster has lost. */
  public void appendSignedEntries(List<RosterEntry> signedEntries) {
    for (RosterEntry entry : signedEntries) {
      int version = entries.size() + 1;
      if (entry.getMember().version() != version
          || !entry.isSignedBy(programKeys.getPublicKeys())) {
        throw new IllegalArgumentException(
            "the entry for version " + version + " has another version or an invalid signature");
      } else if (!isIndexConsistent(entry.getMember())) {
        throw new IllegalArgumentException(
            "the device's entry for version "
                + version
                + " is from another branch of the roster, so none of its entries was added");
      }
      appendEntry(entry);
    }
  }

  /** Returns whether {@code member} has the index of its id, or the next index for a new id. */
  private boolean isIndexConsistent(Member member) {
    Member previous = roster.findMember(member.enrolment().deviceId());
    return member.index() == RosterEntry.SETTINGS_INDEX
        || member.index() == (previous == null ? roster.getMembers().size() : previous.index());
  }

  private boolean isGroupKeyOutdated() {
    return lastWithdrawalVersion > (groupKey == null ? 0 : groupKey.getRosterVersion());
  }

  /**
   * The generation is the number of withdrawals. It thus exceeds that of every key that another
   * copy of the programme has signed for fewer of them.
   */
  private void advanceGroupKey() {
    int generation = groupKey == null ? 0 : groupKey.getGeneration();
    int nextGeneration =
        Math.min(Math.max(generation + 1, withdrawalCount), GroupKey.MAX_GENERATION);
    if (nextGeneration > generation) {
      groupKey = GroupKey.sign(nextGeneration, lastWithdrawalVersion, programKeys);
    }
  }

  /** As {@link #findMember}, but throws an {@link IllegalArgumentException} for an unknown id. */
  public Member getMember(String deviceId) {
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

  /** As {@link #getMember}, but also throws for a facility. */
  public Member getDevice(String deviceId) {
    Member member = getMember(deviceId);
    if (member.isFacility()) {
      throw new IllegalArgumentException("'" + deviceId + "' is a facility, not a device");
    }
    return member;
  }

  /** As {@link #getMember}, but also throws for a device and for a revoked facility. */
  public Member getFacility(String facilityId) {
    Member facility = getMember(facilityId);
    if (!facility.isFacility()) {
      throw new IllegalArgumentException("'" + facilityId + "' is a device, not a facility");
    } else if (facility.revoked()) {
      throw new IllegalArgumentException("facility '" + facilityId + "' is revoked");
    }
    return facility;
  }

  private Member changeFacility(
      String facilityId, List<String> ids, BiConsumer<FacilityDraft, Member> change) {
    Member facility = getFacility(facilityId);
    FacilityDraft draft = new FacilityDraft(roster, facility);
    ids.forEach(id -> change.accept(draft, getDevice(id)));
    return draft.createFacility().equals(facility.facility()) ? facility : signFacility(draft);
  }

  private Member signWithdrawal(Member device, PublicKeys keys, HandsetStatement handsets) {
    boolean excludesKey = excludesKey(device);
    Long wallMillis = wallClock == null ? null : wallClock.getAsLong();
    appendEntry(RosterEntry.signWithdrawal(device, keys, handsets, wallMillis, programKeys));
    if (!excludesKey) {
      return device;
    }
    for (Member facility : roster.listFacilities(device.index(), Facility::listAssignedIndexes)) {
      FacilityDraft draft = new FacilityDraft(roster, facility);
      draft.rotateKey();
      signFacility(draft);
    }
    return device;
  }

  private Member signFacility(FacilityDraft draft) {
    RosterEntry entry = draft.signEntry(getNextVersion(), programKeys);
    appendEntry(entry);
    return entry.getMember();
  }

  private Member createMember(
      int index, int generation, Enrolment given, @Nullable Facility facility) {
    Names.requireLegible("device_id", given.deviceId());
    Names.requireLegible("name", given.name());
    Names.requireLegible("village", given.village());
    Village village =
        villages.getOrDefault(
            Names.getComparisonKey(given.village()),
            new Village(roster.getVillageCount(), given.village()));
    Enrolment enrolment =
        new Enrolment(given.deviceId(), given.name(), village.name(), given.publisher());
    return new Member(
        getNextVersion(), index, village.index(), generation, false, enrolment, facility);
  }

  private Member signEntry(Member member, PublicKeys keys) {
    appendEntry(RosterEntry.sign(member, keys, programKeys));
    return member;
  }

  /** Returns whether the next {@code entry} ends or replaces its device's current handset. */
  private boolean excludesKey(Member entry) {
    Member previous = roster.findMember(entry.index());
    return previous != null
        && (entry.generation() > previous.generation() || (entry.revoked() && !previous.revoked()));
  }

  private int getNextVersion() {
    if (entries.size() >= Member.MAX_VERSION) {
      throw new IllegalArgumentException(
          "the roster has reached the limit of " + Member.MAX_VERSION + " entries");
    }
    return entries.size() + 1;
  }

  private void appendEntry(RosterEntry entry) {
    Member member = entry.getMember();
    Enrolment enrolment = member.enrolment();
    boolean excludesKey = excludesKey(member);
    entries.add(entry.getEncoded());
    roster.addMember(member);
    roster.addToVillage(member);
    if (member.index() == RosterEntry.SETTINGS_INDEX) {
      return;
    }
    deviceIds.putIfAbsent(Names.getComparisonKey(enrolment.deviceId()), enrolment.deviceId());
    String formerName = villageNames.put(member.villageIndex(), enrolment.village());
    if (formerName != null && !formerName.equals(enrolment.village())) {
      villages.remove(
          Names.getComparisonKey(formerName), new Village(member.villageIndex(), formerName));
    }
    villages.putIfAbsent(
        Names.getComparisonKey(enrolment.village()),
        new Village(member.villageIndex(), enrolment.village()));
    if (excludesKey) {
      lastWithdrawalVersion = member.version();
      withdrawalCount++;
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
