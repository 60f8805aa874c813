package org.vikela.runtime.lan;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.vikela.core.kernel.Micros;

/** The route to a radio whose datagrams come from {@code source}. */
record LanRoute(InetSocketAddress source, SocketRouter router, AdvertSocket adverts)
    implements DialRoute {
  /** Covers one retransmission of the SYN. */
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  static final int PREAMBLE_TIMEOUT_MILLIS = 3_000;
  private static final long CALLBACK_TIMEOUT_MICROS = Micros.SECOND;

  @Override
  public void connectSocket(Socket socket) throws IOException {
    router.connectSocket(socket, source, CONNECT_TIMEOUT_MILLIS);
    socket.setSoTimeout(PREAMBLE_TIMEOUT_MILLIS);
  }

  @Override
  public long requestCallback() {
    adverts.requestCallback(source);
    return CALLBACK_TIMEOUT_MICROS;
  }

  @Override
  public boolean isUplink() {
    return false;
  }
}
