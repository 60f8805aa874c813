package org.vikela.replay.cluster.transport;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.nio.channels.SocketChannel;
import org.vikela.replay.cluster.usage.CpuMeter;
import org.vikela.replay.cluster.usage.IoMeter;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * Length-prefixed messages on an authenticated socket. Sending never blocks. Nothing is
 * retransmitted; after a failure, both ends start anew on another connection.
 */
public final class Connection<M> {
  private static final int MAX_MESSAGE_BYTES = 1 << 30;
  private static final int BUFFER_BYTES = 64 << 10;

  /** Receives the events of one connection in order, on its reader thread. */
  public interface Listener<M> {
    void onOpened(Connection<M> connection);

    void onMessage(Connection<M> connection, M message);

    void onClosed(Connection<M> connection, IOException cause);

    /** Called on the dialer's thread when an attempt to connect fails. */
    default void onDialFailed(IOException cause) {}
  }

  private final SocketChannel channel;
  private final RecordCodec<M> codec;
  private final SilenceDetector detector;
  private final int heartbeatMillis;
  private final FrameWriter writer;
  private volatile boolean local;

  Connection(SocketChannel channel, RecordCodec<M> codec, int timeoutMillis, long spinNanos)
      throws IOException {
    this.channel = channel;
    writer = new FrameWriter(channel);
    this.codec = codec;
    heartbeatMillis = Math.max(1, timeoutMillis / SilenceDetector.INTERVAL_COUNT);
    detector = new SilenceDetector(channel, heartbeatMillis, spinNanos);
  }

  /** Encodes {@code message} and sends or queues it. Thread-safe; does nothing once closed. */
  public void send(M message) {
    long startNanos = CpuMeter.TRANSPORT.beginSpan();
    synchronized (codec) {
      byte[] frame = codec.encode(message);
      IoMeter.PROCESS.countSentBytes(frame.length, !local);
      writer.queueFrame(frame);
    }
    CpuMeter.TRANSPORT.endSpan(startNanos);
    WriteCoalescer.getForCurrentThread().requestFlush(writer);
  }

  /** Counts CPU time of the local process {@code pid} as a heartbeat. */
  public void watchProcess(long pid) {
    local = true;
    ProcessHandle.of(pid).ifPresent(detector::setPeerProcess);
  }

  /** Discards queued messages; the listener then gets {@link Listener#onClosed}. */
  public void close() {
    try {
      channel.close();
      detector.wakeReader();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads on the calling thread until the connection fails or is closed. */
  void readMessages(Listener<M> listener) {
    DaemonThreads.startThread("heartbeat", () -> writer.sendHeartbeats(heartbeatMillis));
    listener.onOpened(this);
    WriteCoalescer coalescer = WriteCoalescer.getForCurrentThread();
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(detector, BUFFER_BYTES))) {
      while (true) {
        byte[] frame = readFrame(input, coalescer);
        if (frame.length > 0) {
          if (input.available() > 0) {
            coalescer.holdFrames();
          }
          long startNanos = CpuMeter.TRANSPORT.beginSpan();
          M message = codec.decode(frame);
          CpuMeter.TRANSPORT.endSpan(startNanos);
          listener.onMessage(this, message);
        }
      }
    } catch (IOException e) {
      coalescer.releaseFrames();
      listener.onClosed(this, e);
    }
  }

  /** Releases the frames that {@code coalescer} holds before any read that could block. */
  private static byte[] readFrame(DataInputStream input, WriteCoalescer coalescer)
      throws IOException {
    if (input.available() < Integer.BYTES) {
      coalescer.releaseFrames();
    }
    int length = input.readInt();
    if (length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new ProtocolException("message length " + length + " is out of range");
    }
    if (input.available() < length) {
      coalescer.releaseFrames();
    }
    byte[] frame = new byte[length];
    input.readFully(frame);
    return frame;
  }
}
