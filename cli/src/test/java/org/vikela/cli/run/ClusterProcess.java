package org.vikela.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.awaitility.core.ConditionFactory;
import org.vikela.core.testing.PortAllocator;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.testing.ProcessFreezer;
import org.vikela.replay.cluster.launcher.ClusterFile;

/** A {@code vikela} command that a test has started, with its output in a log file. */
public final class ClusterProcess implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);

  private final Path outputDirectory;
  private final Path logFile;
  private final Process process;

  /** Runs {@code commandLine}, split at spaces, in {@code directory}. */
  public ClusterProcess(Path directory, String commandLine) throws IOException {
    List<String> command = new ArrayList<>(List.of(commandLine.split(" ")));
    outputDirectory = directory.resolve(command.get(command.indexOf("--output") + 1));
    command.add(0, System.getProperty("vikela.executable"));
    logFile = Files.createTempFile(directory, "vikela", ".log");
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
  }

  public static void runCommand(Path directory, String commandLine) throws IOException {
    try (ClusterProcess command = new ClusterProcess(directory, commandLine)) {
      command.awaitExit(0);
    }
  }

  /** Writes a scenario in which only a carrier meets the sender and the clinic, in turn. */
  static void writeCarrierScenario(Path directory, int durationSeconds) throws IOException {
    Files.createDirectories(directory);
    Files.writeString(directory.resolve("scenario.toml"), "duration_s = " + durationSeconds);
    Files.writeString(
        directory.resolve("devices.csv"),
        "device_id,village,role\nsender,hamlet,worker\ncarrier,road,courier\nclinic,town,clinic\n");
    List<String> contacts = new ArrayList<>(List.of("start_s,end_s,device_a,device_b"));
    for (int start = 0; start + 120 <= durationSeconds; start += 120) {
      contacts.add(start + "," + (start + 40) + ",sender,carrier");
      contacts.add((start + 60) + "," + (start + 100) + ",carrier,clinic");
    }
    Files.write(directory.resolve("contacts.csv"), contacts);
  }

  /** Writes a hosts file for two machines on loopback. */
  public static void writeHostsFile(Path file) throws IOException {

    Files.write(
        file,
        List.of(
            "secret = a secret for this test",
            "127.0.0.1:" + PortAllocator.allocatePort(),
            "127.0.0.1:" + PortAllocator.allocatePort()));
  }

  static JsonNode readSummary(Path outputDirectory) throws IOException {
    return new ObjectMapper().readTree(outputDirectory.resolve("summary.json").toFile());
  }

  /** After {@code STOP}, waits until the process has stopped. */
  public static void sendSignal(String signal, long pid) throws IOException {
    assertThat(pid).isPositive();
    if (signal.equals("STOP")) {
      ProcessFreezer.freezeProcess(pid);
      return;
    }
    Process kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start();
    assertThat(kill.onExit().join().exitValue()).isZero();
  }

  /** Polls while the command runs; a refused or failed HTTP call is tried again. */
  public ConditionFactory createPoller() {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(50))
        .ignoreExceptionsInstanceOf(IOException.class)
        .failFast(
            () -> {
              assertThat(process.isAlive()).as(this::readLog).isTrue();
            });
  }

  public ClusterFile awaitClusterFile() {
    return createPoller()
        .until(() -> ClusterFile.read(outputDirectory.resolve("cluster.json")), file -> true);
  }

  DeviceClient createClient(String deviceId) {
    return awaitClusterFile().getDevice(deviceId).createClient();
  }

  /** Kills the process of {@code deviceId}, and waits until the launcher has started another. */
  void killDevice(String deviceId) throws IOException {
    long pid = awaitClusterFile().getDevice(deviceId).pid();
    sendSignal("KILL", pid);
    createPoller().until(() -> awaitClusterFile().getDevice(deviceId).pid() != pid);
  }

  /** Signals the launcher only, and checks that all of its children end too. */
  public void stopLauncher(String signal) throws IOException {
    List<ProcessHandle> children = process.descendants().toList();
    assertThat(children).isNotEmpty();
    sendSignal(signal, process.pid());
    // A zombie that no init process has reaped is alive but has no command.
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                !process.isAlive()
                    && children.stream().allMatch(child -> child.info().command().isEmpty()));
  }

  public void awaitExit(int expectedStatus) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(process.isAlive()).as(this::readLog).isFalse());
    assertThat(process.exitValue()).as(this::readLog).isEqualTo(expectedStatus);
  }

  public Process getProcess() {
    return process;
  }

  /** Returns group 1 of the first match of {@code pattern} in the log. */
  String findInLog(String pattern) {
    return Pattern.compile(pattern).matcher(readLog()).results().findFirst().orElseThrow().group(1);
  }

  public String readLog() {
    try {
      return Files.readString(logFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    // After the exit, onExit would wait for any process that has reused the pid.
    if (process.isAlive()) {
      CompletableFuture<Process> exit = process.onExit();
      process.destroy();
      exit.join();
    }
  }
}
