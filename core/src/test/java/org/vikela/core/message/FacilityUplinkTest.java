package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Replication;
import org.vikela.core.testing.ExpectedToFail;

/** A sender and both members of a facility each have an uplink to a hub. */
class FacilityUplinkTest extends FacilityFixture {
  @Test
  void membersWithADirectUplinkConfirmANote() {
    network.getRadio().startUplink(nightNurse, dayNurse);

    assertNoteIsConfirmed();
  }

  @Test
  @ExpectedToFail(message = "replication of a note that both members have")
  void membersThatOnlyAHubJoinsConfirmANote() {
    assertNoteIsConfirmed();
  }

  private void assertNoteIsConfirmed() {
    List.of(worker, dayNurse, nightNurse)
        .forEach(device -> network.getRadio().startUplink(device, carrier));

    long messageId = sendNote("referral");
    network.runFor(3 * Micros.HOUR);

    assertThat(readEntries(dayNurse)).containsExactly("referral");
    assertThat(readEntries(nightNurse)).containsExactly("referral");
    assertThat(findReplication(worker, messageId))
        .as("replication of a note that both members have")
        .isEqualTo(Replication.CONFIRMED);
  }
}
