package org.vikela.core.identity;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Villages.Village;

/**
 * A laptop's key, which adds, replaces and revokes devices and facilities. That is the programme's
 * key, or one that is delegated for a district. Any number of laptops can work apart.
 *
 * <p>An {@link Enrolment} without a district leaves that of a member as it is, and gives a new one
 * the laptop's.
 */
public final class ProgramAuthority {
  private final EntrySigner signer;
  private final Roster roster;
  private final MemberSigner members;
  private final IndexAllocator allocator;

  /** Null until needed. By {@link Names#getComparisonKey}; the first spelling stands for all. */
  private @Nullable Map<String, String> districts;

  private @Nullable Villages villages;

  /** Starts an empty roster, with {@link #useConsecutiveIndexes}. */
  public ProgramAuthority(PrivateKeys programKeys) {
    this(programKeys, RosterFile.decode(RosterFile.encodeEmpty(programKeys)));
    useConsecutiveIndexes();
  }

  /** Continues {@code known}, which must not change any more, and may lack any later entries. */
  public ProgramAuthority(PrivateKeys signerKeys, Roster known) {
    signer = new EntrySigner(signerKeys, known);
    roster = signer.getRoster();
    members = new MemberSigner(signer);
    allocator = new IndexAllocator(roster, signer.findDelegation());
  }

  /** Sets the source of the date, in Unix milliseconds, that a withdrawal states. */
  public ProgramAuthority setWallClock(LongSupplier wallClock) {
    members.setWallClock(wallClock);
    return this;
  }

  /**
   * Numbers new members and villages from 0, which is shortest in frames. This is safe only while
   * no other copy of the key can exist.
   */
  public ProgramAuthority useConsecutiveIndexes() {
    allocator.useConsecutiveIndexes();
    return this;
  }

  /** Continues the run of {@code index}, which this process has given to its latest device. */
  public void continueIndexesAfter(int index) {
    allocator.continueRun(index);
  }

  public RosterMerger getMerger() {
    return new RosterMerger(
        signer,
        members,
        allocator,
        () -> {
          districts = null;
          villages = null;
        });
  }

  public DelegationIssuer getDelegationIssuer() {
    return new DelegationIssuer(signer, members, allocator);
  }

  /** Returns whether {@code member} is in this laptop's district, or the key is the programme's. */
  public boolean mayChange(Member member) {
    return signer.mayChange(member);
  }

  /** Adds a device. Its village takes the spelling with which that village was first enrolled. */
  public Member enroll(Enrolment enrolment, PublicKeys keys) {
    requireUnusedId(enrolment.deviceId());
    return signEnrolment(enrolment, keys, getOwnDistrict());
  }

  /**
   * Sets the name, village, district and right to publish of a device, or all but the last of a
   * facility, and keeps its keys. Returns its state, and signs nothing if that does not change.
   */
  public Member editMember(Enrolment given) {
    return editMember(given, getMember(given.deviceId()).enrolment().district());
  }

  /** As {@link #editMember(Enrolment)}, with the district that an empty one stands for. */
  public Member editMember(Enrolment given, String defaultDistrict) {
    Member previous = getMember(given.deviceId());
    Village village = selectVillage(given);
    Enrolment enrolment = completeEnrolment(given, village, defaultDistrict);
    if (previous.revoked()) {
      throw new IllegalArgumentException("'" + enrolment.deviceId() + "' is revoked");
    } else if (enrolment.equals(previous.enrolment())) {
      return previous;
    } else if (previous.isFacility() && enrolment.publisher()) {
      throw new IllegalArgumentException(
          "facility '" + enrolment.deviceId() + "' cannot publish; its members can");
    }
    return recordNames(members.signEdit(previous, village, enrolment));
  }

