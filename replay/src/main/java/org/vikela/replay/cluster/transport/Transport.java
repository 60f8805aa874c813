package org.vikela.replay.cluster.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.vikela.runtime.driver.DaemonThreads;

/** Accepts and dials the connections of one protocol. Each connection has two threads. */
public final class Transport<M> {
  private static final int BACKLOG = 1024;
  private static final int MAX_PENDING_HANDSHAKES = 128;
  private static final int CONNECT_TIMEOUT_MILLIS = 4_000;
  private static final int MIN_RETRY_MILLIS = 50;
  private static final int MAX_RETRY_MILLIS = 500;

  /** Looks up a peer's address before each attempt, since a restart may change it. */
  @FunctionalInterface
  public interface Resolver {
    InetSocketAddress resolveAddress() throws IOException;
  }

  private final Class<M> type;
  private final Authenticator authenticator;
  private final int timeoutMillis;
  private final long spinNanos;
  private final Consumer<String> rejectionHandler;

  /**
   * Creates a transport for messages of {@code type}.
   *
   * @param timeoutMillis how long a peer may be silent before its connection is closed
   * @param spinNanos how long a reader polls its socket before it blocks
   * @param rejectionHandler gets the reason whenever a peer fails authentication
   */
  public Transport(
      Class<M> type,
      Authenticator authenticator,
      int timeoutMillis,
      long spinNanos,
      Consumer<String> rejectionHandler) {
    this.type = type;
    this.authenticator = authenticator;
    this.timeoutMillis = timeoutMillis;
    this.spinNanos = spinNanos;
    this.rejectionHandler = rejectionHandler;
  }

  /** Accepts connections on {@code address} until the returned socket is closed. */
  public ServerSocket acceptConnections(InetSocketAddress address, Connection.Listener<M> listener)
      throws IOException {
    ServerSocket server = ServerSocketChannel.open().socket();
    try {
      server.setReuseAddress(true);
      server.bind(address, BACKLOG);
    } catch (IOException e) {
      server.close();
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    DaemonThreads.startThread("acceptor", () -> runAcceptLoop(server, listener));
    return server;
  }

  /** Keeps one connection open, and dials again after each failure while {@code isNeeded}. */
  public void maintainConnection(
      Resolver resolver, BooleanSupplier isNeeded, Connection.Listener<M> listener) {
    DaemonThreads.startThread(
        "dialer",
        () -> {
          long retryMillis = MIN_RETRY_MILLIS;
          while (isNeeded.getAsBoolean()) {
            try (Socket socket = SocketChannel.open().socket()) {
              socket.connect(resolver.resolveAddress(), CONNECT_TIMEOUT_MILLIS);
              openConnection(socket, true).ifPresent(opened -> opened.readMessages(listener));
            } catch (IOException e) {
              listener.onDialFailed(e);
              retryMillis = Math.min(MAX_RETRY_MILLIS, retryMillis + MIN_RETRY_MILLIS);
            }
            Threads.sleepMillis(retryMillis);
          }
        });
  }

  private void runAcceptLoop(ServerSocket server, Connection.Listener<M> listener) {
    Semaphore handshakes = new Semaphore(MAX_PENDING_HANDSHAKES);
    while (!server.isClosed()) {
      try {
        Socket socket = server.accept();
        handshakes.acquireUninterruptibly();
        DaemonThreads.startThread(
            "reader",
            () -> {
              Optional<Connection<M>> connection = openConnection(socket, false);
              handshakes.release();
              connection.ifPresent(opened -> opened.readMessages(listener));
            });
      } catch (IOException e) {
        Threads.sleepMillis(MIN_RETRY_MILLIS);
      }
    }
  }

  /** Returns nothing, and closes {@code socket}, if the handshake fails. */
  private Optional<Connection<M>> openConnection(Socket socket, boolean initiator) {
    try {
      authenticator.authenticatePeer(socket, initiator);
      return Optional.of(
          new Connection<>(socket.getChannel(), new RecordCodec<>(type), timeoutMillis, spinNanos));
    } catch (IOException e) {
      try (socket) {
        if (e instanceof ProtocolException) {
          rejectionHandler.accept(String.valueOf(e.getMessage()));
        }
        return Optional.empty();
      } catch (IOException closeFailure) {
        throw new UncheckedIOException(closeFailure);
      }
    }
  }
}
