package org.vikela.replay.cluster.protocol;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import org.vikela.core.platform.StoreFullException;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.transport.Threads;
import org.vikela.replay.cluster.usage.UsageSampler;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.scenario.ScenarioException;

/** A child's end of the pipes to the launcher. The child halts as soon as the launcher is gone. */
public final class LauncherChannel {
  /** The exit status after a failed disk operation, which a restart may cure. */
  public static final int EXIT_IO_ERROR = 74;

  /** The exit status after any other exception, which fails the run. */
  private static final int EXIT_SOFTWARE_ERROR = 70;

  private static final int USAGE_INTERVAL_MILLIS = 1_000;

  private final CompletableFuture<Control> firstCommand = new CompletableFuture<>();
  private final CompletableFuture<Control> firstPorts = new CompletableFuture<>();
  private final CompletableFuture<Control> stopCommand = new CompletableFuture<>();
  private final BlockingQueue<Integer> lostMachines = new LinkedBlockingQueue<>();
  private volatile List<Integer> ports = List.of();

  private LauncherChannel() {}

  /** Starts reading commands, and makes every uncaught exception end this process. */
  public static LauncherChannel open() {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> haltProcess(failure));
    LauncherChannel channel = new LauncherChannel();
    DaemonThreads.startThread("commands", channel::readCommands);
    DaemonThreads.startThread("usage", channel::reportUsage);
    return channel;
  }

  /** Prints {@code failure} and halts; durable state needs no cleanup. */
  public static void haltProcess(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    if (cause instanceof IOException
        || cause instanceof UncheckedIOException
        || cause instanceof StoreFullException) {
      System.err.println("vikela: " + cause.getMessage());
      Runtime.getRuntime().halt(EXIT_IO_ERROR);
    }
    if (cause instanceof ScenarioException) {
      System.err.println("vikela: " + cause.getMessage());
    } else {
      failure.printStackTrace(System.err);
    }
    Runtime.getRuntime().halt(EXIT_SOFTWARE_ERROR);
  }

  /** Halts this process if {@code future} fails. */
  public static void haltOnFailure(CompletableFuture<?> future) {
    future.exceptionally(
        failure -> {
          haltProcess(failure);
          return null;
        });
  }

  public <T extends Control> T awaitAssignment(Class<T> type) {
    return type.cast(firstCommand.join());
  }

  /** Blocks until every process of this machine has started. */
  public void awaitMachineReady() {
    firstPorts.join();
  }

  /** Returns the current address of {@code replayer}, once this machine is ready. */
  public InetSocketAddress resolveReplayer(Topology topology, int replayer) {
    awaitMachineReady();
    int localIndex = replayer - topology.getFirstReplayer();
    return topology.isLocal(replayer)
        ? topology.resolveLocalAddress(ports.get(localIndex))
        : topology.resolveAddress(replayer);
  }

  /** Blocks until an operator declares a machine lost, and returns its index. */
  public int awaitLostMachine() {
    try {
      return lostMachines.take();
    } catch (InterruptedException e) {
      throw new IllegalStateException("the wait for a lost machine was interrupted", e);
    }
  }

  public void awaitStop() {
    stopCommand.join();
  }

  public void sendReport(Control report) {
    try {
      ControlLines.writeMessage(System.out, report);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void reportUsage() {
    UsageSampler sampler = new UsageSampler();
    while (true) {
      sendReport(new Control.Usage(sampler.measureUsage()));
      Threads.sleepMillis(USAGE_INTERVAL_MILLIS);
    }
  }

  private void readCommands() {
    try {
      ControlLines.readMessages(System.in, this::handleCommand, text -> {});
      Runtime.getRuntime().halt(EXIT_IO_ERROR);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void handleCommand(Control command) {
    if (command instanceof Control.ReplayerPorts update) {
      ports = update.ports();
      firstPorts.complete(command);
    } else if (command instanceof Control.DeclareLost lost) {
      lostMachines.add(lost.machine());
    } else if (command instanceof Control.Stop) {
      stopCommand.complete(command);
    } else {
      firstCommand.complete(command);
    }
  }
}
