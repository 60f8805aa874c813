package org.vikela.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class DistrictFleetTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @Test
  @ExpectedToFail(message = "assignments with no district")
  void headquartersWithNoDistrictListsADistrictsAssignedTitle() throws Exception {
    TestNode clinic = program.startNode("clinic");
    setDistrict("amina", "Siaya", clinic);
    setDistrict("clinic", "Siaya", clinic);
    String path = clinic.publishFile("dosage.pdf", new byte[100]);
    FileId id = FileId.parseHex(path.substring(path.lastIndexOf('/') + 1));
    clinic
        .node()
        .getEndpoint()
        .device()
        .call(services -> services.files().assignFile(id, Audience.EVERYONE));
    assertThat(getAssignments(clinic)).hasSize(1);

    setDistrict("clinic", "", clinic);

    assertThat(getAssignments(clinic)).as("assignments with no district").hasSize(1);
  }

  private void setDistrict(String deviceId, String district, TestNode node) throws IOException {
    program.changeRoster(
        authority ->
            authority.editMember(
                authority.getMember(deviceId).enrolment().withDistrict(district), ""),
        node);
  }

  private static JsonNode getAssignments(TestNode node) throws IOException {
    return node.client().getJson("/v1/fleet").get("assignments");
  }
}
