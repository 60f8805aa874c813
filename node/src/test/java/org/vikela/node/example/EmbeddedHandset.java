package org.vikela.node.example;

import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.vikela.core.Device;
import org.vikela.core.Services;
import org.vikela.core.identity.Identity;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.Store;

/**
 * The smallest host of a {@link Device}: it supplies a store, a clock and a radio. This radio is a
 * queue to one other handset in the same process; an app would use Wi-Fi or Bluetooth.
 */
public final class EmbeddedHandset {
  private static final int PEER_ADDRESS = 1;

  private final Device device;
  private final Deque<RadioEvent> pendingEvents = new ArrayDeque<>();
  private long monotonicMicros;
  private long nextTimerMicros;
  private long lastLinkId;
  private byte[] advert = new byte[0];

  public EmbeddedHandset(Identity identity, Store store, CommitCounter counter) {
    this(identity, new Platform(store, counter, new SecureRandom()::nextBytes));
  }

  public EmbeddedHandset(Identity identity, Platform platform) {
    device = new Device(identity, DeviceSettings.DEFAULT, platform, takeReading());
  }

  /** Runs an app's action. Its result is durable, and the device then needs a step. */
  public <T> T callDevice(Function<Services, T> action) {
    nextTimerMicros = monotonicMicros;
    return device.call(takeReading(), action);
  }

  /** Lets this handset hear {@code peer}, and runs both for {@code durationMicros}. */
  public void meetPeer(EmbeddedHandset peer, long durationMicros) {
    runUntilIdle(peer);
    pendingEvents.add(new RadioEvent.AdvertHeard(PEER_ADDRESS, peer.advert));
    for (long remainingMicros = durationMicros; remainingMicros > 0; ) {
      runUntilIdle(peer);
      long sleepMicros =
          Math.min(remainingMicros, Math.min(getTimerDelayMicros(), peer.getTimerDelayMicros()));
      monotonicMicros += sleepMicros;
      peer.monotonicMicros += sleepMicros;
      remainingMicros -= sleepMicros;
    }
  }

  private void runUntilIdle(EmbeddedHandset peer) {
    while (needsStep() || peer.needsStep()) {
      runStep(peer);
      peer.runStep(this);
    }
  }

  private void runStep(EmbeddedHandset peer) {
    DeviceOutput output = device.step(takeReading(), List.copyOf(pendingEvents));
    pendingEvents.clear();
    nextTimerMicros = output.nextTimerMicros();
    output.commands().forEach(command -> executeCommand(command, peer));
  }

  /** A real radio also follows {@code SetScan}, {@code Reset} and the Wi-Fi commands. */
  private void executeCommand(RadioCommand command, EmbeddedHandset peer) {
    if (command instanceof RadioCommand.SetAdvert setAdvert) {
      advert = setAdvert.payload();
    } else if (command instanceof RadioCommand.Connect) {
      lastLinkId = Math.max(lastLinkId, peer.lastLinkId) + 1;
      peer.lastLinkId = lastLinkId;
      pendingEvents.add(new RadioEvent.LinkOpened(lastLinkId, PEER_ADDRESS, true));
      peer.pendingEvents.add(new RadioEvent.LinkOpened(lastLinkId, PEER_ADDRESS, false));
    } else if (command instanceof RadioCommand.Send send) {
      peer.pendingEvents.add(
          new RadioEvent.FramesReceived(
              send.linkId(), send.frames().stream().map(Frame::bytes).toList()));
      if (send.reportCompletion()) {
        pendingEvents.add(new RadioEvent.SendCompleted(send.linkId()));
      }
    } else if (command instanceof RadioCommand.Close close) {
      peer.pendingEvents.add(new RadioEvent.LinkClosed(close.linkId()));
    }
  }

  private boolean needsStep() {
    return !pendingEvents.isEmpty() || getTimerDelayMicros() <= 0;
  }

  private long getTimerDelayMicros() {
    return nextTimerMicros - monotonicMicros;
  }

  private Reading takeReading() {
    RadioProfile.Budget budget = DeviceSettings.DEFAULT.radio().budget();
    return new Reading(
        monotonicMicros, System.currentTimeMillis(), budget.joules(), budget.periodMicros());
  }
}
