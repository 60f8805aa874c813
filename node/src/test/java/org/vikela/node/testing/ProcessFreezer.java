package org.vikela.node.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Objects;

/** Stops a process. A thread takes SIGSTOP only once it is scheduled and its disk write returns. */
public final class ProcessFreezer {
  /** The states in {@code /proc} of a stopped or dead thread. */
  private static final String INACTIVE_STATES = "TtZX";

  private ProcessFreezer() {}

  /** Sends SIGSTOP to {@code pid} and, on Linux, waits until none of its threads runs. */
  public static void freezeProcess(long pid) throws IOException {
    Process kill = new ProcessBuilder("sh", "-c", "kill -STOP " + pid).start();
    assertThat(kill.onExit().join().exitValue()).isZero();
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(2))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> isFrozen(pid));
  }

  private static boolean isFrozen(long pid) throws IOException {
    File[] threads = new File("/proc/" + pid + "/task").listFiles();
    for (File thread : Objects.requireNonNullElse(threads, new File[0])) {
      String stat = Files.readString(thread.toPath().resolve("stat"), StandardCharsets.ISO_8859_1);
      if (INACTIVE_STATES.indexOf(stat.charAt(stat.lastIndexOf(')') + 2)) < 0) {
        return false;
      }
    }
    return true;
  }
}
