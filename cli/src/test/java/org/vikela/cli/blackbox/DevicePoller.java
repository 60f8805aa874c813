package org.vikela.cli.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.blackbox.log.Event;

/**
 * Reads one device, one call at a time: its inbox until it is interrupted, and its outbox and
 * catalog until the {@link OutcomeDeadline}. A later outcome is therefore missing from the record.
 */
final class DevicePoller {
  private static final int POLL_MILLIS = 500;

  /** The inbox is read from its start after this many polls, and after every failed call. */
  private static final int FULL_READ_PERIOD = 60;

  /** Omits the entries that equal those of the previous listing, unless one has disappeared. */
  private static final class DeltaEncoder<T> {
    private @Nullable Map<String, T> previous;

    Event encodeListing(
        Map<String, T> current, BiFunction<Boolean, Map<String, T>, Event> factory) {
      boolean full = previous == null || !current.keySet().containsAll(previous.keySet());
      Map<String, T> entries = new HashMap<>(current);
      if (!full) {
        previous.forEach(entries::remove);
      }
      previous = current;
      return factory.apply(full, entries);
    }
  }

  private interface ReplyParser {
    Event parseReply(Event.Call call, JsonNode json) throws IOException;
  }

  private final LoadContext context;
  private final String device;
  private final DeltaEncoder<Event.OutboxEntry> outbox = new DeltaEncoder<>();
  private final DeltaEncoder<Event.CatalogEntry> catalog = new DeltaEncoder<>();
  private final OutcomeDeadline deadline;
  private long afterIndex;
  private volatile boolean hasFinalOutcomes;

  DevicePoller(LoadContext context, String device) {
    this.context = context;
    this.device = device;
    deadline = new OutcomeDeadline(context, device);
  }

  boolean hasFinalOutcomes() {
    return hasFinalOutcomes;
  }

  void pollDevice() throws IOException, InterruptedException {
    for (int pollCount = 0; ; pollCount++) {
      if (pollCount % FULL_READ_PERIOD == 0) {
        afterIndex = 0;
      }
      recordListing("/v1/inbox?after=" + afterIndex, this::parseInbox);
      if (!hasFinalOutcomes) {
        boolean passed = deadline.hasPassed();
        passed &= recordListing("/v1/messages", this::parseOutbox);
        hasFinalOutcomes = recordListing("/v1/files", this::parseCatalog) && passed;
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Returns whether the call succeeded. */
  private boolean recordListing(String path, ReplyParser parser)
      throws IOException, InterruptedException {
    RecordingClient.Reply reply =
        context.client().sendRequest(device, path, RecordingClient.createRequest());
    if (reply.isSuccess()) {
      context.log().appendEvent(parser.parseReply(reply.call(), reply.parseJson()));
    } else {
      afterIndex = 0;
    }
    return reply.isSuccess();
  }

  private Event parseInbox(Event.Call call, JsonNode json) throws IOException {
    List<Event.InboxEntry> entries = new ArrayList<>();
    for (JsonNode entry : json.required("entries")) {
      boolean gap = entry.required("kind").asText().equals("gap");
      // No run revokes a handset, damages flash or restores a backup.
      assertThat(entry.required(gap ? "reason" : "kind").asText())
          .as("%s", entry)
          .isIn("expired", "message");
      assertThat(entry.required("recovered").asBoolean()).as("%s", entry).isFalse();
      entries.add(
          new Event.InboxEntry(
              entry.required("index").asLong(),
              gap,
              entry.required("sender").asText(),
              entry.required("incarnation").asLong(),
              entry.required("sequence").asLong(),
              entry.required(gap ? "last_sequence" : "sequence").asLong(),
              gap ? "" : entry.required("message_id").asText(),
              gap ? "" : Payloads.computeSha256(entry.required("body_base64").binaryValue()),
              deadline.recordTimestamp(parseMillis(entry, "received_at")),
              new Event.Epochs(
                  entry.required("epoch").asLong(), entry.required("device_epoch").asLong()),
              gap ? null : parseAge(entry)));
    }
    long incarnation = json.required("device_incarnation").asLong();
    long lastIndex = json.required("last_index").asLong();
    Event read = new Event.InboxRead(call, incarnation, afterIndex, lastIndex, entries);
    afterIndex = lastIndex;
    return read;
  }

  private static Event.StatedAge parseAge(JsonNode entry) {
    return new Event.StatedAge(
        parseMillis(entry, "sent_at"),
        entry.required("delay_s").asLong(),
        entry.required("min_delay_s").asLong(),
        entry.required("late").asBoolean(),
        entry.required("possibly_late").asBoolean());
  }

  private static long parseMillis(JsonNode entry, String field) {
    return Instant.parse(entry.required(field).asText()).toEpochMilli();
  }

  private Event parseOutbox(Event.Call call, JsonNode json) {
    Map<String, Event.OutboxEntry> current =
        indexEntries(
            json.required("messages"),
            "message_id",
            entry ->
                new Event.OutboxEntry(
                    entry.required("state").asText(),
                    entry.path("reason").asText(),
                    deadline.recordTimestamp(parseMillis(entry, "saved_at")),
                    entry.required("sequence").asLong(),
                    entry.required("ttl_s").asLong()));
    return outbox.encodeListing(
        current, (full, entries) -> new Event.OutboxRead(call, full, entries));
  }

  private Event parseCatalog(Event.Call call, JsonNode json) {
    Map<String, Event.CatalogEntry> current =
        indexEntries(
            json.required("files"),
            "sha256",
            entry ->
                new Event.CatalogEntry(
                    entry.required("file_state").asText(),
                    entry.required("request_state").asText()));
    return catalog.encodeListing(
        current, (full, entries) -> new Event.CatalogRead(call, full, entries));
  }

  /** Throws, which fails the run, if {@code array} repeats a value of {@code keyField}. */
  private static <T> Map<String, T> indexEntries(
      JsonNode array, String keyField, Function<JsonNode, T> parser) {
    return array
        .valueStream()
        .collect(Collectors.toMap(entry -> entry.required(keyField).asText(), parser));
  }
}
