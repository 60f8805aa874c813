package org.vikela.runtime.radio;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.platform.Bearer;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * An open link over a byte stream. Each record has the count of frame bytes received so far, a
 * length and a frame; one with no frame is an acknowledgement or a heartbeat. The reader blocks
 * while the device handles its frames, so the stream's window limits what a peer can make this
 * process buffer.
 *
 * <p>The count has 8 bytes and the length 4, big-endian. An idle link sends several heartbeats
 * within {@link LinkContext#timeoutMicros}.
 */
public final class FrameLink {
  private static final Logger LOG = LoggerFactory.getLogger(FrameLink.class);
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int HEARTBEATS_PER_TIMEOUT = 5;
  private static final int BUFFER_BYTES = 16 << 10;

  /**
   * Bounds one step's bytes of frames below this size. Those can hold a note in each few hundred
   * bytes, and a step blocks the device; larger frames are file chunks, which cost far less a byte.
   */
  private static final int MAX_SMALL_FRAME_BYTES = 128 << 10;

  private static final byte[] NO_FRAME = {};

  /** Limits acknowledgements within a frame; each wakes a thread at both ends. */
  private static final long MIN_ACKNOWLEDGEMENT_INTERVAL_MICROS = 2_000;

  private final long id;
  private final int address;
  private final ByteStream stream;
  private final LinkContext context;
  private final long timeoutMicros;
  private final SendWindow window = new SendWindow();
  private final Deque<byte[]> queuedFrames = new ArrayDeque<>();
  private long receivedBytes;
  private long reportedReceivedBytes;
  private long nextAcknowledgementMicros;
  private boolean closed;

  /** When the device closed the link; it expects no further event for it. */
  private volatile long releasedMicros = Long.MAX_VALUE;

  /** When frame bytes last arrived or were acknowledged. */
  private volatile long progressMicros = Uptime.getMicros();

  // Only the reader uses these.
  private long acknowledgedBytes;
  private long acknowledgedMicros;
  private long reportMicros;

  FrameLink(long id, int address, ByteStream stream, LinkContext context) {
    this.id = id;
    this.address = address;
    this.stream = stream;
    this.context = context;
    timeoutMicros = stream.getTimeoutMicros(context.timeoutMicros());
  }

  public long getId() {
    return id;
  }

  int getAddress() {
    return address;
  }

  /** Returns whether the link counts towards {@link LinkContext#maxLinks}. */
  boolean occupiesLink() {
    return stream.getBearer() == Bearer.BASE && !stream.isUplink();
  }

  boolean isAccepted() {
    return stream.isAccepted();
  }

  long getProgressMicros() {
    return progressMicros;
  }

  /**
   * Reports the link and its frames until it closes, then runs {@code onClosed} and reports that.
   */
  public void runReader(boolean initiator, Runnable onClosed) {
    DaemonThreads.startThread("link-writer", this::runWriter);
    try {
      reportEvents(List.of(new RadioEvent.LinkOpened(id, address, initiator, stream.isUplink())));
      DataInputStream input =
          new DataInputStream(
              new BufferedInputStream(stream.openInput(timeoutMicros), BUFFER_BYTES));
      while (!hasStalledSinceRelease() && !context.energy().isExhausted()) {
        readArrivedRecords(input);
      }
    } catch (IOException e) {
      LOG.debug("Link {} closed: {}", id, e.toString());
    } finally {
      onClosed.run();
      closeStream();
      reportEvents(List.of(new RadioEvent.LinkClosed(id)));
    }
  }

  synchronized void sendFrames(List<Frame> frames, boolean reportCompletion) {
    long byteCount = 0;
    for (Frame frame : frames) {
      queuedFrames.add(frame.bytes());
      byteCount += frame.bytes().length;
    }
    window.addSend(byteCount, reportCompletion, Uptime.getMicros());
    context.energy().chargeTransfer(byteCount, stream.getBearer());
    notifyAll();
  }

  /** Ends the output after the queued frames. Closing with unread input would discard them. */
  synchronized void closeAfterQueuedFrames() {
    releasedMicros = Uptime.getMicros();
    notifyAll();
  }

  void abortLink() {
    releasedMicros = Uptime.getMicros();
    closeStream();
  }

  /**
   * Waits for one record, and reports it with those that have wholly arrived: one commit for all.
   */
  private void readArrivedRecords(DataInputStream input) throws IOException {
    List<RadioEvent> events = new ArrayList<>();
    List<byte[]> frames = new ArrayList<>();
    int byteCount = 0;
    int smallFrameBytes = 0;
    try {
      do {
        acknowledgeBytes(input.readLong(), events);
        byte[] frame = readFrame(input, events);
        byteCount += HEADER_BYTES + frame.length;
        smallFrameBytes += frame.length < MAX_SMALL_FRAME_BYTES ? frame.length : 0;
        if (frame.length > 0) {
          frames.add(frame);
        }
      } while (byteCount < Frame.MAX_UNICAST_BYTES
          && smallFrameBytes < MAX_SMALL_FRAME_BYTES
          && hasWholeRecord(input));
    } finally {
      if (!frames.isEmpty()) {
        context.energy().chargeTransfer(byteCount, stream.getBearer());
        events.add(new RadioEvent.FramesReceived(id, frames));
      }
      reportEvents(events);
    }
  }

  private void acknowledgeBytes(long totalBytes, List<RadioEvent> events) {
    int completedCount = window.acknowledgeBytes(totalBytes, Uptime.getMicros());
    for (int index = 0; index < completedCount; index++) {
      events.add(new RadioEvent.SendCompleted(id));
    }
    if (window.getAcknowledgedBytes() > acknowledgedBytes) {
      acknowledgedBytes = window.getAcknowledgedBytes();
      acknowledgedMicros = Uptime.getMicros();
      recordProgress(events);
    }
  }

  /** Reports progress, with the waiting {@code events}, if the last report is old. */
  private void recordProgress(List<RadioEvent> events) {
    progressMicros = Uptime.getMicros();
    if (progressMicros - reportMicros >= RadioEvent.LinkProgressed.INTERVAL_MICROS) {
      if (events.isEmpty()) {
        events.add(new RadioEvent.LinkProgressed(id));
      }
      reportEvents(new ArrayList<>(events));
      events.clear();
    }
  }

  /** A released link stays open for as long as the peer keeps receiving its queued frames. */
  private boolean hasStalledSinceRelease() {
    return Uptime.getMicros() - timeoutMicros >= Math.max(releasedMicros, acknowledgedMicros);
  }

  private static boolean hasWholeRecord(DataInputStream input) throws IOException {
    int availableBytes = input.available();
    if (availableBytes < HEADER_BYTES) {
      return false;
    }
    input.mark(HEADER_BYTES);
    input.readLong();
    int length = input.readInt();
    input.reset();
    return length <= availableBytes - HEADER_BYTES;
  }

  private byte[] readFrame(DataInputStream input, List<RadioEvent> events) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > Frame.MAX_UNICAST_BYTES) {
      throw new IOException("invalid frame length " + length);
    }
    byte[] frame = new byte[length];
    for (int offset = 0; offset < length; ) {
      int byteCount = input.read(frame, offset, length - offset);
      if (byteCount < 0 || hasStalledSinceRelease()) {
        throw new EOFException("the link closed within a frame");
      }
      offset += byteCount;
      addReceivedBytes(byteCount, offset == length);
      if (offset < length) {
        recordProgress(events);
      }
    }
    return frame;
  }

  private synchronized void addReceivedBytes(int byteCount, boolean frameComplete) {
    receivedBytes += byteCount;
    long nowMicros = Uptime.getMicros();
    progressMicros = nowMicros;
    if (frameComplete || nowMicros >= nextAcknowledgementMicros) {
      nextAcknowledgementMicros = nowMicros + MIN_ACKNOWLEDGEMENT_INTERVAL_MICROS;
      notifyAll();
    }
  }

  private synchronized long takeReceivedBytes() {
    reportedReceivedBytes = receivedBytes;
    return receivedBytes;
  }

  private void runWriter() {
    try {
      DataOutputStream output =
          new DataOutputStream(new BufferedOutputStream(stream.openOutput(), BUFFER_BYTES));
      for (byte[] frame = waitForRecord(); frame != null; frame = waitForRecord()) {
        for (; frame != null; frame = pollFrame()) {
          output.writeLong(takeReceivedBytes());
          output.writeInt(frame.length);
          output.write(frame);
        }
        output.flush();
      }
      stream.shutdownOutput();
    } catch (IOException | InterruptedException e) {
      closeStream();
    }
  }

  /** Returns the frame of the next record that is due, or null when the output has ended. */
  private synchronized byte @Nullable [] waitForRecord() throws InterruptedException {
    long heartbeatMicros = Uptime.getMicros() + timeoutMicros / HEARTBEATS_PER_TIMEOUT;
    while (queuedFrames.isEmpty() && !isReleased() && !closed) {
      long waitMicros = heartbeatMicros - Uptime.getMicros();
      if (waitMicros <= 0 || reportedReceivedBytes < receivedBytes) {
        return NO_FRAME;
      }
      TimeUnit.MICROSECONDS.timedWait(this, waitMicros);
    }
    return queuedFrames.poll();
  }

  private synchronized byte @Nullable [] pollFrame() {
    return queuedFrames.poll();
  }

  synchronized void closeStream() {
    closed = true;
    IOUtils.closeQuietly(stream);
    notifyAll();
  }

  private boolean isReleased() {
    return releasedMicros != Long.MAX_VALUE;
  }

  private void reportEvents(List<RadioEvent> events) {
    if (!isReleased() && !events.isEmpty()) {
      reportMicros = Uptime.getMicros();
      context.listener().accept(events);
    }
  }
}
