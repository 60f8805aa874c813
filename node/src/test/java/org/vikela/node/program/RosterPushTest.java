package org.vikela.node.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.node.testing.CapturedRelease;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class RosterPushTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pushOfAnotherRevocationToAWithdrawnNodeFails(boolean informedEarlier) throws IOException {
    TestNode clinic = program.startNode("clinic");
    Path rosterFile = ProgramDirectory.getRosterFile(program.getDirectory());
    List<String> events = new ArrayList<>();
    program.changeRoster(authority -> authority.revoke("clinic"));
    if (informedEarlier) {
      RosterPusher.uploadRoster(clinic.client(), rosterFile, events::add);
      assertThat(events).singleElement().asString().contains("push to another device");
    }
    program.changeRoster(authority -> authority.revoke("juma"));

    assertThatThrownBy(() -> RosterPusher.uploadRoster(clinic.client(), rosterFile, events::add))
        .hasMessageContaining("push to another device");
  }

  @Test
  void serverPushesAgainAfterItsNodeIsWiped() throws IOException {
    TestNode clinic = program.startNode("clinic");
    List<String> events = new ArrayList<>();
    RosterPusher pusher =
        new RosterPusher(program.getDirectory(), program.getDataDirectory("clinic"), events::add);
    program.changeRoster(authority -> authority.revoke("juma"));
    pusher.pollDevice();
    pusher.pollDevice();
    assertThat(events).singleElement().asString().startsWith("Pushed roster version 4");
    clinic.stopNode();
    clinic = program.startWipedNode("clinic");

    pusher.pollDevice();

    assertThat(clinic.client().getJson("/v1/roster").path("version").asInt()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0"})
  void firstPushAfterAnUpgradeSignsACutThatChangesNoTitle(String release) throws IOException {
    new CapturedRelease(release).extractProgram(program.getDirectory());
    program.deleteRosterCopy();
    TestNode clinic = program.startNode("clinic");
    List<String> expectedNames = clinic.client().getJson("/v1/files").findValuesAsText("name");
    List<String> events = new ArrayList<>();
    RosterExchange exchange =
        new RosterExchange(program.getDirectory(), clinic.client(), events::add);

    exchange.exchangeEntries();
    exchange.exchangeEntries();

    assertThat(events).singleElement().asString().contains("Signed a cut", "of editor's");
    assertThat(clinic.client().getJson("/v1/catalog/changes?publisher=editor").path("changes"))
        .isNotEmpty()
        .noneMatch(change -> change.path("suspended").asBoolean());
    assertThat(clinic.client().getJson("/v1/files").findValuesAsText("name"))
        .containsExactlyInAnyOrderElementsOf(expectedNames);
  }

  @Test
  void repeatedRevocationIsNoFork() throws IOException {
    TestNode clinic = program.startNode("clinic");
    Path rosterFile = ProgramDirectory.getRosterFile(program.getDirectory());
    byte[] backup = Files.readAllBytes(rosterFile);
    program.changeRoster(authority -> authority.setWallClock(() -> 1_000).revoke("juma"), clinic);
    program.rollBackRoster(backup);
    program.changeRoster(authority -> authority.revoke("juma"));

    program.changeRoster(authority -> authority.revoke("amina"), clinic);

    assertThat(clinic.client().getJson("/v1/roster").path("version").asInt()).isEqualTo(5);
  }

  @Test
  void revocationOfARefusedForkAppliesAndCanBeRepeated() throws IOException {
    TestNode clinic = program.startNode("clinic");
    Path rosterFile = ProgramDirectory.getRosterFile(program.getDirectory());
    byte[] backup = Files.readAllBytes(rosterFile);
    program.changeRoster(
        authority -> authority.editMember(new Enrolment("amina", "Amina", "Kisian", false)),
        clinic);
    byte[] followed = Files.readAllBytes(rosterFile);
    program.rollBackRoster(backup);
    program.changeRoster(authority -> authority.revoke("juma"));

    assertThatThrownBy(() -> program.changeRoster(authority -> authority.revoke("amina"), clinic))
        .hasMessageContaining("but the revocation of juma, because");

    assertThat(clinic.client().getJson("/v1/roster").path("devices"))
        .filteredOn(entry -> entry.path("revoked").asBoolean())
        .map(entry -> entry.path("device_id").asText())
        .containsExactly("juma");
    program.rollBackRoster(followed);
    program.changeRoster(authority -> authority.revoke("juma"), clinic);
    assertThat(clinic.client().getJson("/v1/roster").path("version").asInt()).isEqualTo(5);
  }

  @Test
  void forkedRevocationOfAReplacedHandsetIsNotReportedAsApplied() throws IOException {
    TestNode clinic = program.startNode("clinic");
    byte[] backup = Files.readAllBytes(ProgramDirectory.getRosterFile(program.getDirectory()));
    program.changeRoster(
        authority ->
            authority.replace(
                authority.getDevice("juma").enrolment(),
                new PrivateKeys(new byte[32]).getPublicKeys()),
        clinic);
    program.rollBackRoster(backup);

    assertThatThrownBy(() -> program.changeRoster(authority -> authority.revoke("juma"), clinic))
        .hasMessageContaining("the current handset of juma is still enrolled")
        .hasMessageNotContaining("the revocation of juma");
  }

  @Test
  void olderRosterIsAcceptedAndForkedOneIsRefused() throws IOException {
    TestNode clinic = program.startNode("clinic");
    Path rosterFile = ProgramDirectory.getRosterFile(program.getDirectory());
    byte[] backup = Files.readAllBytes(rosterFile);
    program.changeRoster(
        authority -> authority.editMember(new Enrolment("amina", "Amina", "Kisian", false)),
        clinic);
    program.rollBackRoster(backup);
    program.changeRoster(authority -> {}, clinic);
    program.changeRoster(authority -> authority.revoke("juma"));

    assertThatThrownBy(() -> program.changeRoster(authority -> authority.revoke("amina"), clinic))
        .hasMessageContainingAll("version 4", "'juma'", "'amina'", "nothing was imported");

    assertThat(clinic.client().getJson("/v1/roster").path("version").asInt()).isEqualTo(4);
  }
}
