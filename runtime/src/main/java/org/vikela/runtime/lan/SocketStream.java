package org.vikela.runtime.lan;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.vikela.core.platform.Bearer;
import org.vikela.runtime.radio.ByteStream;

/**
 * A TCP connection as a link's byte stream.
 *
 * @param accepted false until a caller has read the callee's answer to its preamble
 */
record SocketStream(Socket socket, boolean isUplink, AtomicBoolean accepted) implements ByteStream {
  static final int ACCEPTED = 1;

  static SocketStream ofCaller(Socket socket) {
    return new SocketStream(socket, false, new AtomicBoolean(false));
  }

  static SocketStream ofCallee(Socket socket, boolean isUplink) {
    return new SocketStream(socket, isUplink, new AtomicBoolean(true));
  }

  @Override
  public boolean isAccepted() {
    return accepted.get();
  }

  /** A caller first waits for the callee's answer, with the timeout that its route has set. */
  @Override
  public InputStream openInput(long timeoutMicros) throws IOException {
    if (!isAccepted() && socket.getInputStream().read() != ACCEPTED) {
      throw new IOException("the peer refused the link");
    }
    accepted.set(true);
    socket.setSoTimeout((int) TimeUnit.MICROSECONDS.toMillis(timeoutMicros));
    return socket.getInputStream();
  }

  @Override
  public OutputStream openOutput() throws IOException {
    return socket.getOutputStream();
  }

  @Override
  public void shutdownOutput() throws IOException {
    socket.shutdownOutput();
  }

  @Override
  public Bearer getBearer() {
    return Bearer.BASE;
  }

  @Override
  public long getTimeoutMicros(long defaultMicros) {
    return isUplink ? LegacyUplinks.TIMEOUT_MICROS : defaultMicros;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
