package org.vikela.core.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.testing.TestApp;

/** A referral's status returns over mobile data, with no contact between its two ends. */
class UplinkReferralTest extends UplinkFixture {
  private long messageId;

  @BeforeEach
  void deliverReferral() {
    authority.setHubs(hub);
    startCoverage(clinic);
    startCoverage(worker);
    messageId = TestApp.sendNote(worker, clinic, REFERRAL, Priority.URGENT);
    waitUntilDelivered(worker, messageId, Micros.DAY);
    OutboxEntry entry = TestApp.getOutboxEntry(worker, messageId);
    boolean unseen = worker.read(services -> services.messages().getStatuses().isUnseen(entry));
    assertThat(unseen).isTrue();
  }

  @Test
  void aStatusCrossesAHubBetweenTwoPhones() {
    network.runFor(10 * Micros.MINUTE);

    markSeen();

    network.runUntil(this::isSeen, Micros.HOUR);
  }

  @Test
  void aNeighborWithASignalBringsAStatusToTheVillage() {
    internet.endCoverage(worker);
    markSeen();
    // A hub keeps routine copies for a device that was connected within a day.
    network.runFor(25 * Micros.HOUR);

    passThroughCoverage(neighbor);
    network.runSessions(neighbor, worker);

    assertThat(isSeen()).isTrue();
  }

  private void markSeen() {
    clinic.call(
        services ->
            services
                .messages()
                .getInbox()
                .setStatus(1, new StatusRequest(ReferralState.SEEN), messageId));
  }

  private boolean isSeen() {
    OutboxEntry entry = TestApp.getOutboxEntry(worker, messageId);
    return worker.read(
        services ->
            services.messages().getStatuses().getStatus(entry).hasReached(ReferralState.SEEN));
  }
}
