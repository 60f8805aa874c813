package org.vikela.node.kiss;

import com.fazecast.jSerialComm.SerialPort;
import com.fazecast.jSerialComm.SerialPortInvalidPortException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.net.ExtendedSocketOptions;

/** Where a modem is attached. */
public sealed interface ModemAddress {
  /** An open connection. Closing {@code resource} ends a blocked read. */
  record Streams(InputStream input, OutputStream output, Closeable resource) {}

  Streams openStreams() throws IOException;

  /** Returns how long {@code byteCount} bytes take to reach the modem, beyond a round trip. */
  long computeTransferMicros(int byteCount);

  /** A modem's TCP port. {@code host} is resolved for each connection. */
  record Tcp(String host, int port) implements ModemAddress {
    private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

    /** A modem that restarts sends no reset, and an idle gateway writes nothing that gets one. */
    private static final int KEEPALIVE_SECONDS = 15;

    @Override
    public Streams openStreams() throws IOException {
      Socket socket = new Socket();
      try {
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
        if (socket.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
          socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
          socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_SECONDS);
        }
        socket.connect(new InetSocketAddress(host, port), CONNECT_TIMEOUT_MILLIS);
        return new Streams(socket.getInputStream(), socket.getOutputStream(), socket);
      } catch (IOException e) {
        socket.close();
        throw e instanceof UnknownHostException ? new IOException("unknown host", e) : e;
      }
    }

    @Override
    public long computeTransferMicros(int byteCount) {
      return 0;
    }

    @Override
    public String toString() {
      return host + ":" + port;
    }
  }

  /** A serial port with 8 data bits, no parity and no flow control, which one process may open. */
  record Serial(String path, int baudRate) implements ModemAddress {
    private static final int BITS_PER_CHARACTER = 10;
    private static final String MISSING_MESSAGE = "there is no such serial port";

    @Override
    public Streams openStreams() throws IOException {
      // For a path that does not exist, the library would open the device of that name in /dev.
      if (path.startsWith("/") && !Files.exists(Path.of(path))) {
        throw new IOException(MISSING_MESSAGE);
      }
      SerialPort port;
      try {
        port = SerialPort.getCommPort(path);
      } catch (SerialPortInvalidPortException e) {
        throw new IOException(MISSING_MESSAGE, e);
      } catch (LinkageError e) {
        throw new IOException("the serial library cannot load on this system: " + e, e);
      }
      port.setComPortParameters(baudRate, Byte.SIZE, SerialPort.ONE_STOP_BIT, SerialPort.NO_PARITY);
      port.setComPortTimeouts(
          SerialPort.TIMEOUT_READ_SEMI_BLOCKING | SerialPort.TIMEOUT_WRITE_BLOCKING, 0, 0);
      if (!port.openPort()) {
        throw new IOException(
            "cannot open the serial port (system error "
                + port.getLastErrorCode()
                + "); another program may have it, or this user may need the group dialout");
      }
      return new Streams(port.getInputStream(), port.getOutputStream(), port::closePort);
    }

    @Override
    public long computeTransferMicros(int byteCount) {
      return 1_000_000L * BITS_PER_CHARACTER * byteCount / baudRate;
    }

    @Override
    public String toString() {
      return path;
    }
  }
}
