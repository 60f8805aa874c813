package org.vikela.android.shrunk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.vikela.android.fake.ThreadActivity.HANG_TIMEOUT;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.sqlite.JDBC;
import org.vikela.android.OdkClient;
import org.vikela.core.Device;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.RunningDevice;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DataDirectory;

/** Runs the output of R8 in a 64 MB heap. Its only source of Java resources is the APK. */
class ShrunkAppIT {
  static final String APK = "target/vikela-unsigned.apk";

  @RegisterExtension final TestProgram program = new TestProgram();
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stopProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void apkHoldsEveryJavaResourceAndAnUncompressedResourceTable() throws Exception {
    try (ZipFile apk = new ZipFile(APK);
        ZipFile core = new ZipFile(findJar(Device.class));
        ZipFile runtime = new ZipFile(findJar(RunningDevice.class))) {
      assertThat(Stream.concat(core.stream(), runtime.stream()).map(ZipEntry::getName))
          .filteredOn(name -> !name.matches("META-INF/.*|.*/|.*\\.class"))
          .contains("vikela-app/index.html")
          .allMatch(name -> apk.getEntry(name) != null);
      assertThat(apk.getEntry("resources.arsc").getMethod()).isEqualTo(ZipEntry.STORED);
    }
  }

  @Test
  void exchangesNotesAndAFileWithANodeAndServesTheWebApp() throws Exception {
    String peerPort =
        startProcess(
            "TCP port (\\d+)\\R",
            "../cli/target/vikela/bin/vikela",
            "node",
            "--data-directory=" + program.getDataDirectory("clinic").path(),
            "--bind=127.0.0.1",
            "--port=0",
            "--api-port=0");
    String odkUrl =
        startProcess(
            "ODK: (\\S+)\\R",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx64m",
            "--class-path="
                + String.join(File.pathSeparator, "target/shrunk.jar", APK, findJar(JDBC.class)),
            ShrunkDevice.class.getName(),
            program.getDataDirectory("amina").path().toString(),
            program.getDirectory().resolve("handset").toString(),
            peerPort);
    DeviceClient clinic = createClient("clinic");
    DeviceClient amina = createClient("amina");

    String messageId =
        amina
            .sendMessage(NoteRequest.of("clinic", "fever".getBytes(UTF_8), Priority.URGENT))
            .path("message_id")
            .asText();
    waitForValue(amina, "/v1/messages/" + messageId, "/state", "delivered");
    assertThat(clinic.getJson("/v1/inbox").findValue("body_base64").binaryValue())
        .asString(UTF_8)
        .isEqualTo("fever");

    assertThat(OdkClient.submitForm(odkUrl).getStatus()).isEqualTo(201);
    waitForValue(clinic, "/v1/inbox", "/last_index", "2");

    byte[] video = TestNode.createRandomBytes(80_000_000);
    Path file = Files.write(program.getDirectory().resolve("video.mp4"), video);
    String sha256 =
        clinic.uploadFile("POST", "/v1/files?name=video.mp4", file).path("sha256").asText();
    waitForValue(amina, "/v1/status", "/storage/title_count", "1");
    amina.putJson("/v1/files/" + sha256 + "/request", Json.createObject());
    waitForValue(amina, "/v1/status", "/storage/complete_count", "1");
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    amina.downloadTo("/v1/files/" + sha256 + "/content", received);
    assertThat(file).hasBinaryContent(received.toByteArray());

    String page = Reply.sendGet(amina.getBaseUrl() + "/").getText();
    assertThat(Pattern.compile("\"(app/[\\w.-]+)").matcher(page).results())
        .isNotEmpty()
        .allSatisfy(
            asset ->
                assertThat(Reply.sendGet(amina.getBaseUrl() + "/" + asset.group(1)).getStatus())
                    .isEqualTo(200));
  }

  /** Returns the first group of {@code readyPattern}, once the process has printed a match. */
  private String startProcess(String readyPattern, String... command) throws IOException {
    Path output = program.getDirectory().resolve("process-" + processes.size() + ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
    for (String variable : List.of("XDG_STATE_HOME", "XDG_DATA_HOME", "XDG_CONFIG_HOME")) {
      builder.environment().put(variable, program.getDirectory().resolve(variable).toString());
    }
    processes.add(builder.start());
    await()
        .atMost(HANG_TIMEOUT)
        .untilAsserted(() -> assertThat(output).content().containsPattern(readyPattern));
    return Pattern.compile(readyPattern)
        .matcher(Files.readString(output))
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  private DeviceClient createClient(String deviceId) throws IOException {
    DataDirectory directory = program.getDataDirectory(deviceId);
    return new DeviceClient(directory.readUrl().orElseThrow(), directory.readToken());
  }

  private static void waitForValue(
      DeviceClient client, String path, String pointer, String expected) {
    await()
        .atMost(HANG_TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(client.getJson(path).at(pointer).asText())
                    .as(path + pointer)
                    .isEqualTo(expected));
  }

  private static String findJar(Class<?> type) throws Exception {
    return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI()).toString();
  }
}
