package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.node.client.MockServer.Answer;
import org.vikela.node.client.MockServer.Call;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DurableFiles;

/**
 * A webhook forwarder, an OpenRosa forwarder and a cursor reader share a real node. The oracle is
 * what the workers did, and not the inbox. {@code -Dforwarder.seed_count} runs more seeds.
 */
class ForwarderModelTest {
  private static final int OPERATION_COUNT = 45;
  private static final int MAX_STEP_COUNT = 400;
  private static final List<String> SYSTEMS = List.of("webhook", "openrosa");
  private static final Answer LOGIN_PAGE =
      new Answer(200, Map.of("Content-Type", "text/html"), "<html><form><input></form></html>");
  private static final List<Answer> FAILURES =
      List.of(
          LOGIN_PAGE,
          new Answer(302),
          new Answer(403),
          new Answer(404),
          new Answer(408),
          new Answer(409),
          new Answer(410),
          new Answer(422),
          new Answer(429),
          new Answer(500),
          new Answer(503));

  /** A version or a retraction. A restore that erases it makes it {@code lost}. */
  private static final class Note {
    String messageId = "";
    String instanceId = "";
    boolean inBackup;
    boolean lost;
  }

  private record Referral(String sender, List<Note> versions, List<Note> retractions) {
    Note getLatest() {
      return versions.get(versions.size() - 1);
    }

    List<Note> listNotes() {
      List<Note> notes = new ArrayList<>(versions);
      notes.addAll(retractions);
      return notes;
    }
  }

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final MockServer server = new MockServer();
  @RegisterExtension final MockServer fullDevice = new MockServer();
  private final ReceiverModel receiver = new ReceiverModel();
  private final Map<String, TestNode> senders = new HashMap<>();
  private final Map<String, Forwarder> forwarders = new HashMap<>();
  private final Map<String, RecordsSystem> systems = new HashMap<>();
  private final List<Referral> referrals = new ArrayList<>();
  private final List<String> history = new ArrayList<>();
  private final List<String> readIds = new ArrayList<>();

  /** The answer that every post of a note gets, by its message id or instanceID. */
  private final Map<String, Answer> failures = new ConcurrentHashMap<>();

  private volatile int outageStatus;
  private boolean diskFull;
  private Random random;
  private TestNode clinic;

