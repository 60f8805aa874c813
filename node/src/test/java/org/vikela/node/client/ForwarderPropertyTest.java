package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.identity.Enrolment;
import org.vikela.node.client.MockServer.Answer;
import org.vikela.node.client.MockServer.Call;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DurableFiles;

/**
 * Forwards the inbox of a real node through a seeded history of faults, to a webhook for even seeds
 * and an OpenRosa server for odd ones. {@code -Dforwarder.seed_count} runs more seeds.
 */
class ForwarderPropertyTest {
  private static final int OPERATION_COUNT = 70;
  private static final Pattern INSTANCE_ID = Pattern.compile("<instanceID>(\\w+)<");

  /** How the receiver answers every post. */
  private enum Mode {
    WORKING(201),
    UNAVAILABLE(503),
    FAILING(500),
    SAVING_BEHIND_A_FAILED_GATEWAY(504);

    final int status;

    Mode(int status) {
      this.status = status;
    }
  }

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final MockServer server = new MockServer();
  private final Map<String, TestNode> senders = new HashMap<>();
  private final List<String> history = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();
  private final Map<String, String> idsByInstance = new HashMap<>();
  private final Map<String, Integer> refusalStatuses = new HashMap<>();
  private final Set<String> everRefusedIds = new HashSet<>();
  private final Set<String> retractedIds = new HashSet<>();

  /** An OpenRosa server must not get these, also if a restore erases the later note. */
  private final Set<String> outdatedIds = new HashSet<>();

  private final Map<String, String> bodiesByKey = new HashMap<>();
  private final Set<String> savedIds = new HashSet<>();
  private final Set<String> idsWithPhoto = new HashSet<>();
  private Random random;
  private boolean openRosa;
  private Mode mode = Mode.WORKING;
  private TestNode clinic;
  private RecordsSystem system;
  private Forwarder forwarder;
  private byte[] ledgerAtLastPost;

