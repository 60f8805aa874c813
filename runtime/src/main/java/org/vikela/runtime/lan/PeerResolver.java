package org.vikela.runtime.lan;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.runtime.driver.DaemonThreads;

/** Keeps the addresses of configured peers current. A slow lookup delays no other peer. */
final class PeerResolver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerResolver.class);
  private static final long INTERVAL_SECONDS = 5;

  private final LanSettings settings;
  private final AddressBook addressBook;
  private final CountDownLatch closed = new CountDownLatch(1);

  PeerResolver(LanSettings settings, AddressBook addressBook) {
    this.settings = settings;
    this.addressBook = addressBook;
  }

  void startThreads() {
    settings
        .peers()
        .forEach(peer -> DaemonThreads.startThread("peer-resolver", () -> trackPeer(peer)));
  }

  @Override
  public void close() {
    closed.countDown();
  }

  /** A failed lookup keeps the last addresses: the name server may be what is unreachable. */
  private void trackPeer(InetSocketAddress peer) {
    boolean failing = false;
    try {
      do {
        try {
          addressBook.setPeerAddresses(peer, resolvePeer(peer));
          failing = false;
        } catch (UnknownHostException e) {
          if (!failing) {
            LOG.warn(
                "The peer name '{}' does not resolve; retrying every {} s",
                peer.getHostString(),
                INTERVAL_SECONDS);
          }
          failing = true;
        }
      } while (!closed.await(INTERVAL_SECONDS, TimeUnit.SECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private List<InetSocketAddress> resolvePeer(InetSocketAddress peer) throws UnknownHostException {
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (InetAddress address : settings.nameService().resolveHost(peer.getHostString())) {
      addresses.add(new InetSocketAddress(address, peer.getPort()));
    }
    return addresses;
  }
}
