package org.vikela.node.uplink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.node.uplink.ServerFixture.LIMITS;
import static org.vikela.node.uplink.ServerFixture.createSend;
import static org.vikela.node.uplink.ServerFixture.waitUntil;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.node.uplink.ServerFixture.RawLink;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.uplink.UplinkStream;

class ServerLimitsTest {
  private ServerFixture hub;

  @AfterEach
  void closeServer() throws IOException {
    hub.close();
  }

  @Test
  void strangersOfOneAddressEvictOnlyEachOther() throws IOException {
    hub = new ServerFixture(LIMITS);
    List<RawLink> handsetsBehindNat = new ArrayList<>();
    while (handsetsBehindNat.size() < 3 * LIMITS.maxStrangers()) {
      handsetsBehindNat.add(hub.openAdmittedLink());
    }
    RawLink handshakeElsewhere = hub.openLink(2);

    for (int count = 0; count < 100; count++) {
      hub.connectSocket(1);
    }

    waitUntil(() -> hub.getMetric("evictions_total") == 101 - LIMITS.maxStrangers());
    assertThat(hub.getMetric("strangers")).isEqualTo(LIMITS.maxStrangers());
    assertThat(hub.getMetric("uplinks")).isEqualTo(handsetsBehindNat.size());
    handshakeElsewhere.sendFrame(1);
    hub.takeEvent(RadioEvent.FramesReceived.class);
    hub.openAdmittedLink();
    assertThat(hub.events).isEmpty();
  }

  @Test
  void fullServerRefusesNewConnectionsAndKeepsItsUplinks() throws IOException {
    hub = new ServerFixture(new ServerLimits(1, 20, 1 << 20, LIMITS.strangerTimeout()));
    hub.openAdmittedLink();
    waitUntil(() -> hub.getMetric("uplinks") == 1);

    assertThat(hub.connectSocket(2).getInputStream().read()).isEqualTo(-1);
    assertThat(hub.getMetric("uplinks")).isEqualTo(1);
  }

  @Test
  void silentAndSlowStrangersTimeOutWithoutReachingTheDevice() throws IOException {
    hub = new ServerFixture(new ServerLimits(400, 20, 1 << 20, Duration.ofMillis(300)));
    Socket silent = hub.connectSocket(1);
    Socket slow = hub.connectSocket(1);
    slow.getOutputStream().write(new byte[] {UplinkStream.PROTOCOL_BYTE, 8 * 15 + 1, 0});

    assertThat(silent.getInputStream().read()).isEqualTo(-1);
    assertThat(slow.getInputStream().read()).isEqualTo(-1);
    assertThat(hub.events).isEmpty();
  }

  @Test
  void foreignProtocolAndOversizedFirstFrameAreClosed() throws IOException {
    hub = new ServerFixture(LIMITS);
    hub.connectSocket(1).getOutputStream().write("GET / HTTP/1.1\r\n".getBytes(UTF_8));
    UplinkStream stream = new UplinkStream(0, true);
    stream.queueFrames(createSend(0, new byte[Frame.MAX_UNICAST_BYTES], false), 0);
    hub.connectSocket(1).getOutputStream().write(stream.takeOutput(), 0, 5_000);

    waitUntil(() -> hub.getMetric("malformed_total") == 2);
    assertThat(hub.getMetric("strangers")).isZero();
    assertThat(hub.events).isEmpty();
  }

  @Test
  void strangersInputStopsAfterAHandshakesBytes() throws IOException {
    hub = new ServerFixture(LIMITS);
    startFlood(hub.openLink(1), 100);

    waitUntil(() -> hub.getMetric("received_bytes_total") >= AcceptedUplink.MAX_STRANGER_BYTES);
    RawLink other = hub.openAdmittedLink();
    for (int count = 0; count < 20; count++) {
      long batchCount = hub.getMetric("batches_total");
      other.sendFrame(1);
      waitUntil(() -> hub.getMetric("batches_total") > batchCount);
    }

    assertThat(hub.getMetric("received_bytes_total"))
        .isLessThan(4 * AcceptedUplink.MAX_STRANGER_BYTES);
  }

  @Test
  void answeredStrangerMaySendTheLargestNoiseMessageAndIsTheFirstToOverflow() throws IOException {
    hub = new ServerFixture(new ServerLimits(400, 20, 150_000, LIMITS.strangerTimeout()));
    RawLink handset = hub.openAdmittedLink();
    RawLink stranger = hub.openLink(1);
    hub.server.executeCommand(createSend(stranger.linkId(), new byte[1], false));
    assertThat(stranger.socket().getInputStream().read()).isPositive();
    stranger.sendFrame(65_536);
    assertThat(hub.takeEvent(RadioEvent.FramesReceived.class).frames().get(0)).hasSize(65_536);
    RawLink stalled = hub.openLink(1);
    hub.server.executeCommand(createSend(stalled.linkId(), new byte[1], false));
    assertThat(stalled.socket().getInputStream().read()).isPositive();
    stalled.stream().queueFrames(createSend(0, new byte[60_000], false), 0);
    stalled.socket().getOutputStream().write(stalled.stream().takeOutput(), 0, 59_000);
    waitUntil(() -> hub.getMetric("buffered_bytes") > 58_000);

    handset.sendFrame(120_000);

    assertThat(hub.takeEvent(RadioEvent.LinkClosed.class).linkId()).isEqualTo(stalled.linkId());
    assertThat(hub.takeEvent(RadioEvent.FramesReceived.class).linkId()).isEqualTo(handset.linkId());
  }

