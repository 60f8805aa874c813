package org.vikela.node.uplink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;

/** Plays sites on release 0.5.0, byte by byte. */
class LegacyUplinkTest {
  private static final int MAX_SITES = 64;
  private static final byte ADVERT = 1;
  private static final byte CALLBACK_REQUEST = 2;
  private static final byte UPLINK_CALLBACK_FLAGS = 3;

  private record Datagram(int address, byte kind, byte[] payload) {}

  private ServerFixture hub;

  @BeforeEach
  void startServer() throws IOException {
    hub = new ServerFixture(ServerFixture.LIMITS);
  }

  @AfterEach
  void closeServer() throws IOException {
    hub.close();
  }

  @Test
  void controlConnectionCarriesChangedAdvertsAndEchoesKeepalives() throws IOException {
    Socket control = connectSite(1);

    control.getOutputStream().write(0);
    assertThat(control.getInputStream().read()).isZero();
    hub.lan.executeCommand(new RadioCommand.SetAdvert(new byte[] {9}, AdvertInterval.MILLIS_100));
    assertThat(readDatagram(control).payload()).containsExactly(9);
    sendAdvert(control, 1, (byte) 8);
    RadioEvent.AdvertHeard advert;
    do {
      advert = hub.takeEvent(RadioEvent.AdvertHeard.class);
    } while (advert.payload()[0] != 8);
    assertThat(advert.uplink()).isTrue();
  }

  @Test
  void everySiteAnswersTheNodesDialAtOnce() throws IOException {
    List<Socket> controls = new ArrayList<>();
    while (controls.size() < MAX_SITES) {
      controls.add(connectSite(controls.size()));
    }

    for (int address = 0; address < MAX_SITES; address++) {
      hub.lan.executeCommand(new RadioCommand.Connect(address));
      Datagram request = readDatagram(controls.get(address));
      assertThat(request.kind()).isEqualTo(CALLBACK_REQUEST);
      Socket link = hub.connectSocket(1);
      ByteBuffer preamble = ByteBuffer.allocate(13).put("VKL2".getBytes(UTF_8));
      preamble.putInt(request.address()).putInt(address).put(UPLINK_CALLBACK_FLAGS);
      link.getOutputStream().write(preamble.array());

      assertThat(link.getInputStream().read()).isEqualTo(1);
      assertThat(hub.takeEvent(RadioEvent.LinkOpened.class))
          .matches(opened -> opened.initiator() && opened.uplink());
    }
    Socket surplus = hub.connectSocket(1);
    surplus.getOutputStream().write("VKU1".getBytes(UTF_8));
    assertThat(surplus.getInputStream().read()).isEqualTo(-1);
  }

  private Socket connectSite(int address) throws IOException {
    Socket control = hub.connectSocket(1);
    control.getOutputStream().write("VKU1".getBytes(UTF_8));
    sendAdvert(control, address, (byte) 7);
    assertThat(readDatagram(control).kind()).isEqualTo(ADVERT);
    int heardAddress;
    do {
      heardAddress = hub.takeEvent(RadioEvent.AdvertHeard.class).address();
    } while (heardAddress != address);
    return control;
  }

  private static void sendAdvert(Socket control, int address, byte payload) throws IOException {
    ByteBuffer record = ByteBuffer.allocate(11).put((byte) 10).put("VKB2".getBytes(UTF_8));
    control.getOutputStream().write(record.putInt(address).put(ADVERT).put(payload).array());
  }

  private static Datagram readDatagram(Socket control) throws IOException {
    DataInputStream input = new DataInputStream(control.getInputStream());
    int length = input.readUnsignedByte();
    assertThat(input.readNBytes(4)).asString(UTF_8).isEqualTo("VKB2");
    return new Datagram(input.readInt(), input.readByte(), input.readNBytes(length - 9));
  }
}
