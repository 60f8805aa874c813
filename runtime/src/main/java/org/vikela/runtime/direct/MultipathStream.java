package org.vikela.runtime.direct;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Bearer;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.radio.ByteStream;

/**
 * One byte stream over paths that come and go. It sends on the newest path and ends with the last.
 * After each change it sends all unacknowledged bytes again, and the receiver skips those that it
 * has. The two ends therefore need not agree on when a path changes.
 */
final class MultipathStream implements ByteStream {
  /** The limit of unacknowledged bytes, and so of both ends' buffers. */
  static final int WINDOW_BYTES = 256 << 10;

  private static final int ACKNOWLEDGEMENT_INTERVAL_BYTES = 4 << 10;

  /** Is called with the stream's lock held, so it must only queue work. */
  interface Listener {
    void onBearerChanged(Bearer bearer);

    /** Gets each segment whose type the stream does not define. */
    void onControlSegment(Segment segment);
  }

  private record Path(Bearer bearer, Connection connection, Deque<Segment> queue) {}

  private final Deque<Path> paths = new ArrayDeque<>();
  private final Deque<Segment> unacknowledged = new ArrayDeque<>();
  private final ReceiveBuffer received = new ReceiveBuffer();
  private @Nullable Listener listener;
  private long acknowledgedOffset;
  private long writtenOffset;
  private long receivedOffset;
  private long consumedOffset;
  private long reportedConsumedOffset;

  MultipathStream(Connection base) {
    paths.add(new Path(Bearer.BASE, base, new ArrayDeque<>()));
  }

  /** Starts to read and write the base connection. */
  synchronized void startStream(Listener streamListener) {
    listener = streamListener;
    paths.forEach(this::startThreads);
  }

  /** Moves the stream to {@code connection}, until that closes or fails. */
  synchronized void addWifiPath(Connection connection) {
    if (paths.isEmpty()) {
      connection.close();
      return;
    }
    paths
        .getLast()
        .queue()
        .removeIf(segment -> segment.type() == Segment.DATA || segment.type() == Segment.END);
    paths.add(new Path(Bearer.WIFI, connection, new ArrayDeque<>()));
    activateLastPath();
    startThreads(paths.getLast());
  }

  /**
   * Queues a control segment on the oldest path, and it is lost if that fails. The newest path may
   * belong to a group that one end has just left.
   */
  synchronized void sendSegment(Segment segment) {
    queueAheadOfData(paths.peekFirst(), segment);
  }

  @Override
  public InputStream openInput(long timeoutMicros) {
    received.setTimeout(timeoutMicros);
    return new ProxyInputStream(received) {
      @Override
      protected void afterRead(int byteCount) {
        consumeBytes(Math.max(0, byteCount));
      }
    };
  }

  @Override
  public OutputStream openOutput() {
    return new PacketOutput(
        Segment.MAX_DATA_BYTES, bytes -> sendReliably(new Segment(Segment.DATA, bytes)));
  }

  @Override
  public void shutdownOutput() throws IOException {
    sendReliably(new Segment(Segment.END));
  }

  @Override
  public synchronized Bearer getBearer() {
    return paths.isEmpty() ? Bearer.BASE : paths.getLast().bearer();
  }

  @Override
  public synchronized void close() {
    paths.forEach(path -> path.connection().close());
    paths.clear();
    received.close();
    notifyAll();
  }

  private synchronized void sendReliably(Segment segment) throws IOException {
    while (!paths.isEmpty() && writtenOffset - acknowledgedOffset >= WINDOW_BYTES) {
      waitForChange();
    }
    if (paths.isEmpty()) {
      throw new IOException("the stream has no open path");
    }
    unacknowledged.add(segment);
    writtenOffset += segment.content().length;
    paths.getLast().queue().add(segment);
    notifyAll();
  }

