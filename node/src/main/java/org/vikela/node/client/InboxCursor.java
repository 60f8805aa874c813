package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.store.DurableFiles;

/**
 * The inbox entries that a reader has handled, optionally kept in a file. A wiped or restored
 * device reuses indexes, but never within an epoch, so the cursor has the highest index of each
 * epoch. A note can get a second entry, or its body after its entry was handled, so the cursor also
 * has the handled notes, and the entries that lacked a body.
 */
public final class InboxCursor {
  /** The epoch of a position that a user gave as an index alone. */
  static final long UNKNOWN_EPOCH = -1;

  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private static final long SAVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A cursor of release 0.3.0: index, incarnation and device id. */
  private static final Pattern FORMAT_1 = Pattern.compile("(\\d{1,18}) (\\d{1,18}) (.+)");

  /** An entry up to which the inbox has been read. It identifies every entry before it. */
  record Position(long index, long epoch) {
    static Position of(JsonNode entry) {
      return new Position(entry.path("index").asLong(), entry.path("device_epoch").asLong());
    }
  }

  /**
   * The {@code indexes} of the notes that were handled only as damaged or quarantined. Any entry up
   * to {@code lastUntrackedIndex} may have been one.
   */
  private record MissingBodies(long lastUntrackedIndex, Set<Long> indexes) {}

  private record Stored(
      String id,
      String programId,
      String deviceId,
      Position position,
      Map<Long, Long> indexesByEpoch,
      MissingBodies missingBodies,
      HandledNotes handledNotes) {}

  private final @Nullable Path file;
  private final Map<Long, Long> indexesByEpoch = new LinkedHashMap<>();
  private JsonNode fileContent = MAPPER.missingNode();
  private CursorOwner owner = new CursorOwner(UUID.randomUUID().toString(), "", "");
  private MissingBodies missingBodies;
  private HandledNotes handledNotes = new HandledNotes(Map.of());
  private boolean lacksHandledNotes;
  private Position position;
  private boolean unsaved;
  private boolean deferred;
  private long savedNanos;

  /** Resumes from {@code file} if it exists, and otherwise starts after {@code initialIndex}. */
  public InboxCursor(@Nullable Path file, long initialIndex) throws IOException {
    this.file = file;
    position = new Position(initialIndex, UNKNOWN_EPOCH);
    missingBodies = new MissingBodies(initialIndex, new TreeSet<>());
    lacksHandledNotes = file != null;
    if (file != null && Files.exists(file)) {
      Stored stored = readFile(file);
      owner = new CursorOwner(stored.id, stored.programId, stored.deviceId);
      missingBodies = stored.missingBodies;
      handledNotes = stored.handledNotes;
      position = stored.position;
      stored.indexesByEpoch.forEach((epoch, index) -> markHandled(new Position(index, epoch)));
    }
  }

  /** Returns false for a listing, after which no program has the entries. */
  boolean isStored() {
    return file != null;
  }

  /** Keeps the file at its present position until {@link #commitPosition}. */
  public void deferSaving() {
    deferred = true;
  }

  public void commitPosition() throws IOException {
    deferred = false;
    savePosition();
  }

  CursorOwner getOwner() {
    return owner;
  }

  /** Returns the JSON that the file had, with the fields that only a forwarder wrote. */
  JsonNode getFileContent() {
    return fileContent;
  }

  Position getPosition() {
    return position;
  }

  /** Returns whether the file must first learn the epochs of the entries before its position. */
  boolean lacksEarlierEpochs() {
    return file != null && owner.programId().isEmpty() && position.index > 0;
  }

  /** Returns whether the file is new, or of a release that kept only indexes. */
  boolean lacksHandledNotes() {
    return lacksHandledNotes && position.index > 0;
  }

  HandledNotes getHandledNotes() {
    return handledNotes;
  }

  /**
   * Fails if the cursor has been used for another device or programme than that of {@code page}.
   */
  CursorOwner requireDevice(JsonNode page) {
    return owner.bindDevice(page, file == null ? "this" : file.toString());
  }

  void bindDevice(JsonNode page) {
    owner = requireDevice(page);
    lacksHandledNotes = false;
  }

