package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** Two laptops that create a facility with one id, name and village mean one clinic. */
class MergedFacilityTest {
  private final TestNetwork network = new TestNetwork(4);
  private final TestAuthority original = new TestAuthority(network);
  private final TestDevice nurse = network.getDevice(0);
  private final TestDevice colleague = network.getDevice(1);
  private final TestDevice worker = network.getDevice(2);
  private final TestDevice otherWorker = network.getDevice(3);

  @Test
  void facilityThatTwoLaptopsCreateGetsTheNotesOfBothBranches() {
    Enrolment post = new Enrolment("post", "post", "Kisian", false);
    TestAuthority first = original.copyLaptop("first");
    TestAuthority second = original.copyLaptop("second");
    first.getAuthority().createFacility(post, List.of(nurse.getDeviceId()));
    second.getAuthority().createFacility(post, List.of(colleague.getDeviceId()));
    first.pushRoster(nurse, worker);
    second.pushRoster(colleague, otherWorker);
    long firstId = TestAttachments.sendReferral(worker, "post");
    long secondId = TestAttachments.sendReferral(otherWorker, "post");

    // Each note reaches the other branch's member first.
    network.runSessions(colleague, worker, nurse, otherWorker, colleague, nurse, colleague);

    for (TestDevice member : List.of(nurse, colleague)) {
      assertThat(TestApp.readInbox(member))
          .map(InboxEntry::messageId)
          .containsExactlyInAnyOrder(firstId, secondId);
    }
  }
}
