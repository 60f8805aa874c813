package org.vikela.node.program;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Names;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.identity.Standing;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.KeyFile;

/**
 * The changes that bring a programme's roster and invitations in line with a register. They are
 * planned on an unsaved roster, so a preview fails wherever applying it would.
 */
public final class RegisterSync {
  /** What happens to one id. */
  public enum Action {
    REVOKE,
    RETIRE,
    UNINVITE,
    EDIT,
    LEAVE,
    JOIN,
    ENROLL,
    INVITE,
    /** A difference that stays. */
    KEEP
  }

  /** One line of a preview. */
  public record Change(Action action, String id, String detail) {}

  /**
   * How a register is applied.
   *
   * @param createsDirectories whether a new device gets a data directory instead of an invitation
   * @param missingActions {@code REVOKE}, {@code RETIRE} or {@code KEEP}, by the id of a device
   *     that the register lacks. The first two also end its invitation. Any other device stays.
   * @param validity the lifetime of a new invitation
   */
  public record Options(
      boolean createsDirectories, Map<String, Action> missingActions, Duration validity) {}

  /** The detail of a village whose last working device moves away. */
  public static final String EMPTIED_VILLAGE =
      "this village has no device left, so its alerts and assignments reach nobody";

  private static final String MISSING = "not in the register";

  private final ProgramDirectory program;
  private final Register register;
  private final Options options;
  private final Map<String, List<Enrolment>> facilitiesByMember;
  private final Set<String> listedIds;
  private final InvitationEditor invitations;
  private final long expiryEpochSeconds;
  private final ProgramAuthority trial;
  private final Set<String> villageKeys;
  private final List<Consumer<ProgramAuthority>> rosterSteps = new ArrayList<>();
  private final List<Change> changes = new ArrayList<>();
  private final Set<String> directoryIds = new HashSet<>();
  private final List<Invitation> newInvitations = new ArrayList<>();
  private final List<Invitation> earlierInvitations = new ArrayList<>();
  private final List<Invitation> inheritedInvitations = new ArrayList<>();
  private final List<String> newIds = new ArrayList<>();

  /** The working devices and open invitations with no row and no {@link Options#missingActions}. */
  private final Set<String> undecidedIds = new TreeSet<>();

  /** The ids to revoke or retire that are neither a device's nor invited. */
  private final Set<String> unknownIds = new TreeSet<>();

  /**
   * Plans the changes, and writes nothing. {@code program} must stay open until they are applied.
   */
  public RegisterSync(
      ProgramDirectory program,
      Invitations storedInvitations,
      Register wholeRegister,
      Options options)
      throws IOException {
    ProgramDirectory.requireValidIds(wholeRegister.enrolments());
    this.program = program;
    trial = program.loadAuthority();
    register = wholeRegister.selectDistrict(trial);
    this.options = options;
    facilitiesByMember = register.indexFacilitiesByMember();
    listedIds = collectIds(wholeRegister.enrolments());
    invitations = new InvitationEditor(storedInvitations);
    expiryEpochSeconds =
        storedInvitations.clock().instant().plus(options.validity()).getEpochSecond();
    villageKeys =
        trial.listMembers().stream()
            .map(member -> member.enrolment().village())
            .distinct()
            .map(Names::getComparisonKey)
            .collect(Collectors.toCollection(HashSet::new));
    planMissingDevices();
    Set<Integer> emptiedVillages = collectOccupiedVillages();
    register.enrolments().forEach(this::planRow);
    planFacilities();
    validateNewDevices();
    emptiedVillages.removeAll(collectOccupiedVillages());
    emptiedVillages.forEach(
        index ->
            changes.add(new Change(Action.KEEP, trial.getVillageName(index), EMPTIED_VILLAGE)));
  }

  public List<Change> listChanges() {
    return changes.stream().sorted(Comparator.comparing(Change::action)).toList();
  }

  /**
   * Returns the decisions that a person must make before {@link #applyChanges}. A missing device
   * needs one beside a new id, or if the caller {@code withdrawsDevices}.
   */
  public List<String> listAmbiguities(boolean withdrawsDevices) throws IOException {
    List<String> messages = new ArrayList<>();
    if (!unknownIds.isEmpty()) {
      messages.add(
          "no device is enrolled or invited as %s; correct or omit that in --revoke-missing and --retire-missing"
              .formatted(String.join(",", unknownIds)));
    }
    if (!undecidedIds.isEmpty() && (withdrawsDevices || !newIds.isEmpty())) {
      messages.add(RegisterAmbiguities.describeMissingIds(undecidedIds, newIds));
    }
    RegisterAmbiguities ambiguities = new RegisterAmbiguities(program.readRoster(), trial);
    ambiguities.describeVillages().forEach(messages::add);
    ambiguities.describeFacilities().forEach(messages::add);
    return messages;
  }

