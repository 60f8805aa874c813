package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Services;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.message.api.InboxChanges;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.FieldWriter;

/** An enrolment team's laptop, whose key is delegated for the district Siaya. */
class DelegationTest {
  private final TestNetwork network = new TestNetwork(3);
  private final TestAuthority headquarters = new TestAuthority(network);
  private final TestDevice hospital = network.getDevice(0);
  private final TestDevice nurse = network.getDevice(1);
  private final TestDevice carrier = network.getDevice(2);
  private final PrivateKeys teamKeys = new PrivateKeys(Hashes.computeSha256(new byte[] {1}));
  private final TestAuthority team;

  DelegationTest() {
    ProgramAuthority authority = headquarters.getAuthority();
    authority.editMember(new Enrolment(nurse.getDeviceId(), "Nurse", "village-0", false, "Siaya"));
    headquarters.createFacility("ward", nurse);
    authority.getDelegationIssuer().grantDelegation("team", "Siaya", teamKeys.getPublicKeys());
    team =
        new TestAuthority(network, "team", new ProgramAuthority(teamKeys, authority.getRoster()));
  }

  @Test
  void workerOfTheTeamReachesAHospitalThatKnowsNeitherHerNorTheLaptop() {
    TestDevice amina = enrollDevice("amina");
    TestApp.sendNote(amina, hospital, "referral");

    network.runSessions(amina, hospital);
    TestApp.sendNote(hospital, amina, "result");
    network.runSessions(hospital, amina);

    assertThat(TestApp.readTexts(hospital)).containsExactly("referral");
    assertThat(TestApp.readTexts(amina)).containsExactly("result");
    assertThat(getRoster(hospital).findMember("amina").enrolment().district()).isEqualTo("Siaya");
  }

  @Test
  void replacementByTheTeamOpensTheFacilitysEarlierKeys() {
    Member ward = team.getAuthority().getFacility("ward");
    PrivateKeys keys = new PrivateKeys(new byte[32]);
    team.getAuthority()
        .replace(team.getAuthority().getDevice("device-1").enrolment(), keys.getPublicKeys());

    Roster roster = team.getAuthority().getRoster();

    assertThat(new FacilityKeyring(roster, keys, nurse.getIndex()).listKeys(ward.index(), 0))
        .hasSize(1);
    assertThat(roster.listConflicts()).isEmpty();
  }

  @Test
  void newKeyForALaptopIsNoLossOfAMember() {
    ProgramAuthority authority = headquarters.getAuthority();
    Member first = authority.getRoster().findMemberAt(authority.getFacility("ward").index(), 0);
    assertThat(authority.getFacility("ward").facility().keyGeneration()).isOne();
    assertThat(authority.getRoster().listLostMembers(first.index(), first.version())).isEmpty();

    headquarters.enrollReplacement(nurse);

    assertThat(authority.getRoster().listLostMembers(first.index(), first.version())).isNotEmpty();
  }

  @Test
  void laptopRefusesWhatReachesBeyondItsDistrict() {
    ProgramAuthority authority = team.getAuthority();
    Enrolment publisher = new Enrolment("editor", "Editor", "village-0", true);

    assertThatThrownBy(() -> authority.revoke("device-0"))
        .hasMessageContaining("only district 'Siaya'");
    assertThatThrownBy(() -> authority.enroll(publisher, teamKeys.getPublicKeys()))
        .hasMessageContaining("only the programme's key");
    assertThatThrownBy(() -> authority.setSettings(new ProgramSettings(60)))
        .hasMessageContaining("only the programme's key");
    assertThatThrownBy(() -> authority.addFacilityAliases("ward", List.of("device-0")))
        .hasMessageContaining("only the programme's key");
  }

