package org.vikela.node.kiss;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.platform.ModemProfile;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.driver.Transport;

/** One modem, on a thread that runs its commands in order and reconnects after any failure. */
public final class KissModem implements Transport, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(KissModem.class);
  private static final long RECONNECT_DELAY_MILLIS = 2_000;
  private static final long CHECK_INTERVAL_MILLIS = 2_000;
  private static final int MAX_HELD_COUNT = 64;

  private final int modemIndex;
  private final ModemSettings settings;
  private final BlockingQueue<RadioCommand> commands = new LinkedBlockingQueue<>();
  private final Thread thread = new DaemonThreads("kiss-modem").newThread(this::runConnections);
  private Consumer<List<RadioEvent>> listener = events -> {};

  /** Whether the device was told last that the modem is present. */
  private volatile boolean present;

  /**
   * During a transmission, the frames that were heard. Its end may be known only after its answer
   * has come, and a half-duplex device expects them in their true order.
   */
  private @Nullable List<RadioEvent> heldEvents;

  /** The last failure that was logged since the modem was present. */
  private @Nullable String loggedFailure;

  public KissModem(int modemIndex, ModemSettings settings) {
    this.modemIndex = modemIndex;
    this.settings = settings;
  }

  @Override
  public void startReporting(Consumer<List<RadioEvent>> nextListener) {
    listener = nextListener;
    thread.start();
  }

  @Override
  public void executeCommand(RadioCommand command) {
    if (command instanceof RadioCommand.Reset
        || (command instanceof RadioCommand.TransmitFrame frame
            && frame.modemIndex() == modemIndex)) {
      commands.add(command);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runConnections() {
    try {
      reportProfile(null);
      while (true) {
        try (KissConnection connection = new KissConnection(settings.address, this::reportFrame)) {
          runCommands(connection);
        } catch (IOException e) {
          logFailure(e);
        }
        if (present) {
          // The modem may still be transmitting, and the report ends its frame for the device.
          ModemProfile profile = settings.getProfile();
          TimeUnit.MICROSECONDS.sleep(profile.getAirtimeMicros(profile.maxFrameBytes()));
          reportProfile(null);
        }
        Thread.sleep(RECONNECT_DELAY_MILLIS);
        if (discardCommands()) {
          reportProfile(null);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runCommands(KissConnection connection) throws IOException, InterruptedException {
    settings.firmware.configureModem(connection);
    LOGGER.info("The modem at {} is connected", settings);
    loggedFailure = null;
    discardCommands();
    reportProfile(settings.getProfile());
    while (true) {
      RadioCommand command = commands.poll(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      if (command == null) {
        settings.firmware.checkModem(connection);
      } else if (command instanceof RadioCommand.TransmitFrame frame) {
        transmitFrame(connection, frame.bytes());
      } else {
        reportProfile(settings.getProfile());
      }
    }
  }

  private void transmitFrame(KissConnection connection, byte[] bytes)
      throws IOException, InterruptedException {
    List<RadioEvent> events = new ArrayList<>();
    synchronized (this) {
      heldEvents = events;
    }
    settings.firmware.transmitFrame(connection, bytes);
    synchronized (this) {
      heldEvents = null;
      // A device that has given another command no longer awaits this frame.
      if (commands.isEmpty()) {
        events.add(0, new RadioEvent.FrameTransmitted(modemIndex));
      }
      if (!events.isEmpty()) {
        listener.accept(events);
      }
    }
  }

  /** Returns whether there were any. */
  private boolean discardCommands() {
    return commands.removeIf(command -> true);
  }

  private synchronized void reportProfile(@Nullable ModemProfile profile) {
    heldEvents = null;
    present = profile != null;
    listener.accept(List.of(new RadioEvent.ModemChanged(modemIndex, profile)));
  }

  private synchronized void reportFrame(byte[] bytes) {
    RadioEvent heard = new RadioEvent.FrameHeard(modemIndex, bytes);
    if (present && heldEvents == null) {
      listener.accept(List.of(heard));
    } else if (heldEvents != null && heldEvents.size() < MAX_HELD_COUNT) {
      heldEvents.add(heard);
    }
  }

  private void logFailure(IOException failure) {
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    if (!message.equals(loggedFailure)) {
      loggedFailure = message;
      LOGGER.warn("The modem at {} is unavailable, and will be retried: {}", settings, message);
    }
  }
}
