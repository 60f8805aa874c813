package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.vikela.core.Services;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class MemberEditTest {
  private final TestNetwork network = new TestNetwork(6);
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice worker = network.getDevice(0);
  private final TestDevice carrier = network.getDevice(1);
  private final TestDevice clinic = network.getDevice(3);

  @Test
  void movedWorkerLearnsOfItFromAPeerAndKeepsBothStreams() {
    long earlierId = TestApp.sendNote(worker, clinic, "before");
    TestApp.sendNote(clinic, worker, "reply");
    editWorker("village-1", true, clinic);

    network.getRadio().startContact(worker, clinic);
    network.runUntil(
        () -> TestApp.getState(worker, earlierId) == OutboxState.DELIVERED, 5 * Micros.MINUTE);
    TestApp.sendNote(worker, clinic, "after");
    network.runFor(5 * Micros.MINUTE);

    assertThat(TestApp.readTexts(clinic)).containsExactly("before", "after");
    assertThat(TestApp.readTexts(worker)).containsExactly("reply");
    worker.boot();
    Membership membership = worker.read(Services::membership);
    assertThat(membership.getSelf().enrolment().name()).isEqualTo("Edited");
    assertThat(membership.isOfOwnVillage(clinic.getIdentity().getMember())).isTrue();
    assertThat(membership.getRoster().getVillageSize(0)).isEqualTo(2);
    assertThat(membership.getRoster().getVillageSize(1)).isEqualTo(4);
  }

  @Test
  void formerPublishersTitleSurvivesRestartsAndReachesNewDevices() {
    FileId id = publishFile(1);
    editWorker("village-0", false, worker, carrier, clinic);
    worker.boot();
    assertThatThrownBy(() -> publishFile(2)).hasMessageContaining("right to publish");

    clinic.call(services -> services.files().requestFile(id, Micros.DAY));
    network.runSessions(worker, clinic);
    clinic.boot();
    FileInfo file = clinic.read(services -> services.files().findFile(id));
    assertThat(file.state()).isEqualTo(FileState.COMPLETE);

    editWorker("village-0", true, worker);
    assertThat(publishFile(2)).isNotEqualTo(id);
  }

  @Test
  void editOfAReplacementOrAFacilityRotatesNoKey() {
    authority.replaceHandset(worker);
    Member facility = authority.createFacility("ward", worker);
    int keyGeneration =
        authority.getAuthority().getRoster().getLog().findGroupKey().getGeneration();

    Member edited =
        authority.getAuthority().editMember(new Enrolment("ward", "Ward", "village-1", false));
    editWorker("village-1", true, worker);

    assertThat(edited.facility()).isEqualTo(facility.facility());
    Membership membership = worker.read(Services::membership);
    assertThat(membership.getGroupCipher().getGeneration()).isEqualTo(keyGeneration);
    assertThat(membership.listFacilityKeys(facility.index(), 0)).hasSize(1);
  }

  @Test
  void otherSpellingOfTheVillageSignsNothing() {
    Member member =
        authority
            .getAuthority()
            .editMember(new Enrolment("device-0", "Device 0", "VILLAGE-0", true));

    assertThat(member).isEqualTo(worker.getIdentity().getMember());
  }

  private void editWorker(String village, boolean publisher, TestDevice... informed) {
    authority
        .getAuthority()
        .editMember(new Enrolment(worker.getDeviceId(), "Edited", village, publisher));
    authority.pushRoster(informed);
  }

  private FileId publishFile(int sizeBytes) {
    return worker.call(
        services -> TestApp.publishFile(services, new byte[sizeBytes], PublishOptions.NO_EXPIRY));
  }
}
