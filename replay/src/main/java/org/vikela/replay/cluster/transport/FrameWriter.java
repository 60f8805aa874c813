package org.vikela.replay.cluster.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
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
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private final SocketChannel channel;
  private final Deque<ByteBuffer> backlog = new ArrayDeque<>();
  private final Queue<byte[]> submitted = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean writing = new AtomicBoolean();
  private boolean failed;

  FrameWriter(SocketChannel channel) {
    this.channel = channel;
  }

  void writeFrame(byte[] payload) {
    submitted.add(payload);
    while (!submitted.isEmpty() && writing.compareAndSet(false, true)) {
      writeFrames(takeSubmittedFrames());
      writing.set(false);
    }
  }

  /** Drains the backlog and sends an empty frame in each interval, until the channel fails. */
  synchronized void sendHeartbeats(int intervalMillis) {
    try {
      while (!failed) {
        wait(flushBacklog() ? intervalMillis : RETRY_MILLIS);
        if (backlog.isEmpty()) {
          writeFrame(new byte[0]);
        }
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("the heartbeat thread was interrupted", e);
    }
  }

  private ByteBuffer takeSubmittedFrames() {
    List<byte[]> payloads = new ArrayList<>();
    int byteCount = 0;
    while (byteCount < MAX_WRITE_BYTES && !submitted.isEmpty()) {
      byte[] payload = submitted.remove();
      payloads.add(payload);
      byteCount += Integer.BYTES + payload.length;
    }
    ByteBuffer frames = ByteBuffer.allocate(byteCount);
    payloads.forEach(payload -> frames.putInt(payload.length).put(payload));
    return frames.flip();
  }

  private synchronized void writeFrames(ByteBuffer frames) {
    if (failed || !frames.hasRemaining()) {
      return;
    }
    backlog.add(frames);
    if (backlog.size() == 1 && !flushBacklog()) {
      notifyAll();
    }
  }

  private boolean flushBacklog() {
    try {
      while (!backlog.isEmpty()) {
        ByteBuffer frame = backlog.element();
        if (channel.write(
                frame.limit(Math.min(frame.capacity(), frame.position() + MAX_WRITE_BYTES)))
            == 0) {
          return false;
        }
        if (frame.position() == frame.capacity()) {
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
