package org.vikela.runtime.uplink;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.wire.ByteWriter;
import org.vikela.runtime.radio.SendWindow;

/**
 * One end of an uplink's byte stream. It does no I/O, and is not thread-safe.
 *
 * <p>The client's first byte is {@link #PROTOCOL_BYTE}. Records follow at once, each starting with
 * a varint. An even one, {@code 2n}, acknowledges {@code n} more frame bytes. An odd one, {@code 8n
 * + 1}, precedes a frame of {@code n} bytes. It has 4 added if the frame is urgent, and 2 if it
 * asks for acknowledgements. TCP's own are invisible to a program, and a proxy may forge them.
 */
public final class UplinkStream {
  /** Differs from the first byte of a LAN link, of HTTP and of TLS. */
  public static final byte PROTOCOL_BYTE = (byte) 0xb1;

  private static final int FRAME_BIT = 1;
  private static final int ACKNOWLEDGE_BIT = 2;
  private static final int URGENT_BIT = 4;
  private static final int LENGTH_SHIFT = 3;
  private static final int VARINT_BITS = 7;
  private static final int MAX_HEADER_BITS = 5 * VARINT_BITS;

  /** A longer send spans TCP segments, so its sender needs acknowledgements to see progress. */
  private static final int MAX_UNACKNOWLEDGED_SEND_BYTES = 1_400;

  private static final long PARTIAL_ACKNOWLEDGEMENT_INTERVAL_MICROS = 100_000;
  private static final int NO_FRAME = -1;
  private static final byte[] NO_BYTES = {};

  private final long linkId;
  private final boolean client;
  private final SendWindow window = new SendWindow();
  private ByteWriter output = new ByteWriter(0);
  private long sentBytes;
  private long acknowledgedBytes;

  private long header;
  private int headerBits;
  private int frameLength = NO_FRAME;
  private boolean frameNeedsAcknowledgement;
  private boolean inputUrgent;

  /** Grows with the bytes that arrive, so a claimed length allocates nothing. */
  private byte[] frame = NO_BYTES;

  private int frameOffset;
  private long unacknowledgedInputBytes;
  private boolean acknowledgementDue;
  private long nextPartialAcknowledgementMicros;
  private long nextProgressMicros = Long.MIN_VALUE;

  /** The input of a stream that is not the {@code client} starts after the protocol's byte. */
  public UplinkStream(long linkId, boolean client) {
    this.linkId = linkId;
    this.client = client;
  }

  public void queueFrames(RadioCommand.Send send, long nowMicros) {
    long byteCount = 0;
    for (Frame sent : send.frames()) {
      byteCount += sent.bytes().length;
    }
    boolean acknowledged = send.reportCompletion() || byteCount > MAX_UNACKNOWLEDGED_SEND_BYTES;
    if (client && sentBytes == 0) {
      output.writeByte(PROTOCOL_BYTE);
    }
    queueAcknowledgement();
    int flags = FRAME_BIT | (acknowledged ? ACKNOWLEDGE_BIT : 0) | (send.urgent() ? URGENT_BIT : 0);
    for (Frame sent : send.frames()) {
      long length = sent.bytes().length;
      output.writeVarint((length << LENGTH_SHIFT) | flags).writeRaw(sent.bytes());
    }
    sentBytes += byteCount;
    window.addSend(byteCount, send.reportCompletion(), nowMicros);
  }

  /** Returns the bytes to write next, which may be none. */
  public byte[] takeOutput() {
    queueAcknowledgement();
    if (output.size() == 0) {
      return NO_BYTES;
    }
    byte[] bytes = output.toByteArray();
    output = new ByteWriter(0);
    return bytes;
  }

  /** Returns whether the peer marked its latest frame as urgent. */
  public boolean isInputUrgent() {
    return inputUrgent;
  }

  /** Returns the size of the buffer of the frame that is arriving. */
  public int getPartialFrameBytes() {
    return frame.length;
  }

