package org.vikela.core.session;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.vikela.core.platform.Frame;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Packs one step's messages into encrypted frames, small enough that a cut loses little.
 *
 * <p>A frame starts with a varint: twice the number of records received, plus 1 if the sender is
 * idle. Each record is a channel code and length-prefixed content. The link closes when both ends
 * are idle.
 */
final class FramePacker {
  private static final int FRAMES_PER_BATCH = 2;
  private static final int MAX_SHARED_FRAME_BYTES = 64 << 10;
  private static final int VARINT_BITS = 7;
  private static final byte[] TAG_PLACEHOLDER = new byte[FrameCipher.TAG_BYTES];

  /** A record whose content is {@code header} followed by {@code body}. */
  record Message(
      Channel channel, ByteWriter header, ByteReader body, int payloadBytes, int paddingBytes) {
    private static final byte[] NO_BYTES = {};

    Message(Channel channel, ByteWriter content, int payloadBytes, int paddingBytes) {
      this(channel, content, new ByteReader(NO_BYTES), payloadBytes, paddingBytes);
    }

    int getContentBytes() {
      return header.size() + body.getRemainingBytes();
    }

    int getAirBytes() {
      return getContentBytes() + paddingBytes;
    }
  }

  private final Link link;
  private final FrameCipher cipher;
  private final List<Message> messages = new ArrayList<>();

  /** The indexes of the {@link #messages} that must start a frame. */
  private final BitSet frameStarts = new BitSet();

  private long queuedBytes;

  FramePacker(Link link, FrameCipher cipher) {
    this.link = link;
    this.cipher = cipher;
  }

  void add(Message message) {
    messages.add(message);
    queuedBytes += message.getAirBytes();
  }

  void endFrame() {
    frameStarts.set(messages.size());
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  /**
   * Queues at least one frame. Each starts with {@code receivedCount} and an idle bit, which only
   * the last one may set.
   */
  void flush(long receivedCount, boolean idle, int batchBytes) {
    int frameBytes = Math.min(MAX_SHARED_FRAME_BYTES, batchBytes / FRAMES_PER_BATCH);
    int start = 0;
    do {
      int end = start;
      for (int airBytes = 0; end < messages.size(); end++) {
        airBytes += messages.get(end).getAirBytes();
        if ((airBytes > frameBytes || frameStarts.get(end)) && end > start) {
          break;
        }
      }
      enqueueFrame(
          (receivedCount << 1) | (idle && end == messages.size() ? 1 : 0),
          messages.subList(start, end));
      start = end;
    } while (start < messages.size());
    messages.clear();
    frameStarts.clear();
    queuedBytes = 0;
  }

  private void enqueueFrame(long status, List<Message> batch) {
    // An exact capacity makes the writer's buffer the frame, with no copy.
    int capacity = countVarintBytes(status) + FrameCipher.TAG_BYTES;
    int payloadBytes = 0;
    int paddingBytes = 0;
    for (Message message : batch) {
      capacity += countVarintBytes(message.channel().getCode());
      capacity += countVarintBytes(message.getContentBytes()) + message.getContentBytes();
      payloadBytes += message.payloadBytes();
      paddingBytes += message.paddingBytes();
    }
    ByteWriter plaintext = new ByteWriter(capacity).writeVarint(status);
    for (Message message : batch) {
      plaintext
          .writeVarint(message.channel().getCode())
          .writeVarint(message.getContentBytes())
          .writeContent(message.header())
          .writeRemaining(message.body());
    }
    byte[] frame = cipher.encryptInPlace(plaintext.writeRaw(TAG_PLACEHOLDER).toByteArray());
    link.enqueue(new Frame(frame, paddingBytes, payloadBytes));
  }

  private static int countVarintBytes(long value) {
    return (Long.SIZE - Long.numberOfLeadingZeros(value | 1) + VARINT_BITS - 1) / VARINT_BITS;
  }
}
