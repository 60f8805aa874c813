package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.FieldWriter;

/**
 * The next entry of a facility, while a {@link ProgramAuthority} edits it. Its key goes to the
 * members' handsets and to the laptops of its district, which wrap it for later members.
 */
final class FacilityDraft {
  private final Roster roster;
  private final Member previous;
  private final Set<Integer> assignedIndexes;
  private final Set<Integer> aliasIndexes;
  private boolean rotated;
  private boolean revoked;
  private boolean confirmed;
  private boolean removesVoidMembers;

  /** Starts from {@code previous}, which has no {@link Member#facility} for a new facility. */
  FacilityDraft(Roster roster, Member previous) {
    this.roster = roster;
    this.previous = previous;
    assignedIndexes = getPreviousFacility().listAssignedIndexes();
    aliasIndexes = new TreeSet<>(getPreviousFacility().aliasIndexes());
  }

  Member getPrevious() {
    return previous;
  }

  /** States that a coordinator has accepted the facility as the laptops' entries merge it. */
  void confirmFacility() {
    confirmed = true;
  }

  void addMember(Member device) {
    if (device.revoked()) {
      throw createError(device, "is revoked, so it cannot join");
    }
    addIndex(assignedIndexes, device);
  }

  void removeMember(Member device) {
    if (!assignedIndexes.remove(device.index())) {
      throw createError(device, "is not a member of");
    }
    rotated = true;
  }

  /** As {@link #removeMember}, but no person has decided it, so a later cut can undo it. */
  void removeVoidMember(Member device) {
    removeMember(device);
    removesVoidMembers = true;
  }

  void moveMember(int formerIndex, Member device) {
    assignedIndexes.remove(formerIndex);
    assignedIndexes.add(device.index());
    rotateKey();
  }

  void addAlias(Member device) {
    for (Member other : roster.listFacilities(device.index(), Facility::aliasIndexes)) {
      if (other.index() != previous.index()) {
        throw createError(
            device,
            "is an alias of '" + other.enrolment().deviceId() + "', so it cannot be one of");
      }
    }
    addIndex(aliasIndexes, device);
  }

  void removeAlias(Member device) {
    if (!aliasIndexes.remove(device.index())) {
      throw createError(device, "is not an alias of");
    }
  }

  void rotateKey() {
    rotated = true;
  }

  void revokeFacility() {
    revoked = true;
    assignedIndexes.clear();
    aliasIndexes.clear();
  }

  /** Returns whether the draft differs from the state that it started from. */
  boolean isChanged() {
    return !createFacility(rotated).equals(previous.facility());
  }

  /**
   * Returns whether, before this draft's changes, the facility had one key, whose holders were
   * exactly those who should have it.
   */
  boolean isKeyCurrent() {
    MemberHistory history = roster.getHistory(previous.index());
    Facility expected = new FacilityDraft(roster, history.getMember()).createFacility(false);
    return listVoidKeyEntries().isEmpty()
        && history.getGraph().listHeads().stream()
            .allMatch(
                head ->
                    head.getKeys().getId() == history.getKeyEntry().getKeys().getId()
                        && MemberHistory.getFacility(head)
                            .memberIndexes()
                            .equals(expected.memberIndexes())
                        && hasRecipients(head, history.getMember().enrolment(), expected));
  }

  /** Returns null if {@code signer} lacks a key that the new one must replace. */
  @Nullable RosterEntry signEntry(EntrySigner signer) {
    List<FacilityKeys> previousKeys = recoverKeys(signer.getKeys());
    if (previousKeys == null) {
      return null;
    }
    boolean rotates =
        previous.facility() != null
            && (rotated || previousKeys.isEmpty() || !isKeyCurrent() || hasOtherDistrict());
    Facility facility = createFacility(rotates);
    Member member =
        signer.createMember(
            previous.index(), previous.villageIndex(), 0, revoked, previous.enrolment(), facility);
    List<PublicKeys> recipients = listRecipients(member.enrolment(), facility);
    FacilityKeys keys =
        previousKeys.isEmpty() || rotates
            ? FacilityKeys.createKeys(signer.getKeys(), member, recipients, previousKeys)
            : previousKeys.get(0);
    FieldWriter fields =
        signer
            .createFields(member.index())
            .writeBoolean(RosterEntry.CONFIRMATION_TAG, confirmed)
            .writeBoolean(RosterEntry.VOID_MEMBERS_TAG, removesVoidMembers);
    List<Long> voidIds =
        listVoidKeyEntries().stream().map(RosterEntry::getId).collect(Collectors.toList());
    if (!voidIds.isEmpty()) {
      fields.writeBytes(RosterEntry.VOID_KEYS_TAG, EntryIds.encode(voidIds));
    }
    return RosterEntry.signFacility(member, keys, recipients, fields, signer.getKeys());
  }

