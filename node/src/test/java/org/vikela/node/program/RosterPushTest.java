package org.vikela.node.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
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
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.identity.Roster;
import org.vikela.node.testing.CapturedRelease;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.api.common.RosterJson;
import org.vikela.runtime.store.DataDirectory;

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
    TestNode clinic = program.startNode("clinic");
    List<String> expectedNames = clinic.client().getJson("/v1/files").findValuesAsText("name");
    List<String> events = new ArrayList<>();
    RosterExchange exchange =
        new RosterExchange(program.getDirectory(), clinic.client(), events::add);

    exchange.exchangeEntries();
    exchange.exchangeEntries();

    // The captured node of 0.5.0 also has a second laptop's revocation.
    int cutOffset = release.equals("0.5.0") ? 1 : 0;
    assertThat(events.get(cutOffset)).contains("Signed a cut", "of editor's");
    assertThat(events.get(cutOffset + 1)).contains("If a thief made any");
    assertThat(events).filteredOn(event -> !event.startsWith("  publish")).hasSize(cutOffset + 2);
    assertThat(clinic.client().getJson("/v1/catalog/changes?publisher=editor").path("changes"))
        .isNotEmpty()
        .noneMatch(change -> change.path("suspended").asBoolean());
    assertThat(clinic.client().getJson("/v1/files").findValuesAsText("name"))
        .containsExactlyInAnyOrderElementsOf(expectedNames);
  }

  @Test
  void upgradeKeepsTheArrivalTimesFromWhichACutIsProposed() throws IOException {
    new CapturedRelease("0.5.0").extractProgram(program.getDirectory());

    JsonNode listing =
        program.startNode("imani").client().getJson("/v1/catalog/changes?publisher=clinic");

    assertThat(listing.path("changes"))
        .isNotEmpty()
        .allMatch(change -> change.path("min_age_ms").isNumber());
  }

  @Test
  void pushOfARestoredProgramMergesBothWaysAndReplacesTheGroupKey() throws IOException {
    TestNode clinic = program.startNode("clinic");
    byte[] backup = Files.readAllBytes(getRosterFile());
    program.changeRoster(
        authority -> {
          authority.revoke("juma");
          // More than one page of entries.
          for (int dayCount = 1; dayCount <= 120; dayCount++) {
            authority.setSettings(new ProgramSettings(dayCount * 86_400L));
          }
        },
        clinic);
    program.rollBackRoster(backup);
    program.changeRoster(authority -> authority.revoke("amina"));

    JsonNode result = pushRoster(clinic, new ArrayList<>());

    Roster merged = DataDirectory.readRoster(getRosterFile());
    assertThat(result.path("digest").asText()).isEqualTo(RosterJson.formatDigest(merged));
    assertThat(merged.getSettings().retentionSeconds()).isEqualTo(120 * 86_400L);
    assertThat(merged.getLog().findGroupKey().getGeneration()).isEqualTo(2);
    assertThat(clinic.client().getJson("/v1/roster").path("devices"))
        .filteredOn(entry -> entry.path("revoked").asBoolean())
        .map(entry -> entry.path("device_id").asText())
        .containsExactly("amina", "juma");
  }

  @Test
  void restoredProgramEnrolsAtAnotherIndex() throws IOException {
    TestNode clinic = program.startNode("clinic");
    byte[] backup = Files.readAllBytes(getRosterFile());
    enrollDevice("mercy");
    TestNode mercy = program.startNode("mercy", clinic);
    mercy.deliverNote("clinic", "first");
    program.rollBackRoster(backup);

    enrollDevice("grace");
    program.startNode("grace", clinic).deliverNote("clinic", "second");
    mercy.deliverNote("clinic", "third");

    assertThat(clinic.client().getJson("/v1/inbox").findValuesAsText("sender"))
        .containsExactly("mercy", "grace", "mercy");
    assertThat(clinic.client().getJson("/v1/status").path("roster_conflicts")).isEmpty();
  }

  @Test
  void pushOfAReadOnlyBackupSaysWhatItLacks() throws IOException {
    TestNode clinic = program.startNode("clinic");
    byte[] backup = Files.readAllBytes(getRosterFile());
    program.changeRoster(authority -> authority.revoke("juma"), clinic);
    program.rollBackRoster(backup);
    Files.delete(ProgramDirectory.getKeyFile(program.getDirectory()));
    List<String> events = new ArrayList<>();

    pushRoster(clinic, events);

    assertThat(events).singleElement().asString().contains("lacks 1 of the device's changes");
    assertThat(getRosterFile()).hasBinaryContent(backup);
  }

  private JsonNode pushRoster(TestNode node, List<String> events) throws IOException {
    return new RosterExchange(program.getDirectory(), node.client(), events::add).exchangeEntries();
  }

  private void enrollDevice(String deviceId) throws IOException {
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.enrollDevices(List.of(new Enrolment(deviceId, deviceId, "Kisian", false)));
    }
  }

  private Path getRosterFile() {
    return ProgramDirectory.getRosterFile(program.getDirectory());
  }
}
