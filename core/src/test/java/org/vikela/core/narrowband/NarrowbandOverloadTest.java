package org.vikela.core.narrowband;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getStatistics;
import static org.vikela.core.testing.TestApp.readTexts;
import static org.vikela.core.testing.TestApp.sendNote;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;

/** One sender has filled the link with many hours of small urgent notes. */
class NarrowbandOverloadTest extends NarrowbandFixture {
  private static final int BACKLOG_COUNT = 600;

  @BeforeEach
  void fillLink() {
    connectPath(0.1, post, clinic);
    for (int index = 0; index < BACKLOG_COUNT; index++) {
      sendReferral(neighbor, clinic, 800);
    }
    network.runSessions(neighbor, post);
    network.runFor(Micros.HOUR);
  }

  @AfterEach
  void verifyLinkIsStillFull() {
    assertThat(getStatistics(clinic).inboxCount()).isBetween(40L, BACKLOG_COUNT / 2L);
  }

  @Test
  void anotherSendersCostlierReferralPassesTheBacklog() {
    sendBytes(worker, clinic.getDeviceId(), 5_000, Priority.ROUTINE);
    sendNote(worker, clinic, "referral", Priority.URGENT);

    network.runSessions(worker, post);
    network.runFor(15 * Micros.MINUTE);

    assertThat(readTexts(clinic)).contains("referral");
  }

  @Test
  void theReferralWithFewerPredecessorsGoesFirst() {
    sendBytes(worker, clinic.getDeviceId(), 12_000, Priority.ROUTINE);
    sendNote(worker, clinic, "costly", Priority.URGENT);
    sendNote(farWorker, clinic, "cheap", Priority.URGENT);

    network.runSessions(worker, post, farWorker);
    network.runFor(Micros.HOUR);

    assertThat(readTexts(clinic)).containsSubsequence("cheap", "costly");
  }

  @Test
  void aReceiptARevocationAndAnAlertPassTheBacklog() {
    long noteId = sendNote(clinic, post, "question", Priority.URGENT);
    authority.revokeDevice(farWorker, post);
    post.call(
        services ->
            services.files().getAlerts().sendAlert("Cholera", Audience.EVERYONE, Micros.DAY));

    waitUntilDelivered(clinic, noteId, 5 * Micros.MINUTE);
    network.runFor(30 * Micros.MINUTE);

    Member member =
        clinic.read(
            services ->
                Objects.requireNonNull(services.membership().findMember(farWorker.getIndex())));
    assertThat(member.revoked()).isTrue();
    assertThat(clinic.<List<Alert>>read(services -> services.files().getAlerts().listAlerts()))
        .extracting(Alert::text)
        .containsExactly("Cholera");
  }
}
