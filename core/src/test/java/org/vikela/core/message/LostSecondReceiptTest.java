package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Replication;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;

/** A restored sender has one token, and reaches the facility only through two carriers. */
class LostSecondReceiptTest extends FacilityFixture {
  @ParameterizedTest
  @CsvSource({
    "0, false, false",
    "0, true, false",
    "1, false, false",
    "1, true, false",
    "2, true, false",
    "0, true, true",
    "1, false, true",
    "2, false, true",
    "2, true, true"
  })
  void senderGetsASecondReceiptAfterAMemberHasLeft(
      int informedCarrierCount, boolean dayNurseLeaves, boolean hasPhoto) {
    long messageId =
        hasPhoto
            ? TestAttachments.sendReferral(
                worker, CLINIC, TestAttachments.createPhoto("wound.jpg", 20_000))
            : sendNote("referral");
    MemoryStore backup = worker.getStore().takeSnapshot();
    List<TestDevice> path = new ArrayList<>(List.of(worker, dayNurse, nightNurse));
    path.addAll(1, List.of(carrier, secondCarrier).subList(2 - informedCarrierCount, 2));
    for (int pass = 0; pass < 4; pass++) {
      network.runSessions(path.toArray(TestDevice[]::new));
      Collections.reverse(path);
    }
    assertThat(findReplication(worker, messageId))
        .as("before the restore")
        .isEqualTo(Replication.CONFIRMED);
    TestDevice remaining = dayNurseLeaves ? nightNurse : dayNurse;
    addMember(newNurse);
    removeMember(
        dayNurseLeaves ? dayNurse : nightNurse, network.getDevices().toArray(TestDevice[]::new));
    network.runSessions(remaining, newNurse);
    network.runFor(Micros.HOUR);
    worker.getCounter().writeRecords(new byte[0]);
    NoteFixture.restoreAndBoot(worker, backup);

    network.getRadio().startContact(worker, carrier);
    network.getRadio().startContact(carrier, secondCarrier);
    network.getRadio().startContact(secondCarrier, remaining);
    network.runFor(10 * Micros.MINUTE);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }
}
