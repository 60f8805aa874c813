package org.vikela.android.radio;

import android.content.Context;
import android.os.Handler;
import android.os.PowerManager;
import java.io.Closeable;
import java.util.List;
import java.util.function.Consumer;
import org.vikela.android.power.WakeLocks;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.Transport;
import org.vikela.runtime.radio.EnergyBudget;
import org.vikela.runtime.uplink.UplinkClient;

/**
 * Uplinks on the handset's best network. The processor stays awake for a dial, and briefly for each
 * command and event. It may sleep while an uplink is open, since an arriving packet wakes it.
 * Thread-safe.
 */
final class AndroidUplinks implements Transport, Closeable {
  /** Covers a lookup and the dial, whose timeouts stop in suspend. */
  private static final long DIAL_MILLIS = 30_000;

  /** Lets a command reach the socket, or an event the device. */
  private static final long HANDOVER_MILLIS = 500;

  private final UplinkClient client;
  private final InternetNetworks networks;
  private final PowerManager.WakeLock dialLock;
  private final PowerManager.WakeLock handoverLock;

  AndroidUplinks(Context context, Handler handler, EnergyBudget energy) {
    client = new UplinkClient(energy);
    dialLock = WakeLocks.createLock(context, "vikela:uplink-dial");
    handoverLock = WakeLocks.createLock(context, "vikela:uplink");
    networks =
        new InternetNetworks(
            context,
            handler,
            (network, billed) -> {
              handoverLock.acquire(HANDOVER_MILLIS);
              client.setNetwork(network, billed);
            });
  }

  @Override
  public void startReporting(Consumer<List<RadioEvent>> listener) {
    client.startReporting(
        events -> {
          handoverLock.acquire(HANDOVER_MILLIS);
          if (events.get(0) instanceof RadioEvent.UplinkOpened
              || events.get(0) instanceof RadioEvent.UplinkFailed) {
            dialLock.release();
          }
          listener.accept(events);
        });
  }

  @Override
  public void executeCommand(RadioCommand command) {
    if (command instanceof RadioCommand.OpenUplink) {
      dialLock.acquire(DIAL_MILLIS);
    } else if (command instanceof RadioCommand.Reset) {
      dialLock.release();
    } else if (UplinkClient.isForUplink(command)) {
      handoverLock.acquire(HANDOVER_MILLIS);
    }
    client.executeCommand(command);
  }

  @Override
  public void close() {
    networks.close();
    client.close();
    dialLock.release();
  }
}
