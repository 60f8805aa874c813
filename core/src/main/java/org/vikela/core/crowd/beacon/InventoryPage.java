package org.vikela.core.crowd.beacon;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.vikela.core.file.model.Availability;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What a device has or lacks of the titles in one range of keys, as a 4-bit code for each: {@link
 * #NO_INTEREST}, a weight with which it claims the title for its village, or an {@link
 * Availability}.
 *
 * @param digest 16 bits of a hash of the range's keys; the codes mean nothing to a reader whose own
 *     digest differs
 */
public record InventoryPage(int index, int digest, byte[] codes) {
  public static final int NO_INTEREST = 0;
  public static final int MAX_PAGE_COUNT = 1 << 10;

  private static final int[] WEIGHTS = {0, 1, 2, 3, 4, 6, 8, 11, 15, 20, 25, Interest.MAX_WEIGHT};

  /** The codes that are weights, as a set with one bit for each code. */
  public static final int CLAIM_CODES = (1 << WEIGHTS.length) - 2;

  /** The codes of a device with a whole copy, likewise. */
  public static final int HOLDER_CODES = -1 << encodeAvailability(Availability.HELD);

  private static final int CODE_BITS = 4;
  private static final int CODE_MASK = (1 << CODE_BITS) - 1;

  /** Creates a page of {@code titleCount} titles, whose offsets {@code codeByOffset} maps. */
  public static InventoryPage createPage(
      int index, int digest, int titleCount, IntUnaryOperator codeByOffset) {
    byte[] codes = new byte[(titleCount + 1) / 2];
    for (int offset = 0; offset < titleCount; offset++) {
      codes[offset / 2] |= (byte) (codeByOffset.applyAsInt(offset) << (offset % 2 * CODE_BITS));
    }
    return new InventoryPage(index, digest, codes);
  }

  public static InventoryPage read(ByteReader reader) {
    return new InventoryPage(
        reader.readBounded(MAX_PAGE_COUNT - 1),
        (int) reader.readFixed(Short.BYTES),
        reader.readBytes());
  }

  public static int encodeAvailability(Availability availability) {
    return WEIGHTS.length + availability.ordinal();
  }

  /** Returns the code of the greatest weight that is at most {@code weight}. */
  public static int encodeWeight(int weight) {
    int result = Arrays.binarySearch(WEIGHTS, weight);
    return result >= 0 ? result : -result - 2;
  }

  /** Returns the greatest weight in {@code codeSet}, which has one bit for each code, or else 0. */
  public static int decodeMaxWeight(int codeSet) {
    return WEIGHTS[Integer.SIZE - 1 - Integer.numberOfLeadingZeros((codeSet & CLAIM_CODES) | 1)];
  }

  /** Returns {@link #NO_INTEREST} for an {@code offset} past the end. */
  public int getCode(int offset) {
    return offset / 2 < codes.length
        ? (codes[offset / 2] >> (offset % 2 * CODE_BITS)) & CODE_MASK
        : NO_INTEREST;
  }

  ByteWriter write(ByteWriter writer) {
    return writer.writeVarint(index).writeFixed(digest, Short.BYTES).writeBytes(codes);
  }
}
