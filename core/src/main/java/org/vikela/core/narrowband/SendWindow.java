package org.vikela.core.narrowband;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The sending half of selective repeat. Messages form one stream, each after a varint of its
 * length, which is cut into numbered segments only when they are sent. A length of 0 is padding.
 */
final class SendWindow {
  /** The limit on the distance between two unacknowledged segments. */
  static final int SIZE = 32;

  @SuppressWarnings("ArrayRecordComponent")
  record Segment(long number, byte[] bytes) {}

  private final int minSegmentBytes;
  private final int maxSegmentBytes;
  private final Deque<ByteReader> unsegmented = new ArrayDeque<>();
  private final List<Segment> unacknowledged = new ArrayList<>();
  private long unsegmentedBytes;
  private long nextNumber;

  SendWindow(int minSegmentBytes, int maxSegmentBytes) {
    this.minSegmentBytes = minSegmentBytes;
    this.maxSegmentBytes = maxSegmentBytes;
  }

  void addMessage(byte[] message) {
    byte[] encoded = new ByteWriter().writeBytes(message).toByteArray();
    unsegmented.add(new ByteReader(encoded));
    unsegmentedBytes += encoded.length;
  }

  boolean isEmpty() {
    return unsegmented.isEmpty() && unacknowledged.isEmpty();
  }

  /** Returns the size of all that the peer has not acknowledged. */
  long getBacklogBytes() {
    return unsegmentedBytes
        + unacknowledged.stream().mapToLong(segment -> segment.bytes().length).sum();
  }

  /** Returns how many segments {@link #listSegments} could return. */
  int countSendableSegments() {
    long newCount = (unsegmentedBytes + maxSegmentBytes - 1) / maxSegmentBytes;
    return unacknowledged.size() + (int) Math.min(newCount, countFreeNumbers());
  }

  /** Returns the first {@code maxCount} segments that the peer may lack, oldest first. */
  List<Segment> listSegments(int maxCount) {
    while (unacknowledged.size() < maxCount && unsegmentedBytes > 0 && countFreeNumbers() > 0) {
      unacknowledged.add(new Segment(nextNumber++, cutSegment()));
    }
    return new ArrayList<>(unacknowledged.subList(0, Math.min(maxCount, unacknowledged.size())));
  }

  /**
   * Drops the segments before the one whose number ends in {@code lowByte}, and those after it that
   * {@code bitmap} lists. Returns how many that were.
   */
  int acknowledgeSegments(int lowByte, long bitmap) {
    long firstMissing = nextNumber - ((nextNumber - lowByte) & 0xff);
    int previousCount = unacknowledged.size();
    unacknowledged.removeIf(
        segment -> {
          long offset = segment.number() - firstMissing - 1;
          return offset < -1 || (offset >= 0 && offset < SIZE && (bitmap >>> offset & 1) != 0);
        });
    return previousCount - unacknowledged.size();
  }

  private long countFreeNumbers() {
    return unacknowledged.isEmpty() ? SIZE : unacknowledged.get(0).number() + SIZE - nextNumber;
  }

  /** Only the end of the last message leaves a segment short, so zeros there are padding. */
  private byte[] cutSegment() {
    byte[] bytes = new byte[(int) Math.min(maxSegmentBytes, unsegmentedBytes)];
    for (int offset = 0; offset < bytes.length; ) {
      ByteReader message = unsegmented.element();
      int length = Math.min(bytes.length - offset, message.getRemainingBytes());
      message.readInto(bytes, offset, length);
      offset += length;
      if (!message.hasRemaining()) {
        unsegmented.remove();
      }
    }
    unsegmentedBytes -= bytes.length;
    return bytes.length < minSegmentBytes ? Arrays.copyOf(bytes, minSegmentBytes) : bytes;
  }
}
