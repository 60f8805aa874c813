package org.vikela.cli.lan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.testing.TestFiles;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DurableFiles;

/**
 * Carries a referral to three members while nodes are killed, another sender is revoked and a
 * member is restored. No sender has a live path to a member.
 */
class ThreeMemberFacilityIT {
  private static final long LINK_BYTES_PER_SECOND = 30_000;
  private static final String STOLEN_ID = "device-5";
  private static final List<String> STATUS_FIELDS =
      List.of("read", "retracted_by", "disputed_by", "rejected_retraction");

  @AutoClose private final Fleet fleet = new Fleet(6);
  private final NodeProcess worker = fleet.getNodes().get(0);
  private final NodeProcess carrier = fleet.getNodes().get(1);
  private final NodeProcess firstMember = fleet.getNodes().get(2);
  private final NodeProcess restoredMember = fleet.getNodes().get(3);
  private final NodeProcess lastMember = fleet.getNodes().get(4);
  private final NodeProcess stolen = fleet.getNodes().get(5);
  private final LinkRelay workerLink = addLink(worker, carrier);
  private final LinkRelay stolenLink = addLink(stolen, carrier);
  private final LinkRelay clinicLink = addLink(carrier, firstMember);
  private final LinkRelay firstMemberLink = addLink(firstMember, restoredMember);
  private final LinkRelay lastMemberLink = addLink(restoredMember, lastMember);
  private final byte[] photo = new byte[60_000];

  ThreeMemberFacilityIT() throws IOException, InterruptedException {
    new Random(1).nextBytes(photo);
  }

  @Test
  void membersShowTheReferralOnceAndInOrderAndAgreeOnEveryStatus() throws Exception {
    fleet.runCommand("program facility create program clinic device-2 device-3 device-4");
    fleet.startNodes();
    for (int index = 0; index < fleet.getNodes().size(); index++) {
      fleet.runCommand("program push program -d program/devices/device-" + index);
    }
    Path restoredDirectory = fleet.getDirectory().resolve("program/devices/device-3");
    Path backup = fleet.getDirectory().resolve("backup");
    restoredMember.close();
    TestFiles.copyDirectory(restoredDirectory, backup);

    sendNote(worker, "earlier", Priority.ROUTINE);
    String referralPath =
        sendNote(worker, "referral", Priority.URGENT, Attachment.of("a.jpg", "image/jpeg", photo));
    sendNote(worker, "later", Priority.URGENT);
    String retractedPath = sendNote(stolen, "genuine", Priority.URGENT);
    sendNote(stolen, "forged", Priority.URGENT);
    stolen
        .getClient()
        .postJson(retractedPath + "/retract", Json.createObject().put("reason", "retraction"));
    Fleet.restartNodes(worker, restoredMember);
    passToCarrier(worker, workerLink);
    passToCarrier(stolen, stolenLink);
    Fleet.restartNodes(carrier);

    clinicLink.startContact();
    Fleet.waitUntil(() -> firstMember.getInboxCount() > 0);
    Fleet.restartNodes(firstMember, carrier);
    waitForStatuses(
        List.of(firstMember),
        "genuine message enrolled retracted_by",
        "forged message enrolled",
        "retraction message enrolled");
    fleet.runCommand(
        "inbox -d program/devices/device-2 --mark-read " + findIndex(firstMember, "genuine"));
    firstMemberLink.startContact();
    Fleet.waitUntil(() -> restoredMember.getInboxCount() == firstMember.getInboxCount());

    // The only member that knows of the revocation has none of the notes.
    fleet.runCommand("program revoke program " + STOLEN_ID);
    fleet.runCommand("program push program -d program/devices/device-4");
    restoredMember.close();
    DurableFiles.deleteRecursively(restoredDirectory);
    Files.move(backup, restoredDirectory);
    Fleet.restartNodes(restoredMember);
    lastMemberLink.startContact();
    Fleet.waitUntil(() -> lastMember.getInboxCount() > 0);
    Fleet.restartNodes(lastMember, firstMember);
    List<NodeProcess> members = List.of(firstMember, restoredMember, lastMember);
    waitForStatuses(
        members,
        "genuine message revoked read disputed_by",
        "forged quarantined revoked",
        "retraction quarantined revoked");

    fleet.runCommand(
        "inbox -d program/devices/device-4 --reject-retraction "
            + findIndex(lastMember, "genuine"));
    Fleet.restartNodes(lastMember);
    waitForStatuses(
        members,
        "genuine message revoked read rejected_retraction",
        "forged quarantined revoked",
        "retraction quarantined revoked");

    Fleet.restartNodes(worker);
    workerLink.startContact();
    Fleet.waitUntil(
        () -> worker.getJson(referralPath).path("replication").asText().equals("confirmed"));
    assertThat(worker.getJson(referralPath).path("loss_suspected").asBoolean(true)).isFalse();
  }

