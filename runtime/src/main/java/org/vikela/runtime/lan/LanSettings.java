package org.vikela.runtime.lan;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;

/**
 * Where a radio listens and advertises.
 *
 * @param address the UDP and TCP address. Adverts are broadcast only from the wildcard address.
 * @param peers the hosts and ports that get each advert by unicast; names are resolved periodically
 */
public record LanSettings(
    InetSocketAddress address, List<InetSocketAddress> peers, NameService nameService) {
  public static final int DEFAULT_PORT = 8471;

  /** Resolves a host name or parses a literal address. May block. */
  public interface NameService {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  public LanSettings(InetSocketAddress address, List<InetSocketAddress> peers) {
    this(address, peers, InetAddress::getAllByName);
  }
}
