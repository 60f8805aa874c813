package org.vikela.node.kiss;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.driver.DaemonThreads;

/** A KISS modem on a loopback port, for one host at a time. Parameters are in hexadecimal. */
public final class MockModem implements Closeable {
  /** 915 MHz, 250 kHz, spreading factor 10 and coding rate 4/5. */
  static final String FACTORY_RADIO = "c0ca893690d003000a05";

  private static final String FACTORY_POWER = "14";
  private static final HexFormat HEX = HexFormat.of();

  /** The values of the standard commands. */
  final Map<Integer, String> parametersByType = new ConcurrentHashMap<>();

  /** How many more frames the board ignores, as it does while it boots. */
  final AtomicInteger ignoredCount = new AtomicInteger();

  volatile String radio = FACTORY_RADIO;
  volatile String power = FACTORY_POWER;

  private final MockChannel channel;
  private final boolean meshCore;
  private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private volatile @Nullable Socket host;

  MockModem(MockChannel channel, boolean meshCore) throws IOException {
    this.channel = channel;
    this.meshCore = meshCore;
    DaemonThreads.startThread("mock-modem", this::acceptHosts);
  }

  public String getAddress() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  /** Gives {@code bytes} to the host as a frame from the air. */
  public void reportFrame(byte[] bytes) {
    writeBytes(new KissFrame(KissFrame.DATA, bytes).encode());
    if (meshCore) {
      writeResponse("f928a0");
    }
  }

  public void disconnectHost() {
    IOUtils.closeQuietly(host);
  }

  /** Loses the parameters, and prints a boot message on the open connection. */
  void restartBoard() {
    parametersByType.clear();
    radio = FACTORY_RADIO;
    power = FACTORY_POWER;
    writeBytes("rst:0x1 (POWERON_RESET)\r\n".getBytes(US_ASCII));
  }

  @Override
  public void close() throws IOException {
    server.close();
    disconnectHost();
  }

  private void acceptHosts() {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        socket.setTcpNoDelay(true);
        host = socket;
        InputStream input = new BufferedInputStream(socket.getInputStream());
        while (true) {
          handleFrame(KissFrame.readFrame(input));
        }
      } catch (IOException | InterruptedException e) {
        host = null;
      }
    }
  }

  private void handleFrame(KissFrame frame) throws InterruptedException {
    if (ignoredCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
      return;
    }
    if (frame.type() == KissFrame.DATA) {
      channel.transmitFrame(this, frame.payload());
      if (meshCore) {
        writeResponse("f801");
      }
    } else if (frame.type() != KissFrame.SET_HARDWARE) {
      parametersByType.put(frame.type(), HEX.formatHex(frame.payload()));
    } else if (meshCore) {
      writeResponse(answerRequest(frame.payload()));
    }
  }

  private String answerRequest(byte[] request) {
    String arguments = HEX.formatHex(Arrays.copyOfRange(request, 1, request.length));
    if (request[0] == 0x09) {
      radio = arguments;
    } else if (request[0] == 0x0a) {
      power = arguments;
    }
    return switch (request[0]) {
      case 0x09, 0x0a -> "f0";
      case 0x0b -> "8b" + radio;
      case 0x0c -> "8c" + power;
      default -> "f105";
    };
  }

  private void writeResponse(String hex) {
    writeBytes(new KissFrame(KissFrame.SET_HARDWARE, HEX.parseHex(hex)).encode());
  }

  private synchronized void writeBytes(byte[] bytes) {
    Socket socket = host;
    try {
      if (socket != null) {
        socket.getOutputStream().write(bytes);
      }
    } catch (IOException e) {
      disconnectHost();
    }
  }
}
