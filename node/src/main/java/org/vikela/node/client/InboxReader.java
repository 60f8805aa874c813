package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.apache.hc.core5.http.HttpStatus;
import org.vikela.core.kernel.Epochs;

/**
 * Passes inbox entries to a handler in order, and moves a cursor after each. If a wipe or restore
 * has removed the cursor's position, the device lists its inbox from the start, and the reader
 * passes on the entries that the cursor lacks. It passes on each note's body once.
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

  private interface EntryFinder {
    JsonNode findEntry(long index) throws IOException, InterruptedException;
  }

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
    readWithheldEntries(this::findEntry);
    JsonNode page;
    do {
      page = readPage(cursor.getPosition(), PAGE_SIZE, 0);
      handlePage(page);
    } while (page.path("entries").size() == PAGE_SIZE);
  }

  /** Handles entries as they arrive, through restarts of the device, until a permanent failure. */
  public void followInbox(Retrier retrier, PollListener listener)
      throws IOException, InterruptedException {
    cursor.bindDevice(retrier.runUntilSuccess("reading the inbox", this::readStart));
    cursor.writeFile();
    long checkNanos = System.nanoTime();
    while (!Thread.interrupted()) {
      if (System.nanoTime() - checkNanos >= 0) {
        readWithheldEntries(
            index -> retrier.runUntilSuccess("reading the inbox", () -> findEntry(index)));
        checkNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(LONG_POLL_SECONDS);
      }
      handlePage(
          retrier.runUntilSuccess(
              "reading the inbox",
              () -> {
                listener.onPoll();
                return readPage(cursor.getPosition(), PAGE_SIZE, LONG_POLL_SECONDS);
              }));
    }
    throw new InterruptedException();
  }

  /** Returns a page that names the device, after completing a new or earlier cursor. */
  JsonNode readStart() throws IOException {
    JsonNode start = readPage(cursor.getPosition(), 1, 0);
    long skippedCount =
        cursor.lacksEarlierEpochs()
            ? Math.min(start.path("after").asLong(), start.path("last_index").asLong())
            : 0;
    long endIndex = cursor.lacksHandledNotes() ? start.path("last_index").asLong() : skippedCount;
    for (long index = 0; index < endIndex; index += PAGE_SIZE) {
      for (JsonNode entry :
          readPage(new InboxCursor.Position(index, InboxCursor.UNKNOWN_EPOCH), PAGE_SIZE, 0)
              .path("entries")) {
        InboxCursor.Position position = InboxCursor.Position.of(entry);
        if (position.index() <= skippedCount) {
          cursor.markHandled(position);
        }
        if (cursor.isHandled(position)
            && (cursor.wasBodyHandled(position.index())
                ? isMessage(entry) || lacksBody(entry)
                : cursor.isUntracked(position.index()) && isMessage(entry))) {
          cursor.getHandledNotes().addNote(entry);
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
                + (cursor.isStored() ? "&skipped=" + cursor.getStartIndex() : "&acknowledge=false")
                + "&limit="
                + limit
                + "&wait_s="
                + waitSeconds);
    cursor.requireDevice(page);
    return page;
  }

  /** Returns a missing node if the inbox lacks {@code index}. */
  private JsonNode findEntry(long index) throws IOException {
    try {
      return client.getJson("/v1/inbox/" + index);
    } catch (ApiException e) {
      if (e.getStatus() != HttpStatus.SC_NOT_FOUND) {
        throw e;
      }
      return MissingNode.getInstance();
    }
  }

  /** A device that was too full to record a listing does not append the released note again. */
  private void readWithheldEntries(EntryFinder finder) throws IOException, InterruptedException {
    try {
      for (long index : cursor.listMissingBodies()) {
        JsonNode entry = finder.findEntry(index);
        if (isMessage(entry) && cursor.isHandled(InboxCursor.Position.of(entry))) {
          handleNewEntry(entry);
        } else if (!lacksBody(entry) || entry.has("accepted_as")) {
          cursor.setBodyMissing(index, false);
        }
      }
    } finally {
      cursor.savePosition();
    }
  }

  private static boolean isMessage(JsonNode entry) {
    return entry.path("kind").asText().equals("message");
  }

  private static boolean lacksBody(JsonNode entry) {
    return Post.isDamaged(entry) || entry.path("kind").asText().equals("quarantined");
  }

  /** A note that is accepted, repaired, retried or copied again gets another entry. */
  private void handleNewEntry(JsonNode entry) throws IOException, InterruptedException {
    boolean bodyHandled = cursor.getHandledNotes().containsNote(entry);
    if (!bodyHandled || !isMessage(entry)) {
      handler.handleEntry(cursor.getOwner().addDeviceFields(entry));
    }
    if (isMessage(entry)) {
      cursor.getHandledNotes().addNote(entry);
    }
    cursor.setBodyMissing(entry.path("index").asLong(), lacksBody(entry) && !bodyHandled);
  }

  private void handlePage(JsonNode page) throws IOException, InterruptedException {
    try {
      for (JsonNode entry : page.path("entries")) {
        InboxCursor.Position position = InboxCursor.Position.of(entry);
        if (!cursor.isHandled(position)) {
          handleNewEntry(entry);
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
