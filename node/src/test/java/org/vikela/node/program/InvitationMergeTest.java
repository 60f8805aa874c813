package org.vikela.node.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.node.testing.TestEnrolment;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.enrol.EnrolmentClient;
import org.vikela.runtime.enrol.EnrolmentCode;
import org.vikela.runtime.enrol.Refusal;
import org.vikela.runtime.enrol.RefusedException;
import org.vikela.runtime.lan.SocketRouter;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.FileKeyStorage;

/** A code is redeemed after another laptop's changes to the roster have arrived. */
class InvitationMergeTest {
  private static final Enrolment RUTH = new Enrolment("ruth", "Ruth", "Butula", false);

  private interface CodeIssuer {
    void issueCodes() throws IOException;
  }

  @RegisterExtension final TestProgram program = new TestProgram();
  private TestEnrolment laptop;

  @BeforeEach
  void startServer() throws IOException {
    laptop = new TestEnrolment(program.getDirectory());
  }

  @AfterEach
  void stopServer() throws IOException {
    laptop.close();
  }

  @Test
  void codeForANewFacilityJoinsNoOtherWithItsId() throws IOException {
    EnrolmentCode code = inviteMember(RUTH, "dispensary");
    mergeChange(
        other -> Facilities.createFacility(other, "dispensary", null, null, List.of("amina")));
    assertThat(inviteMember(RUTH, "dispensary")).isEqualTo(code);

    assertRefused(code, Refusal.SERVER_FAILED);
    assertThat(laptop.events)
        .singleElement()
        .asString()
        .contains("new facility 'dispensary' in Butula");

    laptop.invitations.cancelInvitations(List.of("ruth"));
    enrollDevice(inviteMember(RUTH, "dispensary"));
    assertThat(listMemberIndexes("dispensary")).hasSize(2);
  }

  @Test
  void codeJoinsTheFacilityThatThisLaptopOrOneInItsVillageHasCreated() throws IOException {
    EnrolmentCode first = inviteMember(RUTH, "dispensary");
    EnrolmentCode second = inviteMember(new Enrolment("joy", "Joy", "Kisian", false), "post");
    program.changeRoster(
        own -> Facilities.createFacility(own, "dispensary", null, null, List.of("amina")));
    mergeChange(other -> Facilities.createFacility(other, "post", null, null, List.of("amina")));

    enrollDevice(first);
    enrollDevice(second);

    assertThat(listMemberIndexes("dispensary")).hasSize(2);
    assertThat(listMemberIndexes("post")).hasSize(2);
  }

  @Test
  void codeFollowsTheRenamingOfItsVillage() throws IOException {
    EnrolmentCode code = laptop.inviteDevice(RUTH.withVillage("kisian"));
    mergeChange(other -> other.renameVillage(other.getVillageIndex("Kisian"), "Kisiani"));

    enrollDevice(code);

    assertThat(readRoster().findMember("ruth").villageIndex())
        .isEqualTo(readRoster().findMember("amina").villageIndex());
  }

  @Test
  void codeThatArrivesFromACopyFollowsAnEarlierRenaming() throws IOException {
    List<EnrolmentCode> codes = new ArrayList<>();
    changeRosterBeforeCodesArrive(
        () -> codes.add(laptop.inviteDevice(RUTH.withVillage("Kisian"))),
        own -> own.renameVillage(own.getVillageIndex("Kisian"), "Kisiani"));

    enrollDevice(codes.get(0));

    assertThat(readRoster().findMember("ruth").enrolment().village()).isEqualTo("Kisiani");
  }

  @Test
  void codeForANewVillageKeepsANameThatARenamingHasFreed() throws IOException {
    mergeChange(other -> other.renameVillage(other.getVillageIndex("Kisian"), "Kisiani"));
    List<EnrolmentCode> codes = new ArrayList<>();
    changeRosterBeforeCodesArrive(
        () -> codes.add(laptop.inviteDevice(RUTH.withVillage("Kisian"))), own -> {});

    enrollDevice(codes.get(0));

    assertThat(readRoster().findMember("ruth").enrolment().village()).isEqualTo("Kisian");
  }

