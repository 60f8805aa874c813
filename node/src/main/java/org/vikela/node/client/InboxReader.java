package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.hc.core5.http.HttpStatus;
import org.vikela.core.kernel.Epochs;

/**
 * Passes inbox entries to a handler in order, and moves a cursor after each. If a wipe or restore
 * has removed the cursor's position, the device lists its inbox from the start, and the reader
 * passes on the entries that the cursor lacks.
 */
public final class InboxReader {
  static final int PAGE_SIZE = 256;
  static final int LONG_POLL_SECONDS = 25;

  /** Handles entries, to which {@code device_id} and {@code program_id} have been added. */
  public interface Handler {
    void handleEntry(JsonNode entry) throws IOException, InterruptedException;
  }

  /** Runs before each long poll of a followed inbox. */
  public interface PollListener {
    void onPoll() throws IOException;
  }

  /** A listing, and the indexes of its entries that repeat a damaged or quarantined one. */
  private record Page(JsonNode listing, Set<Long> repairIndexes) {}

  private final DeviceClient client;
  private final InboxCursor cursor;
  private final Handler handler;

  public InboxReader(DeviceClient client, InboxCursor cursor, Handler handler) {
    this.client = client;
    this.cursor = cursor;
    this.handler = handler;
  }

  /** Handles the entries that the inbox has now. */
  public void readAvailable() throws IOException, InterruptedException {
    cursor.bindDevice(readStart());
    cursor.writeFile();
    JsonNode page;
    do {
      page = readPage(cursor.getPosition(), PAGE_SIZE, 0);
      handlePage(findRepairs(page));
    } while (page.path("entries").size() == PAGE_SIZE);
  }

  /** Handles entries as they arrive, through restarts of the device, until a permanent failure. */
  public void followInbox(Retrier retrier, PollListener listener)
      throws IOException, InterruptedException {
    cursor.bindDevice(retrier.runUntilSuccess("reading the inbox", this::readStart));
    cursor.writeFile();
    while (!Thread.interrupted()) {
      handlePage(
          retrier.runUntilSuccess(
              "reading the inbox",
              () -> {
                listener.onPoll();
                return findRepairs(readPage(cursor.getPosition(), PAGE_SIZE, LONG_POLL_SECONDS));
              }));
    }
    throw new InterruptedException();
  }

  /** Returns a page that names the device, after marking the entries that a new cursor skips. */
  JsonNode readStart() throws IOException {
    JsonNode start = readPage(cursor.getPosition(), 1, 0);
    long skippedCount =
        cursor.lacksEarlierEpochs()
            ? Math.min(start.path("after").asLong(), start.path("last_index").asLong())
            : 0;
    for (long index = 0; index < skippedCount; index += PAGE_SIZE) {
      for (JsonNode entry :
          readPage(new InboxCursor.Position(index, InboxCursor.UNKNOWN_EPOCH), PAGE_SIZE, 0)
              .path("entries")) {
        if (InboxCursor.Position.of(entry).index() <= skippedCount) {
          cursor.markHandled(InboxCursor.Position.of(entry));
        }
      }
    }
    return start;
  }

  private JsonNode readPage(InboxCursor.Position after, int limit, int waitSeconds)
      throws IOException {
    JsonNode page =
        client.getJson(
            "/v1/inbox?after="
                + after.index()
                + (after.epoch() == InboxCursor.UNKNOWN_EPOCH
                    ? ""
                    : "&after_epoch=" + after.epoch())
                + (cursor.isStored() ? "" : "&acknowledge=false")
                + "&limit="
                + limit
                + "&wait_s="
                + waitSeconds);
    cursor.requireDevice(page);
    return page;
  }

  private Page findRepairs(JsonNode listing) throws IOException {
    Set<Long> repairIndexes = new HashSet<>();
    for (JsonNode entry : listing.path("entries")) {
      if (entry.has("accepted_from")
          && entry.path("kind").asText().equals("message")
          && lacksBody(entry.path("accepted_from").asLong())) {
        repairIndexes.add(entry.path("index").asLong());
      }
    }
    return new Page(listing, repairIndexes);
  }

  private boolean lacksBody(long index) throws IOException {
    try {
      return lacksBody(client.getJson("/v1/inbox/" + index));
    } catch (ApiException e) {
      if (e.getStatus() != HttpStatus.SC_NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  private static boolean lacksBody(JsonNode entry) {
    return Post.isDamaged(entry) || entry.path("kind").asText().equals("quarantined");
  }

  /** The device appends a repaired or accepted note again, although this reader may have it. */
  private void handleNewEntry(JsonNode entry, Set<Long> repairIndexes)
      throws IOException, InterruptedException {
    long index = entry.path("index").asLong();
    long earlierIndex = entry.path("accepted_from").asLong();
    boolean bodyHandled = earlierIndex != 0 && cursor.wasBodyHandled(earlierIndex);
    if (!bodyHandled || !repairIndexes.contains(index)) {
      handler.handleEntry(cursor.getOwner().addDeviceFields(entry));
    }
    cursor.setBodyMissing(index, lacksBody(entry) && !bodyHandled);
    if (entry.path("kind").asText().equals("message")) {
      // After a restore, the earlier entry can get a second successor.
      cursor.setBodyMissing(earlierIndex, false);
    }
  }

  private void handlePage(Page fetched) throws IOException, InterruptedException {
    JsonNode page = fetched.listing();
    try {
      for (JsonNode entry : page.path("entries")) {
        InboxCursor.Position position = InboxCursor.Position.of(entry);
        if (!cursor.isHandled(position)) {
          handleNewEntry(entry, fetched.repairIndexes());
        }
        cursor.moveTo(position);
      }
      long lastIndex = page.path("last_index").asLong();
      if (page.path("entries").isEmpty() && lastIndex > page.path("after").asLong()) {
        // Damage has removed the last entries, and the next long poll must start after them.
        cursor.moveTo(new InboxCursor.Position(lastIndex, Epochs.NONE));
      }
    } finally {
      cursor.savePosition();
    }
  }
}
