package org.vikela.runtime.lan;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * An open link: records of a kind byte, a 4-byte length and a frame. The reader blocks while the
 * device handles its frames, so TCP's window limits what a peer can make this process buffer.
 */
final class TcpLink {
  private static final Logger LOG = LoggerFactory.getLogger(TcpLink.class);
  private static final int HEARTBEAT = 0;
  private static final int UNICAST = 1;
  private static final int BROADCAST = 2;
  private static final int HEARTBEAT_INTERVAL_MILLIS = 5_000;
  private static final int READ_TIMEOUT_MILLIS = 4 * HEARTBEAT_INTERVAL_MILLIS;
  private static final int BUFFER_BYTES = 64 << 10;

  /** Frames to write; {@code onFinished} runs after they have left or the link has closed. */
  private record Batch(int kind, List<Frame> frames, Runnable onFinished) {}

  private static final Batch HEARTBEAT_BATCH =
      new Batch(HEARTBEAT, List.of(new Frame(new byte[0], 0, 0)), () -> {});

  private final long id;
  private final int address;
  private final Socket socket;
  private final RadioContext context;
  private final BlockingQueue<Batch> queue = new LinkedBlockingQueue<>();
  private boolean writerStopped;

  /** Whether the device has closed the link, and expects no further event for it. */
  private volatile boolean released;

  TcpLink(long id, int address, Socket socket, RadioContext context) {
    this.id = id;
    this.address = address;
    this.socket = socket;
    this.context = context;
  }

  long getId() {
    return id;
  }

  int getAddress() {
    return address;
  }

  /**
   * Reports the link and its frames until it closes, then runs {@code onClosed} and reports that.
   */
  void runReader(boolean initiator, Runnable onClosed) {
    DaemonThreads.startThread("link-writer", this::runWriter);
    try (socket) {
      reportEvent(new RadioEvent.LinkOpened(id, address, initiator));
      socket.setSoTimeout(READ_TIMEOUT_MILLIS);
      DataInputStream input =
          new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
      while (!context.energy().isExhausted()) {
        readAvailableFrames(input);
      }
    } catch (IOException e) {
      LOG.debug("Link {} closed: {}", id, e.toString());
    } finally {
      queue.add(HEARTBEAT_BATCH);
      onClosed.run();
      reportEvent(new RadioEvent.LinkClosed(id));
    }
  }

  void sendFrames(List<Frame> frames, boolean reportCompletion) {
    enqueueBatch(
        new Batch(
            UNICAST,
            frames,
            () -> {
              if (reportCompletion && !socket.isClosed()) {
                reportEvent(new RadioEvent.SendCompleted(id));
              }
            }));
  }

  /** Returns a future that completes when {@code frames} have left or the link has closed. */
  CompletableFuture<Boolean> broadcastFrames(List<Frame> frames) {
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    if (!enqueueBatch(new Batch(BROADCAST, frames, () -> finished.complete(true)))) {
      finished.complete(false);
    }
    return finished;
  }

  /** Ends the output after the queued frames. Closing with unread input would discard them. */
  void closeAfterQueuedFrames() {
    released = true;
    enqueueBatch(new Batch(UNICAST, List.of(), () -> closeQuietly(socket::shutdownOutput)));
    CompletableFuture.delayedExecutor(READ_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .execute(this::abortLink);
  }

  void abortLink() {
    released = true;
    closeQuietly(socket);
  }

  static void closeQuietly(Closeable resource) {
    try {
      resource.close();
    } catch (IOException e) {
      LOG.debug("A socket did not close cleanly: {}", e.getMessage());
    }
  }

  /**
   * Waits for a record, and reports it with those that have already arrived: one commit for all.
   */
  private void readAvailableFrames(DataInputStream input) throws IOException {
    List<byte[]> unicast = new ArrayList<>();
    List<byte[]> broadcast = new ArrayList<>();
    int totalBytes = 0;
    try {
      do {
        int kind = input.readUnsignedByte();
        byte[] frame = readFrame(input, kind);
        totalBytes += 1 + Integer.BYTES + frame.length;
        if (kind != HEARTBEAT) {
          (kind == UNICAST ? unicast : broadcast).add(frame);
        }
      } while (totalBytes < Frame.MAX_UNICAST_BYTES && input.available() > 0);
    } finally {
      context.energy().chargeReceive(totalBytes);
      if (!unicast.isEmpty()) {
        reportEvent(new RadioEvent.FramesReceived(id, unicast));
      }
      if (!broadcast.isEmpty()) {
        reportEvent(new RadioEvent.BroadcastReceived(address, broadcast));
      }
    }
  }

  private static byte[] readFrame(DataInputStream input, int kind) throws IOException {
    int length = input.readInt();
    if (kind > BROADCAST
        || length < 0
        || length > (kind == UNICAST ? Frame.MAX_UNICAST_BYTES : Frame.MAX_BROADCAST_BYTES)) {
      throw new IOException("invalid record of kind " + kind + " and length " + length);
    }
    byte[] frame = new byte[length];
    input.readFully(frame);
    return frame;
  }

  private void runWriter() {
    try {
      DataOutputStream output =
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));
      while (!socket.isOutputShutdown()) {
        Batch batch = queue.poll(HEARTBEAT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        writeBatch(output, Objects.requireNonNullElse(batch, HEARTBEAT_BATCH));
      }
    } catch (IOException | InterruptedException e) {
      closeQuietly(socket);
    } finally {
      stopWriter().forEach(batch -> batch.onFinished().run());
    }
  }

  private void writeBatch(DataOutputStream output, Batch batch) throws IOException {
    try {
      for (Frame frame : batch.frames()) {
        output.writeByte(batch.kind());
        output.writeInt(frame.bytes().length);
        output.write(frame.bytes());
        context.energy().chargeTransmit(frame.bytes().length);
      }
      output.flush();
    } catch (IOException e) {
      closeQuietly(socket);
      throw e;
    } finally {
      batch.onFinished().run();
    }
  }

  private synchronized boolean enqueueBatch(Batch batch) {
    return !writerStopped && queue.add(batch);
  }

  private synchronized List<Batch> stopWriter() {
    writerStopped = true;
    return List.copyOf(queue);
  }

  private void reportEvent(RadioEvent event) {
    if (!released) {
      context.listener().accept(event);
    }
  }
}
