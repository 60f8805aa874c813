package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.hc.core5.http.HttpStatus;
import org.vikela.node.client.InboxCursor.Position;
import org.vikela.node.client.RecordsSystem.AttachedFile;
import org.vikela.runtime.http.Json;

/** A forwarder's calls to its device, each repeated through restarts of the device. */
final class DeviceInbox {
  private static final Set<Integer> GONE = Set.of(HttpStatus.SC_NOT_FOUND);

  /** A device that is too full to record progress must still be forwarded. */
  private static final Set<Integer> GONE_OR_FULL =
      Set.of(HttpStatus.SC_NOT_FOUND, HttpStatus.SC_INSUFFICIENT_STORAGE);

  private final DeviceClient device;
  private final InboxCursor cursor;
  private final Retrier retrier;
  private long busyNanos;
  private long failedCheckCount;

  DeviceInbox(DeviceClient device, InboxCursor cursor, Retrier retrier) {
    this.device = device;
    this.cursor = cursor;
    this.retrier = retrier;
  }

  /** Returns the total duration of the successful calls. */
  long getBusyNanos() {
    return busyNanos;
  }

  /** Returns how many calls of {@link #isFormWithdrawn} got no answer. */
  long getFailedCheckCount() {
    return failedCheckCount;
  }

  /** Returns the current state of an entry, unless a wipe, restore or damage has removed it. */
  Optional<JsonNode> findEntry(Position position) throws IOException, InterruptedException {
    return callDevice(() -> device.getJson("/v1/inbox/" + position.index()), GONE)
        .filter(found -> Position.of(found).equals(position))
        .map(cursor::addDeviceFields);
  }

  /**
   * Returns whether the device has the note with {@code messageId}, even quarantined or deleted.
   */
  boolean hasNote(String messageId) throws IOException, InterruptedException {
    return callDevice(() -> device.getJson("/v1/conversations/" + messageId), GONE).isPresent();
  }

  /** Returns whether the device stored the mark. The retraction may have been a thief's. */
  boolean setAsideForErasedRetraction(JsonNode entry) throws IOException, InterruptedException {
    ObjectNode marks = Json.createObject();
    marks
        .putObject("set_aside")
        .put(
            "reason",
            "A restore erased this form's retraction, and the sender's handset is withdrawn."
                + " Retry only if the worker confirms that she did not retract it.");
    return markEntry(entry, marks).isPresent();
  }

  List<JsonNode> listEntries(long afterIndex, int limit) throws IOException, InterruptedException {
    return readArray("/v1/inbox?after=" + afterIndex + "&limit=" + limit, "entries").stream()
        .map(cursor::addDeviceFields)
        .toList();
  }

  long readIncarnation() throws IOException, InterruptedException {
    return callDevice(() -> device.getJson("/v1/inbox?limit=1"), Set.of())
        .orElseThrow()
        .path("device_incarnation")
        .asLong();
  }

  /** Returns the content keys, by hash, of the possible forms whose every name is withdrawn. */
  Map<String, String> listWithdrawnForms() throws IOException, InterruptedException {
    Map<String, String> keysByHash = new HashMap<>();
    List<JsonNode> files = readArray("/v1/files?q=xml", "files");
    for (JsonNode file : files) {
      keysByHash.merge(
          file.path("sha256").asText(),
          file.path("content_key").asText(),
          (key, otherKey) -> key.isEmpty() ? otherKey : key);
    }
    files.stream()
        .filter(
            file ->
                !file.has("withdrawal") || file.at("/withdrawal/later_version_only").asBoolean())
        .forEach(file -> keysByHash.remove(file.path("sha256").asText()));
    return keysByHash;
  }

  /** If a damaged file keeps the device from answering, a later review checks the entry again. */
  boolean isFormWithdrawn(JsonNode entry) throws IOException, InterruptedException {
    Retrier.Operation<JsonNode> readAnswers =
        () -> {
          try {
            return device.getJson("/v1/inbox/" + entry.path("index") + "/answers");
          } catch (ApiException e) {
            if (e.getStatus() != HttpStatus.SC_CONFLICT
                && e.getStatus() != HttpStatus.SC_INTERNAL_SERVER_ERROR) {
              throw e;
            }
            failedCheckCount++;
            cursor.setWithdrawnForms(Set.of());
            return Json.createObject();
          }
        };
    return callDevice(readAnswers, GONE)
        .filter(answers -> answers.has("form_withdrawal"))
        .isPresent();
  }

  /** Returns the marked entry, or nothing if it is gone or the device is full. */
  Optional<JsonNode> markEntry(JsonNode entry, JsonNode marks)
      throws IOException, InterruptedException {
    String path =
        "/v1/inbox/" + entry.path("index") + "?device_epoch=" + entry.path("device_epoch");
    return callDevice(() -> device.patchJson(path, marks), GONE_OR_FULL);
  }

  List<AttachedFile> downloadFiles(List<JsonNode> attachments)
      throws IOException, InterruptedException {
    List<AttachedFile> files = new ArrayList<>();
    for (JsonNode attachment : attachments) {
      callDevice(() -> downloadFile(attachment), GONE).ifPresent(files::add);
    }
    return files;
  }

  void reportPosition(long index, RecordsSystem system) throws IOException, InterruptedException {
    ObjectNode position = Json.createObject().put("name", cursor.getId()).put("after", index);
    if (system instanceof OpenRosaServer) {
      position.put("only_submissions", true);
    }
    callDevice(() -> putPosition(position), GONE_OR_FULL);
  }

  private JsonNode putPosition(ObjectNode position) throws IOException {
    try {
      return device.putJson("/v1/forwarders", position);
    } catch (ApiException e) {
      // A device of release 0.4.0 refuses only_submissions as an unknown field.
      if (e.getStatus() != HttpStatus.SC_BAD_REQUEST
          || position.remove("only_submissions") == null) {
        throw e;
      }
      return putPosition(position);
    }
  }

  private List<JsonNode> readArray(String path, String field)
      throws IOException, InterruptedException {
    return callDevice(() -> device.getJson(path), Set.of())
        .orElseThrow()
        .path(field)
        .valueStream()
        .toList();
  }

  private AttachedFile downloadFile(JsonNode attachment) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    device.downloadTo(attachment.path("content_path").asText(), content);
    return new AttachedFile(
        attachment.path("name").asText(),
        attachment.path("content_type").asText(),
        content.toByteArray());
  }

  /** Returns nothing for an ignored status. */
  private <T> Optional<T> callDevice(Retrier.Operation<T> call, Set<Integer> ignoredStatuses)
      throws IOException, InterruptedException {
    return retrier.runUntilSuccess(
        "calling the device",
        () -> {
          long startNanos = System.nanoTime();
          try {
            T result = call.run();
            busyNanos += System.nanoTime() - startNanos;
            return Optional.of(result);
          } catch (ApiException e) {
            if (ignoredStatuses.contains(e.getStatus())) {
              return Optional.empty();
            }
            throw e;
          }
        });
  }
}
