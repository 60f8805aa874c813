package org.vikela.runtime.uplink;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.lan.LanSettings;
import org.vikela.runtime.radio.EnergyBudget;
import org.vikela.runtime.radio.Uptime;

/**
 * The client's end of one uplink, with a reader and a writer thread. The reader blocks while the
 * device handles its frames, so TCP's window limits what the server can make this process buffer.
 */
final class UplinkConnection {
  /** Covers three retransmissions of the SYN. The addresses of one name share it. */
  private static final int DIAL_TIMEOUT_MILLIS = 15_000;

  private static final int MIN_ADDRESS_TIMEOUT_MILLIS = 4_000;

  /** A link that the device has closed ends after this long without a byte from the server. */
  private static final int DRAIN_TIMEOUT_MILLIS = 30_000;

  private static final int BUFFER_BYTES = 64 << 10;

  private final long linkId;
  private final EnergyBudget energy;
  private final Consumer<List<RadioEvent>> listener;
  private final UplinkStream stream;
  private Socket socket = new Socket();
  private boolean outputDue;
  private boolean closed;

  /** Whether the device has closed the link, and expects no further event for it. */
  private volatile boolean released;

  UplinkConnection(long linkId, EnergyBudget energy, Consumer<List<RadioEvent>> listener) {
    this.linkId = linkId;
    this.energy = energy;
    this.listener = listener;
    stream = new UplinkStream(linkId, true);
  }

  /** Resolves {@code endpoint} anew, and tries each of its addresses. */
  void connectSocket(UplinkNetwork network, String endpoint) throws IOException {
    InetSocketAddress server =
        LanSettings.parseAddress("an uplink's endpoint", endpoint, LanSettings.DEFAULT_PORT);
    energy.chargeUplinkTraffic();
    InetAddress[] addresses = network.resolveHost(server.getHostString());
    IOException failure = new UnknownHostException(server.getHostString());
    for (InetAddress address : addresses) {
      Socket attempt = replaceSocket();
      try {
        network.bindSocket(attempt);
        attempt.setTcpNoDelay(true);
        attempt.setSoTimeout(DRAIN_TIMEOUT_MILLIS);
        attempt.connect(
            new InetSocketAddress(address, server.getPort()),
            Math.max(MIN_ADDRESS_TIMEOUT_MILLIS, DIAL_TIMEOUT_MILLIS / addresses.length));
        return;
      } catch (IOException e) {
        failure = e;
      }
    }
    throw failure;
  }

  /** Reports the link and its frames until it ends. {@code onAnswer} runs at the first input. */
  void runReader(String endpoint, Runnable onAnswer) throws IOException {
    Socket connected = getSocket();
    DaemonThreads.startThread("uplink-writer", () -> runWriter(connected));
    reportEvents(List.of(new RadioEvent.UplinkOpened(linkId, endpoint)));
    InputStream input = connected.getInputStream();
    byte[] buffer = new byte[BUFFER_BYTES];
    for (boolean answered = false; !energy.isExhausted(); answered = true) {
      int byteCount = readBytes(input, buffer);
      if (!answered) {
        onAnswer.run();
      }
      energy.chargeUplinkTraffic();
      reportEvents(decodeInput(ByteBuffer.wrap(buffer, 0, byteCount)));
      // The acknowledgement has waited for the device's answer, so that they share a packet.
      requestOutput();
    }
  }

  synchronized void sendFrames(RadioCommand.Send send) {
    if (!released) {
      stream.queueFrames(send, Uptime.getMicros());
      requestOutput();
    }
  }

  /** Ends the output after the queued frames. Closing with unread input would discard them. */
  synchronized void closeAfterQueuedFrames() {
    released = true;
    requestOutput();
  }

  /** Drops the link or the dial, with no event. */
  void abortConnection() {
    released = true;
    closeSocket();
  }

  synchronized void closeSocket() {
    closed = true;
    IOUtils.closeQuietly(socket);
    notifyAll();
  }

  boolean isReleased() {
    return released;
  }

  void reportEvents(List<RadioEvent> events) {
    if (!released && !events.isEmpty()) {
      listener.accept(events);
    }
  }

  private synchronized Socket getSocket() {
    return socket;
  }

  private synchronized Socket replaceSocket() throws IOException {
    if (closed) {
      throw new SocketException("the dial was ended");
    }
    socket.close();
    socket = new Socket();
    return socket;
  }

  private int readBytes(InputStream input, byte[] buffer) throws IOException {
    while (true) {
      boolean draining = released;
      try {
        int byteCount = input.read(buffer);
        if (byteCount < 0) {
          throw new EOFException("the server closed the connection");
        }
        return byteCount;
      } catch (SocketTimeoutException e) {
        if (draining) {
          throw e;
        }
      }
    }
  }

  private synchronized List<RadioEvent> decodeInput(ByteBuffer input) throws IOException {
    return stream.readInput(input, Uptime.getMicros());
  }

  private synchronized void requestOutput() {
    outputDue = true;
    notifyAll();
  }

  private void runWriter(Socket connected) {
    try {
      for (byte[] bytes = waitForOutput(); bytes != null; bytes = waitForOutput()) {
        energy.chargeUplinkTraffic();
        connected.getOutputStream().write(bytes);
      }
      connected.shutdownOutput();
    } catch (IOException | InterruptedException e) {
      closeSocket();
    }
  }

  /** Returns the next bytes to write, or null when the output has ended. */
  private synchronized byte @Nullable [] waitForOutput() throws InterruptedException {
    while (!closed) {
      if (outputDue || released) {
        outputDue = false;
        byte[] bytes = stream.takeOutput();
        if (bytes.length > 0) {
          return bytes;
        } else if (released) {
          break;
        }
      }
      wait();
    }
    return null;
  }
}
