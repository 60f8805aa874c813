package org.vikela.node.kiss;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * A half-duplex channel in real time. A frame reaches a linked modem unless it is lost, or overlaps
 * another that this modem hears or sends. Modems with no link are hidden from each other.
 */
public final class MockChannel implements Closeable {
  /** A frame on the air, in the time of {@link System#nanoTime}. */
  public record Transmission(MockModem sender, long startNanos, long endNanos, byte[] bytes) {}

  private final long bitsPerSecond;
  private final double lossRate;
  private final Random random = new Random(1);
  private final List<MockModem> modems = new ArrayList<>();
  private final Set<Set<MockModem>> links = new HashSet<>();
  private final List<Transmission> transmissions = new ArrayList<>();

  public MockChannel(long bitsPerSecond, double lossRate) {
    this.bitsPerSecond = bitsPerSecond;
    this.lossRate = lossRate;
  }

  /** Adds a modem that has only the standard commands, or also MeshCore's. */
  public synchronized MockModem addModem(boolean meshCore) throws IOException {
    MockModem modem = new MockModem(this, meshCore);
    modems.add(modem);
    return modem;
  }

  public synchronized void addLink(MockModem first, MockModem second) {
    links.add(Set.of(first, second));
  }

  public synchronized List<Transmission> listTransmissions() {
    return List.copyOf(transmissions);
  }

  /** Returns once the frame has ended. */
  void transmitFrame(MockModem sender, byte[] bytes) throws InterruptedException {
    long airNanos = TimeUnit.SECONDS.toNanos(Byte.SIZE * (long) bytes.length) / bitsPerSecond;
    long startNanos = System.nanoTime();
    Transmission frame = new Transmission(sender, startNanos, startNanos + airNanos, bytes);
    synchronized (this) {
      transmissions.add(frame);
    }
    TimeUnit.NANOSECONDS.sleep(airNanos);
    listReceivers(frame).forEach(modem -> modem.reportFrame(bytes));
  }

  @Override
  public synchronized void close() throws IOException {
    for (MockModem modem : modems) {
      modem.close();
    }
  }

  private synchronized List<MockModem> listReceivers(Transmission frame) {
    List<MockModem> interferers =
        transmissions.stream()
            .filter(other -> !other.sender().equals(frame.sender()))
            .filter(
                other ->
                    other.startNanos() < frame.endNanos() && frame.startNanos() < other.endNanos())
            .map(Transmission::sender)
            .toList();
    return modems.stream()
        .filter(modem -> hasLink(modem, frame.sender()) && !interferers.contains(modem))
        .filter(modem -> interferers.stream().noneMatch(other -> hasLink(modem, other)))
        .filter(modem -> random.nextDouble() >= lossRate)
        .toList();
  }

  private boolean hasLink(MockModem first, MockModem second) {
    return !first.equals(second) && links.contains(Set.of(first, second));
  }
}
