package org.vikela.core.crowd;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.vikela.core.session.SessionPolicy;

/**
 * The 48 bits of an advert that belong to the crowd policy. They stay packed in a {@code long},
 * because a device reads hundreds of them in each scan period.
 *
 * <p>Hints affect only when and on which channel a device dials, never a promise. Bits 0-2, the
 * least significant, are the state. Bit 3 is set if the device is in a crowd and is dialing or has
 * a BLE link. Two slots follow, at bits 4 and 26, each a 5-bit size class and a 17-bit tag.
 *
 * <pre>
 * state  the device                       slot 0            slot 1
 * 0      is idle                          a request         a request
 * 1      waits to send a requested title  a request         that title's tag, size class 0
 * 2      waits to send a deferred fetch   a request         a request
 * 3 + c  has reserved Wi-Fi channel c,    unsent bytes,     those bytes times its slowdown
 *        or is in a group on it           title's tag or 0  against an idle channel; tag 0
 * </pre>
 *
 * <p>A tag is the low bits of the first 8 bytes of a title's SHA-256, read big-endian; one that
 * matches the wrong title costs one session. A size class k from 1 to 30 means at most 2^((k - 1) /
 * 3) MiB, and 31 a larger or unknown size. In a request it is what the device lacks, and 0 means no
 * request. So {@code 0x4d} is a device with a BLE link and at most 2 MiB left to send on channel 2.
 */
final class CrowdHints {
  /** The requests that one advert lists. */
  static final int REQUEST_COUNT = 2;

  private static final int STATE_BITS = 3;
  private static final long LINKED_FLAG = 1 << STATE_BITS;
  private static final int HEADER_BITS = STATE_BITS + 1;
  private static final int TAG_BITS = 17;
  private static final int SIZE_BITS = 5;
  private static final int REQUEST_BITS = TAG_BITS + SIZE_BITS;

  private static final int FIRST_CHANNEL_STATE = 3;
  private static final long FIRST_CLASS_BYTES = 1 << 20;
  private static final double CLASSES_PER_DOUBLING = 3;
  private static final int UNBOUNDED_CLASS = (1 << SIZE_BITS) - 1;

  /** The largest size of each size class. */
  private static final long[] CLASS_BYTES =
      IntStream.rangeClosed(0, UNBOUNDED_CLASS).mapToLong(CrowdHints::computeClassBytes).toArray();

  /** What a device that uses no channel is waiting to send. */
  enum Contention {
    NONE(0),
    /** A file that a neighbor's advert requests. */
    REQUESTED(1),
    /** A file that a neighbor fetched in a session, and that was not admitted. */
    DEFERRED(2);

    private final int state;

    Contention(int state) {
      this.state = state;
    }
  }

  private CrowdHints() {}

  /**
   * Returns the hints of a device that has {@code backlogBytes} to send on {@code channel}.
   *
   * @param delayBytes what an idle channel would carry until the backlog is sent at the present
   *     rate
   * @param tag the title for which it reserved the channel, or 0
   */
  static long encodeTransfer(int channel, long backlogBytes, long delayBytes, int tag) {
    long maxBytes = CLASS_BYTES[UNBOUNDED_CLASS - 1];
    long hints =
        addRequest(FIRST_CHANNEL_STATE + channel, 0, tag, Math.min(backlogBytes, maxBytes));
    return addRequest(hints, 1, 0, Math.min(delayBytes, maxBytes));
  }

  /** Returns the hints of a device that uses no channel, with no request yet. */
  static long encodeIdle(Contention contention) {
    return contention.state;
  }

  /**
   * Returns the hints of a device that waits to send a requested title, in the last request's bits.
   */
  static long encodeOffer(int tag) {
    return addRequest(Contention.REQUESTED.state, REQUEST_COUNT - 1, tag, 0);
  }

  static int getOfferedTag(long hints) {
    return getTag(hints, REQUEST_COUNT - 1);
  }

  /** Returns idle {@code hints} with a request at {@code index}. */
  static long addRequest(long hints, int index, long titleKey, long missingBytes) {
    long request = findSizeClass(missingBytes) | ((long) computeTag(titleKey) << SIZE_BITS);
    return hints | (request << (HEADER_BITS + index * REQUEST_BITS));
  }

  /** Returns {@code hints} with whether the sender is using the base bearer. */
  static long addLinked(long hints, boolean linked) {
    return linked ? hints | LINKED_FLAG : hints;
  }

  static boolean isLinked(long hints) {
    return (hints & LINKED_FLAG) != 0;
  }

  static int computeTag(long titleKey) {
    return extractBits(titleKey, 0, TAG_BITS);
  }

  static boolean hasContention(long hints, Contention contention) {
    return extractBits(hints, 0, STATE_BITS) == contention.state;
  }

  /** Returns the sender's channel, or {@link SessionPolicy#NO_CHANNEL}. */
  static int getChannel(long hints) {
    int state = extractBits(hints, 0, STATE_BITS);
    return state < FIRST_CHANNEL_STATE ? SessionPolicy.NO_CHANNEL : state - FIRST_CHANNEL_STATE;
  }

  static boolean isSending(long hints) {
    return getChannel(hints) != SessionPolicy.NO_CHANNEL && getBacklogBytes(hints) > 0;
  }

  static long getDelayBytes(long hints) {
    return getMissingBytes(hints, 1);
  }

  /** Returns the backlog of a sender that has a channel, rounded up. */
  static long getBacklogBytes(long hints) {
    return getMissingBytes(hints, 0);
  }

  /**
   * Returns what an idle sender lacks of its request {@code index}, rounded up; 0 if it has none.
   */
  static long getMissingBytes(long hints, int index) {
    return CLASS_BYTES[extractBits(hints, HEADER_BITS + index * REQUEST_BITS, SIZE_BITS)];
  }

  static int getTag(long hints, int index) {
    return extractBits(hints, HEADER_BITS + index * REQUEST_BITS + SIZE_BITS, TAG_BITS);
  }

  private static int findSizeClass(long byteCount) {
    int index = Arrays.binarySearch(CLASS_BYTES, byteCount);
    return index < 0 ? -index - 1 : index;
  }

  private static long computeClassBytes(int sizeClass) {
    if (sizeClass == UNBOUNDED_CLASS) {
      return Long.MAX_VALUE;
    }
    return sizeClass == 0
        ? 0
        : (long) (FIRST_CLASS_BYTES * StrictMath.pow(2, (sizeClass - 1) / CLASSES_PER_DOUBLING));
  }

  private static int extractBits(long value, int offset, int bitCount) {
    return (int) (value >>> offset) & ((1 << bitCount) - 1);
  }
}