  boolean isHandled(Position entry) {
    return entry.index <= indexesByEpoch.getOrDefault(entry.epoch, 0L);
  }

  long getStartIndex() {
    return missingBodies.lastUntrackedIndex;
  }

  /** Returns whether {@code index} precedes the start of a cursor, or its upgrade to 0.5.0. */
  boolean isUntracked(long index) {
    return index <= missingBodies.lastUntrackedIndex;
  }

  void setBodyMissing(long index, boolean missing) {
    unsaved |= missing ? missingBodies.indexes.add(index) : missingBodies.indexes.remove(index);
  }

  List<Long> listMissingBodies() {
    return missingBodies.indexes.stream().sorted().toList();
  }

  /** Returns whether the handled note with {@code index} certainly had its body. */
  boolean wasBodyHandled(long index) {
    return !isUntracked(index) && !missingBodies.indexes.contains(index);
  }

  /** Records {@code entry} as handled, and gives the initial index its epoch. */
  void markHandled(Position entry) {
    indexesByEpoch.merge(entry.epoch, entry.index, Math::max);
    if (position.epoch == UNKNOWN_EPOCH && entry.index == position.index && entry.epoch != 0) {
      position = entry;
    }
  }

  /** Saves at most every 100 ms, so that a backlog does not cost two syncs for each entry. */
  void moveTo(Position entry) throws IOException {
    if (isUntracked(entry.index) && !isHandled(entry)) {
      // A wiped or restored device has reused an index that the cursor skipped.
      missingBodies = new MissingBodies(entry.index - 1, missingBodies.indexes);
    }
    markHandled(entry);
    position = entry;
    unsaved = true;
    if (System.nanoTime() - savedNanos >= SAVE_INTERVAL_NANOS) {
      savePosition();
    }
  }

  void savePosition() throws IOException {
    if (unsaved && !deferred) {
      writeFile();
    }
  }

  void writeFile() throws IOException {
    if (file != null) {
      Stored stored =
          new Stored(
              owner.id(),
              owner.programId(),
              owner.deviceId(),
              position,
              indexesByEpoch,
              missingBodies,
              handledNotes);
      // The other fields of an earlier release's forwarder are needed for its migration.
      ObjectNode fields = fileContent instanceof ObjectNode read ? read : MAPPER.createObjectNode();
      fields.setAll(MAPPER.<ObjectNode>valueToTree(stored));
      DurableFiles.writeAtomically(file, MAPPER.writeValueAsBytes(fields));
    }
    unsaved = false;
    savedNanos = System.nanoTime();
  }

  private Stored readFile(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), UTF_8).strip();
    Matcher format1 = FORMAT_1.matcher(text);
    if (format1.matches()) {
      // The migration of a store makes each entry's incarnation its epoch.
      long index = Long.parseLong(format1.group(1));
      long incarnation = Long.parseLong(format1.group(2));
      return new Stored(
          owner.id(),
          "",
          format1.group(3),
          new Position(index, incarnation == 0 ? UNKNOWN_EPOCH : incarnation),
          Map.of(incarnation, index),
          new MissingBodies(index, new TreeSet<>()),
          handledNotes);
    }
    String problem =
        file
            + " is not an inbox cursor: expected JSON with id, program_id, device_id, position and indexes_by_epoch";
    try {
      if (!(MAPPER.readTree(text) instanceof ObjectNode fields)) {
        throw new IllegalArgumentException(problem);
      } else if (fields.has("ledger")) {
        throw new IllegalArgumentException(
            file + " belongs to a forwarder; add --webhook or --openrosa, or use another file");
      }
      fileContent = fields;
      // A cursor of release 0.4.0 lacks this field.
      fields.putIfAbsent(
          "missing_bodies",
          MAPPER.valueToTree(new MissingBodies(fields.at("/position/index").asLong(), Set.of())));
      lacksHandledNotes = fields.putIfAbsent("handled_notes", MAPPER.createObjectNode()) == null;
      return MAPPER
          .readerFor(Stored.class)
          .withFeatures(
              DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .readValue(fields);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(problem, e);
    }
  }
}
