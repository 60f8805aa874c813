package org.vikela.core.testing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.ModemProfile;
import org.vikela.core.platform.RadioEvent;

/**
 * A shared half-duplex channel with no carrier sense. Frames that overlap at a receiver are both
 * lost. It fails the test when a modem exceeds its duty cycle in any hour, whatever its device did
 * meanwhile.
 */
public final class TestChannel {
  /** LoRa at spreading factor 9, with a preamble of 20 bytes. */
  public static final ModemProfile SF9 = createProfile(1_760, 0.1);

  private static final long LATENCY_MICROS = 20 * Micros.MILLISECOND;

  /** {@code victims} are the stations at which it overlaps another frame. */
  private record Transmission(Modem sender, long startMicros, long endMicros, Set<Modem> victims) {}

  private static final class Modem {
    final TestDevice device;
    final Map<Modem, Double> lossRates = new LinkedHashMap<>();
    final Deque<Transmission> lastHour = new ArrayDeque<>();
    long lastHourMicros;
    long airtimeMicros;
    long busyUntilMicros;
    long resetCount;
    boolean removed;

    Modem(TestDevice device) {
      this.device = device;
    }

    boolean hears(Modem other) {
      return equals(other) || lossRates.containsKey(other);
    }
  }

  private final EventQueue queue;
  private final int modemIndex;
  private final ModemProfile profile;
  private final SplittableRandom random;
  private final Map<TestDevice, Modem> modems = new LinkedHashMap<>();
  private final List<Transmission> onAir = new ArrayList<>();
  private BiConsumer<TestDevice, byte[]> listener = (sender, frame) -> {};
  private long byteCount;
  private long collisionCount;

  TestChannel(EventQueue queue, int modemIndex, ModemProfile profile, SplittableRandom random) {
    this.queue = queue;
    this.modemIndex = modemIndex;
    this.profile = profile;
    this.random = random;
  }

  public static ModemProfile createProfile(int bitsPerSecond, double dutyCycle) {
    return new ModemProfile(15, 254, bitsPerSecond, 160 * Micros.SECOND / bitsPerSecond, dutyCycle);
  }

  /** Lets two devices hear each other, and gives each a modem if it has none. */
  public void connectPair(TestDevice first, TestDevice second, double lossRate) {
    getModem(first).lossRates.put(getModem(second), lossRate);
    getModem(second).lossRates.put(getModem(first), lossRate);
  }

  public void disconnectPair(TestDevice first, TestDevice second) {
    getModem(first).lossRates.remove(getModem(second));
    getModem(second).lossRates.remove(getModem(first));
  }

  /** Unplugs every modem for good. */
  public void removeModems() {
    for (Modem modem : modems.values()) {
      modem.removed = true;
      modem.resetCount++;
      modem.device.deliverEvent(new RadioEvent.ModemChanged(modemIndex, null));
    }
  }

  /** {@code frameListener} gets each frame when its transmission starts. */
  public void setListener(BiConsumer<TestDevice, byte[]> frameListener) {
    listener = frameListener;
  }

  /** Makes {@code receiver} hear {@code frame}, which takes no airtime. */
  public void injectFrame(TestDevice receiver, byte[] frame) {
    receiver.deliverEvent(new RadioEvent.FrameHeard(modemIndex, frame));
  }

  /** Unplugs the modem of {@code device}, and plugs it in again after {@code outageMicros}. */
  public void replugModem(TestDevice device, long outageMicros) {
    resetModem(device);
    device.deliverEvent(new RadioEvent.ModemChanged(modemIndex, null));
    queue.scheduleAfter(outageMicros, () -> reportModem(device));
  }

  /** Returns the size of all frames so far, without preambles. */
  public long getByteCount() {
    return byteCount;
  }

  /** Returns how often a station that would have heard a frame lost it to another. */
  public long getCollisionCount() {
    return collisionCount;
  }

  public long getAirtimeMicros(TestDevice device) {
    return getModem(device).airtimeMicros;
  }

  void resetModem(TestDevice device) {
    if (modems.containsKey(device)) {
      getModem(device).resetCount++;
    }
  }

  /** Reports the modem once any frame that it was given has left. */
  void reportModem(TestDevice device) {
    Modem modem = modems.get(device);
    if (modem != null && !modem.removed) {
      long resetCount = ++modem.resetCount;
      queue.scheduleAfter(
          Math.max(1, modem.busyUntilMicros - queue.getNowMicros()),
          () -> {
            if (modem.resetCount == resetCount) {
              device.deliverEvent(new RadioEvent.ModemChanged(modemIndex, profile));
            }
          });
    }
  }

  void transmitFrame(TestDevice device, byte[] frame) {
    Modem sender = getModem(device);
    long nowMicros = queue.getNowMicros();
    if (frame.length < profile.minFrameBytes() || frame.length > profile.maxFrameBytes()) {
      throw new AssertionError(device + " sent a frame of " + frame.length + " bytes");
    } else if (nowMicros < sender.busyUntilMicros) {
      throw new AssertionError(device + " sent a frame before its previous one had left");
    }
    sender.busyUntilMicros = nowMicros + profile.getAirtimeMicros(frame.length);
    Transmission transmission =
        new Transmission(sender, nowMicros, sender.busyUntilMicros, new HashSet<>());
    checkDutyCycle(transmission);
    for (Transmission other : onAir) {
      for (Modem modem : modems.values()) {
        if (modem.hears(sender) && modem.hears(other.sender())) {
          transmission.victims().add(modem);
          other.victims().add(modem);
        }
      }
    }
    onAir.add(transmission);
    byteCount += frame.length;
    listener.accept(device, frame);
    long resetCount = sender.resetCount;
    queue.scheduleAfter(
        sender.busyUntilMicros - nowMicros,
        () -> {
          endTransmission(transmission, frame);
          if (sender.resetCount == resetCount) {
            device.deliverEvent(new RadioEvent.FrameTransmitted(modemIndex));
          }
        });
  }

  private void endTransmission(Transmission transmission, byte[] frame) {
    onAir.removeIf(other -> other.sender().equals(transmission.sender()));
    transmission
        .sender()
        .lossRates
        .forEach(
            (receiver, lossRate) -> {
              if (transmission.victims().contains(receiver)) {
                collisionCount++;
              } else if (random.nextDouble() >= lossRate) {
                queue.scheduleAfter(LATENCY_MICROS, () -> injectFrame(receiver.device, frame));
              }
            });
  }

  /** The fullest hour ends with a frame. A frame that it covers in part counts whole. */
  private void checkDutyCycle(Transmission transmission) {
    Modem sender = transmission.sender();
    sender.lastHour.add(transmission);
    sender.lastHourMicros += transmission.endMicros() - transmission.startMicros();
    sender.airtimeMicros += transmission.endMicros() - transmission.startMicros();
    while (sender.lastHour.element().endMicros() <= transmission.endMicros() - Micros.HOUR) {
      Transmission oldest = sender.lastHour.remove();
      sender.lastHourMicros -= oldest.endMicros() - oldest.startMicros();
    }
    if (sender.lastHourMicros > profile.dutyCycle() * Micros.HOUR) {
      throw new AssertionError(
          sender.device + " transmitted for " + sender.lastHourMicros + " us in one hour");
    }
  }

  private Modem getModem(TestDevice device) {
    Modem modem = modems.get(device);
    if (modem == null) {
      modem = new Modem(device);
      modems.put(device, modem);
      reportModem(device);
    }
    return modem;
  }
}