  /**
   * Returns the open invitations of the register's devices after the changes, the new ones first.
   */
  public List<Invitation> listInvitations() {
    return Stream.concat(newInvitations.stream(), earlierInvitations.stream()).toList();
  }

  /** Returns the invitations that get a new code. */
  public List<Invitation> listNewInvitations() {
    return List.copyOf(newInvitations);
  }

  /**
   * Saves the invitations and then the roster, and returns the new data directories. After a crash
   * between the two, a new plan has the rest.
   */
  public List<ProgramDirectory.Handset> applyChanges() throws IOException {
    invitations.saveInvitations(program.readRoster());
    ProgramAuthority authority = program.loadAuthority();
    rosterSteps.forEach(step -> step.accept(authority));
    if (!directoryIds.isEmpty()) {
      Register added = selectAddedDevices();
      return program.enrollDevices(authority, added.enrolments(), added.memberIdsByFacility());
    } else if (!rosterSteps.isEmpty()) {
      program.saveRoster(authority, authority.encodeRoster());
    }
    return List.of();
  }

  private void planMissingDevices() {
    options
        .missingActions()
        .forEach(
            (id, action) -> {
              if (action != Action.KEEP && listedIds.contains(id)) {
                throw new IllegalArgumentException(
                    "'%s' has a row in the register; delete that, or use 'vikela program %s'"
                        .formatted(id, Json.formatEnum(action)));
              }
            });
    for (Member member : List.copyOf(trial.listMembers())) {
      String id = member.enrolment().deviceId();
      if (member.isActiveDevice()
          && !listedIds.contains(id)
          && trial.mayChange(member)
          && getMissingAction(id) == Action.KEEP) {
        undecidedIds.add(id);
        changes.add(new Change(Action.KEEP, id, MISSING));
      }
    }
    options.missingActions().forEach(this::planWithdrawal);
    for (Invitation invitation :
        invitations.listInvitations(
            trial, Set.of(Invitation.State.OPEN, Invitation.State.EXPIRED))) {
      String id = invitation.enrolment().deviceId();
      if (!listedIds.contains(id)) {
        unknownIds.remove(id);
        planMissingInvitation(id, invitation);
      }
    }
    unknownIds.removeIf(id -> trial.findMember(id) == null && invitations.wasUninvited(id));
    undecidedIds.removeAll(options.missingActions().keySet());
  }

  /** Signs what {@code program revoke} or {@code retire} would, also for a withdrawn device. */
  private void planWithdrawal(String id, Action action) {
    if (action == Action.KEEP) {
      return;
    }
    Member member = trial.findMember(id);
    if (member == null || member.isFacility()) {
      unknownIds.add(id);
      return;
    }
    int entryCount = trial.getRosterView().getLog().getEntryCount();
    Consumer<ProgramAuthority> step =
        action == Action.REVOKE
            ? authority -> authority.revoke(id)
            : authority -> authority.retire(id);
    step.accept(trial);
    if (trial.getRosterView().getLog().getEntryCount() > entryCount) {
      rosterSteps.add(step);
      changes.add(new Change(action, id, MISSING));
    } else {
      Standing standing = trial.getRosterView().getStanding(member.index(), member.generation());
      changes.add(new Change(Action.KEEP, id, "already " + Json.formatEnum(standing)));
    }
  }

  private void planMissingInvitation(String id, Invitation invitation) {
    if (invitations.findOpenInvitation(id, trial) != null) {
      undecidedIds.add(id);
    }
    if (getMissingAction(id) != Action.KEEP) {
      changes.add(new Change(Action.UNINVITE, id, MISSING));
      invitations.removeInvitation(id);
    } else if (invitation.generation() == 0) {
      changes.add(new Change(Action.KEEP, id, "invited, but " + MISSING));
    }
  }

  private Action getMissingAction(String id) {
    return options.missingActions().getOrDefault(id, Action.KEEP);
  }

