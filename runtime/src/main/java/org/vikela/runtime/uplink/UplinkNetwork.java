package org.vikela.runtime.uplink;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.UnknownHostException;

/** A network that may reach the Internet. */
public interface UplinkNetwork {
  /** The operating system's resolver and routes. */
  UplinkNetwork SYSTEM =
      new UplinkNetwork() {
        @Override
        public InetAddress[] resolveHost(String host) throws UnknownHostException {
          return InetAddress.getAllByName(host);
        }

        @Override
        public void bindSocket(Socket socket) {}
      };

  /** Resolves a host name or parses a literal address. May block. */
  InetAddress[] resolveHost(String host) throws UnknownHostException;

  /** Restricts the unconnected {@code socket} to this network. */
  void bindSocket(Socket socket) throws IOException;
}
