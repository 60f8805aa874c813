package org.vikela.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;

class WaitingNotesApiTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @Test
  void heldBackNotesAreCountedBySenderUntilTheirPredecessorArrives() throws Exception {
    TestNode clinic = program.startClinicWithHeldBackNotes();

    assertThat(clinic.readInboxTexts()).isEmpty();
    assertThat(clinic.client().getJson("/v1/inbox/waiting").required("senders"))
        .containsExactly(
            Json.createObject()
                .put("sender", "amina")
                .put("sender_name", "Amina Achieng")
                .put("note_count", 3)
                .put("urgent_count", 2));

    program.startNode("amina", clinic);
    clinic.waitForValue("/v1/status", "/queues/inbox_count", "4");
    assertThat(clinic.client().getJson("/v1/inbox/waiting").required("senders")).isEmpty();
  }
}
