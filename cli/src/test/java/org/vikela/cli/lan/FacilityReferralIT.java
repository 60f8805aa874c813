package org.vikela.cli.lan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;

/** Follows a referral over node processes. The worker never has a live path to a member. */
class FacilityReferralIT {
  private static final int PHOTO_BYTES = 60_000;
  private static final long LINK_BYTES_PER_SECOND = 30_000;

  @Test
  void urgentPhotoPassesACancelledAndAnExpiredNoteWhileNodesAreKilled() throws Exception {
    try (Fleet fleet = new Fleet(4)) {
      fleet.runCommand("program facility create program clinic device-2 device-3");
      NodeProcess worker = fleet.getNodes().get(0);
      NodeProcess carrier = fleet.getNodes().get(1);
      NodeProcess dayNurse = fleet.getNodes().get(2);
      NodeProcess nightNurse = fleet.getNodes().get(3);
      LinkRelay villageLink = fleet.addRelay(worker, carrier, LINK_BYTES_PER_SECOND);
      LinkRelay clinicLink = fleet.addRelay(carrier, dayNurse, LINK_BYTES_PER_SECOND);
      LinkRelay memberLink = fleet.addRelay(dayNurse, nightNurse, LINK_BYTES_PER_SECOND);
      fleet.startNodes();
      for (int index = 0; index < fleet.getNodes().size(); index++) {
        fleet.runCommand("program push program -d program/devices/device-" + index);
      }
      byte[] photo = new byte[PHOTO_BYTES];
      new Random(1).nextBytes(photo);
      String referralPath = sendNotes(worker, photo);
      Fleet.restartNodes(worker);

      villageLink.startContact();
      Fleet.waitUntil(() -> carrier.getStoredBytes() >= worker.getStoredBytes());
      villageLink.endContact();
      worker.close();
      Fleet.restartNodes(carrier);

      clinicLink.startContact();
      Fleet.waitUntil(() -> dayNurse.getInboxCount() > 0);
      Fleet.restartNodes(dayNurse, carrier);
      verifyInbox(dayNurse, photo);

      memberLink.startContact();
      Fleet.waitUntil(() -> nightNurse.getInboxCount() > 0);
      Fleet.restartNodes(nightNurse, dayNurse);
      verifyInbox(nightNurse, photo);
      // The second receipts purge every copy but the cancelled note's placeholder.
      Fleet.waitUntil(
          () ->
              carrier.getStoredBytes() < Fleet.NOTE_BYTES
                  && carrier.getStatusValue("relayed_count") == 1);
      clinicLink.endContact();

      Fleet.restartNodes(worker);
      villageLink.startContact();
      Fleet.waitUntil(
          () -> worker.getJson(referralPath).path("replication").asText().equals("confirmed"));
      assertThat(worker.getJson("/v1/messages").path("messages"))
          .map(note -> note.path("state").asText())
          .containsExactly("delivered", "cancelled", "expired_unconfirmed", "delivered");
      verifyInbox(dayNurse, photo);
      verifyInbox(nightNurse, photo);
    }
  }

  /** Returns the path of the referral, which is sealed before its predecessor is cancelled. */
  private static String sendNotes(NodeProcess worker, byte[] photo) throws IOException {
    sendNote(worker, createRequest("earlier", Priority.ROUTINE, Micros.DAY));
    String cancelledPath = sendNote(worker, createRequest("mistake", Priority.ROUTINE, Micros.DAY));
    String expiredPath = sendNote(worker, createRequest("stale", Priority.ROUTINE, Micros.SECOND));
    String referralPath =
        sendNote(
            worker,
            createRequest("referral", Priority.URGENT, Micros.DAY)
                .withAttachments(List.of(Attachment.of("wound.jpg", "image/jpeg", photo))));
    worker.getClient().postAction(cancelledPath + "/cancel");
    Fleet.waitUntil(() -> worker.hasState(expiredPath, "expired_unconfirmed"));
    return referralPath;
  }

  private static NoteRequest createRequest(String text, Priority priority, long ttlMicros) {
    return new NoteRequest("clinic", text.getBytes(UTF_8), priority, ttlMicros, "", null);
  }

  private static String sendNote(NodeProcess worker, NoteRequest request) throws IOException {
    return "/v1/messages/" + worker.getClient().sendMessage(request).path("message_id").asText();
  }

  private static void verifyInbox(NodeProcess member, byte[] photo) throws IOException {
    Fleet.waitUntil(() -> member.getJson("/v1/inbox").findPath("content_path").isTextual());
    JsonNode inbox = member.getJson("/v1/inbox");
    List<String> entries = new ArrayList<>();
    for (JsonNode entry : inbox.path("entries")) {
      String kind = entry.path("kind").asText();
      entries.add(
          entry.path("sequence").asLong()
              + " "
              + (kind.equals("message")
                  ? new String(entry.path("body_base64").binaryValue(), UTF_8)
                  : kind));
    }
    assertThat(entries).containsExactly("1 earlier", "3 gap", "4 referral");
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    member.getClient().downloadTo(inbox.findPath("content_path").asText(), content);
    assertThat(content.toByteArray()).isEqualTo(photo);
  }
}
