package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

class SenderNameTest extends FacilityFixture {
  @Test
  void noteKeepsTheNameAndVillageUnderWhichItWasWritten() {
    editWorker("Amina", "Kisian");
    sendNote("stored before the edit");
    network.runSessions(worker, dayNurse);
    sendNote("on its way during the edit");
    editWorker("Lucy", "Ahero");
    sendNote("written after the edit");

    network.runSessions(worker, dayNurse, nightNurse);

    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(TestApp.readInbox(member))
          .map(entry -> entry.sender().enrolment().name())
          .containsExactly("Amina", "Amina", "Lucy");
      assertThat(searchVillage(member, "Kisian")).containsExactly(2L, 1L);
      assertThat(searchVillage(member, "Ahero")).containsExactly(3L);
    }
  }

  private void editWorker(String name, String village) {
    authority.getAuthority().editMember(new Enrolment(worker.getDeviceId(), name, village, false));
    authority.pushRoster(worker, dayNurse, nightNurse);
  }

  private static List<Long> searchVillage(TestDevice member, String village) {
    InboxFilter filter =
        new InboxFilter(
            null,
            null,
            null,
            null,
            null,
            sender -> sender.enrolment().village().equals(village),
            null);
    return member
        .read(services -> services.messages().getInbox().searchEntries(filter, Long.MAX_VALUE, 10))
        .entries()
        .stream()
        .map(InboxEntry::index)
        .toList();
  }
}
