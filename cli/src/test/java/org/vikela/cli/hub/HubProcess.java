package org.vikela.cli.hub;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.vikela.runtime.store.DataDirectory;

/** One {@code vikela node} on a real disk. The property {@code hub.cpus} pins it, as in taskset. */
final class HubProcess implements AutoCloseable {
  private static final String EXECUTABLE =
      System.getProperty("vikela.executable", "cli/target/vikela/bin/vikela");

  private final DataDirectory directory;
  private final Process process;
  private final HttpClient client = HttpClient.newHttpClient();

  HubProcess(DataDirectory directory, int port) throws IOException {
    this.directory = directory;
    List<String> command = new ArrayList<>();
    String cpus = System.getProperty("hub.cpus");
    if (cpus != null) {
      command.addAll(List.of("taskset", "-c", cpus));
    }
    Path home = directory.path();
    command.addAll(List.of(EXECUTABLE, "node", "--bind=127.0.0.1", "--api-port=0"));
    command.addAll(List.of("--data-directory=" + home, "--port=" + port));
    command.add("--counter-directory=" + home.resolveSibling("counters"));
    command.add("--key-directory=" + home.resolveSibling("keys"));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("JAVA_OPTS", System.getProperty("hub.options", ""));
    process =
        builder
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
  }

  void waitUntilReady() {
    await()
        .atMost(Duration.ofMinutes(2))
        .failFast("the hub exited", () -> !process.isAlive())
        .until(() -> directory.readUrl().isPresent());
  }

  /** Returns {@code /metrics} without the common prefix, and the CPU time of both processes. */
  Map<String, Double> readMetrics() throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(directory.readUrl().orElseThrow() + "/metrics"))
            .header("Authorization", "Bearer " + directory.readToken())
            .build();
    Map<String, Double> values = new HashMap<>();
    client
        .send(request, HttpResponse.BodyHandlers.ofLines())
        .body()
        .filter(line -> line.startsWith("vikela_"))
        .map(line -> line.substring("vikela_".length()).split(" "))
        .forEach(words -> values.put(words[0], Double.valueOf(words[1])));
    values.put("cpu_seconds", getCpuSeconds(process.toHandle()));
    values.put("generator_seconds", getCpuSeconds(ProcessHandle.current()));
    return values;
  }

  private static double getCpuSeconds(ProcessHandle handle) {
    return handle.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  long readResidentBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .sum();
  }

  void sendSignal(String name) throws IOException, InterruptedException {
    new ProcessBuilder("kill", "-" + name, Long.toString(process.pid())).start().waitFor();
  }

  /** Lets a profiler write its recording, unless the process is paused. */
  @Override
  public void close() {
    process.destroy();
    process.onExit().completeOnTimeout(process, 20, TimeUnit.SECONDS).join();
    process.destroyForcibly().onExit().join();
  }
}
