package org.vikela.core.testing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.vikela.core.platform.ModemProfile;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.ScanMode;

/**
 * Range, dials and links. No dial fails by chance, and by default a device has any number of links.
 */
public final class TestRadio {
  static final long LATENCY_MICROS = RadioProfile.ANDROID.link().latencyMicros();

  private final TestNetwork network;
  private final List<TestChannel> channels = new ArrayList<>();
  private final List<List<TestDevice>> uplinks = new ArrayList<>();
  private final EventQueue queue;
  private final SplittableRandom random;
  private final Map<Long, TestLink> links = new LinkedHashMap<>();
  private final Map<Set<TestDevice>, Long> contactIds = new HashMap<>();
  private final TestAdverts adverts;
  private final TestGroups groups;
  private FrameFilter frameFilter = (sender, frame) -> frame;
  private long baseBytesPerSecond = TestLink.WIFI_BYTES_PER_SECOND;
  private long dialMicros = RadioProfile.ANDROID.link().dial().micros();
  private int maxLinks = Integer.MAX_VALUE;
  private boolean meteredUplinks;
  private long nextId;
  private int framesUntilCut = -1;

  TestRadio(TestNetwork network, EventQueue queue, SplittableRandom random) {
    this.network = network;
    this.queue = queue;
    this.random = random;
    adverts = new TestAdverts(network);
    groups = new TestGroups(queue);
  }

