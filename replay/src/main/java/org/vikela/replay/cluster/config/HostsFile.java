package org.vikela.replay.cluster.config;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.scenario.ScenarioException;
import org.vikela.scenario.io.TextFiles;

/**
 * The machines of a run: one {@code HOST[:PORT]} a line, an optional {@code secret = TEXT} line,
 * and comment lines that begin with {@code #}.
 */
public record HostsFile(List<Machine> machines, String secret) {
  public static final String SECRET_VARIABLE = "VIKELA_RUN_SECRET";
  private static final int DEFAULT_PORT = 7470;
  private static final int MAX_PORT = 65_535;
  private static final int MIN_SECRET_LENGTH = 16;

  /** A machine, whose replayers listen on consecutive ports from {@code firstPort}. */
  public record Machine(String host, int firstPort) {}

  /**
   * Reads {@code file}; {@code environmentSecret} applies if it has no secret line.
   *
   * @throws ScenarioException that names the line of a bad address or of overlapping ports
   */
  public static HostsFile read(Path file, int replayerCount, @Nullable String environmentSecret) {
    List<String> lines = new ArrayList<>();
    TextFiles.readText(file, reader -> reader.lines().forEach(lines::add));
    List<Machine> machines = new ArrayList<>();
    Set<String> addresses = new HashSet<>();
    String secret = Objects.requireNonNullElse(environmentSecret, "");
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      String location = file + ":" + (index + 1);
      if (line.matches("secret\\s*=.*")) {
        secret = line.substring(line.indexOf('=') + 1).strip();
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        Machine machine = parseMachine(line, location);
        reservePorts(machine, replayerCount, addresses, location);
        machines.add(machine);
      }
    }
    if (secret.length() < MIN_SECRET_LENGTH) {
      throw new ScenarioException(
          file.toString(),
          "the run secret needs at least %d characters; add a line 'secret = TEXT' or set %s"
              .formatted(MIN_SECRET_LENGTH, SECRET_VARIABLE));
    }
    return new HostsFile(machines, secret);
  }

  @Override
  public String toString() {
    return machines.toString();
  }

  private static Machine parseMachine(String line, String location) {
    try {
      URI uri = new URI("tcp://" + line).parseServerAuthority();
      if (line.equals(uri.getHost()) || line.equals(uri.getHost() + ":" + uri.getPort())) {
        return new Machine(uri.getHost(), uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort());
      }
    } catch (URISyntaxException e) {
      throw new ScenarioException(location, "expected HOST or HOST:PORT: " + e.getReason());
    }
    throw new ScenarioException(location, "expected only HOST or HOST:PORT");
  }

  private static void reservePorts(
      Machine machine, int replayerCount, Set<String> addresses, String location) {
    for (int offset = 0; offset < replayerCount; offset++) {
      int port = machine.firstPort() + offset;
      if (port < 1 || port > MAX_PORT) {
        throw new ScenarioException(location, "port " + port + " is not in 1.." + MAX_PORT);
      }
      if (!addresses.add(machine.host() + ":" + port)) {
        throw new ScenarioException(
            location, "a replayer of an earlier line uses " + machine.host() + ":" + port);
      }
    }
  }
}