  private Set<Integer> collectOccupiedVillages() {
    return trial.listMembers().stream()
        .filter(Member::isActiveDevice)
        .map(Member::villageIndex)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void planRow(Enrolment row) {
    String id = row.deviceId();
    Member member = trial.findMember(id);
    Invitation open = invitations.findOpenInvitation(id, trial);
    Invitation expired = invitations.findInvitation(id, trial, Invitation.State.EXPIRED);
    List<Enrolment> facilities = facilitiesByMember.getOrDefault(id, List.of());
    if (member == null && open == null && expired == null) {
      newIds.add(id);
    }
    if (open != null) {
      planInvitationEdit(open, editInvitation(open, member, row, facilities));
    }
    if (member != null && !member.revoked()) {
      Member edited = trial.editMember(row);
      if (!edited.equals(member)) {
        rosterSteps.add(authority -> authority.editMember(row));
        changes.add(
            new Change(Action.EDIT, id, describeEdit(member.enrolment(), edited.enrolment())));
      }
    } else if (expired != null && (member != null || !options.createsDirectories())) {
      planInvitation(row, member, editInvitation(expired, member, row, facilities).facilities());
    } else if (open == null && member != null) {
      changes.add(new Change(Action.KEEP, id, "in the register, but revoked or retired"));
    } else if (open == null && options.createsDirectories()) {
      directoryIds.add(id);
      if (expired != null) {
        inheritedInvitations.add(expired);
        facilities = editInvitation(expired, null, row, facilities).facilities();
      }
      changes.add(new Change(Action.ENROLL, id, describeDevice(row, facilities)));
    } else if (open == null) {
      planInvitation(row, null, facilities);
    }
  }

  private void planInvitation(Enrolment row, @Nullable Member revoked, List<Enrolment> facilities) {
    Invitation invitation =
        new Invitation(
            invitations.generateSymbols(),
            row,
            revoked == null ? 0 : revoked.generation() + 1,
            revoked != null,
            facilities,
            expiryEpochSeconds,
            false);
    invitations.putInvitation(invitation);
    newInvitations.add(invitation);
    changes.add(new Change(Action.INVITE, row.deviceId(), describeDevice(row, facilities)));
  }

  private Invitation editInvitation(
      Invitation open, @Nullable Member predecessor, Enrolment row, List<Enrolment> facilities) {
    if (predecessor != null && !predecessor.revoked()) {
      // A replacement inherits the memberships, and not a right that its invitation withheld.
      Enrolment present = predecessor.enrolment();
      Enrolment invited = open.enrolment();
      List<String> statedColumns =
          register.statedColumnsById().getOrDefault(row.deviceId(), List.of());
      boolean publisher =
          statedColumns.contains("publisher")
              ? row.publisher() && (invited.publisher() || !present.publisher())
              : invited.publisher();
      String name = (statedColumns.contains("name") ? row : invited).name();
      String village = (statedColumns.contains("village") ? row : invited).village();
      return open.withDetails(
              new Enrolment(row.deviceId(), name, village, publisher, row.district()),
              open.facilities())
          .retainFacilities(
              id -> !register.listsAllMemberships() || collectIds(facilities).contains(id));
    }
    boolean keepsFacilities =
        (facilities.isEmpty() && !register.listsAllMemberships())
            || collectIds(facilities).equals(collectIds(open.facilities()));
    return open.withDetails(row, keepsFacilities ? open.facilities() : facilities);
  }

  /** A printed code stays valid, unless its holder would gain the right to publish. */
  private void planInvitationEdit(Invitation open, Invitation edited) {
    boolean renewsCode = edited.enrolment().publisher() && !open.enrolment().publisher();
    Invitation saved = renewsCode ? edited.withSymbols(invitations.generateSymbols()) : edited;
    (renewsCode ? newInvitations : earlierInvitations).add(saved);
    if (!saved.equals(open)) {
      invitations.putInvitation(saved);
      changes.add(
          new Change(
              Action.EDIT,
              saved.enrolment().deviceId(),
              "its invitation becomes "
                  + describeDevice(saved.enrolment(), saved.facilities())
                  + (renewsCode ? "; a new code replaces the printed one" : "")));
    }
  }

  /** Members leave first, so that a full facility has room for those who join. */
  private void planFacilities() {
    List<Member> facilities =
        trial.listMembers().stream().filter(Member::isFacility).filter(trial::mayChange).toList();
    if (register.listsAllMemberships()) {
      facilities.forEach(this::planDepartures);
    }
    register.memberIdsByFacility().forEach(this::planArrivals);
    Set<String> joinedIds = selectAddedDevices().memberIdsByFacility().keySet();
    for (Member facility : facilities) {
      String id = facility.enrolment().deviceId();
      if (!facility.revoked()
          && listMemberIds(id).stream().noneMatch(this::isEnrolled)
          && !joinedIds.contains(id)) {
        changes.add(
            new Change(
                Action.KEEP,
                id,
                "this facility has no member, so its notes expire until one joins"));
      }
    }
  }

  private void planDepartures(Member facility) {
    String facilityId = facility.enrolment().deviceId();
    List<String> expectedIds = register.memberIdsByFacility().getOrDefault(facilityId, List.of());
    List<String> leavingIds =
        listMemberIds(facilityId).stream()
            .filter(id -> listedIds.contains(id) && !expectedIds.contains(id))
            .filter(id -> trial.mayChange(trial.getMember(id)))
            .toList();
    if (!leavingIds.isEmpty()) {
      addRosterStep(authority -> authority.removeFacilityMembers(facilityId, leavingIds));
      leavingIds.forEach(id -> changes.add(new Change(Action.LEAVE, id, "facility " + facilityId)));
    }
  }

  private void planArrivals(String facilityId, List<String> expectedIds) {
    List<String> memberIds = listMemberIds(facilityId);
    List<String> joiningIds =
        expectedIds.stream().filter(id -> isEnrolled(id) && !memberIds.contains(id)).toList();
    if (!joiningIds.isEmpty()) {
      String detail =
          (trial.findMember(facilityId) == null ? "new facility " : "facility ") + facilityId;
      addRosterStep(authority -> Facilities.joinFacility(authority, facilityId, null, joiningIds));
      joiningIds.forEach(id -> changes.add(new Change(Action.JOIN, id, detail)));
    }
  }

  private void validateNewDevices() {
    PublicKeys keys = new PrivateKeys(KeyFile.generateSeed()).getPublicKeys();
    Register added = selectAddedDevices();
    added.enrolments().forEach(enrolment -> trial.enroll(enrolment, keys));
    added
        .memberIdsByFacility()
        .forEach((id, memberIds) -> Facilities.joinFacility(trial, id, null, memberIds));
    invitations.validateInvitations(trial);
  }

  /** Returns the devices that get a data directory, with their expired invitations' facilities. */
  private Register selectAddedDevices() {
    return register.selectDevices(directoryIds::contains).inheritInvitations(inheritedInvitations);
  }

  private boolean isEnrolled(String id) {
    Member member = trial.findMember(id);
    return member != null && !member.revoked();
  }

  /** Includes revoked members, whose replacements would rejoin. */
  private List<String> listMemberIds(String facilityId) {
    return Facilities.listAssignedIndexes(trial.findMember(facilityId)).stream()
        .flatMap(index -> Stream.ofNullable(trial.findMember(index)))
        .map(member -> member.enrolment().deviceId())
        .toList();
  }

  private void addRosterStep(Consumer<ProgramAuthority> step) {
    step.accept(trial);
    rosterSteps.add(step);
  }

  private static Set<String> collectIds(List<Enrolment> enrolments) {
    return enrolments.stream().map(Enrolment::deviceId).collect(Collectors.toSet());
  }

  /** Marks a village that the roster lacks, because it may be a misspelling. */
  private String describeVillage(String village) {
    return "'"
        + village
        + "'"
        + (villageKeys.contains(Names.getComparisonKey(village)) ? "" : " (a new village)");
  }

  private String describeEdit(Enrolment before, Enrolment after) {
    List<String> parts = new ArrayList<>();
    if (!before.name().equals(after.name())) {
      parts.add("name '%s' to '%s'".formatted(before.name(), after.name()));
    }
    if (!before.village().equals(after.village())) {
      parts.add("village '%s' to %s".formatted(before.village(), describeVillage(after.village())));
    }
    if (!before.district().equals(after.district())) {
      parts.add("district '%s' to '%s'".formatted(before.district(), after.district()));
    }
    if (before.publisher() != after.publisher()) {
      parts.add(after.publisher() ? "may publish" : "may no longer publish");
    }
    return String.join("; ", parts);
  }

  private String describeDevice(Enrolment device, List<Enrolment> facilities) {
    return "'%s' in village %s".formatted(device.name(), describeVillage(device.village()))
        + (device.publisher() ? "; may publish" : "")
        + facilities.stream()
            .map(facility -> "; facility " + facility.deviceId())
            .collect(Collectors.joining());
  }
}
