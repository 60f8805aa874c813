package org.vikela.cli.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.testing.ProcessFreezer;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.CiphertextScanner;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.FileKeyStorage;
import org.vikela.runtime.store.KeyFile;

/** Runs the packaged commands as separate processes, on loopback addresses only. */
class NodeIT {
  private static final String AMINA = " -d program/devices/amina";
  private static final String CLINIC = " -d program/devices/clinic";

  private final List<Process> processes = new ArrayList<>();
  private final Map<String, String> environment = new HashMap<>();

  @TempDir Path directory;

  private record Node(Process process, String peerPort) {}

  @BeforeEach
  void createProgram() throws Exception {
    runCommand(0, "program init program amina clinic --publisher clinic");
  }

  @AfterEach
  void killProcesses() {
    processes.stream()
        .filter(Process::isAlive)
        .forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void sixCommandsDeliverANoteAndAFile() throws Exception {
    byte[] video = new byte[3_000_000];
    new Random(1).nextBytes(video);
    Files.write(directory.resolve("video.mp4"), video);

    Node clinic = startNode(CLINIC);
    startNode(AMINA + " --peer 127.0.0.1:" + clinic.peerPort());
    runCommand(0, "publish video.mp4" + CLINIC);
    runCommand(0, "send --to clinic --urgent --wait --timeout 200 fever\u001b[2J" + AMINA);
    runCommand(0, "fetch video.mp4 --output copy.mp4 --timeout 200" + AMINA);

    assertThat(directory.resolve("copy.mp4")).hasBinaryContent(video);
    assertThat(runCommand(0, "inbox" + CLINIC))
        .contains("from amina (default)  urgent", "fever?[2J");
    assertThat(readJson("outbox --json" + AMINA).at("/messages/0/state").asText())
        .isEqualTo("delivered");
    Path otherVideo = Files.writeString(directory.resolve("video.mp4"), "other content");
    assertThat(runCommand(2, "fetch video.mp4" + AMINA)).contains("already exists");
    assertThat(otherVideo).hasContent("other content");
    assertThat(readJson("inspect program/devices/amina").at("/files/0/complete").asBoolean())
        .isTrue();
  }

  @Test
  void nodesEnrolByCodeAcrossAServerCrashAndEarlierOnesLearnOfLaterOnes() throws Exception {
    String peer = " --peer 127.0.0.1:" + startNode(CLINIC).peerPort();
    Node server = startEnrolmentServer();
    String graceCode =
        runCommand(0, "program invite program grace --facility maseno").substring(0, 14);
    String joyCode = runCommand(0, "program invite program joy").substring(0, 14);
    String enrolment = " --enroll " + graceCode + "@127.0.0.1:" + server.peerPort();

    startNode(" -d grace" + enrolment).process().destroyForcibly().waitFor();
    startNode(" -d grace" + enrolment + peer);
    runCommand(0, "send --to maseno --urgent --wait --timeout 200 fever" + CLINIC);
    assertThat(runCommand(2, "node --bind 127.0.0.1 --port 0 --api-port 0 -d second" + enrolment))
        .contains("another device");

    server.process().destroyForcibly().waitFor();
    // Joy has no peer, so Grace can learn of her only from the clinic.
    startNode(" -d joy --enroll " + joyCode + "@127.0.0.1:" + startEnrolmentServer().peerPort());
    await()
        .atMost(1, TimeUnit.MINUTES)
        .untilAsserted(() -> assertThat(runCommand(0, "status --roster -d grace")).contains("joy"));
    assertThat(directory.resolve("program/devices/grace")).doesNotExist();
  }

  @Test
  void clientWaitsForANodeThatHasNotWrittenItsUrlYet() throws Exception {
    startNode(AMINA);
    Path urlFile = directory.resolve("program/devices/amina/api.url");
    Path hiddenUrlFile = Files.move(urlFile, directory.resolve("api.url"));
    Path log = directory.resolve("status.log");
    Process client = startProcess("status" + AMINA, log);
    await().atMost(1, TimeUnit.MINUTES).until(() -> Files.readString(log).contains("Waiting"));

    Files.move(hiddenUrlFile, urlFile);

    assertThat(client.waitFor()).isZero();
  }

  @Test
  void followerFindsANodeThatRestartedOnAnotherPort() throws Exception {
    String peer = " --peer 127.0.0.1:" + startNode(AMINA).peerPort();
    Node clinic = startNode(CLINIC + peer);
    Path log = directory.resolve("follow.log");
    startProcess("inbox --follow" + CLINIC, log);
    runCommand(0, "send --to clinic --urgent fever" + AMINA);
    await().atMost(2, TimeUnit.MINUTES).until(() -> Files.readString(log).contains("fever"));

    clinic.process().destroyForcibly().waitFor();
    startNode(CLINIC + peer);
    runCommand(0, "send --to clinic --urgent cough" + AMINA);

    await()
        .atMost(2, TimeUnit.MINUTES)
        .untilAsserted(() -> assertThat(log).content().contains("cough").containsOnlyOnce("fever"));
  }

  @Test
  void acknowledgedNotesAreOnTheFlashOfAFrozenOrKilledNode() throws Exception {
    Node amina = startNode(AMINA);
    assertThat(runCommand(2, "send --to nobody hello" + AMINA)).contains("destination 'nobody'");
    assertThat(runCommand(1, "node --bind 127.0.0.1 --port 0 --api-port 0" + AMINA))
        .contains("in use by another process");
    List<String> savedIds = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> sender = CompletableFuture.runAsync(() -> sendUntilFailure(savedIds));
    await().atMost(1, TimeUnit.MINUTES).until(() -> savedIds.size() > 100);

    ProcessFreezer.freezeProcess(amina.process().pid());
    assertThat(readJson("inspect program/devices/amina").findValuesAsText("message_id"))
        .containsAll(savedIds);
    amina.process().destroyForcibly().waitFor();
    assertThat(sender).failsWithin(1, TimeUnit.MINUTES);
    assertThat(runCommand(1, "status" + AMINA)).contains("no device answers");

    startNode(AMINA);
    assertThat(readJson("outbox --json" + AMINA).findValuesAsText("message_id"))
        .containsAll(savedIds);
    assertThat(runCommand(0, "status" + AMINA)).contains("incarnation 1,");
  }

  @Test
  void tripIsDeclaredAndUnprovenRouteIsReported() throws Exception {
    runCommand(0, "program enroll program nurse --village Maseno");
    String nurse = " -d program/devices/nurse";
    startNode(nurse);

    assertThat(runCommand(0, "trip Maseno --in 10000" + nurse)).contains("Maseno", "in 2 h");
    assertThat(runCommand(2, "trip Atlantis" + nurse)).contains("not in the roster");
    assertThat(runCommand(0, "trip Maseno --cancel" + nurse)).contains("No trip");
    assertThat(runCommand(0, "send --urgent --to clinic help" + nurse))
        .contains("no recent receipt from clinic; MAY TAKE DAYS");
  }

  @Test
  void nameSurvivesALocaleThatIsNotInstalled() throws Exception {
    // The shell makes the bytes, so that this JVM's own encoding does not matter.
    ProcessBuilder builder =
        new ProcessBuilder(
            "sh",
            "-c",
            "exec \"$0\" program enroll program w1 --name \"$(printf 'Kon\\303\\251')\"",
            System.getProperty("vikela.executable"));
    builder.environment().putAll(Map.of("LC_ALL", "", "LANG", "C.UTF-8", "LC_TIME", "xx_XX.UTF-8"));

    assertThat(builder.directory(directory.toFile()).start().waitFor()).isZero();

    Identity identity =
        new DataDirectory(directory.resolve("program/devices/w1"))
            .readIdentity(new FileKeyStorage(directory));
    assertThat(identity.getMember().enrolment().name()).isEqualTo("Koné");
  }

  @Test
  void nationalRosterFitsASmallHeapAtStartAndAsAnUpload() throws Exception {
    ProgramAuthority authority =
        new ProgramAuthority(
            KeyFile.readKeys(directory.resolve("program/program.key")),
            DataDirectory.readRoster(directory.resolve("program/roster.bin")));
    enrollWorkers(authority, 2, 100_000);
    DurableFiles.writeAtomically(
        directory.resolve("program/devices/clinic/roster.bin"), authority.encodeRoster());
    enrollWorkers(authority, 100_000, 175_000);
    Path upload = Files.write(directory.resolve("upload.bin"), authority.encodeRoster());
    assertThat(Files.size(upload)).isGreaterThan(30 << 20);
    environment.put("JAVA_OPTS", "-Xmx64m");
    Node clinic = startNode(CLINIC);

    assertThat(runCommand(0, "program push upload.bin" + CLINIC)).contains("version 175000");

    clinic.process().destroyForcibly().waitFor();
    startNode(CLINIC);
    runCommand(0, "send --to worker-174999 hello" + CLINIC);
    environment.clear();
    assertThat(readJson("status --roster --json" + CLINIC).path("devices").size())
        .isEqualTo(175_000);
  }

  @Test
  void replacedHandsetBesideTheClinicIsTold() throws Exception {
    runCommand(0, "program enroll program amina --replace");
    Node clinic = startNode(CLINIC);
    runCommand(0, "program push program" + CLINIC);

    startNode(AMINA + " --peer 127.0.0.1:" + clinic.peerPort());

    await()
        .atMost(2, TimeUnit.MINUTES)
        .until(() -> readJson("status --json" + AMINA).path("revoked").asBoolean());
    assertThat(readJson("status --json" + CLINIC).at("/protocol_errors/withdrawn_handset").asInt())
        .isPositive();
    assertThat(runCommand(2, "send --to clinic fever" + AMINA)).contains("replaced");
    DataDirectory data = new DataDirectory(directory.resolve("program/devices/clinic"));
    URLConnection metrics =
        data.readUrl().orElseThrow().resolve("/metrics").toURL().openConnection();
    metrics.setRequestProperty("Authorization", "Bearer " + data.readToken());
    assertThat(metrics.getInputStream())
        .asString(UTF_8)
        .containsPattern("vikela_protocol_errors_total\\{cause=\"withdrawn_handset\"} [1-9]");
  }

  private static void enrollWorkers(ProgramAuthority authority, int firstIndex, int endIndex) {
    PublicKeys keys = new PrivateKeys(KeyFile.generateSeed()).getPublicKeys();
    for (int index = firstIndex; index < endIndex; index++) {
      authority.enroll(
          new Enrolment(
              "worker-" + index, "Health worker " + index, "village-" + index / 10, false),
          keys);
    }
  }

  @Test
  void statusNamesANoteThatFlashDamageHit() throws Exception {
    Node amina = startNode(AMINA);
    JsonNode saved = readJson("send --json --to clinic " + "diazepam1mg".repeat(100) + AMINA);
    amina.process().destroyForcibly().waitFor();
    new CiphertextScanner(
            new DataDirectory(directory.resolve("program/devices/amina")),
            directory.resolve("share/vikela/keys"))
        .flipBitOfText("diazepam1");
    startNode(AMINA);
    assertThat(runCommand(0, "status" + AMINA))
        .contains("flash damage", "outbox_note", saved.path("message_id").asText());
  }

  private void sendUntilFailure(List<String> savedIds) {
    try {
      DataDirectory data = new DataDirectory(directory.resolve("program/devices/amina"));
      DeviceClient client = new DeviceClient(data.readUrl().orElseThrow(), data.readToken());
      while (true) {
        savedIds.add(
            client
                .sendMessage(NoteRequest.of("clinic", new byte[60_000], Priority.ROUTINE))
                .path("message_id")
                .asText());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Node startEnrolmentServer() throws IOException {
    return startListener(
        "program serve program --bind 127.0.0.1 --port 0 --push program/devices/clinic", "Ctrl-C");
  }

  private Node startNode(String arguments) throws IOException {
    return startListener("node --bind 127.0.0.1 --port 0 --api-port 0" + arguments, "App:");
  }

  private Node startListener(String arguments, String readyText) throws IOException {
    Path log = Files.createTempFile(directory, "node", ".log");
    Process process = startProcess(arguments, log);
    await()
        .atMost(1, TimeUnit.MINUTES)
        .untilAsserted(() -> assertThat(log).content().contains(readyText));
    return new Node(
        process,
        Pattern.compile("TCP port (\\d+)")
            .matcher(Files.readString(log))
            .results()
            .findFirst()
            .orElseThrow()
            .group(1));
  }

  private JsonNode readJson(String arguments) throws Exception {
    String output = runCommand(0, arguments);
    return Json.MAPPER.readTree(output.substring(output.indexOf('{')));
  }

  private String runCommand(int expectedStatus, String arguments) throws Exception {
    Path log = Files.createTempFile(directory, "command", ".log");
    Process process = startProcess(arguments, log);
    assertThat(process.waitFor(4, TimeUnit.MINUTES)).as(arguments).isTrue();
    assertThat(process.exitValue())
        .as("%s: %s", arguments, Files.readString(log))
        .isEqualTo(expectedStatus);
    return Files.readString(log);
  }

  private Process startProcess(String arguments, Path log) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(System.getProperty("vikela.executable"));
    builder.command().addAll(List.of(arguments.split(" ")));
    builder.environment().putAll(environment);
    builder.environment().put("XDG_DATA_HOME", directory.resolve("share").toString());
    builder.environment().put("XDG_STATE_HOME", directory.resolve("state").toString());
    Process process =
        builder
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    processes.add(process);
    return process;
  }
}
