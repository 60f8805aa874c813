package org.vikela.runtime.lan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.ScanMode;

class LanRadioTest {
  private static final int STOPPED_ADDRESS = 77;
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final InetSocketAddress FREE_PORT = new InetSocketAddress(LOOPBACK, 0);

  private Peer first;
  private Peer second;

  @BeforeEach
  void startRadios() throws IOException {
    first = new Peer(List.of());
    second = new Peer(List.of(first.getSocketAddress()));
    second.setScan(ScanMode.LOW_POWER);
  }

  @AfterEach
  void closeRadios() {
    first.radio.close();
    second.radio.close();
  }

  @Test
  void radioWithNoScanHearsNoAdvertButAdvertisesInReturn() throws Exception {
    first.setScan(ScanMode.OFF);
    second.takeEvent(RadioEvent.AdvertHeard.class);
    assertThat(first.events.poll(300, TimeUnit.MILLISECONDS)).isNull();

    first.setScan(ScanMode.LOW_POWER);

    assertThat(first.takeEvent(RadioEvent.AdvertHeard.class).payload()).containsExactly(7);
  }

  @RepeatedTest(10)
  void simultaneousCallsGiveOneLinkThatDeliversItsQueueBeforeClosing() throws Exception {
    first.setScan(ScanMode.LOW_POWER);
    int secondAddress = first.takeEvent(RadioEvent.AdvertHeard.class).address();

    int firstAddress = second.takeEvent(RadioEvent.AdvertHeard.class).address();

    first.executeCommand(new RadioCommand.Connect(secondAddress));
    second.executeCommand(new RadioCommand.Connect(firstAddress));

    assertOneWorkingLink();
  }

  /** The kernel of a stopped process still accepts connections. */
  @Test
  void peerThatNeverAnswersHoldsNoDial() throws Exception {
    LanSockets stopped = LanSockets.bindSockets(FREE_PORT, 1);
    try (ServerSocket listener = stopped.tcp();
        DatagramSocket udp = stopped.udp()) {
      first.setScan(ScanMode.LOW_POWER);
      byte[] advert =
          new Datagram(STOPPED_ADDRESS, Datagram.UNICAST_ADVERT, new byte[] {9}).encode();
      udp.send(new DatagramPacket(advert, advert.length, first.getSocketAddress()));
      while (first.takeEvent(RadioEvent.AdvertHeard.class).address() != STOPPED_ADDRESS) {
        udp.send(new DatagramPacket(advert, advert.length, first.getSocketAddress()));
      }

      first.executeCommand(new RadioCommand.Connect(STOPPED_ADDRESS));

      long linkId = first.takeEvent(RadioEvent.LinkOpened.class).linkId();
      assertThat(first.takeEvent(RadioEvent.LinkClosed.class).linkId()).isEqualTo(linkId);
      listener.accept().close();
    }
  }

