package org.vikela.core.narrowband;

import org.jspecify.annotations.Nullable;

/**
 * The kinds of frame. A frame's first byte has the kind in its high 3 bits, and a count of frames
 * in the other 5, from which every station that hears it knows how long the channel stays busy. It
 * ends with the tags of {@link FrameAuthenticator}.
 *
 * <p>The frames of a link continue with the low 2 bytes of a counter, and the low byte of the
 * number of the first segment that their sender lacks. All but {@link #DATA} then have a varint
 * bitmap of the later segments that it has.
 */
enum FrameType {
  /** The sender's station id (4) and a varint that counts its beacons. */
  BEACON(0),

  /** The sender's station id (4), the receiver's (4), and a varint generation of their new link. */
  INVITE(1),

  /** A segment's number (1) and its bytes. The count is of the frames that follow in its burst. */
  DATA(2),

  /** Asks for the channel, for a burst of the count. It ends with the {@link QueueClock}. */
  REQUEST(3),

  /** Polls the peer for a burst of at most the count, and silences the stations that it hides. */
  GRANT(4),

  /** Ends an exchange, and frees the channel. */
  ACK(5);

  static final int MAX_COUNT = 31;

  private static final int COUNT_BITS = 5;
  private static final FrameType[] VALUES = values();

  private final int code;

  FrameType(int code) {
    this.code = code;
  }

  /** Returns null for a kind of a later version. */
  static @Nullable FrameType findType(int firstByte) {
    for (FrameType type : VALUES) {
      if (type.code == firstByte >> COUNT_BITS) {
        return type;
      }
    }
    return null;
  }

  static int getCount(int firstByte) {
    return firstByte & MAX_COUNT;
  }

  int encodeFirstByte(int count) {
    return (code << COUNT_BITS) | count;
  }
}
