package org.vikela.runtime.lan;

import java.net.InetSocketAddress;
import java.util.List;

/**
 * Where a radio listens and beacons.
 *
 * @param address the UDP and TCP address. Beacons are broadcast only from the wildcard address.
 * @param peers addresses that get each beacon by unicast
 */
public record LanSettings(InetSocketAddress address, List<InetSocketAddress> peers) {
  public static final int DEFAULT_PORT = 8471;
}