  /** The device takes one step at a time, on the test's signal. */
  @Test
  void loneFramePassesTheBacklogsOfFloodingHandsets() throws Exception {
    hub = new ServerFixture(LIMITS);
    RawLink quiet = hub.openAdmittedLink();
    List<RawLink> flooders = new ArrayList<>();
    while (flooders.size() < 40) {
      flooders.add(hub.openAdmittedLink());
    }
    Semaphore steps = new Semaphore(0);
    hub.device = batch -> steps.acquireUninterruptibly();
    flooders.forEach(link -> startFlood(link, 30_000));
    waitUntil(() -> hub.getMetric("buffered_bytes") > 30_000L * flooders.size());
    AtomicInteger stepCount = new AtomicInteger();

    quiet.sendFrame(1);
    while (hub.events.stream().noneMatch(event -> isFramesOf(event, quiet))) {
      waitUntil(steps::hasQueuedThreads);
      assertThat(hub.getMetric("buffered_bytes")).isLessThan(120_000L * flooders.size());
      long batchCount = hub.getMetric("batches_total");
      steps.release();
      waitUntil(() -> hub.getMetric("batches_total") > batchCount);
      stepCount.incrementAndGet();
    }
    steps.release(Integer.MAX_VALUE);

    assertThat(stepCount).hasValueLessThanOrEqualTo(2);
  }

  /** The link's first frame is routine, and is queued behind four batches of others. */
  @Test
  void urgentFramePassesTheRoutineNotesOfOtherLinks() throws Exception {
    hub = new ServerFixture(LIMITS);
    RawLink urgent = hub.openAdmittedLink();
    List<RawLink> others = new ArrayList<>();
    while (others.size() < 300) {
      others.add(hub.openAdmittedLink());
    }
    waitUntil(() -> hub.getMetric("uplinks") == 301);
    Semaphore steps = new Semaphore(0);
    List<Boolean> isUrgentByBatch = new CopyOnWriteArrayList<>();
    hub.device =
        batch -> {
          isUrgentByBatch.add(batch.stream().anyMatch(event -> isFramesOf(event, urgent)));
          steps.acquireUninterruptibly();
        };
    sendAndWait(others.remove(0), 1, false);
    waitUntil(steps::hasQueuedThreads);
    for (RawLink link : others) {
      sendAndWait(link, 7_000, false);
    }

    sendAndWait(urgent, 3_000, false);
    sendAndWait(urgent, 1, true);
    steps.release(Integer.MAX_VALUE);

    waitUntil(() -> isUrgentByBatch.contains(true));
    assertThat(isUrgentByBatch.indexOf(true)).isEqualTo(1);
  }

  /** Returns once the server has read the frame. Metrics are read on its event loop. */
  private void sendAndWait(RawLink link, int byteCount, boolean urgent) throws IOException {
    List<Frame> frames = List.of(new Frame(new byte[byteCount], 0, 0));
    link.stream().queueFrames(new RadioCommand.Send(0, frames, false, urgent), 0);
    byte[] bytes = link.stream().takeOutput();
    long expectedBytes = hub.getMetric("received_bytes_total") + bytes.length;
    link.socket().getOutputStream().write(bytes);
    waitUntil(() -> hub.getMetric("received_bytes_total") >= expectedBytes);
  }

  @Test
  void handsetThatNeverReadsIsClosedAtTheBufferLimit() throws IOException {
    hub = new ServerFixture(LIMITS);
    RawLink honest = hub.openAdmittedLink();
    RawLink stalled = hub.openAdmittedLink();
    hub.server.executeCommand(createSend(honest.linkId(), new byte[100_000], false));

    for (int count = 0; count < 40; count++) {
      hub.server.executeCommand(createSend(stalled.linkId(), new byte[1 << 20], false));
    }

    assertThat(hub.takeEvent(RadioEvent.LinkClosed.class).linkId()).isEqualTo(stalled.linkId());
    assertThat(hub.getMetric("uplinks")).isEqualTo(1);
    assertThat(hub.getMetric("buffered_bytes")).isLessThan(200_000);
  }

  private static boolean isFramesOf(RadioEvent event, RawLink link) {
    return event instanceof RadioEvent.FramesReceived received
        && received.linkId() == link.linkId();
  }

  private static void startFlood(RawLink link, int frameBytes) {
    DaemonThreads.startThread(
        "flood",
        () -> {
          try {
            while (true) {
              link.sendFrame(frameBytes);
            }
          } catch (IOException e) {
            // The test has closed the socket.
            return;
          }
        });
  }
}