  /**
   * Gives a village a {@code name} that none has. It keeps its index, and so its alerts and
   * assignments. Only revoked entries keep the former name.
   */
  public void renameVillage(int villageIndex, String name) {
    Names.requireLegible("village", name);
    if (getVillages().findVillage(name) != null) {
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
    getVillages().renameVillage(villageIndex, name);
    for (Member resident : residents) {
      members.signEdit(resident, new Village(villageIndex, name), resident.enrolment());
    }
  }

  /** Throws an {@link IllegalArgumentException} for an unknown {@code name}. */
  public int getVillageIndex(String name) {
    Village village = getVillages().findVillage(name);
    if (village == null) {
      throw new IllegalArgumentException("the roster has no village '" + name + "'");
    }
    return village.index();
  }

  public String getVillageName(int villageIndex) {
    return getVillages().getName(villageIndex);
  }

  /**
   * Adds a shared address, whose notes any of the devices {@code memberIds} receives. By default it
   * is in the district of the first.
   */
  public Member createFacility(Enrolment given, List<String> memberIds) {
    requireUnusedId(given.deviceId());
    Village village = selectVillage(given);
    String district =
        memberIds.isEmpty() || signer.findDelegation() != null
            ? getOwnDistrict()
            : getDevice(memberIds.get(0)).enrolment().district();
    Enrolment enrolment = completeEnrolment(given, village, district);
    int index = allocator.allocateFacilityIndex(enrolment);
    FacilityDraft draft =
        new FacilityDraft(roster, new Member(0, index, village.index(), 0, false, enrolment));
    memberIds.forEach(id -> draft.addMember(getDevice(id)));
    return recordNames(members.signFacility(draft));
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
    signer.requireProgramKey("add an alias");
    return changeFacility(facilityId, deviceIds, FacilityDraft::addAlias);
  }

  public Member removeFacilityAliases(String facilityId, List<String> deviceIds) {
    return changeFacility(facilityId, deviceIds, FacilityDraft::removeAlias);
  }

  public void setSettings(ProgramSettings settings) {
    if (!settings.equals(roster.getSettings())) {
      signer.signProgramEntry(settings, signer.createFields(RosterEntry.SETTINGS_INDEX));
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
        signer.signProgramEntry(RosterEntry.CUT_PART_TAG, part.encode());
      }
    }
  }

  /** Returns the state of a device or facility. */
  public @Nullable Member findMember(String id) {
    return roster.findMember(id);
  }

  public @Nullable Member findMember(int index) {
    return roster.findMember(index);
  }

  /** Returns each enrolment of {@code id} that is in force: several only in a conflict. */
  public List<Member> listEnrolments(String id) {
    List<Member> claims = new IdClaims(roster).listNumberedClaims(id);
    claims.removeIf(Member::revoked);
    return claims;
  }

  public List<RosterConflict> listConflicts() {
    return roster.listConflicts();
  }

  /** Returns a view of every device and facility, in order of enrolment. */
  public List<Member> listMembers() {
    return roster.getMembers();
  }

