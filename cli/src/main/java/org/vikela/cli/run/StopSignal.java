package org.vikela.cli.run;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Delays the exit after SIGTERM or Ctrl-C until it is closed, so that results can be written. */
final class StopSignal implements AutoCloseable {
  private static final int EXIT_TIMEOUT_SECONDS = 300;

  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private volatile boolean received;

  StopSignal() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::delayExit));
  }

  boolean isReceived() {
    return received;
  }

  void allowExit() {
    closed.complete(true);
  }

  @Override
  public void close() {
    allowExit();
  }

  private void delayExit() {
    received = true;
    closed.completeOnTimeout(false, EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }
}