  @Test
  void laptopCannotWithdrawAPublisherOfItsDistrict() {
    Enrolment editor = new Enrolment(carrier.getDeviceId(), "Editor", "village-0", true, "Siaya");
    Member publisher = headquarters.getAuthority().editMember(editor);
    PrivateKeys keys = new PrivateKeys(new byte[32]);
    headquarters
        .getAuthority()
        .getDelegationIssuer()
        .grantDelegation("second", "Siaya", keys.getPublicKeys());
    ProgramAuthority second = new ProgramAuthority(keys, headquarters.getAuthority().getRoster());
    headquarters.pushRoster(hospital);

    for (boolean statesRight : List.of(true, false)) {
      Enrolment stated = new Enrolment("device-2", "Editor", "village-0", statesRight, "Siaya");
      Member revocation =
          new Member(90, publisher.index(), 0, 0, true, stated, null, keys.getPublicKeys().getId());
      RosterEntry entry =
          RosterEntry.signWithFields(revocation, keys.getPublicKeys(), new FieldWriter(), keys);
      hospital.call(services -> services.membership().acceptEntry(entry));
    }

    assertThat(getRoster(hospital).findMember("device-2")).isEqualTo(publisher);
    assertThatThrownBy(() -> second.revoke("device-2")).hasMessageContaining("programme's key");
    assertThatThrownBy(() -> second.retire("device-2")).hasMessageContaining("programme's key");
  }

