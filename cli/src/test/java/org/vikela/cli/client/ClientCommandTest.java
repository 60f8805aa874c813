package org.vikela.cli.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.cli.VikelaCommand;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.http.Json;

/** Runs the client commands against real nodes. */
class ClientCommandTest {
  private static final String WAITING_NOTICE =
      "2 urgent notes from Amina Achieng (amina) cannot be shown";

  @RegisterExtension final TestProgram program = new TestProgram();
  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(new DaemonThreads("follower"));

  @AfterEach
  void stopFollower() {
    executor.shutdownNow();
  }

  @Test
  void retryLiftsNoQuarantine() throws Exception {
    TestNode clinic = program.deliverFromRevokedHandset(program.startNode("amina"), "suspect");

    assertThat(runCommand("clinic", "inbox", "--retry", "1")).isNotZero();
    assertThat(errors.toString()).contains("is quarantined");
    assertThat(clinic.client().getJson("/v1/inbox").path("entries")).hasSize(1);
    assertThat(runCommand("clinic", "inbox", "--accept", "1")).isZero();
    JsonNode mark = Json.createObject().put("reason", "refused");
    clinic.client().patchJson("/v1/inbox/2", Json.createObject().set("set_aside", mark));
    assertThat(runCommand("clinic", "inbox", "--retry", "2")).isZero();
    assertThat(clinic.client().getJson("/v1/inbox").path("entries")).hasSize(3);
  }

  @Test
  void waitingForAnAttachmentFailsIfItExpires() throws Exception {
    program.startNode("amina");
    Path photo = Files.write(program.getDirectory().resolve("photo.jpg"), new byte[1]);
    runCommand("amina", "send", "--to=clinic", "--ttl=1", "--attach=" + photo, "Fever");
    String id = output.toString().split(" ", -1)[1];

    assertThat(runCommand("amina", "attachments", id, "--wait")).isOne();
    assertThat(output.toString()).contains("expired");
  }

  @Test
  void inboxReportsWaitingUrgentNotesOnceOnStandardError() throws Exception {
    program.startClinicWithHeldBackNotes();

    assertThat(runCommand("clinic", "inbox", "--json")).isZero();
    assertThat(output).hasToString("{\"entries\":[]}\n");
    assertThat(errors.toString()).contains(WAITING_NOTICE);

    program.stopNodes();
    TestNode juma = program.startNode("juma", program.startNode("clinic"));
    Future<Integer> follower = executor.submit(() -> runCommand("clinic", "inbox", "--follow"));
    for (String text : List.of("cough", "rash")) {
      juma.sendNote("clinic", text);
      waitForOutput(follower, text);
    }
    assertThat(errors.toString()).containsOnlyOnce(WAITING_NOTICE);
  }

  @Test
  void alertIsSentListedOpenedAndWithdrawn() throws Exception {
    TestNode amina = program.startNode("amina", program.startNode("clinic"));

    assertAlertRefused("amina", "everyone", "Boil water", "right to publish");
    assertAlertRefused("clinic", "Atlantis", "Boil water", "Atlantis");
    assertAlertRefused("clinic", "Kisian", " ", "blank");
    assertAlertRefused("clinic", "Kisian", "a".repeat(501), "at most 500");

    assertThat(runCommand("clinic", "alert", "send", "--to", "kisian", "Boil water")).isZero();
    String alertId =
        amina.client().getJson("/v1/alerts?wait_s=20").at("/alerts/0/alert_id").asText();
    assertThat(runCommand("amina", "alert", "list")).isZero();
    assertThat(output.toString()).contains("active, unopened, from Maseno Clinic to Kisian");
    assertThat(runCommand("amina", "alert", "open", alertId)).isZero();
    assertThat(runCommand("amina", "alert", "list", "--unopened")).isZero();
    assertThat(output.toString()).isEqualTo("No alerts.\n");

    assertThat(runCommand("clinic", "alert", "withdraw", alertId, "--reason", "A & B")).isZero();
    amina.waitForValue("/v1/alerts?unopened=true", "/alerts/0/reason", "A & B");
  }