  @Test
  void replacementThatArrivesFromACopyKeepsAnEarlierEditAndItsOwn() throws IOException {
    List<EnrolmentCode> codes = new ArrayList<>();
    changeRosterBeforeCodesArrive(
        () -> codes.add(inviteReplacement(new Enrolment("clinic", "Nurse", "Maseno", true))),
        own -> own.editMember(new Enrolment("clinic", "Maseno Clinic", "Kisian", false, "Siaya")));

    enrollDevice(codes.get(0));

    assertThat(readRoster().findMember("clinic").enrolment())
        .isEqualTo(new Enrolment("clinic", "Nurse", "Kisian", false, "Siaya"));
  }

  @ParameterizedTest
  @CsvSource({
    "Kisian,false,false,false",
    "Kisian,false,true,false",
    "Kisian,true,false,false",
    "Kisian,false,false,true",
    "Butula,false,false,false",
    "Butula,true,false,false",
  })
  void codeJoinsOnlyItsOwnFacilityOfTwoWithOneId(
      String keptVillage, boolean isInvitedFirst, boolean arrivesLate, boolean isOfRelease060)
      throws IOException {
    ProgramAuthority other;
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      other = directory.loadAuthority();
    }
    Facilities.createFacility(other, "dispensary", null, "Kisian", List.of("amina"));
    Enrolment ruth = RUTH.withVillage("Kisian");
    if (isInvitedFirst) {
      inviteMember(ruth, "dispensary");
    }
    program.changeRoster(
        own -> Facilities.createFacility(own, "dispensary", null, "Butula", List.of("juma")));
    Consumer<ProgramAuthority> keep =
        own -> {
          own.getMerger().mergeRoster(other.getRoster().getLog());
          own.listEnrolments("dispensary").stream()
              .filter(facility -> facility.enrolment().village().equals(keptVillage))
              .forEach(own::keepEnrolment);
        };
    List<EnrolmentCode> codes = new ArrayList<>();
    if (arrivesLate) {
      changeRosterBeforeCodesArrive(() -> codes.add(inviteMember(ruth, "dispensary")), keep);
    } else {
      codes.add(inviteMember(ruth, "dispensary"));
      if (isOfRelease060) {
        InvitationStore store = new InvitationStore(program.getDirectory());
        store.saveSet(
            store
                .getSet()
                .updateRecords(record -> InvitationRecord.createRecord(record.invitation(), 0)));
      }
      program.changeRoster(keep);
    }

