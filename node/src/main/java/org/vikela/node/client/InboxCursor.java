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
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.store.DurableFiles;

/**
 * The inbox entries that a reader has handled, optionally kept in a file. A wiped or restored
 * device reuses indexes, but never within an epoch, so the cursor has the highest index of each
 * epoch.
 */
public final class InboxCursor {
  /** The epoch of a position that a user gave as an index alone. */
  static final long UNKNOWN_EPOCH = -1;

  private static final long SAVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A cursor of release 0.3.0: index, incarnation and device id. */
  private static final Pattern FORMAT_1 = Pattern.compile("(\\d{1,18}) (\\d{1,18}) (.+)");

  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(
              DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  /** An entry up to which the inbox has been read. It identifies every entry before it. */
  record Position(long index, long epoch) {
    static Position of(JsonNode entry) {
      return new Position(entry.path("index").asLong(), entry.path("device_epoch").asLong());
    }
  }

  /** {@code messageId} is that of the note that retracted {@code entry}. */
  record Retraction(Position entry, String messageId) {}

  /**
   * A forwarded entry that lacks attachments, or has gained some. {@code sentNames} are those sent.
   *
   * @param expired whether the missing ones are no longer expected, although they may still come
   */
  record Incomplete(Position position, List<String> sentNames, boolean expired) {}

  /**
   * An entry that was refused, or whose mark the device has not stored.
   *
   * @param refusal the status of the refusal, or empty if the entry was forwarded
   */
  record Outcome(Position position, String refusal, boolean marked) {}

  /**
   * The {@code indexes} of the notes that were handled as damaged or quarantined. Any entry up to
   * {@code lastUntrackedIndex} may have been one.
   */
  private record MissingBodies(long lastUntrackedIndex, Set<Long> indexes) {
    MissingBodies(long lastUntrackedIndex) {
      this(lastUntrackedIndex, new TreeSet<>());
    }
  }

  private record Stored(
      String id,
      String programId,
      String deviceId,
      Position position,
      Map<Long, Long> indexesByEpoch,
      List<Incomplete> incomplete,
      List<Outcome> outcomes,
      ReviewWindow window,
      Set<String> withdrawnForms,
      byte[] deletedIndexes,
      List<Retraction> retracted,
      long reviewedIncarnation,
      Map<String, ObjectNode> postedFields,
      MissingBodies missingBodies,
      ForwardingHistory.Stored history) {}

  private final @Nullable Path file;
  private final Map<Long, Long> indexesByEpoch = new LinkedHashMap<>();
  private final Map<Position, Incomplete> incomplete = new LinkedHashMap<>();
  private final Map<Position, Outcome> outcomes = new LinkedHashMap<>();
  private final Map<String, ObjectNode> postedFields = new LinkedHashMap<>();
  private ReviewWindow window;
  private MissingBodies missingBodies;
  private Set<String> withdrawnForms = Set.of();
  private final BitSet deletedIndexes = new BitSet();
  private final Map<Position, Retraction> retracted = new LinkedHashMap<>();
  private long reviewedIncarnation;
  private String id = UUID.randomUUID().toString();
  private String programId = "";
  private String deviceId = "";
  private Position position;
  private boolean unsaved;
  private boolean deferred;
  private long savedNanos;
  private final ForwardingHistory history = new ForwardingHistory(() -> unsaved = true);

  /** Resumes from {@code file} if it exists, and otherwise starts after {@code initialIndex}. */
  public InboxCursor(@Nullable Path file, long initialIndex) throws IOException {
    this.file = file;
    position = new Position(initialIndex, UNKNOWN_EPOCH);
    window = new ReviewWindow(initialIndex, initialIndex, 0);
    missingBodies = new MissingBodies(initialIndex);
    if (file != null && Files.exists(file)) {
      Stored stored = readFile(file);
      id = stored.id;
      stored.incomplete.forEach(entry -> incomplete.put(entry.position, entry));
      stored.outcomes.forEach(outcome -> outcomes.put(outcome.position, outcome));
      postedFields.putAll(stored.postedFields);
      history.loadStored(stored.history);
      window = stored.window;
      missingBodies = stored.missingBodies;
      deletedIndexes.or(BitSet.valueOf(stored.deletedIndexes));
      stored.retracted.forEach(retraction -> retracted.put(retraction.entry, retraction));
      reviewedIncarnation = stored.reviewedIncarnation;
      withdrawnForms = stored.withdrawnForms;
      programId = stored.programId;
      deviceId = stored.deviceId;
      position = stored.position;
      stored.indexesByEpoch.forEach((epoch, index) -> markHandled(new Position(index, epoch)));
    }
  }

  /** Keeps the file at its present position until {@link #commitPosition}. */
  public void deferSaving() {
    deferred = true;
  }

  public void commitPosition() throws IOException {
    deferred = false;
    savePosition();
  }

  /** Returns the name by which the device tells this cursor's forwarder from others. */
  String getId() {
    return id;
  }

  /** Returns the index up to which every entry is handled, with its attachments and mark. */
  long getCompletedIndex() {
    return Stream.concat(
            incomplete.values().stream().filter(entry -> !entry.expired).map(Incomplete::position),
            outcomes.values().stream().filter(outcome -> !outcome.marked).map(Outcome::position))
        .mapToLong(entry -> entry.index - 1)
        .reduce(position.index, Math::min);
  }

  List<Incomplete> listIncomplete() {
    return List.copyOf(incomplete.values());
  }

  void putIncomplete(Incomplete entry) {
    unsaved |= !entry.equals(incomplete.put(entry.position, entry));
  }

  void removeIncomplete(Position entry) {
    unsaved |= incomplete.remove(entry) != null;
  }

  @Nullable Incomplete findIncomplete(Position entry) {
    return incomplete.get(entry);
  }

  @Nullable Outcome findOutcome(Position entry) {
    return outcomes.get(entry);
  }

  void putOutcome(Outcome outcome) {
    unsaved |= !outcome.equals(outcomes.put(outcome.position, outcome));
  }

  void removeOutcome(Position entry) {
    unsaved |= outcomes.remove(entry) != null;
  }

  ForwardingHistory getHistory() {
    return history;
  }

  /**
   * Returns the positions of the incomplete and retracted entries, the outcomes and the finished
   * attempts.
   */
  List<Position> listTrackedPositions() {
    return Stream.of(
            incomplete.keySet().stream(), outcomes.keySet().stream(),
            history.listAttempted().stream().filter(this::isHandled), retracted.keySet().stream())
        .flatMap(positions -> positions)
        .distinct()
        .toList();
  }

  boolean isTracked(Position entry) {
    return incomplete.containsKey(entry) || outcomes.containsKey(entry);
  }

  /** Returns whether the entry with {@code index} is handled, and has no {@link Outcome}. */
  boolean isSettled(long index) {
    return index <= position.index
        && outcomes.keySet().stream().noneMatch(entry -> entry.index == index);
  }

  /** Returns whether {@code entry} was deleted before the system had accepted all of it. */
  boolean wasDeleted(Position entry) {
    return deletedIndexes.get(Math.toIntExact(entry.index));
  }

  void setDeleted(Position entry, boolean deleted) {
    unsaved |= wasDeleted(entry) != deleted;
    deletedIndexes.set(Math.toIntExact(entry.index), deleted);
  }

  /**
   * Returns the id of the retraction that alone has kept {@code entry}, or a file of it, unsent.
   */
  @Nullable String findRetractionId(Position entry) {
    Retraction retraction = retracted.get(entry);
    return retraction == null ? null : retraction.messageId;
  }

  void setRetractionId(Position entry, @Nullable String messageId) {
    unsaved |= !Objects.equals(findRetractionId(entry), messageId);
    if (messageId == null) {
      retracted.remove(entry);
    } else {
      retracted.put(entry, new Retraction(entry, messageId));
    }
  }

  long getReviewedIncarnation() {
    return reviewedIncarnation;
  }

  void setReviewedIncarnation(long deviceIncarnation) {
    unsaved |= deviceIncarnation != reviewedIncarnation;
    reviewedIncarnation = deviceIncarnation;
  }

  /** Returns {@code entry} with the mutable fields of the first call's {@code source}. */
  JsonNode pinFields(JsonNode entry, JsonNode source) {
    unsaved = true;
    return PostedFields.applySnapshot(
        postedFields.computeIfAbsent(
            PostedFields.createKey(entry), key -> PostedFields.createSnapshot(source)),
        entry);
  }

  void unpinFields(JsonNode entry) {
    unsaved |= postedFields.remove(PostedFields.createKey(entry)) != null;
  }

  ReviewWindow getWindow() {
    return window;
  }

  void setWindow(ReviewWindow next) {
    unsaved |= !next.equals(window);
    window = next;
  }

  /** Returns the hashes of the withdrawn forms that were reported for every handled entry. */
  Set<String> getWithdrawnForms() {
    return withdrawnForms;
  }

  void setWithdrawnForms(Set<String> hashes) {
    unsaved |= !hashes.equals(withdrawnForms);
    withdrawnForms = hashes;
  }

  JsonNode addDeviceFields(JsonNode entry) {
    return ((ObjectNode) entry).put("device_id", deviceId).put("program_id", programId);
  }

  Position getPosition() {
    return position;
  }

  /** Returns whether the file must first learn the epochs of the entries before its position. */
  boolean lacksEarlierEpochs() {
    return file != null && programId.isEmpty() && position.index > 0;
  }

  /** Fails if the cursor has been used for another device or programme. */
  void requireDevice(String actualProgramId, String actualDeviceId) {
    String name = file == null ? "this" : file.toString();
    if (!deviceId.isEmpty() && !deviceId.equals(actualDeviceId)) {
      throw new IllegalArgumentException(
          "%s is the cursor of device '%s', not of '%s'".formatted(name, deviceId, actualDeviceId));
    } else if (!programId.isEmpty() && !programId.equals(actualProgramId)) {
      throw new IllegalArgumentException(
          "%s is the cursor of programme %s, but device '%s' belongs to programme %s; use a new cursor file"
              .formatted(name, programId, deviceId, actualProgramId));
    }
  }

  /** Ties the cursor to a device, and fails before any entry is handled if it cannot be saved. */
  void bindDevice(String actualProgramId, String actualDeviceId) throws IOException {
    requireDevice(actualProgramId, actualDeviceId);
    programId = actualProgramId;
    deviceId = actualDeviceId;
    writeFile();
  }

  boolean isHandled(Position entry) {
    return entry.index <= indexesByEpoch.getOrDefault(entry.epoch, 0L);
  }

  void addMissingBody(long index) {
    missingBodies.indexes.add(index);
  }

  /** Returns whether the handled note with {@code index} certainly had its body. */
  boolean wasBodyHandled(long index) {
    return index > missingBodies.lastUntrackedIndex && !missingBodies.indexes.contains(index);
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
    markHandled(entry);
    position = entry;
    window = window.extendTo(entry.index - 1);
    unsaved = true;
    if (!deferred && System.nanoTime() - savedNanos >= SAVE_INTERVAL_NANOS) {
      writeFile();
    }
  }

  void savePosition() throws IOException {
    if (unsaved && !deferred) {
      writeFile();
    }
  }

  private void writeFile() throws IOException {
    if (file != null) {
      DurableFiles.writeAtomically(
          file,
          MAPPER.writeValueAsBytes(
              new Stored(
                  id,
                  programId,
                  deviceId,
                  position,
                  indexesByEpoch,
                  listIncomplete(),
                  List.copyOf(outcomes.values()),
                  window,
                  withdrawnForms,
                  deletedIndexes.toByteArray(),
                  List.copyOf(retracted.values()),
                  reviewedIncarnation,
                  postedFields,
                  missingBodies,
                  history.toStored())));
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
          UUID.randomUUID().toString(),
          "",
          format1.group(3),
          new Position(index, incarnation == 0 ? UNKNOWN_EPOCH : incarnation),
          Map.of(incarnation, index),
          List.of(),
          List.of(),
          new ReviewWindow(index, index, 0),
          Set.of(),
          new byte[0],
          List.of(),
          0,
          Map.of(),
          new MissingBodies(index),
          history.toStored());
    }
    String problem =
        file
            + " is not an inbox cursor: expected JSON with id, program_id, device_id, position, indexes_by_epoch and incomplete";
    try {
      if (!(MAPPER.readTree(text) instanceof ObjectNode fields)) {
        throw new IllegalArgumentException(problem);
      }
      // A cursor of release 0.4.0 lacks these fields.
      fields.putIfAbsent("outcomes", MAPPER.createArrayNode());
      long index = fields.at("/position/index").asLong();
      fields.putIfAbsent("window", MAPPER.valueToTree(new ReviewWindow(index, index, 0)));
      fields.putIfAbsent("withdrawn_forms", MAPPER.createArrayNode());
      fields.putIfAbsent("deleted_indexes", fields.textNode(""));
      fields.putIfAbsent("retracted", MAPPER.createArrayNode());
      fields.putIfAbsent("reviewed_incarnation", fields.numberNode(0));
      fields.putIfAbsent("posted_fields", MAPPER.createObjectNode());
      fields.putIfAbsent("missing_bodies", MAPPER.valueToTree(new MissingBodies(index)));
      fields.putIfAbsent("history", MAPPER.valueToTree(history.toStored()));
      return MAPPER.treeToValue(fields, Stored.class);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(problem, e);
    }
  }
}
