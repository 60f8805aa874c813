package org.vikela.core.identity;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Villages.Village;
import org.vikela.core.wire.FieldWriter;

/** Signs the entries of devices and facilities, and rotates the keys that a withdrawal exposes. */
final class MemberSigner {
  private final EntrySigner signer;
  private final Roster roster;
  private @Nullable LongSupplier wallClock;

  MemberSigner(EntrySigner signer) {
    this.signer = signer;
    roster = signer.getRoster();
  }

  void setWallClock(LongSupplier wallClock) {
    this.wallClock = wallClock;
  }

  /** The first entry at an index has no parents, and so the bytes that release 0.5.0 signs. */
  Member signEnrolment(int index, int villageIndex, Enrolment enrolment, PublicKeys keys) {
    Member member = signer.createMember(index, villageIndex, 0, false, enrolment, null);
    return appendEntry(member, keys, new FieldWriter());
  }

  /** Enrols the handset of {@code device}, whose index another id has too, at {@code index}. */
  void signMove(Member device, int index, PublicKeys keys) {
    Member member =
        signer.createMember(
            index, device.villageIndex(), device.generation(), false, device.enrolment(), null);
    appendEntry(
        member, keys, new FieldWriter().writeVarint(RosterEntry.FORMER_INDEX_TAG, device.index()));
  }

  /** Gives {@code previous}, a device or a facility, a new name, village, right or district. */
  Member signEdit(Member previous, Village village, Enrolment given) {
    Enrolment enrolment = given.withVillage(village.name());
    if (previous.isFacility()) {
      Member edited =
          new Member(
              previous.version(),
              previous.index(),
              village.index(),
              0,
              false,
              enrolment,
              previous.facility());
      FacilityDraft draft = new FacilityDraft(roster, edited);
      if (previous.revoked()) {
        draft.revokeFacility();
      }
      return signFacility(draft);
    }
    RosterEntry handset = findHandsetEntry(previous);
    Member member =
        signer.createMember(
            previous.index(),
            village.index(),
            previous.generation(),
            previous.revoked(),
            enrolment,
            null);
    FieldWriter fields = createFields(member.index(), handset.getHandsetVersion());
    if (previous.revoked()) {
      fields.writeFields(RosterEntry.HANDSETS_TAG, HandsetStatement.EMPTY.encode());
    }
    return appendEntry(member, handset.getKeys(), fields);
  }

  /** Signs the state of {@code member} again, which supersedes all entries at its index. */
  Member signState(Member member) {
    return signEdit(member, Village.of(member), member.enrolment());
  }

  /** As {@link #signState}, and states that a coordinator has chosen this enrolment. */
  Member signConfirmation(Member device) {
    if (device.isFacility()) {
      FacilityDraft draft = new FacilityDraft(roster, device);
      draft.confirmFacility();
      return signFacility(draft);
    }
    RosterEntry handset = findHandsetEntry(device);
    Member member =
        signer.createMember(
            device.index(),
            device.villageIndex(),
            device.generation(),
            false,
            device.enrolment(),
            null);
    FieldWriter fields = createFields(member.index(), handset.getHandsetVersion());
    return appendEntry(
        member, handset.getKeys(), fields.writeBoolean(RosterEntry.CONFIRMATION_TAG, true));
  }

  Member signReplacement(Member previous, int villageIndex, Enrolment enrolment, PublicKeys keys) {
    MemberHistory history = roster.getHistory(previous.index());
    int generation = previous.generation();
    for (RosterEntry entry : history.listCutEntries()) {
      generation = Math.max(generation, entry.getMember().generation());
    }
    if (generation == Member.MAX_GENERATION) {
      throw new IllegalArgumentException(
          String.format(
              "device_id '%s' has reached the limit of %s replacements",
              enrolment.deviceId(), Member.MAX_GENERATION));
    }
    Member member =
        signer.createMember(previous.index(), villageIndex, generation + 1, false, enrolment, null);
    return signWithdrawal(member, keys, member.version(), HandsetStatement.EMPTY, true, null);
  }

  /**
   * Returns the standing that a withdrawal by this key must exceed to be worth an entry. A replaced
   * handset that any key has retired counts as retired, so that no revocation includes it.
   */
  Standing getUnconditionalStanding(Member device, int generation) {
    MemberHistory history = roster.getHistory(device.index());
    Delegation delegation = signer.findDelegation();
    return generation < device.generation() && history.getStanding(generation) == Standing.RETIRED
        ? Standing.RETIRED
        : history.getUnconditionalStanding(generation, delegation == null ? 0 : delegation.id());
  }

  /** Repeats the state of {@code device} with {@code handsets}, unless that names none. */
  Member signHandsets(Member device, HandsetStatement handsets) {
    Member signed = signHandsets(device, handsets, null);
    revokeAtFormerIndexes(device, handsets.revokedGenerations());
    return signed;
  }

