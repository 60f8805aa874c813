package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.InflaterInputStream;
import org.vikela.node.client.InboxCursor.Position;
import org.vikela.node.client.Ledger.Row;
import org.vikela.node.client.Ledger.Status;

/**
 * Makes the first rows of a ledger from a cursor: a new one, or a file of release 0.3.0, 0.4.0 or
 * 0.5.0. A post that the cursor does not prove accepted or skipped stays due. That includes every
 * notice, whose bytes never change.
 */
final class CursorMigration {
  private final InboxCursor cursor;
  private final JsonNode file;
  private final boolean onlySubmissions;
  private final Ledger ledger;
  private final Map<Position, JsonNode> incomplete;
  private final Map<Position, JsonNode> outcomes;
  private final Map<Position, JsonNode> retracted;
  private final Map<Position, JsonNode> attempted;
  private final BitSet deletedIndexes;
  private final BitSet forwardedIndexes;
  private final Map<Long, String> formsByIndex = new HashMap<>();

  private CursorMigration(InboxCursor cursor, boolean onlySubmissions, Ledger ledger)
      throws IOException {
    this.cursor = cursor;
    this.onlySubmissions = onlySubmissions;
    this.ledger = ledger;
    file = cursor.getFileContent();
    incomplete = indexByPosition("/incomplete", "/position");
    outcomes = indexByPosition("/outcomes", "/position");
    retracted = indexByPosition("/retracted", "/entry");
    attempted = indexByPosition("/history/attempted", "");
    deletedIndexes =
        BitSet.valueOf(Base64.getDecoder().decode(file.path("deleted_indexes").asText()));
    forwardedIndexes = inflateIndexes(file.at("/history/forwarded_indexes"));
    for (Map.Entry<String, JsonNode> form : file.at("/history/indexes_by_form").properties()) {
      inflateIndexes(form.getValue()).stream()
          .forEach(index -> formsByIndex.put((long) index, form.getKey()));
    }
  }

  /** Returns the owner of the ledger, which keeps the cursor's name on the device. */
  static CursorOwner fillLedger(
      InboxCursor cursor, DeviceClient device, Retrier retrier, RecordsSystem system, Ledger ledger)
      throws IOException, InterruptedException {
    InboxReader reader = new InboxReader(device, cursor, entry -> {});
    cursor.bindDevice(retrier.runUntilSuccess("reading the inbox", reader::readStart));
    CursorMigration migration = new CursorMigration(cursor, system.takesOnlySubmissions(), ledger);
    if (cursor.getFileContent().isMissingNode() && cursor.getPosition().index() == 0) {
      return cursor.getOwner();
    }
    DeviceInbox inbox = new DeviceInbox(device, cursor.getOwner(), retrier);
    JsonNode entries;
    long afterIndex = 0;
    do {
      entries =
          inbox
              .readJson("/v1/inbox?after=" + afterIndex + "&limit=" + InboxReader.PAGE_SIZE)
              .path("entries");
      for (JsonNode entry : entries) {
        migration.convertEntry(cursor.getOwner().addDeviceFields(entry));
        afterIndex = entry.path("index").asLong();
      }
    } while (!entries.isEmpty());
    ledger.putProgress(new Ledger.Progress("", "", cursor.getPosition().index(), Set.of()));
    return cursor.getOwner();
  }

