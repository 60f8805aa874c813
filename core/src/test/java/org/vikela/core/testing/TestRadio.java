package org.vikela.core.testing;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;

/** Range, beacons, links and broadcasts. Radios always listen: wake schedules are only recorded. */
public final class TestRadio {
  static final long LATENCY_MICROS = RadioProfile.DEFAULT.channel().latencyMicros();

  private static final long BEACON_INTERVAL_MICROS = 20 * Micros.SECOND;

  private final TestNetwork network;
  private final EventQueue queue;
  private final SplittableRandom random;
  private final Map<Long, TestLink> links = new LinkedHashMap<>();
  private final Map<Set<TestDevice>, Long> contactIds = new HashMap<>();
  private final Map<TestDevice, byte[]> beacons = new HashMap<>();
  private final Map<TestDevice, RadioCommand.SetSchedule> schedules = new HashMap<>();
  private FrameFilter frameFilter = (sender, frame) -> frame;
  private FrameFilter beaconFilter = frameFilter;
  private FrameFilter broadcastFilter = frameFilter;
  private long nextId;
  private int framesUntilCut = -1;

  TestRadio(TestNetwork network, EventQueue queue, SplittableRandom random) {
    this.network = network;
    this.queue = queue;
    this.random = random;
  }

  /** Puts two devices in range: each hears the other's beacon every 20 s, and may connect. */
  public void startContact(TestDevice first, TestDevice second) {
    long contactId = nextId++;
    if (contactIds.putIfAbsent(Set.of(first, second), contactId) == null) {
      queue.scheduleAfter(0, () -> repeatBeacon(first, second, contactId));
      queue.scheduleAfter(
          random.nextLong(BEACON_INTERVAL_MICROS), () -> repeatBeacon(second, first, contactId));
    }
  }

  /** Puts all devices in range of each other for {@code durationMicros}. */
  public void startGathering(long durationMicros) {
    List<TestDevice> devices = network.getDevices();
    for (TestDevice first : devices) {
      for (TestDevice second : devices.subList(0, devices.indexOf(first))) {
        startContact(first, second);
        queue.scheduleAfter(durationMicros, () -> endContact(first, second));
      }
    }
  }

  /** Takes two devices out of range and cuts their link. */
  public void endContact(TestDevice first, TestDevice second) {
    contactIds.remove(Set.of(first, second));
    links.values().stream()
        .filter(link -> link.hasEnd(first) && link.hasEnd(second))
        .forEach(link -> link.cut(null));
  }

  /** Opens a link with no beacon or set-up time, unless the two have one. */
  public void openLink(TestDevice initiator, TestDevice responder) {
    if (!isLinked(initiator, responder)) {
      long linkId = nextId++;
      links.put(linkId, new TestLink(linkId, initiator, responder, network));
    }
  }

  /** Cuts the link of the frame that follows {@code frameCount} delivered ones; -1 cancels. */
  public void scheduleCut(int frameCount) {
    framesUntilCut = frameCount;
  }

  public boolean isCutPending() {
    return framesUntilCut >= 0;
  }

  public int getLinkCount() {
    return links.size();
  }

  public RadioCommand.@Nullable SetSchedule findSchedule(TestDevice device) {
    return schedules.get(device);
  }

  public void setFrameFilter(FrameFilter frameFilter) {
    this.frameFilter = frameFilter;
  }

  public void setBeaconFilter(FrameFilter beaconFilter) {
    this.beaconFilter = beaconFilter;
  }

  public void setBroadcastFilter(FrameFilter broadcastFilter) {
    this.broadcastFilter = broadcastFilter;
  }

  public byte[] getBeacon(TestDevice device) {
    return beacons.getOrDefault(device, new byte[0]);
  }

  FrameFilter getFrameFilter() {
    return frameFilter;
  }

  boolean countFrameAndCheckCut() {
    return framesUntilCut >= 0 && framesUntilCut-- == 0;
  }

  void removeLink(long linkId) {
    links.remove(linkId);
  }

  void resetRadio(TestDevice device) {
    links.values().stream().filter(link -> link.hasEnd(device)).forEach(link -> link.cut(device));
  }

  void executeCommand(TestDevice device, RadioCommand command) {
    if (command instanceof RadioCommand.Send send && links.containsKey(send.linkId())) {
      links.get(send.linkId()).sendFrames(device, send);
    } else if (command instanceof RadioCommand.Close close && links.containsKey(close.linkId())) {
      links.get(close.linkId()).closeGracefully(device);
    } else if (command instanceof RadioCommand.Connect connect) {
      queue.scheduleAfter(
          RadioProfile.DEFAULT.link().setupMicros(), () -> finishSetup(device, connect.address()));
    } else if (command instanceof RadioCommand.SetBeacon beacon) {
      beacons.put(device, beacon.payload());
    } else if (command instanceof RadioCommand.SetSchedule schedule) {
      schedules.put(device, schedule);
    } else if (command instanceof RadioCommand.Broadcast broadcast) {
      long airBytes = broadcast.frames().stream().mapToLong(Frame::getAirBytes).sum();
      queue.scheduleAfter(
          LATENCY_MICROS
              + airBytes * Micros.SECOND / RadioProfile.DEFAULT.channel().broadcastBytesPerSecond(),
          () -> finishBroadcast(device, broadcast.frames()));
    } else if (command instanceof RadioCommand.Reset) {
      resetRadio(device);
    }
  }

  private void repeatBeacon(TestDevice sender, TestDevice receiver, long contactId) {
    if (contactIds.getOrDefault(Set.of(sender, receiver), -1L) != contactId) {
      return;
    }
    byte[] payload = beacons.get(sender);
    if (payload != null && sender.isRunning()) {
      receiver.deliverEvent(
          new RadioEvent.BeaconHeard(
              sender.getIndex(),
              beaconFilter.filterFrame(sender, payload),
              sender.getMonotonicMicros(),
              receiver.getMonotonicMicros()));
    }
    queue.scheduleAfter(BEACON_INTERVAL_MICROS, () -> repeatBeacon(sender, receiver, contactId));
  }

  private void finishSetup(TestDevice initiator, int address) {
    TestDevice responder = network.getDevice(address);
    if (isReachable(initiator, responder) && !isLinked(initiator, responder)) {
      openLink(initiator, responder);
    } else {
      initiator.deliverEvent(new RadioEvent.ConnectFailed(address));
    }
  }

  private void finishBroadcast(TestDevice sender, List<Frame> frames) {
    List<byte[]> sent =
        frames.stream().map(frame -> broadcastFilter.filterFrame(sender, frame.bytes())).toList();
    double lossRatio = RadioProfile.DEFAULT.channel().broadcastLoss();
    for (TestDevice receiver : network.getDevices()) {
      if (isReachable(sender, receiver)) {
        List<byte[]> received =
            sent.stream().filter(frame -> random.nextDouble() >= lossRatio).toList();
        receiver.deliverEvent(new RadioEvent.BroadcastReceived(sender.getIndex(), received));
      }
    }
    sender.deliverEvent(new RadioEvent.BroadcastCompleted());
  }

  private boolean isReachable(TestDevice first, TestDevice second) {
    return !first.equals(second)
        && first.isRunning()
        && second.isRunning()
        && contactIds.containsKey(Set.of(first, second));
  }

  private boolean isLinked(TestDevice first, TestDevice second) {
    return links.values().stream().anyMatch(link -> link.hasEnd(first) && link.hasEnd(second));
  }
}
