package org.vikela.replay.cluster.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Writes length-prefixed frames to a non-blocking channel. The sender's own thread writes, which
 * saves a thread switch on every hop; a sender that finds another one writing leaves its frame to
 * that thread. Frames wait in the backlog only while the socket's buffer is full. Thread-safe.
 */
final class FrameWriter {
  private static final int RETRY_MILLIS = 1;

  /** The JDK copies all of a heap buffer for each write, however little the socket accepts. */
  private static final int MAX_SLICE_BYTES = 64 << 10;

  private static final int MAX_SLICES_PER_WRITE = 32;

  private final SocketChannel channel;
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
      writeSubmittedFrames();
      writing.set(false);
    }
  }

  /** Drains the backlog and sends an empty frame in each interval, until the channel fails. */
  synchronized void sendHeartbeats(int intervalMillis) {
    try {
      while (!failed) {
        wait(flushBacklog() ? intervalMillis : RETRY_MILLIS);
        if (backlog.isEmpty()) {
          queueFrame(new byte[0]);
          flushFrames();
        }
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("the heartbeat thread was interrupted", e);
    }
  }

  private synchronized void writeSubmittedFrames() {
    boolean socketFull = !backlog.isEmpty();
    for (byte[] payload = submitted.poll(); payload != null; payload = submitted.poll()) {
      if (!failed) {
        backlog.add(ByteBuffer.allocate(Integer.BYTES).putInt(0, payload.length));
        for (int offset = 0; offset < payload.length; offset += MAX_SLICE_BYTES) {
          backlog.add(
              ByteBuffer.wrap(payload, offset, Math.min(MAX_SLICE_BYTES, payload.length - offset)));
        }
      }
    }
    if (!socketFull && !flushBacklog()) {
      notifyAll();
    }
  }

  private boolean flushBacklog() {
    try {
      while (!backlog.isEmpty()) {
        ByteBuffer[] slices = new ByteBuffer[Math.min(backlog.size(), MAX_SLICES_PER_WRITE)];
        Iterator<ByteBuffer> iterator = backlog.iterator();
        Arrays.setAll(slices, index -> iterator.next());
        if (channel.write(slices) == 0) {
          return false;
        }
        while (!backlog.isEmpty() && !backlog.element().hasRemaining()) {
          backlog.remove();
        }
      }
    } catch (IOException e) {
      // The reader still delivers what has arrived, then sees the failure and closes the channel.
      failed = true;
      backlog.clear();
    }
    return true;
  }
}