  private LinkRelay addLink(NodeProcess first, NodeProcess second) throws IOException {
    return fleet.addRelay(first, second, LINK_BYTES_PER_SECOND);
  }

  /** Returns the note's API path. */
  private static String sendNote(
      NodeProcess sender, String text, Priority priority, Attachment... attachments)
      throws IOException {
    NoteRequest request =
        new NoteRequest("clinic", text.getBytes(UTF_8), priority, Micros.DAY, "", null)
            .withAttachments(List.of(attachments));
    return "/v1/messages/" + sender.getClient().sendMessage(request).path("message_id").asText();
  }

  /** Kills {@code sender} once the carrier has all of its notes. */
  private void passToCarrier(NodeProcess sender, LinkRelay link) throws IOException {
    long expectedBytes = carrier.getStoredBytes() + sender.getStoredBytes();
    link.startContact();
    Fleet.waitUntil(() -> carrier.getStoredBytes() >= expectedBytes);
    link.endContact();
    sender.close();
  }

  /** Waits until each member has the worker's notes, and these statuses of the stolen handset's. */
  private void waitForStatuses(List<NodeProcess> members, String... stolenStatuses)
      throws IOException {
    for (NodeProcess member : members) {
      await()
          .atMost(5, TimeUnit.MINUTES)
          .untilAsserted(
              () -> {
                assertThat(listNotes(member, "device-0").map(ThreeMemberFacilityIT::formatStatus))
                    .containsExactly(
                        "earlier message enrolled",
                        "referral message enrolled",
                        "later message enrolled");
                assertThat(listNotes(member, STOLEN_ID).map(ThreeMemberFacilityIT::formatStatus))
                    .containsExactly(stolenStatuses);
                assertThat(member.getJson("/v1/inbox").findValue("content_path")).isNotNull();
              });
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      String path = member.getJson("/v1/inbox").findPath("content_path").asText();
      member.getClient().downloadTo(path, content);
      assertThat(content.toByteArray()).isEqualTo(photo);
    }
  }

  private static Stream<JsonNode> listNotes(NodeProcess member, String senderId)
      throws IOException {
    return member
        .getJson("/v1/inbox")
        .path("entries")
        .valueStream()
        .filter(entry -> entry.path("sender").asText().equals(senderId));
  }

  private static long findIndex(NodeProcess member, String text) throws IOException {
    return listNotes(member, STOLEN_ID)
        .filter(entry -> getText(entry).equals(text))
        .findFirst()
        .orElseThrow()
        .path("index")
        .asLong();
  }

  private static String formatStatus(JsonNode entry) {
    List<String> words = new ArrayList<>();
    words.add(getText(entry));
    words.add(entry.path("kind").asText());
    words.add(entry.path("sender_status").asText());
    STATUS_FIELDS.stream()
        .filter(name -> entry.path(name).isTextual() || entry.path(name).asBoolean())
        .forEach(words::add);
    return String.join(" ", words);
  }

  private static String getText(JsonNode entry) {
    String body = entry.path("body_base64").asText(entry.path("quarantined_body_base64").asText());
    return new String(Base64.getDecoder().decode(body), UTF_8);
  }
}