  /** Returns the void entries whose keys no valid one opens. Senders have sealed notes for them. */
  private List<RosterEntry> listVoidKeyEntries() {
    if (previous.facility() == null) {
      return new ArrayList<>();
    }
    MemberHistory history = roster.getHistory(previous.index());
    List<RosterEntry> entries = new ArrayList<>(history.listCutEntries());
    for (RosterEntry valid : history.getGraph().listEntries()) {
      entries.removeIf(
          entry ->
              !entry.getMember().isFacility()
                  || valid.listVoidKeyEntryIds().contains(entry.getId()));
    }
    entries.sort(RosterEntry.ORDER);
    return entries;
  }

  /** Senders take a lower generation for an earlier key, so a new one exceeds the void ones too. */
  private int getNextKeyGeneration() {
    int generation = getPreviousFacility().keyGeneration();
    for (RosterEntry entry : listVoidKeyEntries()) {
      int stated = MemberHistory.getFacility(entry).keyGeneration();
      generation = stated < Member.MAX_VERSION / 2 ? Math.max(generation, stated) : generation;
    }
    return generation + 1;
  }

  private boolean hasOtherDistrict() {
    String district = roster.getHistory(previous.index()).getMember().enrolment().district();
    return !district.equals(previous.enrolment().district());
  }

  /**
   * Returns the distinct keys of the entries in force and of void ones, that for new notes first.
   * The programme skips one that a laptop has withheld from it, and a laptop gets null.
   */
  private @Nullable List<FacilityKeys> recoverKeys(PrivateKeys signerKeys) {
    if (previous.facility() == null) {
      return List.of();
    }
    MemberHistory history = roster.getHistory(previous.index());
    List<RosterEntry> entries = new ArrayList<>(List.of(history.getKeyEntry()));
    entries.addAll(history.getGraph().listHeads());
    entries.addAll(listVoidKeyEntries());
    Set<Long> keyIds = new TreeSet<>();
    List<FacilityKeys> keys = new ArrayList<>();
    for (RosterEntry entry : entries) {
      if (keyIds.add(entry.getKeys().getId())) {
        FacilityKeys recovered = FacilityKeys.recoverKeys(signerKeys, entry);
        if (recovered != null) {
          keys.add(recovered);
        } else if (roster.getDelegations().findDelegation(signerKeys.getPublicKeys()) != null) {
          return null;
        }
      }
    }
    return keys;
  }

  private boolean hasRecipients(RosterEntry entry, Enrolment enrolment, Facility expected) {
    Long digest = FacilityKeys.findRecipientDigest(entry);
    List<PublicKeys> recipients = listRecipients(enrolment, expected);
    if (digest != null) {
      return digest == FacilityKeys.computeDigest(recipients);
    }
    return recipients.size() == expected.memberIndexes().size()
        && expected.memberIndexes().stream()
            .allMatch(index -> hadCurrentHandset(index, entry.getMember().version()));
  }

  private boolean hadCurrentHandset(int index, int version) {
    Member earlier = roster.findMemberAt(index, version);
    return earlier != null
        && earlier.generation() == Objects.requireNonNull(roster.findMember(index)).generation();
  }

  /** The programme can derive only its own keys, so it is a recipient whenever a laptop is. */
  private List<PublicKeys> listRecipients(Enrolment enrolment, Facility facility) {
    List<PublicKeys> recipients = new ArrayList<>();
    for (int index : facility.memberIndexes()) {
      recipients.add(roster.getKeys(Objects.requireNonNull(roster.findMember(index))));
    }
    Delegations delegations = roster.getDelegations();
    for (Delegation delegation : delegations.listDelegations()) {
      if (delegation.district().equals(enrolment.district())
          && !delegations.isRevoked(delegation.id())) {
        recipients.add(delegation.keys());
      }
    }
    if (recipients.size() > facility.memberIndexes().size()) {
      recipients.add(roster.getProgramKeys());
    }
    return recipients;
  }

  private Facility createFacility(boolean rotates) {
    Map<Boolean, List<Integer>> byActivity =
        assignedIndexes.stream().collect(Collectors.partitioningBy(this::isActive));
    return new Facility(
        rotates ? getNextKeyGeneration() : getPreviousFacility().keyGeneration(),
        Objects.requireNonNull(byActivity.get(true)),
        Objects.requireNonNull(byActivity.get(false)),
        new ArrayList<>(aliasIndexes));
  }

  private boolean isActive(int deviceIndex) {
    Member device = roster.findMember(deviceIndex);
    return device != null && device.isActiveDevice();
  }

  private Facility getPreviousFacility() {
    return previous.facility() == null
        ? new Facility(Collections.emptyList())
        : previous.facility();
  }

  private void addIndex(Set<Integer> indexes, Member device) {
    if (indexes.add(device.index()) && indexes.size() > Facility.MAX_MEMBERS) {
      throw createError(device, "exceeds the limit of " + Facility.MAX_MEMBERS + " devices in");
    }
  }

  private IllegalArgumentException createError(Member device, String relation) {
    return new IllegalArgumentException(
        String.format(
            "device_id '%s' %s facility '%s'",
            device.enrolment().deviceId(), relation, previous.enrolment().deviceId()));
  }
}
