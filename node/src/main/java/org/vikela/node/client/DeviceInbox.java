package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.hc.core5.http.HttpStatus;
import org.vikela.node.client.InboxCursor.Position;
import org.vikela.node.client.RecordsSystem.AttachedFile;
import org.vikela.runtime.http.Json;

/** A forwarder's calls to its device, each repeated through restarts of the device. */
record DeviceInbox(DeviceClient device, CursorOwner owner, Retrier retrier) {
  /** Returns the response to a GET of {@code path}, which must exist. */
  JsonNode readJson(String path) throws IOException, InterruptedException {
    return retrier.runUntilSuccess("calling the device", () -> device.getJson(path));
  }

  /** Returns the current state of an entry, unless a wipe, restore or damage has removed it. */
  Optional<JsonNode> findEntry(Position position) throws IOException, InterruptedException {
    return callDevice(() -> device.getJson("/v1/inbox/" + position.index()))
        .filter(found -> Position.of(found).equals(position))
        .map(owner::addDeviceFields);
  }

  /** Returns the latest entry of a note. */
  Optional<JsonNode> findNoteOrTombstone(String messageId)
      throws IOException, InterruptedException {
    return callDevice(() -> device.getJson("/v1/inbox/messages/" + messageId + "?deleted=true"))
        .map(owner::addDeviceFields);
  }

  /** Returns the content keys of the forms that are withdrawn under every name. */
  Set<String> listWithdrawnForms() throws IOException, InterruptedException {
    JsonNode files = readJson("/v1/files?q=xml").path("files");
    Map<JsonNode, String> keysByHash = new HashMap<>();
    files
        .valueStream()
        .filter(file -> file.has("content_key"))
        .forEach(file -> keysByHash.put(file.path("sha256"), file.path("content_key").asText()));
    files
        .valueStream()
        .filter(
            file ->
                !file.has("withdrawal") || file.at("/withdrawal/later_version_only").asBoolean())
        .forEach(file -> keysByHash.remove(file.path("sha256")));
    return new TreeSet<>(keysByHash.values());
  }

  /** Returns the marked entry, or nothing if it is gone or the device is full. */
  Optional<JsonNode> markEntry(JsonNode entry, JsonNode marks)
      throws IOException, InterruptedException {
    String path =
        "/v1/inbox/" + entry.path("index") + "?device_epoch=" + entry.path("device_epoch");
    return callDevice(() -> device.patchJson(path, marks));
  }

  /** Returns the files of the attachment {@code posts}, without those that are gone. */
  List<AttachedFile> downloadFiles(List<Post> posts) throws IOException, InterruptedException {
    List<AttachedFile> files = new ArrayList<>();
    for (Post post : posts) {
      for (JsonNode attachment : post.entry().path("attachments")) {
        if (attachment.path("name").equals(post.header().path("name"))) {
          callDevice(() -> downloadFile(attachment)).ifPresent(files::add);
          break;
        }
      }
    }
    return files;
  }

  /** Makes retention spare the entries after {@code index}. */
  void reportPosition(long index, boolean onlySubmissions)
      throws IOException, InterruptedException {
    JsonNode position =
        Json.createObject()
            .put("name", owner.id())
            .put("after", index)
            .put("only_submissions", onlySubmissions);
    callDevice(() -> device.putJson("/v1/forwarders", position));
  }

  private AttachedFile downloadFile(JsonNode attachment) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    device.downloadTo(attachment.path("content_path").asText(), content);
    return new AttachedFile(
        attachment.path("name").asText(),
        attachment.path("content_type").asText(),
        content.toByteArray());
  }

  /** Returns nothing if the resource is gone, or the device is too full to store the change. */
  private <T> Optional<T> callDevice(Retrier.Operation<T> call)
      throws IOException, InterruptedException {
    return retrier.runUntilSuccess(
        "calling the device",
        () -> {
          try {
            return Optional.of(call.run());
          } catch (ApiException e) {
            if (e.getStatus() == HttpStatus.SC_NOT_FOUND
                || e.getStatus() == HttpStatus.SC_INSUFFICIENT_STORAGE) {
              return Optional.empty();
            }
            throw e;
          }
        });
  }
}
