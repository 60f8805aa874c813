package org.vikela.runtime.lan;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a radio listens and advertises.
 *
 * @param address the UDP and TCP address. Adverts are broadcast only from the wildcard address.
 * @param peers the hosts and ports that get each advert by unicast; names are resolved periodically
 */
public record LanSettings(
    InetSocketAddress address, List<InetSocketAddress> peers, NameService nameService) {
  public static final int DEFAULT_PORT = 8471;

  private static final int MAX_PORT = 65_535;
  private static final Pattern HOST_AND_PORT = Pattern.compile("(\\[.+\\]|[^:]+)(?::(\\d{1,9}))?");

  /** Resolves a host name or parses a literal address. May block. */
  public interface NameService {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  public LanSettings(InetSocketAddress address, List<InetSocketAddress> peers) {
    this(address, peers, InetAddress::getAllByName);
  }

  /**
   * Parses {@code HOST} or {@code HOST:PORT} without resolving it. An error names {@code subject}.
   */
  public static InetSocketAddress parseAddress(String subject, String text, int defaultPort) {
    Matcher matcher = HOST_AND_PORT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          subject + " must be HOST or HOST:PORT, got '" + text + "'");
    }
    int port = matcher.group(2) == null ? defaultPort : Integer.parseInt(matcher.group(2));
    requireValidPort(subject, port);
    return InetSocketAddress.createUnresolved(matcher.group(1), port);
  }

  public static void requireValidPort(String subject, int port) {
    if (port < 0 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          subject + ": the port must be from 0 to " + MAX_PORT + ", got " + port);
    }
  }
}
