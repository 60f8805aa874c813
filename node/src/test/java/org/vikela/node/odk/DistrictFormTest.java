package org.vikela.node.odk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.program.RosterExchange;
import org.vikela.node.testing.TestNode;

class DistrictFormTest extends FormListFixture {
  @Test
  void workerWhoMovesNoLongerListsHerFormerDistrictsForm() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    moveDevice("clinic", "Siaya", clinic);
    moveDevice("amina", "Siaya", amina);
    String path = clinic.publishFile("referral.xml", createForm("Referral", 1, ""));
    await().until(() -> listForms(amina).contains("<name>Referral</name>"));
    amina.waitForValue(path, "/scope", "district");

    moveDevice("amina", "Busia", amina);

    amina.waitForValue(path, "/scope", "other_district");
    assertThat(listForms(amina)).doesNotContain("Referral");
    assertThat(listForms(clinic)).contains("<name>Referral</name>");
  }

  private void moveDevice(String deviceId, String district, TestNode informed) throws IOException {
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.changeRoster(
          authority ->
              authority.editMember(
                  authority.getMember(deviceId).enrolment().withDistrict(district)));
    }
    new RosterExchange(program.getDirectory(), informed.client(), event -> {}).exchangeEntries();
  }
}