  private synchronized void consumeBytes(int byteCount) {
    consumedOffset += byteCount;
    if (consumedOffset - reportedConsumedOffset >= ACKNOWLEDGEMENT_INTERVAL_BYTES) {
      sendAcknowledgement();
    }
  }

  private void sendAcknowledgement() {
    reportedConsumedOffset = consumedOffset;
    queueAheadOfData(
        paths.peekLast(), Segment.encodeOffset(Segment.ACKNOWLEDGEMENT, consumedOffset));
  }

  private synchronized void queueAheadOfData(@Nullable Path path, Segment segment) {
    if (path != null) {
      path.queue().addFirst(segment);
      notifyAll();
    }
  }

  private void activateLastPath() {
    sendAcknowledgement();
    paths.getLast().queue().add(Segment.encodeOffset(Segment.SEEK, acknowledgedOffset));
    paths.getLast().queue().addAll(unacknowledged);
    Objects.requireNonNull(listener).onBearerChanged(getBearer());
  }

  private synchronized void removePath(Path path) {
    boolean wasActive = path.equals(paths.peekLast());
    paths.remove(path);
    path.connection().close();
    if (paths.isEmpty()) {
      received.close();
    } else if (wasActive) {
      activateLastPath();
    }
    notifyAll();
  }

  private void startThreads(Path path) {
    DaemonThreads.startThread("path-reader", () -> runReader(path));
    DaemonThreads.startThread("path-writer", () -> runWriter(path));
  }

  private void runReader(Path path) {
    DataInputStream input = new DataInputStream(new BufferedInputStream(path.connection().input()));
    try {
      AtomicLong pathOffset = new AtomicLong();
      while (true) {
        Segment.readSegment(
            input, segment -> pathOffset.set(handleSegment(segment, pathOffset.get())));
      }
    } catch (IOException e) {
      removePath(path);
    }
  }

  /** Returns the stream offset of the path's next data. */
  private synchronized long handleSegment(Segment segment, long pathOffset) throws IOException {
    switch (segment.type()) {
      case Segment.DATA -> {
        byte[] bytes = segment.content();
        long endOffset = pathOffset + bytes.length;
        if (endOffset > receivedOffset) {
          received.appendBytes(
              Arrays.copyOfRange(bytes, (int) (receivedOffset - pathOffset), bytes.length));
          receivedOffset = endOffset;
        }
        return endOffset;
      }
      case Segment.SEEK -> {
        long offset = segment.decodeOffset();
        if (offset < 0 || offset > receivedOffset) {
          throw new IOException("offset " + offset + " is outside 0 to " + receivedOffset);
        }
        return offset;
      }
      case Segment.ACKNOWLEDGEMENT -> discardAcknowledged(segment.decodeOffset());
      case Segment.END -> received.close();
      default -> Objects.requireNonNull(listener).onControlSegment(segment);
    }
    return pathOffset;
  }

  private synchronized void discardAcknowledged(long offset) {
    while (acknowledgedOffset < writtenOffset
        && acknowledgedOffset + unacknowledged.getFirst().content().length <= offset) {
      acknowledgedOffset += unacknowledged.removeFirst().content().length;
    }
    notifyAll();
  }

  private void runWriter(Path path) {
    DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(path.connection().output()));
    try {
      while (true) {
        for (Segment segment = takeSegment(path); segment != null; segment = pollSegment(path)) {
          segment.writeTo(output);
        }
        output.flush();
      }
    } catch (IOException e) {
      removePath(path);
    }
  }

  private synchronized Segment takeSegment(Path path) throws IOException {
    while (path.queue().isEmpty()) {
      if (!paths.contains(path)) {
        throw new IOException("the path is closed");
      }
      waitForChange();
    }
    return path.queue().remove();
  }

  private synchronized @Nullable Segment pollSegment(Path path) {
    return path.queue().poll();
  }

  @SuppressWarnings("WaitNotInLoop") // Each caller has the loop.
  private synchronized void waitForChange() throws IOException {
    try {
      wait();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the write was interrupted", e);
    }
  }
}
