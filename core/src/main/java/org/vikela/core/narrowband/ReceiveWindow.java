package org.vikela.core.narrowband;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The receiving half of selective repeat: turns the segments of a {@link SendWindow} into messages.
 */
final class ReceiveWindow {
  /** The largest note with its header needs one bit less. */
  private static final int MAX_LENGTH_BITS = 18;

  private static final int VARINT_BITS = 7;
  private static final int CONTINUATION_FLAG = 1 << VARINT_BITS;

  /** Some bytes of the stream, and the age clock's value when the first of them arrived. */
  @SuppressWarnings("ArrayRecordComponent")
  record Arrival(byte[] bytes, long ageMicros) {}

  private final NavigableMap<Long, Arrival> laterSegments = new TreeMap<>();
  private long firstMissing;
  private ByteWriter message = new ByteWriter();
  private long messageAgeMicros;
  private int messageLength;

  /** The bits of {@link #messageLength} that have been read, or -1 once it is complete. */
  private int lengthBits;

  /** Returns the low byte of the number of the first missing segment. */
  int getFirstMissingByte() {
    return (int) (firstMissing & 0xff);
  }

  /** Returns a bit for each later segment that has arrived. */
  long getBitmap() {
    long bitmap = 0;
    for (long number : laterSegments.keySet()) {
      bitmap |= 1L << (number - firstMissing - 1);
    }
    return bitmap;
  }

  /**
   * Adds the segment whose number ends in {@code lowByte}, unless it is a repeat, and returns the
   * messages that it completes.
   *
   * @throws MalformedDataException if a message is too long
   */
  List<Arrival> addSegment(int lowByte, Arrival segment) {
    long offset = (lowByte - firstMissing) & 0xff;
    if (offset < SendWindow.SIZE) {
      laterSegments.putIfAbsent(firstMissing + offset, segment);
    }
    List<Arrival> messages = new ArrayList<>();
    for (Arrival next; (next = laterSegments.remove(firstMissing)) != null; firstMissing++) {
      readSegment(next, messages);
    }
    return messages;
  }

  private void readSegment(Arrival segment, List<Arrival> messages) {
    for (ByteReader reader = new ByteReader(segment.bytes()); reader.hasRemaining(); ) {
      if (lengthBits >= 0) {
        messageAgeMicros = segment.ageMicros();
        readLengthByte(reader.readByte());
      } else {
        int length = Math.min(messageLength - message.size(), reader.getRemainingBytes());
        message.writeRemaining(reader.readSlice(length));
      }
      if (lengthBits < 0 && message.size() == messageLength) {
        if (messageLength > 0) {
          messages.add(new Arrival(message.toByteArray(), messageAgeMicros));
          message = new ByteWriter();
        }
        messageLength = 0;
        lengthBits = 0;
      }
    }
  }

  private void readLengthByte(int value) {
    messageLength |= (value & ~CONTINUATION_FLAG) << lengthBits;
    lengthBits = (value & CONTINUATION_FLAG) == 0 ? -1 : lengthBits + VARINT_BITS;
    if (lengthBits > MAX_LENGTH_BITS || messageLength >= 1 << MAX_LENGTH_BITS) {
      throw new MalformedDataException(
          "a message on a narrowband link has " + (1 << MAX_LENGTH_BITS) + " bytes or more");
    }
  }
}
