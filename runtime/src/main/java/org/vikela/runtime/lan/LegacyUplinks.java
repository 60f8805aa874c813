package org.vikela.runtime.lan;

import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioCommand.SetAdvert;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.radio.LinkTable;

/**
 * The sites on release 0.5.0 that have an uplink to this node. Each keeps a control connection,
 * which carries {@link Datagram}s, each after its length in one byte: an advert when it changes,
 * and this node's callback requests. A length of 0 is the site's keepalive, which is echoed. Its
 * links are further connections, which {@link Connector} accepts. Each site's latest advert is
 * repeated to the device locally, so it stays a neighbor with no traffic. Thread-safe.
 */
public final class LegacyUplinks {
  /** The first four bytes of a control connection: {@code VKU1}. */
  public static final int MAGIC = 0x564b5531;

  /** As in release 0.5.0. An open link of each has two threads. */
  static final int MAX_SITES = 64;

  /** The time allowed for an answer. It covers several retransmissions on a mobile network. */
  static final long TIMEOUT_MICROS = 15 * Micros.SECOND;

  /** A site sends a keepalive every minute. */
  private static final long SILENCE_TIMEOUT_MICROS = Micros.MINUTE + 2 * TIMEOUT_MICROS;

  private static final long ADVERT_INTERVAL_MICROS = 5 * Micros.SECOND;
  private static final int MAX_RECORD_BYTES = 256;

  /** One control connection. Its caller does the I/O. */
  public final class Site {
    private final Consumer<byte[]> output;
    private final Runnable closer;
    private final byte[] record = new byte[MAX_RECORD_BYTES];
    private int recordOffset;
    private volatile @Nullable Datagram advert;
    private volatile boolean advertChanged;
    private volatile long deadlineMicros = context.clock().getAsLong() + TIMEOUT_MICROS;

    private Site(Consumer<byte[]> output, Runnable closer) {
      this.output = output;
      this.closer = closer;
    }

    /** Consumes {@code input}. Never blocks. */
    public void readInput(ByteBuffer input) {
      boolean keepaliveReceived = false;
      while (input.hasRemaining()) {
        record[recordOffset++] = input.get();
        int length = Byte.toUnsignedInt(record[0]);
        if (recordOffset > length) {
          keepaliveReceived |= length == 0;
          readDatagram(Datagram.decode(ByteBuffer.wrap(record, 1, length)));
          recordOffset = 0;
          deadlineMicros = context.clock().getAsLong() + SILENCE_TIMEOUT_MICROS;
        }
      }
      if (keepaliveReceived) {
        output.accept(new byte[1]);
      }
    }

    private void readDatagram(@Nullable Datagram datagram) {
      if (datagram != null
          && datagram.kind() == Datagram.UNICAST_ADVERT
          && datagram.address() != context.address()) {
        advert = datagram;
        advertChanged = true;
        wakeReporter();
      }
    }

    private void sendDatagram(int kind, byte[] payload) {
      byte[] bytes = new Datagram(context.address(), kind, payload).encode();
      output.accept(
          ByteBuffer.allocate(1 + bytes.length).put((byte) bytes.length).put(bytes).array());
    }

    /** A keepalive may be queued behind the link's frames, whose progress is as good. */
    private boolean isSilent(long nowMicros) {
      Datagram latest = advert;
      return nowMicros > deadlineMicros
          && (latest == null || links.getIdleMicros(latest.address()) > TIMEOUT_MICROS);
    }
  }

  /** A site may be behind NAT, so it opens every connection. */
  private record SiteRoute(Site site) implements DialRoute {
    @Override
    public void connectSocket(Socket socket) throws IOException {
      throw new ConnectException("only the site opens an uplink's connections");
    }

    @Override
    public long requestCallback() {
      site.sendDatagram(Datagram.CALLBACK_REQUEST, new byte[0]);
      return TIMEOUT_MICROS;
    }

    @Override
    public boolean isUplink() {
      return true;
    }
  }

  private final RadioContext context;
  private final LinkTable links;

  /** The oldest first. A site may reconnect before its drop is noticed, so the last one counts. */
  private final List<Site> sites = new CopyOnWriteArrayList<>();

  private byte[] ownAdvert = {};
  private boolean reporterRunning;

  LegacyUplinks(RadioContext context, LinkTable links) {
    this.context = context;
    this.links = links;
  }

  /**
   * Adds a control connection, or returns null if there are too many. Any thread may run {@code
   * output} and {@code closer}, which must not block.
   */
  public synchronized @Nullable Site addSite(Consumer<byte[]> output, Runnable closer) {
    if (sites.size() == MAX_SITES) {
      return null;
    }
    Site site = new Site(output, closer);
    sites.add(site);
    site.sendDatagram(Datagram.UNICAST_ADVERT, ownAdvert);
    if (!reporterRunning) {
      reporterRunning = true;
      DaemonThreads.startThread("uplink-adverts", this::runReporter);
    }
    return site;
  }

  public void removeSite(Site site) {
    sites.remove(site);
  }

  synchronized void setAdvert(SetAdvert advert) {
    ownAdvert = advert.interval() == AdvertInterval.OFF ? new byte[0] : advert.payload();
    sites.forEach(site -> site.sendDatagram(Datagram.UNICAST_ADVERT, ownAdvert));
  }

  @Nullable DialRoute findRoute(int address) {
    DialRoute route = null;
    for (Site site : sites) {
      Datagram advert = site.advert;
      if (advert != null && advert.address() == address) {
        route = new SiteRoute(site);
      }
    }
    return route;
  }

  private synchronized void wakeReporter() {
    notifyAll();
  }

  /** Runs for as long as there are sites. */
  private void runReporter() {
    try {
      for (long repeatMicros = 0; waitForAdvert(repeatMicros); ) {
        long nowMicros = context.clock().getAsLong();
        boolean repeating = nowMicros >= repeatMicros;
        if (repeating) {
          repeatMicros = nowMicros + ADVERT_INTERVAL_MICROS;
          sites.stream()
              .filter(site -> site.isSilent(nowMicros))
              .forEach(site -> site.closer.run());
        }
        reportAdverts(repeating);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Waits for a changed advert or {@code deadlineMicros}, and returns whether a site is left. */
  private synchronized boolean waitForAdvert(long deadlineMicros) throws InterruptedException {
    while (context.clock().getAsLong() < deadlineMicros
        && sites.stream().noneMatch(site -> site.advertChanged)) {
      TimeUnit.MICROSECONDS.timedWait(this, deadlineMicros - context.clock().getAsLong());
    }
    reporterRunning = !sites.isEmpty();
    return reporterRunning;
  }

  private void reportAdverts(boolean includesUnchanged) {
    List<RadioEvent> events = new ArrayList<>();
    for (Site site : sites) {
      if (includesUnchanged || site.advertChanged) {
        site.advertChanged = false;
        Datagram advert = site.advert;
        if (advert != null && advert.payload().length > 0) {
          events.add(new RadioEvent.AdvertHeard(advert.address(), advert.payload(), true));
        }
      }
    }
    if (!events.isEmpty() && !context.energy().isExhausted()) {
      context.listener().accept(events);
    }
  }
}
