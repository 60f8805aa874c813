package org.vikela.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class OnwardApiTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @Test
  void retryWithNoPrioritySucceedsAfterARoutineReferralIsDeleted() throws Exception {
    TestNode clinic = program.startNode("clinic");
    program.startNode("juma", clinic);
    program.startNode("amina", clinic).deliverNote("clinic", "Baraka, convulsions");
    String body = "{\"destination\": \"juma\"}";
    assertThat(sendOnward(clinic, body).getStatus()).isEqualTo(201);
    clinic.client().deleteResource("/v1/inbox/1");

    assertThat(sendOnward(clinic, body).getStatus()).isEqualTo(201);
    assertThat(sendOnward(clinic, body.replace("}", ", \"priority\": \"urgent\"}")).getStatus())
        .isEqualTo(409);
    assertThat(clinic.getOutboxCount()).isOne();
  }

  private static Reply sendOnward(TestNode clinic, String body) throws Exception {
    return clinic.callApi(
        "POST", "/v1/inbox/1/onward", body.getBytes(UTF_8), "Idempotency-Key", "k");
  }
}
