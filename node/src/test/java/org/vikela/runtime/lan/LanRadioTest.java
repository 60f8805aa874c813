package org.vikela.runtime.lan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.WakeCycle;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class LanRadioTest {
  private static final long INTERVAL_MICROS = 20_000;

  private Peer first;
  private Peer second;

  @BeforeEach
  void startRadios() throws IOException {
    first = new Peer(List.of());
    second = new Peer(List.of(first.getSocketAddress()));
    second.setListening(INTERVAL_MICROS);
  }

  @AfterEach
  void closeRadios() {
    first.radio.close();
    second.radio.close();
  }

  @Test
  void sleepingRadioHearsNoBeaconButBeaconsInReturn() throws Exception {
    first.setListening(0);
    second.takeEvent(RadioEvent.BeaconHeard.class);
    assertThat(first.events.poll(300, TimeUnit.MILLISECONDS)).isNull();

    first.setListening(INTERVAL_MICROS);

    assertThat(first.takeEvent(RadioEvent.BeaconHeard.class).payload()).containsExactly(7);
  }

  @RepeatedTest(10)
  void simultaneousCallsGiveOneLinkThatDeliversItsQueueBeforeClosing() throws Exception {
    first.setListening(INTERVAL_MICROS);
    int secondAddress = first.takeEvent(RadioEvent.BeaconHeard.class).address();

    int firstAddress = second.takeEvent(RadioEvent.BeaconHeard.class).address();

    first.executeCommand(new RadioCommand.Connect(secondAddress));
    second.executeCommand(new RadioCommand.Connect(firstAddress));

    assertOneWorkingLink();
  }

  @Test
  void foreignTrafficIsIgnored() throws Exception {
    InetSocketAddress target = first.getSocketAddress();
    try (DatagramSocket udp = new DatagramSocket(TestProgram.FREE_PORT);
        Socket tcp = new Socket(target.getAddress(), target.getPort())) {
      for (int length : new int[] {0, 3, 40, 2000}) {
        udp.send(new DatagramPacket(TestNode.createRandomBytes(length), length, target));
      }
      tcp.getOutputStream().write("GET ".getBytes(UTF_8));
      assertThat(tcp.getInputStream().read()).isEqualTo(-1);
    }
    first.setListening(INTERVAL_MICROS);

    assertThat(first.events.poll(1, TimeUnit.MINUTES)).isInstanceOf(RadioEvent.BeaconHeard.class);
  }

  private void assertOneWorkingLink() {
    byte[] frame = TestNode.createRandomBytes(Frame.MAX_UNICAST_BYTES);
    RadioEvent.LinkOpened firstEnd = first.takeEvent(RadioEvent.LinkOpened.class);
    RadioEvent.LinkOpened secondEnd = second.takeEvent(RadioEvent.LinkOpened.class);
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

    Peer(List<InetSocketAddress> peers) throws IOException {
      radio = LanRadio.bind(new LanSettings(TestProgram.FREE_PORT, peers), RadioProfile.DEFAULT);
      radio.startReporting(events::add);
      executeCommand(new RadioCommand.SetBeacon(new byte[] {7}));
    }

    InetSocketAddress getSocketAddress() {
      return new InetSocketAddress(InetAddress.getLoopbackAddress(), radio.getPort());
    }

    void setListening(long listenMicros) {
      executeCommand(
          new RadioCommand.SetSchedule(
              List.of(
                  new WakeCycle(
                      0,
                      Long.MAX_VALUE,
                      INTERVAL_MICROS,
                      listenMicros,
                      WakeCycle.BeaconTrain.SINGLE)),
              Micros.HOUR));
    }

    void executeCommand(RadioCommand command) {
      radio.executeCommand(command, radio.takeReading());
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
