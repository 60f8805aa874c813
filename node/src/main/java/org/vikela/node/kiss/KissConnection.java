package org.vikela.node.kiss;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.driver.DaemonThreads;

/** One connection to a modem. A thread of its own reads it; one other thread may use it. */
final class KissConnection implements Closeable {
  /** Responses that nobody awaits are dropped beyond this count. */
  private static final int MAX_RESPONSE_COUNT = 64;

  private final ModemAddress address;
  private final ModemAddress.Streams streams;
  private final BlockingQueue<KissFrame> responses = new ArrayBlockingQueue<>(MAX_RESPONSE_COUNT);
  private volatile @Nullable IOException failure;

  /** Connects, and passes each frame from the air to {@code onFrame}, on the reading thread. */
  KissConnection(ModemAddress address, Consumer<byte[]> onFrame) throws IOException {
    this.address = address;
    streams = address.openStreams();
    DaemonThreads.startThread("kiss-reader", () -> readFrames(onFrame));
  }

  /** Sends {@code frame}, and returns how long it may still take to reach the modem. */
  long sendFrame(KissFrame frame) throws IOException {
    requireOpen();
    byte[] bytes = frame.encode();
    responses.clear();
    streams.output().write(bytes);
    return address.computeTransferMicros(bytes.length);
  }

  /** Returns the first matching frame since the last {@link #sendFrame}, or null at the timeout. */
  @Nullable KissFrame waitForResponse(Predicate<KissFrame> filter, long timeoutMicros)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MICROSECONDS.toNanos(timeoutMicros);
    while (true) {
      requireOpen();
      KissFrame frame = responses.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (frame == null || filter.test(frame)) {
        return frame;
      }
    }
  }

  /** Throws what ended the reading thread, if anything has. */
  void requireOpen() throws IOException {
    IOException cause = failure;
    if (cause != null) {
      throw new IOException(cause.getMessage(), cause);
    }
  }

  @Override
  public void close() throws IOException {
    streams.resource().close();
  }

  private void readFrames(Consumer<byte[]> onFrame) {
    InputStream input = new BufferedInputStream(streams.input());
    try {
      while (true) {
        KissFrame frame = KissFrame.readFrame(input);
        if (frame.type() == KissFrame.DATA) {
          onFrame.accept(frame.payload());
        }
        addResponse(frame);
      }
    } catch (IOException e) {
      failure = e;
      addResponse(new KissFrame(-1, new byte[0]));
    }
  }

  private void addResponse(KissFrame frame) {
    while (!responses.offer(frame)) {
      responses.poll();
    }
  }
}
