package org.vikela.node.kiss;

import static org.awaitility.Awaitility.await;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A serial port that {@code socat} joins to something else. Closing it unplugs the port. */
public final class PseudoTerminal implements Closeable {
  private final Process process;

  /** Creates the port as the symbolic link {@code path}, with an address of socat's behind it. */
  public PseudoTerminal(Path path, String otherEnd) throws IOException {
    process =
        new ProcessBuilder("socat", "PTY,rawer,link=" + path, otherEnd)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(path));
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }
}