  @Test
  void revocationByTheTeamSurvivesAConcurrentRightToPublish() {
    Enrolment editor = new Enrolment(nurse.getDeviceId(), "Nurse", "village-0", true);
    headquarters.getAuthority().editMember(editor);
    headquarters.pushRoster(hospital);

    team.revokeDevice(nurse, hospital);

    assertThat(getRoster(hospital).findMember(nurse.getDeviceId()).revoked()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0,true", "0,false", "3,true", "3,false"})
  void changesByTheTeamSurviveAConcurrentMove(int earlierEditCount, boolean moveArrivesFirst) {
    Enrolment enrolled = team.getAuthority().getDevice(nurse.getDeviceId()).enrolment();
    for (int count = 0; count < earlierEditCount; count++) {
      headquarters
          .getAuthority()
          .editMember(new Enrolment("device-2", "N" + count, "village-0", false));
    }
    headquarters.getAuthority().editMember(enrolled.withDistrict("Busia"));
    if (moveArrivesFirst) {
      headquarters.pushRoster(hospital);
    }
    team.getAuthority().editMember(new Enrolment(nurse.getDeviceId(), "Amina", "village-0", false));
    team.pushRoster(hospital);
    headquarters.pushRoster(hospital);

    assertThat(getRoster(hospital).findMember(nurse.getDeviceId()).enrolment())
        .isEqualTo(new Enrolment(nurse.getDeviceId(), "Amina", "village-0", false, "Busia"));

    team.revokeDevice(nurse, hospital);
    headquarters.mergeWith(hospital);

    assertThat(getRoster(hospital).findMember(nurse.getDeviceId()).revoked()).isTrue();
    assertThat(headquarters.getAuthority().getFacility("ward").facility().memberIndexes())
        .isEmpty();
  }

  @Test
  void devicesIgnoreAChangeWhoseSignerKnewOfTheMove() {
    Member before = team.getAuthority().getDevice(nurse.getDeviceId());
    Member moved = headquarters.getAuthority().editMember(before.enrolment().withDistrict("Busia"));
    headquarters.pushRoster(hospital);
    long moveId = getRoster(hospital).getSignedEntry(moved).getId();
    long signer = teamKeys.getPublicKeys().getId();
    RosterEntry revocation =
        RosterEntry.signWithFields(
            new Member(90, before.index(), 0, 0, true, before.enrolment(), null, signer),
            getRoster(hospital).getKeys(moved),
            new FieldWriter().writeBytes(RosterEntry.PARENTS_TAG, EntryIds.encode(List.of(moveId))),
            teamKeys);

    hospital.call(services -> services.membership().acceptEntry(revocation));

    assertThat(getRoster(hospital).findMember(nurse.getDeviceId())).isEqualTo(moved);
  }

  @Test
  void changeFeedListsANoteWhoseSendersNameBecomesVoid() {
    team.getAuthority().editMember(new Enrolment(nurse.getDeviceId(), "False", "village-0", false));
    team.pushRoster(nurse);
    TestApp.sendNote(nurse, hospital, "referral");
    network.runSessions(nurse, hospital);
    InboxChanges first = listChanges(InboxChanges.START_CURSOR);
    assertThat(first.entries().get(0).sender().enrolment().name()).isEqualTo("False");

    headquarters.getAuthority().getDelegationIssuer().revokeDelegation("team", entry -> false);
    headquarters.pushRoster(hospital);

    assertThat(listChanges(first.nextCursor()).entries())
        .map(entry -> entry.sender().enrolment().name())
        .containsExactly("Nurse");
  }

  @Test
  void devicesIgnoreWhatAModifiedLaptopSignsBeyondItsDistrict() {
    headquarters.pushRoster(hospital);
    Roster roster = getRoster(hospital);
    Delegation delegation = roster.getDelegations().listDelegations().get(0);
    Member target = roster.findMember(carrier.getIndex());
    Enrolment inDistrict = new Enrolment("device-2", "Other", "village-0", false, "Siaya");
    Enrolment publisher = new Enrolment("editor", "Editor", "village-0", true, "Siaya");
    long signer = delegation.id();

    for (Member member :
        List.of(
            new Member(90, target.index(), 0, 0, true, target.enrolment(), null, signer),
            new Member(90, target.index(), 0, 1, false, inDistrict, null, signer),
            new Member(90, delegation.firstIndex(), 0, 0, false, inDistrict, null, signer),
            new Member(90, delegation.firstIndex() + 1, 0, 0, false, publisher, null, signer),
            new Member(90, RosterEntry.SETTINGS_INDEX, 0, 0, false, inDistrict, null, signer))) {
      RosterEntry entry =
          RosterEntry.signWithFields(member, teamKeys.getPublicKeys(), new FieldWriter(), teamKeys);
      assertThat(hospital.<Boolean>call(services -> services.membership().acceptEntry(entry)))
          .isTrue();
    }

    assertThat(roster.findMember("device-2")).isEqualTo(target);
    assertThat(roster.findMember("editor")).isNull();
    assertThat(roster.getSettings()).isEqualTo(ProgramSettings.DEFAULT);
    TestApp.sendNote(hospital, carrier, "result");
    network.runSessions(hospital, carrier);
    assertThat(TestApp.readTexts(carrier)).containsExactly("result");
  }

  @Test
  void cutKeepsKnownWorkersAndVoidsAThiefsChanges() {
    TestDevice amina = enrollDevice("amina");
    network.runSessions(amina, carrier);
    headquarters.mergeWith(carrier);
    team.getAuthority().revoke("amina");
    TestDevice impostor = enrollDevice("impostor");
    TestApp.sendNote(impostor, hospital, "forged");
    network.runSessions(impostor, hospital);

    headquarters.getAuthority().getDelegationIssuer().revokeDelegation("team", entry -> true);
    headquarters.pushRoster(carrier);
    network.runSessions(carrier, hospital, impostor);
    TestApp.sendNote(amina, hospital, "referral");
    network.runSessions(amina, hospital);

    assertThat(new TestInbox(hospital).listKinds())
        .containsExactly(InboxEntry.Kind.QUARANTINED, InboxEntry.Kind.MESSAGE);
    assertThat(impostor.read(Services::membership).isWithdrawn()).isTrue();
    assertThat(getRoster(hospital).listConflicts())
        .containsExactly(new RosterConflict(RosterConflict.Kind.VOID_WITHDRAWAL, "amina"));
    team.mergeWith(hospital);
    assertThatThrownBy(() -> enrollDevice("other")).hasMessageContaining("is revoked");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void notesForAVoidKeyReachTheMembers(int rotationCount) {
    enrollDevice("spy");
    for (int rotation = 0; rotation < rotationCount; rotation++) {
      team.getAuthority().addFacilityMembers("ward", List.of("spy", nurse.getDeviceId()));
      team.getAuthority().removeFacilityMembers("ward", List.of(nurse.getDeviceId()));
    }
    team.pushRoster(carrier);
    TestAttachments.sendReferral(carrier, "ward");
    headquarters.getAuthority().getDelegationIssuer().revokeDelegation("team", entry -> true);
    headquarters.pushRoster(carrier);
    TestAttachments.sendReferral(carrier, "ward");

    headquarters.mergeWith(carrier);
    TestAttachments.sendReferral(carrier, "ward");
    network.runSessions(carrier, nurse, carrier);

    assertThat(TestApp.readTexts(nurse)).hasSize(3);
    assertThat(getRoster(nurse).listConflicts())
        .containsExactly(new RosterConflict(RosterConflict.Kind.VOID_REMOVAL, "ward"));
  }

  @Test
  void noteForAVoidReplacementIsReportedAndLaterOnesReachTheWorker() {
    TestApp.sendNote(carrier, nurse, "earlier");
    network.runSessions(carrier, nurse);
    Enrolment enrolment = team.getAuthority().getDevice(nurse.getDeviceId()).enrolment();
    PrivateKeys keys = new PrivateKeys(new byte[32]);
    team.getAuthority().replace(enrolment, keys.getPublicKeys());
    Identity identity = new Identity(team.getAuthority().getRoster(), nurse.getIndex(), keys);
    TestDevice thief = network.addDevice(identity, DeviceSettings.DEFAULT, 9);
    network.runSessions(thief, carrier);
    thief.restoreDisk(new MemoryStore());
    thief.boot();
    network.runSessions(thief, carrier);
    long waitingId = TestApp.sendNote(carrier, nurse, "for the thief's handset");

    headquarters.getAuthority().getDelegationIssuer().revokeDelegation("team", entry -> true);
    headquarters.pushRoster(nurse, carrier);
    TestApp.sendNote(carrier, nurse, "later");
    TestApp.sendNote(carrier, nurse, "last");
    network.runSessions(carrier, nurse);

    assertThat(TestApp.readTexts(nurse)).containsExactly("earlier", TestApp.GAP, "later", "last");
    assertThat(TestApp.getState(carrier, waitingId)).isEqualTo(OutboxState.UNDELIVERABLE);
  }

  @Test
  void cutOfSeveralEntriesAppliesOnlyWhenWhole() {
    IntStream.rangeClosed(0, DelegationCut.MAX_KEPT_COUNT)
        .forEach(
            number ->
                team.getAuthority()
                    .enroll(createEnrolment("w" + number), teamKeys.getPublicKeys()));
    Roster enrolled = team.getAuthority().getRoster();
    headquarters.getAuthority().getMerger().mergeRoster(enrolled.getLog());
    headquarters.getAuthority().getDelegationIssuer().revokeDelegation("team", entry -> true);
    List<RosterEntry> parts =
        headquarters
            .getAuthority()
            .getRoster()
            .getDelegations()
            .listCutEntries(teamKeys.getPublicKeys().getId());
    ProgramAuthority reader = new ProgramAuthority(network.getProgram().getProgramKeys(), enrolled);

    for (RosterEntry part : List.of(parts.get(1), parts.get(0))) {
      assertThat(reader.getRoster().getDelegations().getRevokedCount()).isZero();
      reader.getMerger().mergeEntries(List.of(part));
      assertThat(reader.listMembers()).noneMatch(Member::revoked);
    }
    assertThat(reader.getRoster().getDelegations().getRevokedCount()).isOne();
  }

  @Test
  void countersignedRosterHasOneEntryOfTheProgramForEachStateAndVersion() {
    enrollDevice("amina");
    team.getAuthority().editMember(createEnrolment("amina").withVillage("Kisian"));
    team.getAuthority().revoke(nurse.getDeviceId());
    ProgramAuthority authority = headquarters.getAuthority();
    authority.getMerger().mergeRoster(team.getAuthority().getRoster().getLog());

    assertThat(authority.getMerger().countersignEntries()).isEqualTo(3);

    assertThat(authority.getMerger().countersignEntries()).isZero();
    Roster roster = authority.getRoster();
    assertThat(roster.getMembers())
        .noneMatch(Member::isDelegated)
        .allMatch(member -> member.version() <= roster.getVersion());
    assertThat(roster.getStanding(nurse.getIndex(), 0)).isEqualTo(Standing.REVOKED);
    assertThat(roster.findMember("amina").enrolment().village()).isEqualTo("Kisian");
  }

  private TestDevice enrollDevice(String deviceId) {
    return team.enrollDevice(createEnrolment(deviceId), DeviceSettings.DEFAULT);
  }

  private InboxChanges listChanges(String cursor) {
    return hospital.call(services -> services.messages().getInbox().listChanges(cursor, 10));
  }

  private static Enrolment createEnrolment(String deviceId) {
    return new Enrolment(deviceId, deviceId, "village-0", false);
  }

  private static Roster getRoster(TestDevice device) {
    return device.read(Services::membership).getRoster();
  }
}
