package org.vikela.cli.lan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.vikela.runtime.store.DurableFiles;

/** A programme of node processes in a temporary directory, and the relays between them. */
final class Fleet implements Closeable {
  static final int NOTE_BYTES = 3_000;

  /** Further options for every node. */
  static final String NODE_OPTIONS = System.getProperty("node.options", "");

  private static final Path EXECUTABLE =
      Path.of(System.getProperty("vikela.executable", "target/vikela/bin/vikela")).toAbsolutePath();

  private final Path directory = Files.createTempDirectory("vikela-lan");
  private final List<NodeProcess> nodes = new ArrayList<>();
  private final List<LinkRelay> relays = new ArrayList<>();

  /** Creates no programme. */
  Fleet() throws IOException {}

  Fleet(int nodeCount) throws IOException, InterruptedException {
    List<String> deviceIds =
        IntStream.range(0, nodeCount).mapToObj(index -> "device-" + index).toList();
    runCommand("program init program --publisher device-0 " + String.join(" ", deviceIds));
    for (String deviceId : deviceIds) {
      addNode(deviceId);
    }
  }

  NodeProcess addNode(String deviceId) throws IOException {
    NodeProcess node = new NodeProcess(this, deviceId);
    nodes.add(node);
    return node;
  }

  Path getDirectory() {
    return directory;
  }

  /** The first node may publish. */
  List<NodeProcess> getNodes() {
    return nodes;
  }

  List<LinkRelay> getRelays() {
    return relays;
  }

  LinkRelay addRelay(NodeProcess first, NodeProcess second, long bytesPerSecond)
      throws IOException {
    return addRelay(first, second, bytesPerSecond, "--peer");
  }

  LinkRelay addRelay(NodeProcess first, NodeProcess second, long bytesPerSecond, String optionName)
      throws IOException {
    LinkRelay relay = new LinkRelay(first, second, bytesPerSecond, optionName);
    relays.add(relay);
    return relay;
  }

  void startNodes() throws IOException {
    for (NodeProcess node : nodes) {
      node.startProcess();
    }
    for (NodeProcess node : nodes) {
      node.waitUntilReady();
    }
  }

  /** Kills all {@code nodes}, and then starts them. */
  static void restartNodes(NodeProcess... nodes) throws IOException {
    for (NodeProcess node : nodes) {
      node.close();
    }
    for (NodeProcess node : nodes) {
      node.startProcess();
    }
    for (NodeProcess node : nodes) {
      node.waitUntilReady();
    }
  }

  ProcessBuilder createCommand(String arguments) {
    List<String> command = new ArrayList<>(List.of(arguments.split(" +")));
    command.add(0, EXECUTABLE.toString());
    return new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
  }

  /** Returns the command's output. */
  String runCommand(String arguments) throws IOException, InterruptedException {
    Process process = createCommand(arguments).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("vikela " + arguments + " failed: " + output);
    }
    return output;
  }

  /** Returns the seconds until {@code condition} held. */
  static double waitUntil(Callable<Boolean> condition) {
    long startNanos = System.nanoTime();
    await().pollDelay(0, TimeUnit.SECONDS).atMost(5, TimeUnit.MINUTES).until(condition);
    return getSecondsSince(startNanos);
  }

  static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  /** Prints one row of CSV. */
  static void printFigure(String scenario, String figure, double value) {
    System.out.printf(Locale.ROOT, "%s,%s,%.3f%n", scenario, figure, value);
  }

  static void printPercentiles(String scenario, String figure, List<Double> samples) {
    List<Double> sorted = samples.stream().sorted().toList();
    for (int percent : new int[] {50, 99}) {
      printFigure(
          scenario, figure + "_p" + percent, sorted.get((sorted.size() * percent + 99) / 100 - 1));
    }
  }

  @Override
  public void close() throws IOException {
    nodes.forEach(NodeProcess::close);
    for (LinkRelay relay : relays) {
      relay.close();
    }
    DurableFiles.deleteRecursively(directory);
  }
}
