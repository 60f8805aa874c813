package org.vikela.runtime.notice;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;

class NoticeFeedTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @TempDir Path directory;
  private long generation;

  @Test
  void announcesUrgentNotesAndRepliesOnceAcrossRestarts() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    amina.deliverNote("clinic", "routine");
    String referralId = deliverUrgentNote(amina);
    assertThat(collectNotices(clinic)).containsExactly(createUrgentNotice(2));

    String reply =
        "{\"destination\":\"amina\",\"body_base64\":\"b2s=\",\"priority\":\"routine\",\"in_reply_to\":\"%s\"}"
            .formatted(referralId);
    clinic.callApi("POST", "/v1/messages", reply.getBytes(UTF_8));
    amina.waitForValue("/v1/status", "/queues/inbox_count", "1");
    assertThat(collectNotices(amina))
        .containsExactly(new Notice(Notice.Kind.REPLY, "inbox/1", "Maseno Clinic"));

    program.stopNodes();
    assertThat(collectNotices(program.startNode("clinic"))).isEmpty();
    assertThat(collectNotices(program.startNode("amina"))).isEmpty();
  }

  @Test
  void announcesAnAlertAndItsWithdrawalOnceAcrossRestarts() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    String alertId =
        clinic
            .client()
            .postJson(
                "/v1/alerts",
                Json.createObject().put("text", "Boil water").put("assigned_to", "everyone"))
            .path("alert_id")
            .asText();
    amina.waitForValue("/v1/alerts", "/alerts/0/state", "active");
    assertThat(collectNotices(amina))
        .containsExactly(new Notice(Notice.Kind.ALERT, "alerts/" + alertId, "Maseno Clinic"));

    amina.stopNode();
    amina = program.startNode("amina", clinic);
    assertThat(collectNotices(amina)).isEmpty();
    generation++;
    assertThat(collectNotices(amina)).map(Notice::kind).containsExactly(Notice.Kind.ALERT);
    assertThat(collectNotices(amina)).isEmpty();

    clinic.client().deleteResource("/v1/alerts/" + alertId);
    amina.waitForValue("/v1/alerts", "/alerts/0/state", "withdrawn");
    assertThat(collectNotices(amina)).map(Notice::kind).containsExactly(Notice.Kind.WITHDRAWAL);
    assertThat(collectNotices(clinic)).isEmpty();
  }

  @Test
  void announcesAnOverdueNoteOnceWithoutACommit() throws Exception {
    program.setParameter("message.overdue_s", 0);
    TestNode amina = program.startNode("amina");
    List<Notice> notices = new ArrayList<>();
    NoticeFeed feed = new NoticeFeed(directory.resolve("amina"), generation, notices::add);
    feed.publishNotices(amina.node().getEndpoint().device(), true, 0);
    String messageId = sendUrgentNote(amina);

    feed.publishNotices(amina.node().getEndpoint().device(), false, Micros.MINUTE);

    assertThat(notices)
        .containsExactly(new Notice(Notice.Kind.OVERDUE, "outbox/" + messageId, "Maseno Clinic"));
    assertThat(collectNotices(amina)).isEmpty();
  }

  @Test
  void announcesANoteThatReusesAnIndexAfterAWipe() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    deliverUrgentNote(amina);
    assertThat(collectNotices(clinic)).containsExactly(createUrgentNotice(1));
    clinic.stopNode();
    program.getDataDirectory("clinic").deleteStore();

    TestNode wiped = program.startNode("clinic", amina);
    wiped.deliverNote("amina", "new incarnation");
    deliverUrgentNote(amina);

    assertThat(collectNotices(wiped)).containsExactly(createUrgentNotice(1));
  }

  @Test
  void damagedCursorRepeatsOnlyUnreadNotes() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    deliverUrgentNote(amina);
    deliverUrgentNote(amina);
    clinic.callApi("PATCH", "/v1/inbox/1", "{\"read\":true}".getBytes(UTF_8));
    Files.write(directory.resolve("clinic"), new byte[] {9, 9});

    assertThat(collectNotices(clinic)).containsExactly(createUrgentNotice(2));
  }

  @Test
  void newGenerationRepeatsOnlyUnreadNotesOnce() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    deliverUrgentNote(amina);
    deliverUrgentNote(amina);
    assertThat(collectNotices(clinic)).hasSize(2);
    clinic.callApi("PATCH", "/v1/inbox/1", "{\"read\":true}".getBytes(UTF_8));

    generation++;

    assertThat(collectNotices(clinic)).containsExactly(createUrgentNotice(2));
    assertThat(collectNotices(clinic)).isEmpty();
  }

  @Test
  void newGenerationSkipsADismissedOverdueNote() throws Exception {
    program.setParameter("message.overdue_s", 0);
    TestNode amina = program.startNode("amina");
    String messageId = sendUrgentNote(amina);
    assertThat(collectNotices(amina)).hasSize(1);
    amina.callApi("PATCH", "/v1/messages/" + messageId, "{\"dismissed\":true}".getBytes(UTF_8));

    generation++;

    assertThat(collectNotices(amina)).isEmpty();
  }

  @Test
  void referralWithADisputedRetractionRingsOnceIfItIsUnanswered() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    for (String messageId : List.of(deliverUrgentNote(amina), deliverUrgentNote(amina))) {
      amina.client().postAction("/v1/messages/" + messageId + "/retract");
    }
    clinic.waitForValue("/v1/status", "/queues/inbox_count", "4");
    clinic.callApi("PATCH", "/v1/inbox/1", "{\"read\":true,\"answered\":true}".getBytes(UTF_8));
    clinic.callApi("PATCH", "/v1/inbox/2", "{\"read\":true}".getBytes(UTF_8));
    assertThat(collectNotices(clinic)).map(Notice::kind).containsOnly(Notice.Kind.RETRACTION);

    program.changeRoster(authority -> authority.revoke("amina"), clinic);

    assertThat(collectNotices(clinic)).containsExactly(createUrgentNotice(2));
    assertThat(collectNotices(clinic)).isEmpty();
    generation++;
    assertThat(collectNotices(clinic)).containsExactly(createUrgentNotice(2));
  }

  @Test
  void unseenNoteRingsAgainUntilSomebodySeesItAndItsOutcomeIsAnnounced() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    String messageId = deliverUrgentNote(amina);
    assertThat(collectNotices(amina)).isEmpty();
    List<Long> reminderMinutes = new ArrayList<>();
    List<Notice> notices = new ArrayList<>();
    NoticeFeed feed = new NoticeFeed(directory.resolve("clinic"), generation, notices::add);
    for (long minute = 0; minute < 300; minute++) {
      if (minute == 200) {
        clinic
            .client()
            .postJson(
                "/v1/inbox/1/status",
                Json.createObject().put("state", "completed").put("follow_up_date", "2001-01-01"));
      }
      feed.publishNotices(clinic.node().getEndpoint().device(), false, minute * Micros.MINUTE);
      if (notices.remove(new Notice(Notice.Kind.UNSEEN, "inbox/1", ""))) {
        reminderMinutes.add(minute);
      }
    }

    assertThat(reminderMinutes).containsExactly(5L, 15L, 35L, 75L, 135L, 195L);
    amina.waitForValue("/v1/messages/" + messageId, "/status/state", "completed");
    assertThat(collectNotices(amina))
        .map(Notice::kind)
        .containsExactly(Notice.Kind.OUTCOME, Notice.Kind.FOLLOW_UP);
    assertThat(collectNotices(amina)).isEmpty();
  }

  /** Uses a new feed, as a restarted process does. */
  private List<Notice> collectNotices(TestNode node) {
    List<Notice> notices = new ArrayList<>();
    new NoticeFeed(directory.resolve(node.node().getDeviceId()), generation, notices::add)
        .publishNotices(node.node().getEndpoint().device(), false, 0);
    return notices;
  }

  private static Notice createUrgentNotice(long index) {
    return new Notice(Notice.Kind.URGENT_NOTE, "inbox/" + index, "Amina Achieng");
  }

  private static String sendUrgentNote(TestNode sender) throws IOException {
    return sender.sendNote(NoteRequest.of("clinic", "fever".getBytes(UTF_8), Priority.URGENT));
  }

  private static String deliverUrgentNote(TestNode sender) throws IOException {
    String messageId = sendUrgentNote(sender);
    sender.waitForState("/v1/messages/" + messageId, "delivered");
    return messageId;
  }
}
