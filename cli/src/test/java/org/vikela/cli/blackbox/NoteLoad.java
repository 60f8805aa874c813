package org.vikela.cli.blackbox;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.Event.NoteSent;

/** Sends notes at a fixed rate, between skewed senders and destinations, and repeats old keys. */
final class NoteLoad {
  private static final String PATH = "/v1/messages";
  private static final List<Integer> SHORT_TTL_WALL_SECONDS = List.of(2, 6, 15);
  private static final double URGENT_SHARE = 0.3;
  private static final double RETRIED_SHARE = 0.8;
  private static final double REPEATED_KEY_SHARE = 0.15;
  private static final double MAX_SIZE_SHARE = 0.01;
  private static final int MIN_BODY_BYTES = 16;
  private static final int TYPICAL_MAX_BODY_BYTES = 2_000;
  private static final int MAX_BODY_BYTES = 65_536;

  /** Shorter than a pause, so that several attempts with one key are in progress at once. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);

  private final LoadContext context;
  private final Random random;
  private final List<String> senders;

  NoteLoad(LoadContext context) {
    this.context = context;
    random = context.createRandom("notes");
    senders = context.listLocalDevices();
  }

  void sendNotes() throws InterruptedException {
    List<NoteSent> repeatableNotes = resumeNotes();
    long firstMillis = Math.max(context.getStartMillis(), System.currentTimeMillis());
    for (int index = 0; context.isLoadRunning(); index++) {
      LoadContext.sleepUntil(
          firstMillis + TimeUnit.SECONDS.toMillis(index) / context.plan().notesPerSecond);
      NoteSent note = createNote(context.plan().hostIndex + "-" + firstMillis + "-" + index);
      context.log().appendEvent(note);
      startSend(note);
      if (note.retried()) {
        repeatableNotes.add(note);
        if (random.nextDouble() < REPEATED_KEY_SHARE) {
          startSend(repeatableNotes.get(random.nextInt(repeatableNotes.size())));
        }
      }
    }
  }

  /** Retries what an earlier process left unanswered, and returns all of its retried notes. */
  private List<NoteSent> resumeNotes() {
    Set<String> savedKeys = new HashSet<>();
    context.selectEarlierEvents(Event.NoteSaved.class).forEach(saved -> savedKeys.add(saved.key()));
    List<NoteSent> notes = new ArrayList<>(context.selectEarlierEvents(NoteSent.class));
    notes.removeIf(note -> !note.retried());
    notes.stream().filter(note -> !savedKeys.contains(note.key())).forEach(this::startSend);
    return notes;
  }

  private NoteSent createNote(String key) {
    String sender = Payloads.chooseSkewed(senders, random);
    List<String> destinations = new ArrayList<>(context.devices());
    destinations.remove(sender);
    String destination = Payloads.chooseSkewed(destinations, random);
    boolean shortLived =
        random.nextDouble() < context.plan().shortTtlShare
            || List.of(sender, destination).contains(FaultScenario.ISOLATED_DEVICE);
    long wallSeconds = SHORT_TTL_WALL_SECONDS.get(random.nextInt(SHORT_TTL_WALL_SECONDS.size()));
    int sizeBytes =
        random.nextDouble() < MAX_SIZE_SHARE
            ? MAX_BODY_BYTES
            : random.nextInt(MIN_BODY_BYTES, TYPICAL_MAX_BODY_BYTES);
    return new NoteSent(
        key,
        System.currentTimeMillis(),
        sender,
        destination,
        random.nextDouble() < URGENT_SHARE,
        shortLived ? wallSeconds * context.plan().speed : RunPlan.LONG_TTL_SECONDS,
        sizeBytes,
        Payloads.computeSha256(Payloads.generateBytes(key, sizeBytes)),
        random.nextDouble() < RETRIED_SHARE);
  }

  private void startSend(NoteSent note) {
    context.tasks().startTask(() -> sendNote(note));
  }

  private void sendNote(NoteSent note) throws IOException, InterruptedException {
    JsonNode body =
        RecordingClient.MAPPER
            .createObjectNode()
            .put("destination", note.destination())
            .put("body_base64", Payloads.generateBytes(note.key(), note.sizeBytes()))
            .put("priority", note.urgent() ? "urgent" : "routine")
            .put("ttl_s", note.ttlSeconds());
    HttpRequest.Builder request =
        RecordingClient.createJsonRequest("POST", body).header("Idempotency-Key", note.key());
    RecordingClient.Reply reply =
        note.retried()
            ? context
                .client()
                .retryUntilSuccess(note.sender(), PATH, request.timeout(RETRY_TIMEOUT))
            : context.client().sendRequest(note.sender(), PATH, request);
    if (reply.isSuccess()) {
      JsonNode json = reply.parseJson();
      Event saved =
          new Event.NoteSaved(
              reply.call(),
              note.key(),
              json.required("message_id").asText(),
              json.required("incarnation").asLong(),
              json.required("sequence").asLong());
      context.log().appendEvent(saved);
    } else if (reply.status() != 0) {
      context.log().appendEvent(new Event.NoteRefused(note.key()));
    }
  }
}