  /**
   * The notes that a handset sent before a move name its former index, which gives their standing.
   */
  private void revokeAtFormerIndexes(Member device, Set<Integer> generations) {
    for (Member former : new IdClaims(roster).listClaims(device.enrolment().deviceId())) {
      MemberHistory shared = roster.getHistory(former.index());
      for (MemberHistory claim : shared.splitClaims()) {
        int generation = claim.getMember().generation();
        RosterEntry move = roster.findMove(former.index(), claim.getKeyEntry().getKeys());
        if (move != null
            && move.getMember().index() == device.index()
            && generations.contains(generation)
            && claim.getStanding(generation) != Standing.REVOKED
            && signer.mayChange(shared.getMember())
            && signer.mayChange(claim.getMember())) {
          signHandsets(
              claim.getMember(),
              new HandsetStatement(new TreeSet<>(List.of(generation)), new TreeSet<>()));
        }
      }
    }
  }

  /** Revokes the handset of {@code voidEnrolment} until a later cut keeps that entry. */
  void signConditionalRevocation(RosterEntry voidEnrolment) {
    Member handset = voidEnrolment.getMember();
    signHandsets(
        roster.getHistory(handset.index()).getMember(),
        new HandsetStatement(new TreeSet<>(List.of(handset.generation())), new TreeSet<>()),
        voidEnrolment.getId());
  }

  private Member signHandsets(
      Member device, HandsetStatement handsets, @Nullable Long voidEnrolmentId) {
    if (handsets.equals(HandsetStatement.EMPTY)) {
      return device;
    }
    boolean endsCurrent =
        handsets.revokedGenerations().contains(device.generation())
            || handsets.retiredGenerations().contains(device.generation());
    Member member =
        signer.createMember(
            device.index(),
            device.villageIndex(),
            device.generation(),
            device.revoked() || endsCurrent,
            device.enrolment(),
            null);
    RosterEntry handset = findHandsetEntry(device);
    return signWithdrawal(
        member,
        handset.getKeys(),
        handset.getHandsetVersion(),
        handsets,
        endsCurrent && !device.revoked(),
        voidEnrolmentId);
  }

  Member signFacility(FacilityDraft draft) {
    RosterEntry entry = draft.signEntry(signer);
    if (entry == null) {
      throw new IllegalArgumentException(
          "this laptop lacks the key of facility '"
              + draft.getPrevious().enrolment().deviceId()
              + "'; it gets it with the next push from headquarters");
    }
    signer.appendEntry(entry);
    return entry.getMember();
  }

  /** Returns false if this laptop may not, or lacks the key. The facility then has a conflict. */
  boolean rotateKey(Member facility) {
    if (!signer.mayChange(facility)) {
      return false;
    }
    FacilityDraft draft = new FacilityDraft(roster, facility);
    draft.rotateKey();
    return signFacilityIfAble(draft);
  }

  /** Returns false if this laptop lacks the facility's key. */
  boolean signFacilityIfAble(FacilityDraft draft) {
    RosterEntry entry = draft.signEntry(signer);
    if (entry != null) {
      signer.appendEntry(entry);
    }
    return entry != null;
  }

  private Member signWithdrawal(
      Member member,
      PublicKeys keys,
      long handsetVersion,
      HandsetStatement handsets,
      boolean excludesKey,
      @Nullable Long voidEnrolmentId) {
    FieldWriter fields =
        createFields(member.index(), handsetVersion)
            .writeFields(RosterEntry.HANDSETS_TAG, handsets.encode())
            .writeOptionalLong(RosterEntry.VOID_ENROLMENT_TAG, voidEnrolmentId)
            .writeOptionalLong(
                RosterEntry.SIGNING_TIME_TAG, wallClock == null ? null : wallClock.getAsLong());
    appendEntry(member, keys, fields);
    if (excludesKey) {
      roster.listFacilities(member.index(), Facility::listAssignedIndexes).forEach(this::rotateKey);
    }
    return member;
  }

  /** Returns an entry with the keys of {@code device}, which may be any id of a shared index. */
  private RosterEntry findHandsetEntry(Member device) {
    MemberHistory history = roster.getHistory(device.index());
    String deviceId = device.enrolment().deviceId();
    List<RosterEntry> otherClaims = history.listOtherClaims();
    return Objects.requireNonNull(
        otherClaims.stream()
            .filter(entry -> entry.getMember().enrolment().deviceId().equals(deviceId))
            .max(RosterEntry.ORDER)
            .orElse(history.getKeyEntry()));
  }

  private FieldWriter createFields(int index, long handsetVersion) {
    return signer.createFields(index).writeNonZero(RosterEntry.HANDSET_VERSION_TAG, handsetVersion);
  }

  private Member appendEntry(Member member, PublicKeys keys, FieldWriter fields) {
    signer.appendEntry(RosterEntry.signWithFields(member, keys, fields, signer.getKeys()));
    return member;
  }
}
