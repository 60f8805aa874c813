package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.Replication;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;

/** A withdrawn handset gets no more receipts, so none of its notes stays pending. */
class WithdrawnSenderReplicationTest extends FacilityFixture {
  @Test
  void attachmentOnOneMemberLeavesItsNoteUnconfirmed() {
    Attachment photo = TestAttachments.createPhoto("wound.jpg", 20_000);
    long messageId = TestAttachments.sendReferral(worker, CLINIC);
    network.runSessions(worker, dayNurse, nightNurse, worker);
    worker.call(
        services -> {
          services.messages().getAttachments().addAttachments(messageId, List.of(photo));
          return messageId;
        });
    network.runSessions(worker, dayNurse);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.PENDING);

    authority.revokeDevice(worker);
    authority.pushRoster(carrier);
    network.runSessions(worker, carrier);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.UNCONFIRMED);

    worker.boot();
    assertThat(TestApp.getStatistics(worker).storedBytes()).isZero();
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.UNCONFIRMED);
  }
}
