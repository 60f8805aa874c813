package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;

/**
 * Passes inbox entries to a handler in order, and moves a cursor after each. A device whose disk
 * was wiped or restored reuses indexes under a new incarnation; the reader then rescans the inbox
 * and passes on only the entries that are newer than its cursor.
 */
public final class InboxReader {
  private static final int PAGE_SIZE = 256;
  private static final int LONG_POLL_SECONDS = 25;

  /** Handles one entry, which has the device's id added as {@code destination}. */
  public interface Handler {
    void handleEntry(JsonNode entry) throws IOException, InterruptedException;
  }

  private final DeviceClient client;
  private final InboxCursor cursor;
  private final Handler handler;
  private String deviceId = "";
  private long scannedIncarnation;
  private long scannedIndex;
  private boolean caughtUp;

  public InboxReader(DeviceClient client, InboxCursor cursor, Handler handler) {
    this.client = client;
    this.cursor = cursor;
    this.handler = handler;
    scannedIncarnation = cursor.getIncarnation();
    scannedIndex = cursor.getIndex();
  }

  /** Handles the entries that the inbox has now. */
  public void readAvailable() throws IOException, InterruptedException {
    bindDevice(client.getJson("/v1/status"));
    do {
      handlePage(readPage());
    } while (!caughtUp);
  }

  /** Handles entries as they arrive, through restarts of the device, until a permanent failure. */
  public void followInbox(Retrier retrier) throws IOException, InterruptedException {
    bindDevice(
        retrier.runUntilSuccess("reading the device's status", () -> client.getJson("/v1/status")));
    while (!Thread.interrupted()) {
      handlePage(retrier.runUntilSuccess("reading the inbox", this::readPage));
    }
    throw new InterruptedException();
  }

  private void bindDevice(JsonNode status) throws IOException {
    deviceId = status.path("device_id").asText();
    cursor.bindDevice(deviceId);
    caughtUp = false;
  }

  private JsonNode readPage() throws IOException {
    int waitSeconds = caughtUp ? LONG_POLL_SECONDS : 0;
    // If this call fails the device may come back reset, which the next call must see at once.
    caughtUp = false;
    return client.getJson(
        "/v1/inbox?after=" + scannedIndex + "&limit=" + PAGE_SIZE + "&wait_s=" + waitSeconds);
  }

  private void handlePage(JsonNode page) throws IOException, InterruptedException {
    long previousIncarnation = scannedIncarnation;
    scannedIncarnation = page.path("device_incarnation").asLong();
    if (previousIncarnation != 0 && previousIncarnation != scannedIncarnation) {
      scannedIndex = 0;
      return;
    }
    try {
      handleEntries(page.path("entries"));
    } finally {
      cursor.savePosition();
    }
    caughtUp = scannedIndex >= page.path("last_index").asLong();
  }

  private void handleEntries(JsonNode entries) throws IOException, InterruptedException {
    for (JsonNode entry : entries) {
      long incarnation = entry.path("device_incarnation").asLong();
      long index = entry.path("index").asLong();
      if (cursor.isBefore(incarnation, index)) {
        handler.handleEntry(((ObjectNode) entry).put("destination", deviceId));
        cursor.moveTo(incarnation, index);
      }
      scannedIndex = index;
    }
  }
}