  private void convertEntry(JsonNode entry) throws IOException {
    Position position = Position.of(entry);
    String kind = entry.path("kind").asText();
    Status status = findStatus(entry);
    JsonNode firstFields =
        file.path("posted_fields")
            .path(
                Stream.of("sender", "incarnation", "epoch", "destination", "sequence", "message_id")
                    .map(name -> entry.path(name).asText())
                    .collect(Collectors.joining(" ")));
    boolean possiblySaved = attempted.containsKey(position);
    // A note that was accepted may have been damaged since.
    boolean isGap = kind.equals("gap") && !(status == Status.ACCEPTED && Post.isDamaged(entry));
    if (kind.equals("quarantined")
        || kind.equals("elsewhere")
        || (status == Status.UNSENT && !possiblySaved && firstFields.isMissingNode())) {
      return;
    }
    for (Post post : isGap ? Post.listGapPosts(entry) : List.of(Post.ofNote(entry))) {
      Row earlier = ledger.getRow(post);
      Row row = earlier.withAttempt(post, possiblySaved);
      boolean hasFields = status == Status.REFUSED && !kind.equals("deleted");
      ObjectNode localFields =
          firstFields instanceof ObjectNode stored ? stored : hasFields ? row.localFields() : null;
      if (localFields != null && localFields.has("late")) {
        // Earlier releases posted the estimate as late.
        localFields
            .put("late", entry.path("possibly_late").asBoolean(entry.path("late").asBoolean()))
            .remove("possibly_late");
      }
      String form = formsByIndex.getOrDefault(position.index(), row.form());
      if (earlier.status() != Status.ACCEPTED) {
        ledger.putRow(
            new Row(post.key(), status, position, row.possiblySaved(), form, localFields, null)
                .withStatus(post, status));
      }
    }
    if (status == Status.ACCEPTED) {
      for (String name : listSentNames(entry)) {
        ledger.putStatus(
            Post.ofAttachment(entry, name), wasRefused(entry) ? Status.REFUSED : Status.ACCEPTED);
      }
    }
  }

  /** Returns the status of the post of the note or gap. */
  private Status findStatus(JsonNode entry) {
    Position position = Position.of(entry);
    int index = Math.toIntExact(position.index());
    boolean untracked = cursor.isUntracked(index);
    if (!cursor.isHandled(position) || deletedIndexes.get(index)) {
      return Status.UNSENT;
    } else if (retracted.containsKey(position)
        || (onlySubmissions && (entry.has("retracted_by") || entry.has("disputed_by")))) {
      return Status.RETRACTED;
    } else if (file.isMissingNode()) {
      return Status.SKIPPED;
    } else if (incomplete.containsKey(position)) {
      return Status.ACCEPTED;
    } else if (wasRefused(entry)) {
      return Status.REFUSED;
    } else if (outcomes.containsKey(position)
        || forwardedIndexes.get(index)
        || (untracked && entry.path("forwarded").asBoolean())) {
      return Status.ACCEPTED;
    }
    return untracked ? Status.SKIPPED : Status.UNSENT;
  }

  /** A cursor of release 0.4.0 has no refusals, so the entry's marks are the only record. */
  private boolean wasRefused(JsonNode entry) {
    JsonNode outcome = outcomes.get(Position.of(entry));
    return outcome == null
        ? !entry.path("forwarded").asBoolean()
            && (entry.has("set_aside") || entry.has("accepted_as"))
        : !outcome.path("refusal").asText().isEmpty();
  }

  private List<String> listSentNames(JsonNode entry) {
    JsonNode record = incomplete.get(Position.of(entry));
    Stream<JsonNode> names =
        record == null
            ? entry
                .path("attachments")
                .valueStream()
                .filter(attachment -> !attachment.path("added").asBoolean())
                .map(attachment -> attachment.path("name"))
            : record.path("sent_names").valueStream();
    return names.map(JsonNode::asText).toList();
  }

  private Map<Position, JsonNode> indexByPosition(String arrayPointer, String positionPointer) {
    Map<Position, JsonNode> records = new HashMap<>();
    for (JsonNode record : file.at(arrayPointer)) {
      records.put(
          InboxCursor.MAPPER.convertValue(record.at(positionPointer), Position.class), record);
    }
    return records;
  }

  private static BitSet inflateIndexes(JsonNode encoded) throws IOException {
    if (encoded.isMissingNode()) {
      return new BitSet();
    }
    try (InputStream input =
        new InflaterInputStream(new ByteArrayInputStream(encoded.binaryValue()))) {
      return BitSet.valueOf(input.readAllBytes());
    }
  }
}
