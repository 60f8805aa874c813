package org.vikela.core.testing;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;

/**
 * Coverage, dials and uplinks. A device's endpoint is its device id. A device starts with no
 * coverage, and both ends of an uplink need it. Like a phone, a device is not told of its loss.
 */
public final class TestInternet {
  public static final long ROUND_TRIP_MICROS = RadioProfile.Uplink.MOBILE_DATA.roundTripMicros();
  private static final long DIAL_TIMEOUT_MICROS = 15 * Micros.SECOND;
  private static final long WIRED_BYTES_PER_SECOND = 10_000_000;

  /** One period of coverage. A link dies silently with the period in which it opened. */
  record Coverage(long serial, long bytesPerSecond, boolean billed) {}

  private final TestNetwork network;
  private final EventQueue queue;
  private final Map<TestDevice, Coverage> coverages = new HashMap<>();
  private final Map<TestDevice, Long> resetCounts = new HashMap<>();
  private final Map<TestDevice, Long> byteCounts = new HashMap<>();
  private final Map<TestDevice, Integer> dialCounts = new HashMap<>();
  private final Map<Long, TestUplink> links = new LinkedHashMap<>();
  private final Set<Set<TestDevice>> blockedPairs = new HashSet<>();

  /** Above the ids of radio links. */
  private long nextId = 1L << 40;

  TestInternet(TestNetwork network) {
    this.network = network;
    queue = network.getQueue();
  }

  /** Gives each device a fast network that costs nothing. */
  public void connect(TestDevice... devices) {
    for (TestDevice device : devices) {
      startCoverage(device, WIRED_BYTES_PER_SECOND, false);
    }
  }

  public void startCoverage(TestDevice device, long bytesPerSecond, boolean billed) {
    coverages.put(device, new Coverage(nextId++, bytesPerSecond, billed));
    reportNetwork(device);
  }

  public void endCoverage(TestDevice device) {
    coverages.remove(device);
  }

  public boolean hasCoverage(TestDevice device) {
    return coverages.containsKey(device);
  }

  /** Drops or passes all packets between two devices. */
  public void setBlocked(TestDevice first, TestDevice second, boolean blocked) {
    if (blocked) {
      blockedPairs.add(Set.of(first, second));
    } else {
      blockedPairs.remove(Set.of(first, second));
    }
  }

  /** Returns the bytes of the frames that {@code device} has sent or been sent over uplinks. */
  public long getByteCount(TestDevice device) {
    return byteCounts.getOrDefault(device, 0L);
  }

  public int getDialCount(TestDevice device) {
    return dialCounts.getOrDefault(device, 0);
  }

  /** Returns the uplinks that are open at the end of {@code device}. */
  public long countLinks(TestDevice device) {
    return links.values().stream().filter(link -> link.isOpenAt(device)).count();
  }

  @Nullable Coverage findCoverage(TestDevice device) {
    return coverages.get(device);
  }

  public boolean isBlocked(TestDevice first, TestDevice second) {
    return !blockedPairs.isEmpty() && blockedPairs.contains(Set.of(first, second));
  }

  void countBytes(TestDevice device, long byteCount) {
    byteCounts.merge(device, byteCount, Long::sum);
  }

  void removeLink(long linkId) {
    links.remove(linkId);
  }

  void resetDevice(TestDevice device) {
    resetCounts.merge(device, 1L, Long::sum);
    List.copyOf(links.values()).forEach(link -> link.closeEnd(device));
  }

  void executeCommand(TestDevice device, RadioCommand command) {
    if (command instanceof RadioCommand.Send send && links.containsKey(send.linkId())) {
      links.get(send.linkId()).sendFrames(device, send);
    } else if (command instanceof RadioCommand.Close close && links.containsKey(close.linkId())) {
      links.get(close.linkId()).closeEnd(device);
    } else if (command instanceof RadioCommand.OpenUplink open) {
      dialCounts.merge(device, 1, Integer::sum);
      scheduleUnlessReset(device, ROUND_TRIP_MICROS, () -> finishDial(device, open.endpoint()));
    } else if (command instanceof RadioCommand.Reset) {
      reportNetwork(device);
    }
  }

  private void finishDial(TestDevice device, String endpoint) {
    TestDevice listener =
        network.getDevices().stream()
            .filter(other -> other.getDeviceId().equals(endpoint) && !other.equals(device))
            .findFirst()
            .orElse(null);
    boolean routable =
        listener != null
            && hasCoverage(device)
            && hasCoverage(listener)
            && !isBlocked(device, listener);
    if (listener != null && routable && listener.isRunning()) {
      long linkId = nextId++;
      TestUplink link = new TestUplink(linkId, device, listener, network);
      links.put(linkId, link);
      listener.deliverEvent(new RadioEvent.UplinkOpened(linkId, null));
      device.deliverEvent(new RadioEvent.UplinkOpened(linkId, endpoint));
    } else {
      scheduleUnlessReset(
          device,
          routable ? 0 : DIAL_TIMEOUT_MICROS,
          () -> device.deliverEvent(new RadioEvent.UplinkFailed(endpoint)));
    }
  }

  private void reportNetwork(TestDevice device) {
    Coverage coverage = coverages.get(device);
    if (coverage != null) {
      scheduleUnlessReset(
          device,
          0,
          () -> device.deliverEvent(new RadioEvent.NetworkChanged(true, coverage.billed())));
    }
  }

  private void scheduleUnlessReset(TestDevice device, long delayMicros, Runnable action) {
    Long resetCount = resetCounts.get(device);
    queue.scheduleAfter(
        delayMicros,
        () -> {
          if (Objects.equals(resetCount, resetCounts.get(device))) {
            action.run();
          }
        });
  }
}
