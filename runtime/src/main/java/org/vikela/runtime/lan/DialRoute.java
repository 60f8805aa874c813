package org.vikela.runtime.lan;

import java.io.IOException;
import java.net.Socket;

/** The way to open a TCP connection with one radio. */
interface DialRoute {
  /** Connects {@code socket}, and sets its timeout for the preamble. */
  void connectSocket(Socket socket) throws IOException;

  /** Asks the radio to open the connection instead, and returns the microseconds to wait for it. */
  long requestCallback();

  boolean isUplink();
}
