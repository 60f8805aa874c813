package org.vikela.runtime.lan;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.ScanMode;
import org.vikela.runtime.driver.Radio;
import org.vikela.runtime.radio.EnergyBudget;
import org.vikela.runtime.radio.LinkContext;
import org.vikela.runtime.radio.LinkTable;

/** A radio on an IP network: adverts over UDP, and links over TCP. It has no Wi-Fi groups. */
public final class LanRadio implements Radio, AutoCloseable {
  /** The first four bytes of a link's connection: {@code VKL2}. */
  public static final int LINK_MAGIC = 0x564b4c32;

  /** What a caller sends before it waits for the answer; see {@link Connector}. */
  public static final int PREAMBLE_BYTES = 3 * Integer.BYTES + 1;

  private final AddressBook addressBook = new AddressBook();
  private final EnergyBudget energy;
  private final PeerResolver resolver;
  private final AdvertSocket adverts;
  private final LinkTable links;
  private final Connector connector;
  private final LegacyUplinks uplinks;
  private final @Nullable ServerSocket serverSocket;
  private final SocketRouter router;
  private final int port;
  private volatile Consumer<List<RadioEvent>> listener = events -> {};

  private LanRadio(
      LanSettings settings,
      RadioProfile profile,
      SocketRouter router,
      @Nullable ServerSocket tcp,
      DatagramSocket udp) {
    long originNanos = System.nanoTime();
    LongSupplier clock = () -> TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - originNanos);
    energy = new EnergyBudget(profile, clock);
    RadioContext context =
        new RadioContext(
            new SecureRandom().nextInt(Integer.MAX_VALUE),
            profile,
            clock,
            energy,
            router,
            events -> listener.accept(events));
    resolver = new PeerResolver(settings, addressBook);
    adverts = new AdvertSocket(udp, context, addressBook);
    links =
        new LinkTable(
            new LinkContext(
                profile.link().maxLinks(),
                profile.link().lossTimeoutMicros(),
                energy,
                context.listener()));
    uplinks = new LegacyUplinks(context, links);
    connector = new Connector(context, links, uplinks);
    serverSocket = tcp;
    this.router = router;
    port = udp.getLocalPort();
  }

  /** Binds one port for both UDP and TCP; port 0 selects a free one. */
  public static LanRadio bind(LanSettings settings, RadioProfile profile) throws IOException {
    return bind(settings, profile, SocketRouter.SYSTEM);
  }

  /**
   * Like {@link #bind(LanSettings, RadioProfile)}, with outgoing traffic through {@code router}.
   */
  public static LanRadio bind(LanSettings settings, RadioProfile profile, SocketRouter router)
      throws IOException {
    LanSockets sockets = LanSockets.bindSockets(settings.address(), 0);
    // Set after the bind, so that a port in use is still an error.
    sockets.udp().setReuseAddress(!router.equals(SocketRouter.SYSTEM));
    return new LanRadio(settings, profile, router, sockets.tcp(), sockets.udp());
  }

  /**
   * Creates a radio whose caller listens on the TCP port of {@code udp}; see {@link #acceptLink}.
   */
  public static LanRadio createWithoutAcceptor(
      LanSettings settings, RadioProfile profile, DatagramSocket udp) {
    return new LanRadio(settings, profile, SocketRouter.SYSTEM, null, udp);
  }

  /**
   * Returns the LAN's profile with a handset's scan windows, and {@code joules} for each period.
   */
  public static RadioProfile createBatteryProfile(double joules) {
    RadioProfile lan = RadioProfile.LAN;
    RadioProfile.Budget budget = new RadioProfile.Budget(joules, lan.budget().periodMicros());
    return new RadioProfile(
        lan.advert(), RadioProfile.ANDROID.scan(), lan.cpu(), lan.link(), null, budget);
  }

  public EnergyBudget getEnergy() {
    return energy;
  }

  public LegacyUplinks getLegacyUplinks() {
    return uplinks;
  }

  /** Takes over a blocking connection, whose {@code preamble} has been read. Never blocks. */
  public void acceptLink(Socket socket, byte[] preamble) {
    connector.acceptLink(socket, preamble);
  }

  public int getPort() {
    return port;
  }

  @Override
  public void startReporting(Consumer<List<RadioEvent>> eventListener) {
    listener = eventListener;
    resolver.startThreads();
    adverts.startThreads((source, address) -> connector.callBack(createLanRoute(source), address));
    if (serverSocket != null) {
      connector.startAccepting(serverSocket);
    }
  }

  @Override
  public double getRemainingJoules() {
    return energy.getRemainingJoules();
  }

  @Override
  public long getMicrosUntilCharge() {
    return energy.getMicrosUntilCharge();
  }

  @Override
  public void executeCommand(RadioCommand command) {
    if (command instanceof RadioCommand.SetAdvert advert) {
      adverts.setAdvert(advert);
      uplinks.setAdvert(advert);
    } else if (command instanceof RadioCommand.SetScan scan) {
      adverts.setScanMode(scan.mode());
    } else if (command instanceof RadioCommand.Connect connect) {
      connector.dialAddress(connect.address(), findRoute(connect.address()));
    } else if (command instanceof RadioCommand.Send send) {
      links.sendFrames(send);
    } else if (command instanceof RadioCommand.Close close) {
      links.closeLink(close.linkId());
    } else if (command instanceof RadioCommand.Reset) {
      executeCommand(RadioCommand.SetAdvert.OFF);
      adverts.setScanMode(ScanMode.OFF);
      links.abortAll();
    }
  }

  @Override
  public void close() {
    resolver.close();
    adverts.close();
    IOUtils.closeQuietly(serverSocket);
    links.close();
    energy.saveUsage();
  }

  private @Nullable DialRoute findRoute(int address) {
    DialRoute uplink = uplinks.findRoute(address);
    return uplink != null
        ? uplink
        : addressBook.findSource(address).map(this::createLanRoute).orElse(null);
  }

  private DialRoute createLanRoute(InetSocketAddress source) {
    return new LanRoute(source, router, adverts);
  }
}
