package org.vikela.replay.cluster.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.vikela.replay.cluster.usage.CpuMeter;

/**
 * Writes length-prefixed frames to a non-blocking channel. The sender's own thread writes, which
 * saves a thread switch on every hop; a sender that finds another one writing leaves its frame to
 * that thread. Frames wait in the backlog only while the socket's buffer is full. Thread-safe.
 */
final class FrameWriter {
  private static final int RETRY_MILLIS = 1;

  private static final int BUFFER_BYTES = 128 << 10;

  private final SocketChannel channel;

  /** The bytes of the next write, which precede the backlog. */
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);

  private final Deque<ByteBuffer> backlog = new ArrayDeque<>();
  private final Queue<byte[]> submitted = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean writing = new AtomicBoolean();
  private boolean failed;

  FrameWriter(SocketChannel channel) {
    this.channel = channel;
  }

  /** Adds a frame to the next {@link #flushFrames} of any thread. */
  void queueFrame(byte[] payload) {
    submitted.add(payload);
  }

  void flushFrames() {
    while (!submitted.isEmpty() && writing.compareAndSet(false, true)) {
      long startNanos = CpuMeter.TRANSPORT.beginSpan();
      writeSubmittedFrames();
      CpuMeter.TRANSPORT.endSpan(startNanos);
      writing.set(false);
    }
  }

  /** Drains the backlog and sends an empty frame in each interval, until the channel fails. */
  synchronized void sendHeartbeats(int intervalMillis) {
    try {
      while (!failed) {
        wait(flushBacklog() ? intervalMillis : RETRY_MILLIS);
        if (buffer.position() == 0) {
          queueFrame(new byte[0]);
          flushFrames();
        }
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("the heartbeat thread was interrupted", e);
    }
  }

  private synchronized void writeSubmittedFrames() {
    boolean socketFull = buffer.position() > 0;
    for (byte[] payload = submitted.poll(); payload != null; payload = submitted.poll()) {
      if (!failed) {
        backlog.add(ByteBuffer.allocate(Integer.BYTES).putInt(0, payload.length));
        backlog.add(ByteBuffer.wrap(payload));
      }
    }
    if (!socketFull && !flushBacklog()) {
      notifyAll();
    }
  }

  private boolean flushBacklog() {
    try {
      while (fillBuffer()) {
        int writtenCount = channel.write(buffer.flip());
        buffer.compact();
        if (writtenCount == 0) {
          return false;
        }
      }
    } catch (IOException e) {
      // The reader still delivers what has arrived, then sees the failure and closes the channel.
      failed = true;
      backlog.clear();
      buffer.clear();
    }
    return true;
  }

  /** Moves bytes from the backlog to the buffer, and returns whether that has any. */
  private boolean fillBuffer() {
    while (buffer.hasRemaining() && !backlog.isEmpty()) {
      ByteBuffer first = backlog.element();
      int count = Math.min(buffer.remaining(), first.remaining());
      buffer.put(first.slice(first.position(), count));
      if (!first.position(first.position() + count).hasRemaining()) {
        backlog.remove();
      }
    }
    return buffer.position() > 0;
  }
}