  /** The peer acknowledges one byte at a time, for longer than the link's timeout. */
  @Test
  void closedLinkStaysOpenWhileItsQueueDrains() throws Exception {
    try (Socket socket = openRawLink()) {
      long linkId = first.takeEvent(RadioEvent.LinkOpened.class).linkId();
      first.executeCommand(
          new RadioCommand.Send(linkId, List.of(new Frame(new byte[1_000], 0, 0)), false));
      first.executeCommand(new RadioCommand.Close(linkId));
      AtomicInteger acknowledgedBytes = new AtomicInteger();
      long timeoutMicros = RadioProfile.LAN.link().lossTimeoutMicros();

      await()
          .during(timeoutMicros + 2_000_000, TimeUnit.MICROSECONDS)
          .atMost(1, TimeUnit.MINUTES)
          .until(() -> acknowledgeBytes(socket, acknowledgedBytes.incrementAndGet()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void bytesOfALongFrameAreReportedAsProgress(boolean incoming) throws Exception {
    try (Socket socket = openRawLink()) {
      long linkId = first.takeEvent(RadioEvent.LinkOpened.class).linkId();
      if (incoming) {
        socket.getOutputStream().write(ByteBuffer.allocate(12).putLong(0).putInt(9_000).array());
      } else {
        first.executeCommand(
            new RadioCommand.Send(linkId, List.of(new Frame(new byte[9_000], 0, 0)), false));
      }
      AtomicInteger byteCount = new AtomicInteger();

      await()
          .atMost(30, TimeUnit.SECONDS)
          .until(
              () -> {
                if (incoming) {
                  socket.getOutputStream().write(0);
                } else {
                  acknowledgeBytes(socket, byteCount.incrementAndGet());
                }
                return first.events.contains(new RadioEvent.LinkProgressed(linkId));
              });
    }
  }

  @Test
  void foreignTrafficIsIgnored() throws Exception {
    InetSocketAddress target = first.getSocketAddress();
    try (DatagramSocket udp = new DatagramSocket(FREE_PORT);
        Socket tcp = new Socket(target.getAddress(), target.getPort())) {
      for (int length : new int[] {0, 3, 40, 2000}) {
        udp.send(new DatagramPacket(createRandomBytes(length), length, target));
      }
      tcp.getOutputStream().write("GET ".getBytes(UTF_8));
      assertThat(tcp.getInputStream().read()).isEqualTo(-1);
    }
    first.setScan(ScanMode.LOW_POWER);

    assertThat(first.events.poll(1, TimeUnit.MINUTES)).isInstanceOf(RadioEvent.AdvertHeard.class);
  }

  @Test
  void radioWithNoAdvertStillHearsItsUnicastPeer() throws Exception {
    second.radio.close();
    second = new Peer(List.of(first.getSocketAddress()));
    second.executeCommand(RadioCommand.SetAdvert.OFF);
    second.setScan(ScanMode.LOW_POWER);

    // Adverts are reported once a second, and the credits of one datagram last 0.4 s.
    for (int count = 0; count < 3; count++) {
      assertThat(second.takeEvent(RadioEvent.AdvertHeard.class).payload()).containsExactly(7);
    }
  }

  @Test
  void findsAPeerWhoseNameResolvesLateAndThenToAnotherAddress() throws Exception {
    InetAddress[] oldAddresses = {InetAddress.getByName("::1")};
    InetAddress[] newAddresses = {oldAddresses[0], LOOPBACK};
    AtomicInteger lookupCount = new AtomicInteger();
    second.radio.close();
    second =
        new Peer(
            new LanSettings(
                FREE_PORT,
                List.of(InetSocketAddress.createUnresolved("clinic", first.radio.getPort())),
                host ->
                    switch (lookupCount.incrementAndGet()) {
                      case 1 -> throw new UnknownHostException(host);
                      case 2 -> oldAddresses;
                      default -> newAddresses;
                    }));
    second.setScan(ScanMode.LOW_POWER);

    second.takeEvent(RadioEvent.AdvertHeard.class);

    assertThat(lookupCount).hasValueGreaterThanOrEqualTo(3);
  }

  @Test
  void reportsAWholeFrameWhileTheNextIsStillArriving() throws Exception {
    try (Socket socket = openRawLink()) {
      ByteBuffer records = ByteBuffer.allocate(100).putLong(0).putInt(1).put((byte) 9);
      socket.getOutputStream().write(records.putLong(0).putInt(1_000_000).array());

      await()
          .atMost(1, TimeUnit.MINUTES)
          .until(
              () -> {
                socket.getOutputStream().write(0);
                return first.events.stream().anyMatch(RadioEvent.FramesReceived.class::isInstance);
              });

      assertThat(first.events).noneMatch(RadioEvent.LinkClosed.class::isInstance);
    }
  }

  @Test
  void silentPeerCompletesNoSendAndLosesTheLink() throws Exception {
    try (Socket socket = openRawLink()) {
      long linkId = first.takeEvent(RadioEvent.LinkOpened.class).linkId();
      first.executeCommand(
          new RadioCommand.Send(linkId, List.of(new Frame(new byte[9], 0, 0)), true));

      assertThat(first.events.poll(1, TimeUnit.MINUTES))
          .isEqualTo(new RadioEvent.LinkClosed(linkId));
    }
  }

  /** Opens a link to the first radio whose records the test writes itself. */
  private Socket openRawLink() throws IOException {
    int firstAddress = second.takeEvent(RadioEvent.AdvertHeard.class).address();
    Socket socket = new Socket(LOOPBACK, first.radio.getPort());
    ByteBuffer preamble = ByteBuffer.allocate(13).put("VKL2".getBytes(UTF_8));
    socket.getOutputStream().write(preamble.putInt(firstAddress).putInt(1).array());
    assertThat(socket.getInputStream().read()).isEqualTo(1);
    return socket;
  }

  /** Returns true, or throws if the radio has closed {@code socket}. */
  private static boolean acknowledgeBytes(Socket socket, long byteCount) throws IOException {
    socket.getOutputStream().write(ByteBuffer.allocate(12).putLong(byteCount).array());
    return true;
  }

  private static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }

  private void assertOneWorkingLink() {
    byte[] frame = createRandomBytes(Frame.MAX_UNICAST_BYTES);
    await()
        .atMost(1, TimeUnit.MINUTES)
        .pollInterval(2, TimeUnit.MILLISECONDS)
        .until(() -> Stream.of(first, second).filter(Peer::probeLinks).toList().size() == 2);
    RadioEvent.LinkOpened firstEnd = first.takeWorkingLink();
    RadioEvent.LinkOpened secondEnd = second.takeWorkingLink();
    assertThat(firstEnd.initiator()).isNotEqualTo(secondEnd.initiator());

    first.executeCommand(
        new RadioCommand.Send(firstEnd.linkId(), List.of(new Frame(frame, 0, 0)), false));
    first.executeCommand(new RadioCommand.Close(firstEnd.linkId()));
    assertThat(second.takeEvent(RadioEvent.FramesReceived.class).frames()).containsExactly(frame);
    assertThat(second.takeEvent(RadioEvent.LinkClosed.class).linkId())
        .isEqualTo(secondEnd.linkId());
  }

  private static final class Peer {
    final BlockingQueue<RadioEvent> events = new LinkedBlockingQueue<>();
    final LanRadio radio;
    private final Map<Long, RadioEvent.LinkOpened> openedById = new HashMap<>();

    Peer(List<InetSocketAddress> peers) throws IOException {
      this(new LanSettings(FREE_PORT, peers));
    }

    Peer(LanSettings settings) throws IOException {
      radio = LanRadio.bind(settings, RadioProfile.LAN);
      radio.startReporting(events::addAll);
      executeCommand(new RadioCommand.SetAdvert(new byte[] {7}, AdvertInterval.MILLIS_100));
    }

    InetSocketAddress getSocketAddress() {
      return new InetSocketAddress(InetAddress.getLoopbackAddress(), radio.getPort());
    }

    void setScan(ScanMode mode) {
      executeCommand(new RadioCommand.SetScan(mode));
    }

    void executeCommand(RadioCommand command) {
      radio.executeCommand(command);
    }

    /** Sends a frame on each new link, and returns whether one has arrived from the peer. */
    boolean probeLinks() {
      boolean received = events.stream().anyMatch(RadioEvent.FramesReceived.class::isInstance);
      while (events.stream().anyMatch(RadioEvent.LinkOpened.class::isInstance)) {
        RadioEvent.LinkOpened opened = takeEvent(RadioEvent.LinkOpened.class);
        openedById.put(opened.linkId(), opened);
        executeCommand(
            new RadioCommand.Send(opened.linkId(), List.of(new Frame(new byte[1], 0, 0)), false));
      }
      return received;
    }

    /** Returns the link of the peer's probe, once that of a refused dial has closed. */
    RadioEvent.LinkOpened takeWorkingLink() {
      RadioEvent.LinkOpened working =
          Objects.requireNonNull(
              openedById.remove(takeEvent(RadioEvent.FramesReceived.class).linkId()));
      for (RadioEvent.LinkOpened refused : openedById.values()) {
        assertThat(refused.initiator()).isTrue();
        assertThat(takeEvent(RadioEvent.LinkClosed.class).linkId()).isEqualTo(refused.linkId());
      }
      return working;
    }

    <T> T takeEvent(Class<T> type) {
      RadioEvent event =
          await()
              .atMost(1, TimeUnit.MINUTES)
              .pollInterval(2, TimeUnit.MILLISECONDS)
              .until(
                  () -> events.stream().filter(type::isInstance).findFirst(), Optional::isPresent)
              .get();
      events.remove(event);
      return type.cast(event);
    }
  }
}