  /**
   * Consumes {@code input}, which is not empty, and returns its events.
   *
   * @throws ProtocolException if the connection must close
   */
  public List<RadioEvent> readInput(ByteBuffer input, long nowMicros) throws ProtocolException {
    List<RadioEvent> events = new ArrayList<>(2);
    List<byte[]> frames = new ArrayList<>(2);
    while (input.hasRemaining()) {
      if (frameLength == NO_FRAME) {
        readHeaderByte(input.get(), nowMicros, events);
      } else {
        readFrameBytes(input, frames);
      }
    }
    if (frameOffset > 0
        && frameNeedsAcknowledgement
        && nowMicros >= nextPartialAcknowledgementMicros) {
      nextPartialAcknowledgementMicros = nowMicros + PARTIAL_ACKNOWLEDGEMENT_INTERVAL_MICROS;
      acknowledgementDue = true;
    }
    if (!frames.isEmpty()) {
      events.add(new RadioEvent.FramesReceived(linkId, frames));
    } else if (events.isEmpty() && nowMicros >= nextProgressMicros) {
      events.add(new RadioEvent.LinkProgressed(linkId));
    }
    if (!events.isEmpty()) {
      nextProgressMicros = nowMicros + RadioEvent.LinkProgressed.INTERVAL_MICROS;
    }
    return events;
  }

  private void readHeaderByte(byte next, long nowMicros, List<RadioEvent> events)
      throws ProtocolException {
    header |= (long) (next & Byte.MAX_VALUE) << headerBits;
    headerBits += VARINT_BITS;
    if (next < 0) {
      if (headerBits == MAX_HEADER_BITS) {
        throw new ProtocolException("a record's header exceeds " + MAX_HEADER_BITS + " bits");
      }
      return;
    }
    if ((header & FRAME_BIT) == 0) {
      readAcknowledgement(header >>> 1, nowMicros, events);
    } else {
      startFrame(header >>> LENGTH_SHIFT, (header & ACKNOWLEDGE_BIT) != 0);
      inputUrgent = (header & URGENT_BIT) != 0;
      nextPartialAcknowledgementMicros = nowMicros + PARTIAL_ACKNOWLEDGEMENT_INTERVAL_MICROS;
    }
    header = 0;
    headerBits = 0;
  }

  private void readAcknowledgement(long byteCount, long nowMicros, List<RadioEvent> events)
      throws ProtocolException {
    if (byteCount == 0 || byteCount > sentBytes - acknowledgedBytes) {
      throw new ProtocolException(
          byteCount + " bytes were acknowledged, of " + (sentBytes - acknowledgedBytes));
    }
    acknowledgedBytes += byteCount;
    for (int count = window.acknowledgeBytes(acknowledgedBytes, nowMicros); count > 0; count--) {
      events.add(new RadioEvent.SendCompleted(linkId));
    }
  }

  private void startFrame(long length, boolean needsAcknowledgement) throws ProtocolException {
    if (length == 0 || length > Frame.MAX_UNICAST_BYTES) {
      throw new ProtocolException(
          "a frame must have 1 to " + Frame.MAX_UNICAST_BYTES + " bytes, got " + length);
    }
    frameLength = (int) length;
    frameNeedsAcknowledgement = needsAcknowledgement;
  }

  private void readFrameBytes(ByteBuffer input, List<byte[]> frames) {
    int byteCount = Math.min(input.remaining(), frameLength - frameOffset);
    if (frame.length < frameOffset + byteCount) {
      frame = Arrays.copyOf(frame, Math.min(frameLength, 2 * frameOffset + byteCount));
    }
    input.get(frame, frameOffset, byteCount);
    frameOffset += byteCount;
    unacknowledgedInputBytes += byteCount;
    if (frameOffset == frameLength) {
      frames.add(frame);
      acknowledgementDue |= frameNeedsAcknowledgement;
      frame = NO_BYTES;
      frameOffset = 0;
      frameLength = NO_FRAME;
    }
  }

  private void queueAcknowledgement() {
    if (acknowledgementDue) {
      output.writeVarint(unacknowledgedInputBytes << 1);
      unacknowledgedInputBytes = 0;
      acknowledgementDue = false;
    }
  }
}