  static LongStream listSeeds() {
    // These post a notice before its note, hide a warning by a skip, and lose a failing note.
    return LongStream.concat(
            LongStream.range(0, Long.getLong("forwarder.seed_count", 3)), LongStream.of(15, 29, 50))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void receiversEndWithTheLatestVersionOfEachReferral(long seed) throws Exception {
    random = new Random(seed);
    server.responder = this::answerCall;
    fullDevice.responder = this::refuseWrite;
    systems.put("webhook", new Webhook(server.createClient("", "/webhook")));
    systems.put("openrosa", new OpenRosaServer(server.createClient("", "/")));
    senders.put("office", program.startPublisher("office"));
    for (String name : List.of("amina", "juma")) {
      senders.put(name, program.startNode(name));
    }
    startClinic();
    program.changeRoster(authority -> {}, clinic);
    for (int count = 0; count < OPERATION_COUNT; count++) {
      runOperation();
    }
    outageStatus = 0;
    diskFull = false;

    checkOtherSenderIsNotDelayed();
    checkSkipReleasesLaterNotes();
    failures.clear();
    forwardAll();
    retryNotes();
    forwardAll();
    readInbox();

    referrals.forEach(this::checkReferral);
    assertThat(receiver.changedBodies).as("after %s", history).isEmpty();
    assertThat(readIds).as("notes of the reader after %s", history).doesNotHaveDuplicates();
    for (String name : SYSTEMS) {
      stopForwarder(name);
      systems.get(name).close();
    }
  }

  private void runOperation() throws Exception {
    int draw = random.nextInt(100);
    List<Referral> open = referrals.stream().filter(other -> other.retractions.isEmpty()).toList();
    if (draw < 15 || open.isEmpty()) {
      submitReferral(random.nextBoolean() ? "amina" : "juma", random.nextInt(3) == 0);
    } else if (draw < 33) {
      sendVersion(open.get(random.nextInt(open.size())), random.nextInt(4) == 0);
    } else if (draw < 39) {
      retractReferral(open.get(random.nextInt(open.size())));
    } else if (draw < 64) {
      runForwarder(SYSTEMS.get(random.nextInt(2)), 1 + random.nextInt(10));
    } else if (draw < 70) {
      outageStatus = List.of(0, 0, 0, 502, 503, 504).get(random.nextInt(6));
      diskFull = random.nextInt(4) == 0;
      history.add("outage " + outageStatus + ", full disk " + diskFull);
    } else if (draw < 74) {
      history.add("restart forwarders");
      for (String name : SYSTEMS) {
        stopForwarder(name);
      }
    } else if (draw < 78) {
      skipNotes(entry -> entry.has("failing"));
    } else if (draw < 83) {
      retryNotes();
    } else if (draw < 90) {
      readInbox();
    } else {
      backUpOrRestore();
    }
  }

  private Note submitReferral(String sender, boolean failing) throws IOException {
    referrals.add(new Referral(sender, new ArrayList<>(), new ArrayList<>()));
    return sendVersion(referrals.get(referrals.size() - 1), failing);
  }

  private Note sendVersion(Referral referral, boolean failing) throws IOException {
    Note previous = referral.versions.isEmpty() ? null : referral.getLatest();
    Note note = new Note();
    note.instanceId = "r" + referrals.indexOf(referral) + "v" + referral.versions.size();
    String document =
        "<data id='referral'><meta><instanceID>%s</instanceID>%s</meta></data>"
            .formatted(
                note.instanceId,
                previous == null ? "" : "<deprecatedID>" + previous.instanceId + "</deprecatedID>");
    ObjectNode request =
        Json.createObject()
            .put("destination", "clinic")
            .put("content_type", "text/xml")
            .put("body_base64", document.getBytes(UTF_8))
            .put("corrects", previous == null ? null : previous.messageId);
    TestNode sender = senders.get(referral.sender);
    note.messageId = getId(sender.client().postJson("/v1/messages", request));
    referral.versions.add(note);
    history.add(referral.sender + " sends " + note.instanceId + " as " + note.messageId);
    if (failing) {
      Answer failure = FAILURES.get(random.nextInt(FAILURES.size()));
      List<String> ids = List.of(note.messageId, note.instanceId);
      int draw = random.nextInt(3);
      (draw == 2 ? ids : ids.subList(draw, draw + 1)).forEach(id -> failures.put(id, failure));
      history.add(
          "which gets " + failure.status() + " at " + (draw == 2 ? "both" : SYSTEMS.get(draw)));
    }
    sender.waitForState("/v1/messages/" + note.messageId, "delivered");
    return note;
  }

  private void retractReferral(Referral referral) throws IOException {
    String path = "/v1/messages/" + referral.getLatest().messageId;
    history.add("retract " + referral.getLatest().instanceId);
    TestNode sender = senders.get(referral.sender);
    sender.client().postAction(path + "/retract");
    sender.waitForValue(path, "/retraction_state", "delivered");
    referral.retractions.add(new Note());
  }

  private void backUpOrRestore() throws IOException {
    Path store = program.getDataDirectory("clinic").getStoreDirectory();
    Path backup = program.getDirectory().resolve("backup");
    List<Note> notes = referrals.stream().flatMap(other -> other.listNotes().stream()).toList();
    clinic.stopNode();
    if (Files.exists(backup)) {
      history.add("restore");
      DurableFiles.deleteRecursively(store);
      Files.move(backup, store);
      notes.forEach(note -> note.lost |= !note.inBackup);
    } else {
      history.add("back up");
      TestFiles.copyDirectory(store, backup);
      notes.forEach(note -> note.inBackup = true);
    }
    startClinic();
  }

  private void skipNotes(Predicate<JsonNode> filter) throws IOException {
    ObjectNode mark = Json.createObject();
    mark.putObject("set_aside").put("reason", "Skipped");
    for (JsonNode entry : listEntries(filter)) {
      history.add("skip " + getId(entry));
      clinic.client().patchJson("/v1/inbox/" + entry.path("index"), mark);
    }
  }

  /** A person does not retry a form about which the forwarder warns. */
  private void retryNotes() throws IOException {
    for (JsonNode entry : listEntries(entry -> entry.has("set_aside") && !hasWarning(entry))) {
      history.add("retry " + getId(entry));
      clinic.client().postAction("/v1/inbox/" + entry.path("index") + "/accept?retry=true");
    }
  }

  private void readInbox() throws Exception {
    history.add("read");
    InboxCursor cursor = new InboxCursor(program.getDirectory().resolve("reader.cursor"), 0);
    InboxReader.Handler handler =
        entry -> {
          if (entry.path("kind").asText().equals("message")) {
            readIds.add(getId(entry));
          }
        };
    new InboxReader(clinic.client(), cursor, handler).readAvailable();
  }

  /** Returns whether work is left. A forwarder that has exited is started again. */
  private boolean runForwarder(String name, int stepCount) throws Exception {
    history.add(name + " " + stepCount);
    if (!forwarders.containsKey(name)) {
      DeviceClient device =
          new DeviceClient(
              () -> diskFull ? fullDevice.getUrl() : clinic.node().getEndpoint().url(),
              () -> clinic.node().getEndpoint().token());
      Path file = program.getDirectory().resolve(name + ".cursor");
      Retrier retrier = new Retrier(Duration.ZERO, line -> {});
      forwarders.put(name, new Forwarder(device, systems.get(name), file, 0, retrier, entry -> {}));
    }
    try {
      for (int step = 0; step < stepCount; step++) {
        if (!forwarders.get(name).attemptNext()) {
          return false;
        }
      }
    } catch (IOException exit) {
      assertThat(exit).hasMessageContaining("forwarding inbox entry");
      history.add("exit");
      stopForwarder(name);
    }
    return true;
  }

  private void stopForwarder(String name) throws IOException {
    if (forwarders.containsKey(name)) {
      forwarders.remove(name).close();
    }
  }

  private void forwardAll() throws Exception {
    for (String name : SYSTEMS) {
      stopForwarder(name);
      assertThat(runForwarder(name, MAX_STEP_COUNT)).as("work is left after %s", history).isFalse();
    }
  }

  private void checkOtherSenderIsNotDelayed() throws Exception {
    Note note = submitReferral("office", false);
    for (int round = 0; round < 10 && !isAtBothReceivers(note); round++) {
      for (String name : SYSTEMS) {
        runForwarder(name, 10);
      }
    }
    assertThat(isAtBothReceivers(note)).as("another sender's note after %s", history).isTrue();
  }

  private void checkSkipReleasesLaterNotes() throws Exception {
    List<Note> laterNotes = List.of(submitReferral("amina", false), submitReferral("juma", false));
    List<String> failingIds =
        referrals.stream()
            .flatMap(referral -> referral.versions.stream())
            .filter(
                note ->
                    failures.containsKey(note.messageId) || failures.containsKey(note.instanceId))
            .map(note -> note.messageId)
            .toList();
    for (int round = 0;
        round < 20 && !laterNotes.stream().allMatch(this::isAtBothReceivers);
        round++) {
      skipNotes(
          entry ->
              failingIds.contains(getId(entry))
                  && !hasWarning(entry)
                  && !entry.at("/set_aside/reason").asText().equals("Skipped"));
      for (String name : SYSTEMS) {
        runForwarder(name, 20);
      }
    }
    assertThat(laterNotes).as("after %s", history).allMatch(this::isAtBothReceivers);
  }

  private boolean isAtBothReceivers(Note note) {
    return receiver.messageIds.contains(note.messageId)
        && receiver.currentInstanceIds.contains(note.instanceId);
  }

  /**
   * A receiver cannot learn what a restore has erased, but must never go back to an old version.
   */
  private void checkReferral(Referral referral) {
    List<String> instanceIds = referral.versions.stream().map(note -> note.instanceId).toList();
    Note latest = referral.getLatest();
    String description = latest.instanceId + " after " + history;
    assertThat(
            receiver.acceptedInstanceIds.stream()
                .filter(instanceIds::contains)
                .map(instanceIds::indexOf)
                .toList())
        .as("order of the versions of %s", description)
        .isSorted();
    assertThat(readIds)
        .as("notes that the reader got of %s", description)
        .containsAll(
            referral.versions.stream()
                .filter(note -> !note.lost)
                .map(note -> note.messageId)
                .toList());
    if (referral.listNotes().stream().anyMatch(note -> note.lost)) {
      return;
    }
    boolean retracted = !referral.retractions.isEmpty();
    assertThat(referral.versions)
        .as("current versions at the webhook of %s", description)
        .filteredOn(note -> receiver.isCurrentAtWebhook(note.messageId))
        .isEqualTo(retracted ? List.of() : List.of(latest));
    List<String> currentIds =
        instanceIds.stream().filter(receiver.currentInstanceIds::contains).toList();
    assertThat(currentIds).as("submissions of %s", description).hasSizeLessThan(2);
    if (!retracted) {
      assertThat(currentIds).as("submission of %s", description).containsExactly(latest.instanceId);
    }
  }

  private Answer answerCall(Call call) throws IOException {
    if (!call.method().equals("POST")) {
      return call.method().equals("HEAD")
          ? new Answer(204)
          : new Answer(200, Map.of(), "<xforms><xform><formID>referral</formID></xform></xforms>");
    } else if (outageStatus == 502 || outageStatus == 503) {
      return new Answer(outageStatus);
    }
    boolean isWebhook = call.path().equals("/webhook");
    String id =
        isWebhook ? getId(Json.MAPPER.readTree(call.body())) : ReceiverModel.findInstanceId(call);
    Answer answer = failures.get(id);
    if (answer == null) {
      answer = isWebhook ? receiver.savePost(call) : receiver.saveSubmission(call);
    }
    return outageStatus == 0 ? answer : new Answer(outageStatus);
  }

  private Answer refuseWrite(Call call) throws IOException {
    if (!call.method().equals("GET")) {
      return new Answer(507, Map.of(), "{}");
    }
    try {
      Reply reply = clinic.callApi("GET", call.path(), call.body().getBytes(ISO_8859_1));
      return new Answer(reply.getStatus(), Map.of(), reply.getText());
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }

  private List<JsonNode> listEntries(Predicate<JsonNode> filter) throws IOException {
    return clinic
        .client()
        .getJson("/v1/inbox")
        .path("entries")
        .valueStream()
        .filter(entry -> !entry.has("accepted_as") && filter.test(entry))
        .toList();
  }

  private void startClinic() throws IOException {
    clinic = program.startNode("clinic", senders.values().toArray(TestNode[]::new));
  }

  private static boolean hasWarning(JsonNode entry) {
    return entry.at("/set_aside/reason").asText().startsWith("A restore erased");
  }

  private static String getId(JsonNode entry) {
    return entry.path("message_id").asText();
  }
}