  @Test
  void attachedFilesAreSavedInsideTheOutputDirectoryOnly() throws Exception {
    TestNode amina = program.startNode("amina");
    TestNode clinic = program.startNode("clinic", amina);
    byte[] content = TestNode.createRandomBytes(180_000);
    Path directory = program.getDirectory().resolve("photos");
    String referralId =
        amina.sendNote(
            NoteRequest.of("clinic", new byte[1], Priority.URGENT)
                .withAttachments(List.of(Attachment.of("../wound.jpg", "", content))));
    amina.waitForState("/v1/messages/" + referralId, "delivered");
    assertThat(
            runCommand("clinic", "attachments", referralId, "--wait", "-o", directory.toString()))
        .isZero();
    Path saved = directory.resolve("attachment-1");
    assertThat(saved).hasBinaryContent(content);

    assertThat(
            runCommand(
                "clinic",
                "send",
                "--to",
                "amina",
                "--reply-to",
                referralId,
                "--attach",
                saved.toString(),
                "come"))
        .isZero();
    amina.waitForValue(
        "/v1/conversations/" + referralId, "/entries/1/attachments/0/state", "complete");

    Files.writeString(saved, "another patient's photo");
    assertThat(runCommand("clinic", "attachments", referralId, "-o", directory.toString()))
        .isEqualTo(2);
    assertThat(saved).hasContent("another patient's photo");
  }

  @Test
  void attachmentsFailsWhileAnAnnouncedFileIsMissing() throws Exception {
    TestNode amina = program.startNode("amina");
    TestNode clinic = program.startNode("clinic", amina);
    Attachment first = Attachment.of("first.jpg", "", new byte[1]).withSuccessor();
    String messageId = amina.sendNote(NoteRequest.of("clinic", new byte[1], Priority.URGENT));
    long id = Objects.requireNonNull(MessageIds.parse(messageId));
    amina
        .node()
        .getEndpoint()
        .device()
        .run(services -> services.messages().getAttachments().addAttachments(id, List.of(first)));
    clinic.waitForValue("/v1/inbox/1", "/attachments/0/state", "complete");
    String directory = program.getDirectory().resolve("photos").toString();

    assertThat(runCommand("clinic", "attachments", messageId)).isZero();
    assertThat(runCommand("clinic", "attachments", messageId, "--wait", "--timeout=0")).isOne();
    assertThat(errors.toString()).contains("still on their way");
    assertThat(runCommand("clinic", "attachments", messageId, "-o", directory)).isOne();
  }

  @Test
  void timeoutEndsACommandWhoseDeviceNeverAnswers() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String url = "--url=http://127.0.0.1:" + listener.getLocalPort();
      Future<Integer> status =
          executor.submit(
              () ->
                  VikelaCommand.createCommandLine()
                      .setErr(new PrintWriter(errors, true))
                      .execute(
                          "send",
                          url,
                          "--token=unused",
                          "--to=clinic",
                          "--wait",
                          "--timeout=0",
                          "fever"));