    if (keptVillage.equals("Kisian")) {
      assertRefused(codes.get(0), Refusal.SERVER_FAILED);
      assertThat(laptop.events).singleElement().asString().contains("in Kisian", "uninvite");
      assertThat(listMemberIndexes("dispensary")).hasSize(1);
      laptop.invitations.cancelInvitations(List.of("ruth"));
      codes.set(0, inviteMember(ruth, "dispensary"));
    }
    enrollDevice(codes.get(0));
    assertThat(listMemberIndexes("dispensary")).hasSize(2);
  }

  @Test
  void replacementGainsNoRightToPublish() throws IOException {
    EnrolmentCode code = inviteReplacement(readRoster().findMember("amina").enrolment());
    mergeChange(other -> other.editMember(new Enrolment("amina", "Amina", "Kisian", true)));

    enrollDevice(code);

    assertThat(readRoster().findMember("amina").enrolment().publisher()).isFalse();
  }

  @Test
  void codeForAClosedFacilityJoinsNoKeptOneWithItsId() throws IOException {
    ProgramAuthority other;
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      other = directory.loadAuthority();
    }
    Member kept = Facilities.createFacility(other, "dispensary", null, null, List.of("amina"));
    program.changeRoster(
        own -> Facilities.createFacility(own, "dispensary", null, "Butula", List.of("juma")));
    EnrolmentCode code = inviteMember(RUTH, "dispensary");
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.mergeRoster(merger -> merger.mergeRoster(other.getRoster().getLog()), line -> {});
    }

    program.changeRoster(own -> own.keepEnrolment(own.findMember(kept.index())));

    assertRefused(code, Refusal.SERVER_FAILED);
  }

  @Test
  void replacementKeepsALaterEditAndItsOwn() throws IOException {
    EnrolmentCode code = inviteReplacement(new Enrolment("clinic", "Nurse", "Maseno", true));
    mergeChange(
        other ->
            other.editMember(new Enrolment("clinic", "Maseno Clinic", "Kisian", false, "Siaya")));

    enrollDevice(code);

    assertThat(readRoster().findMember("clinic").enrolment())
        .isEqualTo(new Enrolment("clinic", "Nurse", "Kisian", false, "Siaya"));
  }

  @Test
  void revocationEndsTheCodesOfBothLaptops() throws IOException {
    Enrolment amina = readRoster().findMember("amina").enrolment();
    program.changeRoster(own -> own.revoke("amina"));
    EnrolmentCode code = inviteReplacement(amina);
    Invitation other =
        laptop
            .invitations
            .readInvitations()
            .get(0)
            .withSymbols(EnrolmentCode.generateCode(new SecureRandom()).symbols());
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      new InvitationStore(directory.getPath())
          .mergeSet(InvitationSet.EMPTY.applyEdits(List.of(), List.of(other)), true);

      directory.revokeDevices(List.of("amina"));
    }

    assertThat(laptop.invitations.listOpenInvitations()).isEmpty();
    assertThatThrownBy(() -> enrollDevice(code)).isInstanceOf(RefusedException.class);
  }

  /**
   * The codes of {@code issuer} are only on another copy of the programme during {@code change}.
   */
  private void changeRosterBeforeCodesArrive(CodeIssuer issuer, Consumer<ProgramAuthority> change)
      throws IOException {
    issuer.issueCodes();
    InvitationStore store = new InvitationStore(program.getDirectory());
    InvitationSet issued = store.getSet();
    store.saveSet(InvitationSet.EMPTY);
    program.changeRoster(change);
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.mergeInvitations(
          new InvitationStore(directory.getPath()), issued, true, line -> {});
    }
  }

  private void mergeChange(Consumer<ProgramAuthority> change) throws IOException {
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      ProgramAuthority other = directory.loadAuthority();
      change.accept(other);
      directory.mergeRoster(merger -> merger.mergeRoster(other.getRoster().getLog()), line -> {});
    }
  }

  private EnrolmentCode inviteMember(Enrolment enrolment, String facilityId) throws IOException {
    return issueCode(enrolment, Map.of(facilityId, List.of(enrolment.deviceId())), false);
  }

  private EnrolmentCode inviteReplacement(Enrolment enrolment) throws IOException {
    return issueCode(enrolment, Map.of(), true);
  }

  private EnrolmentCode issueCode(
      Enrolment enrolment, Map<String, List<String>> memberIdsByFacility, boolean replace)
      throws IOException {
    List<Invitation> issued =
        laptop.invitations.issueInvitations(
            List.of(enrolment), memberIdsByFacility, replace, Duration.ofDays(1));
    return new EnrolmentCode(issued.get(0).symbols(), laptop.getAddress());
  }

  private void assertRefused(EnrolmentCode code, Refusal expected) {
    assertThatThrownBy(() -> enrollDevice(code))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.getRefusal()).isEqualTo(expected));
  }

  private void enrollDevice(EnrolmentCode code) throws IOException {
    new EnrolmentClient(
            program.getDataDirectory("phone-" + code.symbols()),
            new FileKeyStorage(program.getKeyDirectory()),
            List.of(),
            SocketRouter.SYSTEM)
        .enrollDevice(code);
  }

  private List<Integer> listMemberIndexes(String facilityId) throws IOException {
    return readRoster().findMember(facilityId).facility().memberIndexes();
  }

  private Roster readRoster() throws IOException {
    return DataDirectory.readRoster(ProgramDirectory.getRosterFile(program.getDirectory()));
  }
}
