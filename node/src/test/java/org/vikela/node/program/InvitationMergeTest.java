package org.vikela.node.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.core.testing.ExpectedToFail;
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
  @ExpectedToFail(message = "village of the new worker")
  void codeThatArrivesFromACopyFollowsAnEarlierRenaming() throws IOException {
    String symbols = EnrolmentCode.generateCode(new SecureRandom()).symbols();
    Invitation other =
        new Invitation(
            symbols, RUTH.withVillage("Kisian"), 0, false, List.of(), Long.MAX_VALUE, false);
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.renameVillage("Kisian", "Kisiani");
      new InvitationStore(directory.getPath())
          .mergeSet(InvitationSet.EMPTY.applyEdits(List.of(), List.of(other)), true);
    }

    enrollDevice(new EnrolmentCode(symbols, laptop.getAddress()));

    assertThat(readRoster().findMember("ruth").enrolment().village())
        .as("village of the new worker")
        .isEqualTo("Kisiani");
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