      // Without the option, the call would take 120 s.
      assertThat(status.get(90, TimeUnit.SECONDS)).isOne();
      assertThat(errors.toString()).contains("timed out");
    }
  }

  @Test
  void cursorStaysBeforeTheEntriesOfATruncatedJsonList() throws Exception {
    TestNode amina = program.startNode("amina", program.startNode("clinic"));
    amina.deliverNote("clinic", "one");
    amina.deliverNote("clinic", "two");
    String cursor = "--cursor=" + program.getDirectory().resolve("cursor");
    StringWriter truncated = new StringWriter();
    PrintWriter failingOutput =
        new PrintWriter(truncated) {
          @Override
          public boolean checkError() {
            return truncated.toString().contains("\"index\":2");
          }
        };

    int status =
        VikelaCommand.createCommandLine()
            .setOut(failingOutput)
            .setErr(new PrintWriter(errors))
            .execute(
                "inbox",
                "--json",
                cursor,
                "--data-directory=" + program.getDataDirectory("clinic").path());

    assertThat(status).isOne();
    assertThat(runCommand("clinic", "inbox", "--json", cursor)).isZero();
    assertThat(output.toString()).contains("\"index\":1", "\"index\":2");
    assertThat(runCommand("clinic", "inbox", "--json", cursor)).isZero();
    assertThat(output).hasToString("{\"entries\":[]}\n");
  }

  @Test
  void handoverIsConfirmedAndTheOutboxNamesTheTakerAfterARestart() throws Exception {
    TestNode amina = program.startNode("amina");
    assertThat(runCommand("amina", "handover", "juma")).isEqualTo(2);
    assertThat(errors.toString()).contains("nothing to hand over");
    amina.sendNote("clinic", "earlier");
    amina.sendNote(NoteRequest.of("clinic", new byte[1], Priority.URGENT));
    assertThat(runCommand("amina", "handover", "nobody")).isEqualTo(2);
    assertThat(runCommand("amina", "handover", "amina")).isEqualTo(2);
    program.startNode("juma", amina);

    assertThat(runCommand("amina", "handover", "juma")).isZero();
    assertThat(output.toString()).contains("confirmed 2 of 2");

    program.stopNodes();
    program.startNode("amina").sendNote("clinic", "later");
    assertThat(runCommand("amina", "outbox")).isZero();
    assertThat(output.toString())
        .containsSubsequence("taken by juma at", "taken by juma at", "only on this device");
  }

  @Test
  void noteFileIsSealedAndItsReceiptReturns() throws Exception {
    TestNode amina = program.startNode("amina");
    TestNode clinic = program.startNode("clinic");
    Attachment photo = Attachment.of("wound.jpg", "image/jpeg", new byte[Attachment.MAX_BYTES]);
    String messageId =
        amina.sendNote(
            NoteRequest.of("clinic", "Wanjiru".getBytes(UTF_8), Priority.URGENT)
                .withAttachments(List.of(photo)));
    Path file = program.getDirectory().resolve("referral.vknote");
    assertThat(runCommand("amina", "export-note", messageId, "-o", file.toString())).isZero();
    assertThat(runCommand("amina", "export-note", messageId, "-o", file.toString())).isEqualTo(2);
    byte[] bytes = Files.readAllBytes(file);
    assertThat(new String(bytes, ISO_8859_1))
        .doesNotContain("Wanjiru", "Achieng", "Kisian", "clinic", "wound.jpg");

    assertThat(runCommand("amina", "import-note", file.toString())).isEqualTo(2);
    assertThat(errors.toString()).contains("another destination");
    Path truncated =
        Files.write(file.resolveSibling("truncated"), Arrays.copyOf(bytes, bytes.length - 1));
    assertThat(runCommand("clinic", "import-note", truncated.toString())).isEqualTo(2);
    assertThat(errors.toString()).contains("truncated", "before the damage: 1");
    assertThat(runCommand("clinic", "import-note", file.toString())).isZero();

    assertThat(clinic.readInboxTexts()).containsExactly("Wanjiru");
    clinic.waitForValue("/v1/inbox/1", "/attachments/0/state", "complete");
    program.startNode("juma", amina, clinic);
    amina.waitForState("/v1/messages/" + messageId, "delivered");
  }

  @Test
  void resendKeepsEveryFieldOfTheFailedNoteAndWorksOnce() throws Exception {
    TestNode amina = program.startNode("amina");
    String form = "<data id='referral'/>";
    String failedId =
        amina.sendNote(
            new NoteRequest(
                    "clinic",
                    form.getBytes(UTF_8),
                    Priority.URGENT,
                    Micros.SECOND,
                    "text/xml",
                    null)
                .withAttachments(
                    List.of(Attachment.of("wound.jpg", "image/jpeg", new byte[9_000]))));
    amina.waitForState("/v1/messages/" + failedId, "expired_unconfirmed");

    assertThat(runCommand("amina", "send", "--resend-of", failedId)).isZero();
    assertThat(runCommand("amina", "send", "--resend-of", failedId)).isNotZero();
    assertThat(errors.toString()).contains("already sent again");
    assertThat(runCommand("amina", "send", "no destination")).isEqualTo(2);

    TestNode clinic = program.startNode("clinic", amina);
    clinic.waitForValue("/v1/inbox/2", "/attachments/0/state", "complete");
    JsonNode entry = clinic.client().getJson("/v1/inbox/2");
    assertThat(entry.path("priority").asText()).isEqualTo("urgent");
    assertThat(entry.path("content_type").asText()).isEqualTo("text/xml");
    assertThat(entry.path("body_base64").binaryValue()).asString(UTF_8).isEqualTo(form);
  }

  @Test
  void noteIsCancelledBeforeARestartAndRetractedAfterIt() throws Exception {
    program.setParameter("message.overdue_s", 0);
    TestNode amina = program.startNode("amina");
    String cancelledId = amina.sendNote("clinic", "cancelled");
    assertThat(
            runCommand(
                "amina", "send", "--to", "clinic", "--urgent", "--author", " Zoë ", "retracted"))
        .isZero();
    assertThat(runCommand("amina", "send", "--to", "clinic", "--author", "a\nb", "refused"))
        .isEqualTo(2);
    assertThat(runCommand("amina", "cancel", cancelledId)).isZero();
    assertThat(runCommand("amina", "retract", cancelledId)).isNotZero();
    assertThat(errors.toString()).contains("was cancelled");
    amina.stopNode();
    amina = program.startNode("amina");
    String retractedId =
        amina.client().getJson("/v1/messages?overdue=true").at("/messages/0/message_id").asText();

    assertThat(runCommand("amina", "cancel", retractedId)).isNotZero();
    assertThat(errors.toString()).contains("retract it instead");
    assertThat(runCommand("amina", "retract", retractedId, "wrong clinic")).isZero();
    assertThat(runCommand("amina", "retract", retractedId, "wrong clinic")).isZero();

    assertThat(amina.client().getJson("/v1/messages?overdue=true").findValuesAsText("message_id"))
        .doesNotContain(retractedId);
    TestNode clinic = program.startNode("clinic", amina);
    clinic.waitForValue("/v1/inbox/2", "/retracts", retractedId);
    assertThat(clinic.readInboxTexts()).containsExactly("retracted", "wrong clinic");
    output.getBuffer().setLength(0);
    assertThat(runCommand("clinic", "conversation", retractedId)).isZero();
    assertThat(output.toString())
        .contains("stated author Zoë, RETRACTED by", "RETRACTS message " + retractedId);
    Path archive = program.getDirectory().resolve("notes.zip");
    assertThat(runCommand("clinic", "inbox", "--export", archive.toString())).isZero();
    String retractionId = clinic.client().getJson("/v1/inbox/2").path("message_id").asText();
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      assertThat(Files.readString(zip.getPath("inbox.csv")))
          .contains("\"Zoë\",\"\",\"" + retractionId);
    }
  }

  @Test
  void inboxSearchesMarksExportsAndDeletes() throws Exception {
    TestNode amina = program.startNode("amina", program.startNode("clinic"));
    amina.sendNote("clinic", "Fièvre & toux");
    amina.deliverNote("clinic", "rash");
    String archive = program.getDirectory().resolve("notes.zip").toString();

    assertThat(runCommand("clinic", "inbox", "--search", "fievre &")).isZero();
    assertThat(output.toString()).contains("#1", "toux").doesNotContain("rash");
    assertThat(runCommand("clinic", "inbox", "--mark-read", "1")).isZero();
    assertThat(runCommand("clinic", "inbox", "--unread")).isZero();
    assertThat(output.toString()).contains("rash").doesNotContain("toux");
    assertThat(runCommand("clinic", "inbox", "--export", archive)).isZero();
    assertThat(runCommand("clinic", "inbox", "--export", archive)).isEqualTo(2);
    assertThat(runCommand("clinic", "inbox", "--delete", "1", "--unread")).isEqualTo(2);
    assertThat(runCommand("clinic", "inbox", "--delete", "2")).isZero();
    assertThat(runCommand("clinic", "inbox")).isZero();
    assertThat(output.toString()).contains("toux", "DELETED").doesNotContain("rash");
    assertThat(runCommand("clinic", "inbox", "--delete-repaired", "1")).isZero();
  }

  @Test
  void conversationShowsASubmissionsAnswersUntilItIsDeleted() throws Exception {
    TestNode amina = program.startNode("amina", program.startNode("clinic"));
    byte[] form = "<data id='referral'><sign>fever</sign></data>".getBytes(UTF_8);
    String messageId =
        amina.sendNote(
            new NoteRequest("clinic", form, Priority.URGENT, Micros.DAY, "text/xml", null));
    amina.waitForState("/v1/messages/" + messageId, "delivered");
    assertThat(runCommand("clinic", "conversation", messageId)).isZero();
    assertThat(output.toString()).contains("sign: fever");
    assertThat(runCommand("amina", "outbox", messageId, "--dismiss", "--delete")).isZero();
    assertThat(output.toString()).doesNotContain("fever").contains("; dismissed; deleted");
  }

  @Test
  void followerContinuesAfterARestartWithANewToken() throws Exception {
    TestNode amina = program.startNode("amina");
    TestNode clinic = program.startNode("clinic", amina);
    Future<Integer> follower = executor.submit(() -> runCommand("clinic", "inbox", "--follow"));
    amina.deliverNote("clinic", "cough");
    waitForOutput(follower, "cough");

    clinic.stopNode();
    Files.delete(program.getDataDirectory("clinic").path().resolve("api.token"));
    program.startNode("clinic", amina);
    amina.sendNote("clinic", "rash");

    waitForOutput(follower, "rash");
    assertThat(output.toString()).containsOnlyOnce("cough");
  }

  @Test
  void statusReportsAWipedDevicesRosterAsUnconfirmedUntilAPush() throws Exception {
    program.startWipedNode("clinic");
    assertRosterState(false);

    assertThat(runCommand("clinic", "program", "push", program.getDirectory().toString())).isZero();

    assertRosterState(true);
  }

  @Test
  void withdrawalByNameKeepsTheContentsOtherNames() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String path = clinic.publishFile("chart.pdf", new byte[1]);
    clinic.publishFile("dose & weight+age.pdf", new byte[1]);
    clinic.publishFile("poster.pdf", new byte[1]);

    assertThat(runCommand("clinic", "publish", "--withdraw", "dose & weight+age.pdf")).isZero();
    assertThat(listPublishedNames(clinic)).containsExactlyInAnyOrder("chart.pdf", "poster.pdf");

    String hash = clinic.client().getJson(path).path("sha256").asText();
    assertThat(runCommand("clinic", "publish", "--withdraw", hash)).isZero();
    assertThat(listPublishedNames(clinic)).isEmpty();
  }

  @Test
  void contentThatAnotherPublisherWithdrewNeedsReinstate() throws Exception {
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.enrollDevices(List.of(new Enrolment("office", "Office", "Maseno", true)));
    }
    TestNode clinic = program.startNode("clinic");
    String path = clinic.publishFile("chart.pdf", new byte[1]);
    assertThat(runCommand("clinic", "publish", "--withdraw", "chart.pdf")).isZero();
    TestNode office = program.startNode("office", clinic);
    office.waitForState(path, "withdrawn");
    String file = Files.write(program.getDirectory().resolve("copy.pdf"), new byte[1]).toString();

    assertThat(runCommand("office", "publish", file)).isEqualTo(2);
    assertThat(errors.toString()).contains("reinstate").hasLineCount(1);
    assertThat(listPublishedNames(office)).isEmpty();

    assertThat(runCommand("office", "publish", file, "--reinstate")).isZero();
    assertThat(listPublishedNames(office)).containsExactly("copy.pdf");
    clinic.waitForState(path, "complete");
  }

  private void assertRosterState(boolean confirmed) {
    for (String option : List.of("--roster=false", "--roster")) {
      assertThat(runCommand("clinic", "status", option)).isZero();
      assertThat(output.toString()).contains("Maseno Clinic");
      assertThat(output.toString().contains("UNCONFIRMED")).as(option).isEqualTo(!confirmed);
      assertThat(runCommand("clinic", "status", option, "--json")).isZero();
      assertThat(output.toString()).contains("current\":" + confirmed).hasLineCount(1);
    }
  }

  private static List<String> listPublishedNames(TestNode node) throws IOException {
    return node.client()
        .getJson("/v1/files")
        .required("files")
        .valueStream()
        .filter(file -> file.path("state").asText().equals("saved"))
        .map(file -> file.path("name").asText())
        .toList();
  }

  private void waitForOutput(Future<Integer> follower, String expected) {
    await()
        .failFast("the follower exited", follower::isDone)
        .until(() -> output.toString().contains(expected));
  }

  private void assertAlertRefused(
      String deviceId, String village, String text, String expectedError) {
    assertThat(runCommand(deviceId, "alert", "send", "--to", village, text)).isEqualTo(2);
    assertThat(errors.toString()).contains(expectedError);
  }

  private int runCommand(String deviceId, String... arguments) {
    output.getBuffer().setLength(0);
    errors.getBuffer().setLength(0);
    String address = "--data-directory=" + program.getDataDirectory(deviceId).path();
    return VikelaCommand.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(errors, true))
        .execute(Stream.concat(Stream.of(arguments), Stream.of(address)).toArray(String[]::new));
  }
}