  static LongStream listSeeds() {
    // In seed 46, a restore moves a failing note back into quarantine.
    return LongStream.concat(
            LongStream.range(0, Long.getLong("forwarder.seed_count", 8)), LongStream.of(46))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyValidNoteArrivesInOrderAndUnchanged(long seed) throws Exception {
    random = new Random(seed);
    openRosa = seed % 2 == 1;
    server.responder = this::answerCall;
    RecordsClient client = server.createClient("", "/");
    system = openRosa ? new OpenRosaServer(client) : new Webhook(client);
    senders.put("amina", program.startNode("amina"));
    senders.put("juma", program.startNode("juma"));
    startClinic();
    startForwarder();

    for (int count = 0; count < OPERATION_COUNT; count++) {
      runOperation();
      checkMarks();
    }
    mode = Mode.WORKING;
    refusalStatuses.clear();
    forwarder.forwardAvailable();
    for (JsonNode entry : listEntries(entry -> entry.has("set_aside"))) {
      retryEntry(entry);
    }
    forwarder.forwardAvailable();
    forwarder.close();
    system.close();

    checkMarks();
    for (JsonNode entry : listEntries(entry -> entry.hasNonNull("message_id"))) {
      String id = getId(entry);
      if (isValid(entry)) {
        check(savedIds.contains(id), "a valid note was not posted", entry);
        check(entry.path("forwarded").asBoolean(), "a posted note is not marked", entry);
        check(!hasPhoto(entry) || idsWithPhoto.contains(id), "a photo was not posted", entry);
      } else if (savedIds.contains(id) && entry.path("kind").asText().equals("message")) {
        check(
            entry.path("forwarded").asBoolean() || entry.has("possibly_forwarded"),
            "the receiver has a withheld note, which no mark shows",
            entry);
      }
    }
    assertThat(violations).as("violations after %s", history).isEmpty();
    assertThat(savedIds).isNotEmpty();
  }

  private void runOperation() throws Exception {
    int draw = random.nextInt(100);
    if (draw < 28) {
      sendForm(null);
    } else if (draw < 55) {
      runForwarder();
    } else if (draw < 65) {
      mode = random.nextBoolean() ? Mode.WORKING : Mode.values()[random.nextInt(4)];
      history.add(mode.name());
    } else if (draw < 73) {
      changeEntry("retract", this::isRetractable, this::retractNote);
    } else if (draw < 77) {
      changeEntry("correct", this::isRetractable, this::sendForm);
    } else if (draw < 80) {
      changeEntry("delete", entry -> true, entry -> clinic.callApi("DELETE", getPath(entry)));
    } else if (draw < 84) {
      changeEntry("retry", entry -> entry.has("set_aside"), this::retryEntry);
    } else if (draw < 90) {
      String action = random.nextBoolean() ? "/accept-retraction" : "/reject-retraction";
      changeEntry(
          action,
          entry -> entry.has("disputed_by"),
          entry -> clinic.client().postAction(getPath(entry) + action));
      changeEntry(
          "accept",
          entry -> entry.path("kind").asText().equals("quarantined") && !entry.has("retracts"),
          entry -> clinic.client().postAction(getPath(entry) + "/accept"));
    } else if (draw < 94) {
      changeRoster();
    } else {
      replaceStore();
    }
  }

  private interface EntryAction {
    void changeEntry(JsonNode entry) throws Exception;
  }

  private void changeEntry(String name, Predicate<JsonNode> filter, EntryAction action)
      throws Exception {
    List<JsonNode> entries = listEntries(filter);
    int draw = random.nextInt(1_000);
    if (!entries.isEmpty()) {
      JsonNode entry = entries.get(draw % entries.size());
      history.add(name + " " + entry.path("index"));
      action.changeEntry(entry);
    }
  }

  /** Sends a new form, or a correction of {@code original}. */
  private void sendForm(JsonNode original) throws IOException {
    String senderId =
        original != null
            ? original.path("sender").asText()
            : random.nextBoolean() && senders.containsKey("juma") ? "juma" : "amina";
    String instance = "form" + idsByInstance.size();
    String document = "<data id='referral'><meta><instanceID>%s</instanceID></meta></data>";
    var request =
        Json.createObject()
            .put("destination", "clinic")
            .put("content_type", "text/xml")
            .put("body_base64", document.formatted(instance).getBytes(UTF_8))
            .put("corrects", original == null ? null : getId(original));
    if (random.nextInt(3) == 0) {
      request
          .putArray("attachments")
          .addObject()
          .put("name", "rash.jpg")
          .put("body_base64", "AQ==");
    }
    TestNode sender = senders.get(senderId);
    String id = getId(sender.client().postJson("/v1/messages", request));
    idsByInstance.put(instance, id);
    if (original != null && openRosa) {
      outdatedIds.add(getId(original));
    }
    if (random.nextInt(6) == 0) {
      refusalStatuses.put(id, random.nextBoolean() ? 422 : 500);
      everRefusedIds.add(id);
    }
    history.add(senderId + " sends " + id + " " + refusalStatuses.get(id));
    waitForDelivery(sender);
  }

  private boolean isRetractable(JsonNode entry) {
    return entry.path("content_type").asText().equals("text/xml")
        && senders.containsKey(entry.path("sender").asText())
        && !retractedIds.contains(getId(entry));
  }

  private void retractNote(JsonNode entry) throws IOException {
    TestNode sender = senders.get(entry.path("sender").asText());
    retractedIds.add(getId(entry));
    if (openRosa) {
      outdatedIds.add(getId(entry));
    }
    sender.client().postAction("/v1/messages/" + getId(entry) + "/retract");
    waitForDelivery(sender);
  }

  private void retryEntry(JsonNode entry) throws Exception {
    refusalStatuses.remove(getId(entry));
    clinic.callApi("POST", getPath(entry) + "/accept?retry=true");
  }

  private void waitForDelivery(TestNode sender) {
    await()
        .pollInterval(Duration.ofMillis(10))
        .until(
            () ->
                !sender
                    .client()
                    .getJson("/v1/messages")
                    .findValuesAsText("state")
                    .contains("saved"));
  }

  private void changeRoster() throws IOException {
    if (senders.containsKey("juma") && history.size() > OPERATION_COUNT / 3) {
      history.add("revoke juma");
      senders.remove("juma").stopNode();
      program.changeRoster(authority -> authority.revoke("juma"), clinic, senders.get("amina"));
    } else {
      history.add("rename amina");
      Enrolment renamed = new Enrolment("amina", "Amina " + history.size(), "Maseno", false);
      program.changeRoster(authority -> authority.editMember(renamed), clinic);
    }
  }

  /** Takes a backup of the clinic's store, restores the last one, or wipes the store. */
  private void replaceStore() throws IOException {
    Path store = program.getDataDirectory("clinic").getStoreDirectory();
    Path backup = program.getDirectory().resolve("backup");
    clinic.stopNode();
    if (random.nextInt(6) == 0) {
      history.add("wipe");
      program.getDataDirectory("clinic").deleteStore();
    } else if (Files.exists(backup)) {
      history.add("restore");
      DurableFiles.deleteRecursively(store);
      Files.move(backup, store);
    } else {
      history.add("back up");
      TestFiles.copyDirectory(store, backup);
    }
    startClinic();
  }

  /** Makes some attempts, and may then kill the forwarder before the answer to its last post. */
  private void runForwarder() throws Exception {
    ledgerAtLastPost = null;
    int stepCount = 1 + random.nextInt(12);
    history.add("forward " + stepCount);
    for (int step = 0; step < stepCount; step++) {
      forwarder.attemptNext();
    }
    if (random.nextInt(3) == 0) {
      history.add("kill");
      forwarder.close();
      if (ledgerAtLastPost != null) {
        Files.write(getCursorFile(), ledgerAtLastPost);
      }
      Files.writeString(getCursorFile(), "{\"post\":{\"key\":\"", StandardOpenOption.APPEND);
      startForwarder();
    }
  }

  private Answer answerCall(Call call) throws IOException {
    if (!call.method().equals("POST")) {
      return new Answer(204);
    }
    ledgerAtLastPost = Files.readAllBytes(getCursorFile());
    Matcher instance = INSTANCE_ID.matcher(call.body());
    JsonNode payload = openRosa ? Json.createObject() : Json.MAPPER.readTree(call.body());
    String id = openRosa && instance.find() ? idsByInstance.get(instance.group(1)) : getId(payload);
    boolean isNote = openRosa || payload.path("kind").asText().equals("message");
    if (!openRosa) {
      String first =
          bodiesByKey.computeIfAbsent(call.getHeader("Idempotency-Key"), key -> call.body());
      check(first.equals(call.body()), "a post changed under its key, from " + first, payload);
    }
    if (isNote && !savedIds.contains(id)) {
      listEntries(entry -> getId(entry).equals(id)).forEach(this::checkFirstPost);
    }
    int status = mode == Mode.WORKING ? refusalStatuses.getOrDefault(id, 201) : mode.status;
    if (status == 201 || (status == 504 && !refusalStatuses.containsKey(id))) {
      if (isNote) {
        savedIds.add(id);
      }
      if (openRosa ? call.body().contains("rash.jpg") : payload.has("name")) {
        idsWithPhoto.add(id);
      }
    }
    return new Answer(status);
  }

  private void checkFirstPost(JsonNode entry) {
    boolean isDeletedRetraction =
        entry.path("kind").asText().equals("deleted") && entry.has("retracts");
    check(isValid(entry) || isDeletedRetraction, "a withheld note was posted", entry);
    Predicate<JsonNode> isOvertaken =
        earlier ->
            earlier.path("sender").equals(entry.path("sender"))
                && earlier.path("sequence").asLong() < entry.path("sequence").asLong()
                && isValid(earlier)
                && !savedIds.contains(getId(earlier))
                && !earlier.has("set_aside")
                && !outdatedIds.contains(getId(earlier));
    listEntries(isOvertaken)
        .forEach(earlier -> check(false, getId(entry) + " overtook a note", earlier));
  }

  private void checkMarks() {
    for (JsonNode entry : listEntries(entry -> entry.hasNonNull("message_id"))) {
      String id = getId(entry);
      check(
          !entry.path("forwarded").asBoolean() || savedIds.contains(id),
          "the receiver lacks a note that is marked as forwarded",
          entry);
      check(
          !entry.has("set_aside")
              || everRefusedIds.contains(id)
              || (outdatedIds.contains(id)
                  && entry.at("/set_aside/reason").asText().startsWith("A restore erased")),
          "an outage set a note aside",
          entry);
    }
  }

  private boolean isValid(JsonNode entry) {
    return entry.path("kind").asText().equals("message")
        && !entry.has("disputed_by")
        && !(openRosa
            && (entry.has("retracts") || entry.has("retracted_by") || entry.has("corrected_by")));
  }

  private void check(boolean condition, String violation, JsonNode subject) {
    if (!condition && violations.size() < 3) {
      violations.add("after operation " + history.size() + ", " + violation + ": " + subject);
    }
  }

  /** Returns the latest entry of each note or gap that passes {@code filter}. */
  private List<JsonNode> listEntries(Predicate<JsonNode> filter) {
    try {
      return clinic
          .client()
          .getJson("/v1/inbox")
          .path("entries")
          .valueStream()
          .filter(entry -> !entry.has("accepted_as") && filter.test(entry))
          .toList();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private void startClinic() throws IOException {
    clinic = program.startNode("clinic", senders.values().toArray(TestNode[]::new));
  }

  private void startForwarder() throws Exception {
    DeviceClient device =
        new DeviceClient(
            () -> clinic.node().getEndpoint().url(), () -> clinic.node().getEndpoint().token());
    Retrier retrier = new Retrier(Duration.ZERO, line -> {});
    forwarder = new Forwarder(device, system, getCursorFile(), 0, retrier, entry -> {});
  }

  private Path getCursorFile() {
    return program.getDirectory().resolve("cursor");
  }

  private static boolean hasPhoto(JsonNode entry) {
    return entry.at("/attachments/0").has("content_path");
  }

  private static String getId(JsonNode entry) {
    return entry.path("message_id").asText();
  }

  private static String getPath(JsonNode entry) {
    return "/v1/inbox/" + entry.path("index");
  }
}