  /** Throws an {@link IllegalArgumentException} if any spelling of {@code deviceId} is enrolled. */
  public void requireUnusedId(String deviceId) {
    String enrolledId = new IdClaims(roster).findSpelling(deviceId);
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
   * its facilities, whose keys rotate. After {@link RosterConflict.Kind#SHARED_INDEX}, it gets a
   * new index instead, in no facility.
   */
  public Member replace(Enrolment given, PublicKeys keys) {
    new IdClaims(roster).selectClaim(given.deviceId(), claim -> true);
    String nameKey = Names.getComparisonKey(given.name());
    Member previous =
        listEnrolments(given.deviceId()).stream()
            .filter(claim -> !claim.isFacility())
            .filter(claim -> Names.getComparisonKey(claim.enrolment().name()).equals(nameKey))
            .reduce((earlier, later) -> later)
            .orElse(getDevice(given.deviceId()));
    if (roster.getHistory(previous.index()).isSuspended()) {
      retireEnrolment(previous);
      return signEnrolment(given, keys, previous.enrolment().district());
    }
    Village village = selectVillage(given);
    Enrolment enrolment = completeEnrolment(given, village, previous.enrolment().district());
    retireOtherEnrolments(previous);
    return recordNames(members.signReplacement(previous, village.index(), enrolment, keys));
  }

  /**
   * Resolves the conflicts of an id in favour of {@code kept}, one of its {@link #listEnrolments}.
   * The others are retired, and it joins the facilities of those with its name and location.
   */
  public Member keepEnrolment(Member kept) {
    retireOtherEnrolments(kept);
    return members.signConfirmation(kept);
  }

  /**
   * Closes a facility. For a device, revokes its current handset and each replaced one that is not
   * retired, and rotates the keys of its facilities. This applies to every enrolment of that
   * worker.
   */
  public Member revoke(String deviceId) {
    Member member = getMember(deviceId);
    new IdClaims(roster).listDuplicates(member).forEach(this::revokeEnrolment);
    return revokeEnrolment(member);
  }

  /** As {@link #revoke}, for one of the {@link #listEnrolments}. */
  public Member revokeEnrolment(Member member) {
    if (!member.isFacility()) {
      SortedSet<Integer> generations = listReplacedGenerations(member, Standing.REPLACED);
      if (members.getUnconditionalStanding(member, member.generation()) != Standing.REVOKED
          || roster.getHistory(member.index()).needsWithdrawal()) {
        generations.add(member.generation());
      }
      return members.signHandsets(member, new HandsetStatement(generations, new TreeSet<>()));
    } else if (member.revoked()) {
      return member;
    }
    FacilityDraft draft = new FacilityDraft(roster, member);
    draft.revokeFacility();
    return members.signFacility(draft);
  }

  /** Revokes every replaced handset of a device, and leaves its current one as it is. */
  public Member revokeReplacedHandsets(String deviceId) {
    Member member = getDevice(deviceId);
    SortedSet<Integer> generations = listReplacedGenerations(member, Standing.REPLACED);
    generations.addAll(listReplacedGenerations(member, Standing.RETIRED));
    return members.signHandsets(member, new HandsetStatement(generations, new TreeSet<>()));
  }

  /** As {@link #revoke}, but for a current handset that was returned. A revocation stays. */
  public Member retire(String deviceId) {
    Member device = getDevice(deviceId);
    new IdClaims(roster).listDuplicates(device).forEach(this::retireEnrolment);
    return retireEnrolment(device);
  }

  /** As {@link #retire}, for one of the {@link #listEnrolments}. */
  public Member retireEnrolment(Member member) {
    if (member.isFacility()) {
      return revokeEnrolment(member);
    }
    SortedSet<Integer> generations = new TreeSet<>();
    if (members.getUnconditionalStanding(member, member.generation()) == Standing.ENROLLED
        || roster.getHistory(member.index()).needsWithdrawal()) {
      generations.add(member.generation());
    }
    return members.signHandsets(member, new HandsetStatement(new TreeSet<>(), generations));
  }

  /** Retires the replaced handsets of a device that are not revoked. */
  public Member retireReplacedHandsets(String deviceId) {
    Member member = getDevice(deviceId);
    return members.signHandsets(
        member,
        new HandsetStatement(new TreeSet<>(), listReplacedGenerations(member, Standing.REPLACED)));
  }

  private SortedSet<Integer> listReplacedGenerations(Member device, Standing standing) {
    return IntStream.range(0, device.generation())
        .filter(generation -> members.getUnconditionalStanding(device, generation) == standing)
        .boxed()
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void retireOtherEnrolments(Member kept) {
    List<Member> others = listEnrolments(kept.enrolment().deviceId());
    others.removeIf(other -> other.index() == kept.index());
    for (Member other : others) {
      boolean isSameWorker = IdClaims.hasSameOwner(other, kept);
      for (Member facility : roster.listFacilities(other.index())) {
        if (isSameWorker && kept.isActiveDevice() && mayChange(facility)) {
          FacilityDraft draft = new FacilityDraft(roster, facility);
          draft.removeMember(other);
          draft.addMember(kept);
          members.signFacility(draft);
        }
      }
      retireEnrolment(other);
    }
  }

  /** Returns the roster without a copy. It follows the entries that this signs. */
  public Roster getRosterView() {
    return roster;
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
    return signer.encodeFile();
  }

  /**
   * As {@link #findMember}, but throws an {@link IllegalArgumentException} for an unknown id, and
   * for one of several workers that this laptop may change.
   */
  public Member getMember(String deviceId) {
    Member member = new IdClaims(roster).selectClaim(deviceId, this::mayChange);
    if (member == null) {
      String similarId = new IdClaims(roster).findSpelling(deviceId);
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
    return draft.isChanged() ? members.signFacility(draft) : facility;
  }

  private Member signEnrolment(Enrolment given, PublicKeys keys, String defaultDistrict) {
    Village village = selectVillage(given);
    Enrolment enrolment = completeEnrolment(given, village, defaultDistrict);
    return recordNames(
        members.signEnrolment(
            allocator.allocateDeviceIndex(keys), village.index(), enrolment, keys));
  }

  private Village selectVillage(Enrolment given) {
    Names.requireLegible("device_id", given.deviceId());
    Names.requireLegible("name", given.name());
    Names.requireLegible("village", given.village());
    Village known = getVillages().findVillage(given.village());
    return known != null ? known : getVillages().createVillage(given.village(), allocator);
  }

  /** Returns the spelling with which the roster first had {@code district}. */
  public String spellDistrict(String district) {
    if (district.isEmpty()) {
      return district;
    }
    Names.requireLegible("district", district);
    if (districts == null) {
      districts = new HashMap<>();
      Map<String, String> known = districts;
      Stream.concat(
              roster.getDelegations().listDelegations().stream().map(Delegation::district),
              listMembers().stream().map(member -> member.enrolment().district()))
          .distinct()
          .forEach(name -> known.putIfAbsent(Names.getComparisonKey(name), name));
    }
    return districts.computeIfAbsent(Names.getComparisonKey(district), key -> district);
  }

  private Enrolment completeEnrolment(Enrolment given, Village village, String defaultDistrict) {
    return given
        .withVillage(village.name())
        .withDistrict(
            given.district().isEmpty() ? defaultDistrict : spellDistrict(given.district()));
  }

  private String getOwnDistrict() {
    Delegation delegation = signer.findDelegation();
    return delegation == null ? "" : delegation.district();
  }

  private Member recordNames(Member member) {
    getVillages().addVillage(Village.of(member));
    return member;
  }

  private Villages getVillages() {
    if (villages == null) {
      villages = Villages.read(roster);
    }
    return villages;
  }
}
