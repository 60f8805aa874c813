package org.vikela.runtime.lan;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;
import org.vikela.runtime.driver.DaemonThreads;

/** Executes a device's radio commands on an IP network. No method waits for the network. */
public final class LanRadio implements AutoCloseable {
  /** A free TCP port may be taken for UDP; another is then tried. */
  private static final int MAX_BIND_ATTEMPTS = 10;

  private final RadioContext context;
  private final BeaconSocket beacons;
  private final LinkTable links;
  private final int port;
  private volatile Consumer<RadioEvent> listener = event -> {};

  private LanRadio(
      LanSettings settings, RadioProfile profile, ServerSocket tcp, DatagramSocket udp) {
    MonotonicClock clock = new MonotonicClock();
    context =
        new RadioContext(
            new SecureRandom().nextInt(Integer.MAX_VALUE),
            clock,
            new EnergyMeter(profile, clock::getMicros),
            new AddressBook(settings.peers()),
            event -> listener.accept(event));
    beacons = new BeaconSocket(udp, context);
    links = new LinkTable(tcp, context, profile.link().maxLinks());
    port = tcp.getLocalPort();
  }

  /** Binds one port for both UDP and TCP; port 0 selects a free one. */
  public static LanRadio bind(LanSettings settings, RadioProfile profile) throws IOException {
    InetSocketAddress address = settings.address();
    for (int attempt = 1; ; attempt++) {
      ServerSocket tcp = new ServerSocket(address.getPort(), 0, address.getAddress());
      try {
        return new LanRadio(
            settings, profile, tcp, new DatagramSocket(tcp.getLocalPort(), address.getAddress()));
      } catch (BindException e) {
        tcp.close();
        if (address.getPort() != 0 || attempt == MAX_BIND_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  /** Returns the default profile with {@code budget}, and broadcast to linked peers only. */
  public static RadioProfile createProfile(RadioProfile.Budget budget) {
    RadioProfile base = RadioProfile.DEFAULT;
    RadioProfile.Channel channel = base.channel();
    return new RadioProfile(
        base.power(),
        base.link(),
        new RadioProfile.Channel(
            channel.beaconMicros(),
            channel.frameOverheadMicros(),
            channel.latencyMicros(),
            channel.broadcastBytesPerSecond(),
            channel.broadcastLoss(),
            true),
        budget);
  }

  /** Starts reporting events, from several threads. A blocked listener delays that link's input. */
  public void startReporting(Consumer<RadioEvent> eventListener) {
    listener =
        event -> {
          if (event instanceof RadioEvent.LinkOpened) {
            beacons.announceLink();
          }
          eventListener.accept(event);
        };
    beacons.startThreads();
    links.startAccepting();
  }

  public int getPort() {
    return port;
  }

  /** Returns the clocks and the modelled battery. */
  public Reading takeReading() {
    return context.energy().takeReading();
  }

  /** Executes a command of the step that had {@code reading}. Never calls the listener itself. */
  public void executeCommand(RadioCommand command, Reading reading) {
    if (command instanceof RadioCommand.SetSchedule schedule) {
      beacons.setSchedule(schedule, reading.monotonicMicros());
    } else if (command instanceof RadioCommand.SetBeacon beacon) {
      beacons.setPayload(beacon.payload());
    } else if (command instanceof RadioCommand.Connect connect) {
      links.connectTo(connect.address());
    } else if (command instanceof RadioCommand.Send send) {
      links
          .findLink(send.linkId())
          .ifPresent(link -> link.sendFrames(send.frames(), send.reportCompletion()));
    } else if (command instanceof RadioCommand.Close close) {
      links.closeLink(close.linkId());
    } else if (command instanceof RadioCommand.Broadcast broadcast) {
      broadcastFrames(broadcast.frames());
    } else if (command instanceof RadioCommand.Reset) {
      links.abortAll();
    }
  }

  @Override
  public void close() {
    beacons.close();
    links.close();
  }

  private void broadcastFrames(List<Frame> frames) {
    List<CompletableFuture<Boolean>> sends =
        links.listLinks().stream().map(link -> link.broadcastFrames(frames)).toList();
    DaemonThreads.startThread(
        "broadcast",
        () -> {
          sends.forEach(CompletableFuture::join);
          listener.accept(new RadioEvent.BroadcastCompleted());
        });
  }
}
