package org.vikela.replay.cluster.launcher;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.cluster.protocol.Control;
import org.vikela.replay.cluster.protocol.ControlLines;
import org.vikela.replay.cluster.protocol.LauncherChannel;
import org.vikela.replay.cluster.transport.Threads;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * Keeps one child running. It is restarted after a signal or an I/O error. Any other failure is a
 * bug that a restart would hide, and fails the run.
 */
final class ChildProcess {
  private static final int FIRST_SIGNAL_STATUS = 128;
  private static final int SIGNAL_RESTART_MILLIS = 50;
  private static final int IO_ERROR_RESTART_MILLIS = 2_000;

  private final String name;
  private final ProcessBuilder builder;
  private final Supplier<Control> assignment;
  private final ObjLongConsumer<Control> reportListener;

  /** The latest command of each type, which a restarted process is given again. */
  private final Map<Class<?>, Control> commands = new LinkedHashMap<>();

  private final Object processLock = new Object();
  private volatile @Nullable Process process;
  private @Nullable OutputStream commandStream;
  private volatile Control.@Nullable Listening listening;
  private volatile Control.@Nullable Progress progress;
  private volatile boolean finished;
  private volatile boolean ended;
  private volatile @Nullable IOException failure;
  private Optional<Duration> cpuTime = Optional.empty();

  /** {@code reportListener} gets each report, with the id of the process that sent it. */
  ChildProcess(
      String name,
      ProcessBuilder builder,
      Supplier<Control> assignment,
      ObjLongConsumer<Control> reportListener) {
    this.reportListener = reportListener;
    this.name = name;
    this.builder = builder;
    this.assignment = assignment;
  }

  /** Starts the process once it has a permit, which it holds until it is listening. */
  void start(Semaphore startPermits) {
    DaemonThreads.startThread(
        name,
        () -> {
          startPermits.acquireUninterruptibly();
          try {
            while (!ended) {
              handleExit(runProcess(startPermits));
            }
          } catch (IOException e) {
            failure = e;
          } catch (RuntimeException | LinkageError e) {
            failure = new IOException("cannot run " + name + ": " + e, e);
          }
        });
  }

  long getPid() {
    Process current = process;
    return current == null ? 0 : current.pid();
  }

  /** Returns the latest start-up report; an earlier process may have sent it. */
  Optional<Control.Listening> getListening() {
    return Optional.ofNullable(listening);
  }

  Optional<Control.Progress> getProgress() {
    return Optional.ofNullable(progress);
  }

  boolean isFinished() {
    return finished;
  }

  boolean hasEnded() {
    return ended;
  }

  void throwIfFailed() throws IOException {
    IOException cause = failure;
    if (cause != null) {
      throw cause;
    }
  }

  synchronized void sendCommand(Control command) {
    if (!command.equals(commands.put(command.getClass(), command)) && commandStream != null) {
      writeCommand(commandStream, command);
    }
  }

  /** Sends {@code command} to the current process only. */
  synchronized void sendOnce(Control command) {
    if (commandStream != null) {
      writeCommand(commandStream, command);
    }
  }

  /** Kills the process, which restarts it, if it has used no CPU since the previous call. */
  void killIfPaused() {
    Process current = process;
    if (current != null) {
      Optional<Duration> previous = cpuTime;
      cpuTime = current.info().totalCpuDuration();
      if (cpuTime.isPresent() && cpuTime.equals(previous)) {
        current.destroyForcibly();
      }
    }
  }

  /** Kills the process for good; the result completes when it is gone. */
  CompletableFuture<?> terminate() {
    synchronized (processLock) {
      ended = true;
      Process current = process;
      // For a reaped child, onExit polls the process id, which may have been reused.
      return current == null || !current.isAlive()
          ? CompletableFuture.completedFuture(0)
          : current.destroyForcibly().onExit();
    }
  }

  private int runProcess(Semaphore startPermits) throws IOException {
    Process started;
    synchronized (processLock) {
      if (ended) {
        return 0;
      }
      started = builder.start();
      process = started;
    }
    // An assignment can exceed the pipe's capacity, so it is written outside the monitor.
    writeCommand(started.getOutputStream(), assignment.get());
    synchronized (this) {
      commandStream = started.getOutputStream();
      commands.values().forEach(command -> writeCommand(started.getOutputStream(), command));
    }
    try {
      ControlLines.readMessages(
          started.getInputStream(),
          report -> handleReport(report, startPermits),
          System.err::println);
    } catch (IOException e) {
      started.destroyForcibly();
    }
    return started.onExit().join().exitValue();
  }

  private void handleReport(Control report, Semaphore startPermits) {
    reportListener.accept(report, getPid());
    if (report instanceof Control.Listening update) {
      startPermits.release(listening == null ? 1 : 0);
      listening = update;
    } else if (report instanceof Control.Progress update) {
      progress = update;
    } else if (report instanceof Control.Finished) {
      finished = true;
    }
  }

  private void handleExit(int status) throws IOException {
    if (status == 0 || ended) {
      ended = true;
    } else if (status >= FIRST_SIGNAL_STATUS) {
      Threads.sleepMillis(SIGNAL_RESTART_MILLIS);
    } else if (status == LauncherChannel.EXIT_IO_ERROR && listening != null) {
      Threads.sleepMillis(IO_ERROR_RESTART_MILLIS);
    } else {
      throw new IOException(name + " failed with exit status " + status);
    }
  }

  private static void writeCommand(OutputStream stream, Control command) {
    try {
      ControlLines.writeMessage(stream, command);
    } catch (IOException e) {
      // The process has died, and its successor gets the command.
    }
  }
}
