package org.vikela.replay.cluster.transport;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Length-prefixed messages on an authenticated socket. Sending never blocks: a writer thread puts
 * everything queued into one write, and sends an empty frame as a heartbeat when idle. Nothing is
 * retransmitted; after a failure, both ends start anew on another connection.
 */
public final class Connection<M> {
  private static final int MAX_MESSAGE_BYTES = 1 << 30;
  private static final int BUFFER_BYTES = 32 << 10;
  private static final byte[] HEARTBEAT = new byte[0];

  /** Receives the events of one connection in order, on its reader thread. */
  public interface Listener<M> {
    void onOpened(Connection<M> connection);

    void onMessage(Connection<M> connection, M message);

    void onClosed(Connection<M> connection, IOException cause);
  }

  private final Socket socket;
  private final RecordCodec<M> codec;
  private final SilenceDetector detector;
  private final int heartbeatMillis;
  private final BlockingQueue<byte[]> queue = new LinkedBlockingQueue<>();

  Connection(Socket socket, RecordCodec<M> codec, int timeoutMillis) throws IOException {
    this.socket = socket;
    this.codec = codec;
    heartbeatMillis = Math.max(1, timeoutMillis / SilenceDetector.INTERVAL_COUNT);
    detector = new SilenceDetector(socket, heartbeatMillis);
  }

  /** Encodes {@code message} now and queues it. Thread-safe; does nothing once closed. */
  public void send(M message) {
    if (!socket.isClosed()) {
      queue.add(codec.encode(message));
    }
  }

  /** Counts CPU time of the local process {@code pid} as a heartbeat. */
  public void watchProcess(long pid) {
    ProcessHandle.of(pid).ifPresent(detector::setPeerProcess);
  }

  /** Discards queued messages; the listener then gets {@link Listener#onClosed}. */
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads on the calling thread until the connection fails or is closed. */
  void readMessages(Listener<M> listener) {
    Threads.startDaemon("writer", this::writeMessages);
    listener.onOpened(this);
    DataInputStream input = new DataInputStream(new BufferedInputStream(detector, BUFFER_BYTES));
    try {
      while (true) {
        int length = input.readInt();
        if (length < 0 || length > MAX_MESSAGE_BYTES) {
          throw new ProtocolException("message length " + length + " is out of range");
        }
        if (length > 0) {
          byte[] frame = new byte[length];
          input.readFully(frame);
          listener.onMessage(this, codec.decode(frame));
        }
      }
    } catch (IOException e) {
      close();
      listener.onClosed(this, e);
    }
  }

  private void writeMessages() {
    try {
      DataOutputStream output =
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));
      while (true) {
        byte[] frame =
            Objects.requireNonNullElse(
                queue.poll(heartbeatMillis, TimeUnit.MILLISECONDS), HEARTBEAT);
        output.writeInt(frame.length);
        output.write(frame);
        if (queue.isEmpty()) {
          output.flush();
        }
      }
    } catch (IOException | InterruptedException e) {
      // The reader still delivers what has arrived, then sees the failure and closes the socket.
      queue.clear();
    }
  }
}
