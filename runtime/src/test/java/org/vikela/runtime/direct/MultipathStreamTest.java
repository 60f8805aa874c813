package org.vikela.runtime.direct;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Bearer;
import org.vikela.runtime.driver.DaemonThreads;

class MultipathStreamTest {
  private final ResourceScope resources = new ResourceScope();
  private final BlockingQueue<Segment> controlSegments = new LinkedBlockingQueue<>();

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @RepeatedTest(5)
  void everyByteArrivesOnceAndInOrderWhilePathsComeAndGo(RepetitionInfo repetition)
      throws Exception {
    Random random = new Random(repetition.getCurrentRepetition());
    List<Connection> base = openConnectedPair();
    List<MultipathStream> ends = base.stream().map(this::startStream).toList();
    byte[] sent = new byte[4 << 20];
    random.nextBytes(sent);
    ends.forEach(end -> DaemonThreads.startThread("writer", () -> writeAndShutDown(end, sent)));
    List<InputStream> inputs = ends.stream().map(end -> end.openInput(Micros.MINUTE)).toList();
    Deque<Connection> wifiEnds = new ArrayDeque<>();

    for (int offset = 0; offset < sent.length; ) {
      if (wifiEnds.isEmpty() || random.nextInt(3) == 0) {
        List<Connection> wifi = openConnectedPair();
        ends.get(0).addWifiPath(wifi.get(0));
        ends.get(1).addWifiPath(wifi.get(1));
        wifiEnds.add(wifi.get(random.nextInt(2)));
      } else {
        (random.nextBoolean() ? wifiEnds.removeFirst() : wifiEnds.removeLast()).close();
      }
      int endOffset = Math.min(sent.length, offset + random.nextInt(80_000));
      for (InputStream input : inputs) {
        assertThat(
                Arrays.mismatch(
                    input.readNBytes(endOffset - offset),
                    Arrays.copyOfRange(sent, offset, endOffset)))
            .isEqualTo(-1);
      }
      offset = endOffset;
    }

    for (InputStream input : inputs) {
      assertThat(input.read()).isEqualTo(-1);
    }
  }

  @Test
  void unknownSegmentIsSkippedAndASeekOverAGapEndsTheStream() throws IOException {
    List<Connection> base = openConnectedPair();
    InputStream input = startStream(base.get(0)).openInput(Micros.MINUTE);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    new Segment(200, new byte[9]).writeTo(output);
    new Segment(Segment.DATA, new byte[] {1, 2}).writeTo(output);
    Segment.encodeOffset(Segment.SEEK, 3).writeTo(output);
    new Segment(Segment.DATA, new byte[] {4}).writeTo(output);

    bytes.writeTo(base.get(1).output());

    assertThat(input.readAllBytes()).containsExactly(1, 2);
  }

  @Test
  void bytesOfAnIncompleteSegmentAreReadable() throws IOException {
    List<Connection> base = openConnectedPair();
    InputStream input = startStream(base.get(0)).openInput(10 * Micros.SECOND);

    base.get(1).output().write(new byte[] {Segment.DATA, 0, 100, 7});

    assertThat(input.read()).isEqualTo(7);
  }

  @Test
  void controlSegmentArrivesThoughThePeerHasSilentlyLeftTheWifiPath() throws Exception {
    List<Connection> base = openConnectedPair();
    MultipathStream owner = startStream(base.get(0));
    startStream(base.get(1));
    owner.addWifiPath(openConnectedPair().get(0));

    owner.sendSegment(new Segment(Segment.GROUP_OFFER));

    assertThat(controlSegments.poll(2, TimeUnit.MINUTES))
        .extracting(Segment::type)
        .isEqualTo(Segment.GROUP_OFFER);
  }

  @Test
  void readTimesOutOnASilentPath() throws IOException {
    InputStream input = startStream(openConnectedPair().get(0)).openInput(1_000);

    assertThatThrownBy(input::read).isInstanceOf(InterruptedIOException.class);
  }

  private static void writeAndShutDown(MultipathStream stream, byte[] bytes) {
    try {
      stream.openOutput().write(bytes);
      stream.shutdownOutput();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private MultipathStream startStream(Connection base) {
    MultipathStream stream = resources.addResource(new MultipathStream(base));
    stream.startStream(
        new MultipathStream.Listener() {
          @Override
          public void onBearerChanged(Bearer bearer) {}

          @Override
          public void onControlSegment(Segment segment) {
            controlSegments.add(segment);
          }
        });
    return stream;
  }

  private List<Connection> openConnectedPair() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return List.of(
          wrapSocket(new Socket(server.getInetAddress(), server.getLocalPort())),
          wrapSocket(server.accept()));
    }
  }

  private Connection wrapSocket(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    return resources.addResource(
        new Connection(socket.getInputStream(), socket.getOutputStream(), socket));
  }
}