  /** Puts two devices in range: each hears the other's advert, and may connect. */
  public void startContact(TestDevice first, TestDevice second) {
    long contactId = nextId++;
    if (contactIds.putIfAbsent(Set.of(first, second), contactId) == null) {
      BooleanSupplier inContact =
          () -> contactIds.getOrDefault(Set.of(first, second), -1L) == contactId;
      queue.scheduleAfter(0, () -> adverts.repeatAdvert(first, second, inContact));
      queue.scheduleAfter(
          random.nextLong(ScanMode.LOW_POWER.getPeriodMicros()),
          () -> adverts.repeatAdvert(second, first, inContact));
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
    if (meteredUplinks && isUplink(first, second)) {
      network.getInternet().setBlocked(first, second, true);
    }
    contactIds.remove(Set.of(first, second));
    links.values().stream()
        .filter(link -> link.hasEnd(first) && link.hasEnd(second))
        .forEach(link -> link.cut(null));
  }

  /** Takes two devices out of range. Their link loses all frames until its loss timeout ends it. */
  public void endContactSilently(TestDevice first, TestDevice second) {
    contactIds.remove(Set.of(first, second));
    links.values().stream()
        .filter(link -> link.hasEnd(first) && link.hasEnd(second))
        .forEach(TestLink::loseRange);
  }

  /** Opens a link with no advert or dial, unless the two have one. */
  public void openLink(TestDevice initiator, TestDevice responder) {
    if (!isLinked(initiator, responder)) {
      long linkId = nextId++;
      links.put(linkId, new TestLink(linkId, initiator, responder, network));
    }
  }

  /** Opens a link in each direction, as when two dials cross. */
  public void openCrossedLinks(TestDevice first, TestDevice second) {
    openLink(first, second);
    long linkId = nextId++;
    links.put(linkId, new TestLink(linkId, second, first, network));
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

  public TestAdverts getAdverts() {
    return adverts;
  }

  public TestGroups getGroups() {
    return groups;
  }

  /** Sets the rate of links outside a Wi-Fi group, which by default equals that inside one. */
  public void setBaseBytesPerSecond(long bytesPerSecond) {
    baseBytesPerSecond = bytesPerSecond;
  }

  /** Sets the duration of a dial, which by default is that of a handset. */
  public void setDialMicros(long dialMicros) {
    this.dialMicros = dialMicros;
  }

  /** Makes a dial fail if either end has {@code linkCount} links on its base bearer. */
  public void setMaxLinks(int linkCount) {
    maxLinks = linkCount;
  }

  public void setFrameFilter(FrameFilter frameFilter) {
    this.frameFilter = frameFilter;
  }

  public long getBaseBytesPerSecond() {
    return baseBytesPerSecond;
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

  /** Adds a narrowband channel, whose index is also that of each modem on it. */
  public TestChannel addChannel(ModemProfile profile, long seed) {
    channels.add(new TestChannel(queue, channels.size(), profile, new SplittableRandom(seed)));
    return channels.get(channels.size() - 1);
  }

  void resetRadio(TestDevice device) {
    links.values().stream().filter(link -> link.hasEnd(device)).forEach(link -> link.cut(device));
    adverts.setAdvert(device, RadioCommand.SetAdvert.OFF);
    adverts.setScan(device, ScanMode.OFF);
    groups.leaveGroup(device);
    network.getInternet().resetDevice(device);
    channels.forEach(channel -> channel.resetModem(device));
  }

  void executeCommand(TestDevice device, RadioCommand command) {
    network.notifyObservers(observer -> observer.onRadioCommand(device, command));
    if (command instanceof RadioCommand.Send send && links.containsKey(send.linkId())) {
      links.get(send.linkId()).sendFrames(device, send);
    } else if (command instanceof RadioCommand.Close close && links.containsKey(close.linkId())) {
      links.get(close.linkId()).closeGracefully(device);
    } else if (command instanceof RadioCommand.Connect connect) {
      queue.scheduleAfter(dialMicros, () -> finishSetup(device, connect.address()));
    } else if (command instanceof RadioCommand.SetAdvert advert) {
      adverts.setAdvert(device, advert);
    } else if (command instanceof RadioCommand.SetScan scan) {
      adverts.setScan(device, scan.mode());
    } else if (command instanceof RadioCommand.CreateGroup) {
      groups.createGroup(device);
    } else if (command instanceof RadioCommand.JoinGroup join && links.containsKey(join.linkId())) {
      groups.joinGroup(device, links.get(join.linkId()));
    } else if (command instanceof RadioCommand.LeaveGroup) {
      groups.leaveGroup(device);
    } else if (command instanceof RadioCommand.Reset) {
      resetRadio(device);
    }
    if (command instanceof RadioCommand.TransmitFrame transmit) {
      channels.get(transmit.modemIndex()).transmitFrame(device, transmit.bytes());
    } else if (command instanceof RadioCommand.Reset) {
      channels.forEach(channel -> channel.reportModem(device));
    }
    network.getInternet().executeCommand(device, command);
  }

  private void finishSetup(TestDevice initiator, int address) {
    TestDevice responder = network.getDevice(address);
    if (isReachable(initiator, responder)
        && !isLinked(initiator, responder)
        && (isUplink(initiator, responder) || (hasFreeLink(initiator) && hasFreeLink(responder)))) {
      openLink(initiator, responder);
    } else {
      initiator.deliverEvent(new RadioEvent.ConnectFailed(address));
    }
  }

  private boolean hasFreeLink(TestDevice device) {
    return links.values().stream().filter(link -> link.occupiesLinkOf(device)).count() < maxLinks;
  }

  boolean isReachable(TestDevice first, TestDevice second) {
    return !first.equals(second)
        && first.isRunning()
        && second.isRunning()
        && contactIds.containsKey(Set.of(first, second));
  }

  private boolean isLinked(TestDevice first, TestDevice second) {
    return links.values().stream().anyMatch(link -> link.hasEnd(first) && link.hasEnd(second));
  }

  /** Makes {@link #startUplink} open metered links, and not those of release 0.5.0. */
  public void useMeteredUplinks() {
    meteredUplinks = true;
  }

  /** Makes {@code first} keep an uplink to {@code second}, until {@link #endContact}. */
  public void startUplink(TestDevice first, TestDevice second) {
    uplinks.add(List.of(first, second));
    if (!meteredUplinks) {
      startContact(first, second);
      return;
    }
    network.getInternet().setBlocked(first, second, false);
    second.connectToMains();
    first.connectToMains(second);
    Stream.of(first, second)
        .filter(end -> !network.getInternet().hasCoverage(end))
        .forEach(network.getInternet()::connect);
  }

  boolean isUplink(TestDevice first, TestDevice second) {
    return uplinks.contains(List.of(first, second)) || uplinks.contains(List.of(second, first));
  }
}
