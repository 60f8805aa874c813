package org.vikela.core.crowd.beacon;

import java.util.function.IntUnaryOperator;
import org.vikela.core.cache.ImportValue;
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

  /** The weight of each claim code: first those of forecast requests, then those of open ones. */
  private static final double[] WEIGHTS = {0, 1, 1.7, 2.6, 4.2, 7, 13, 1, 8, 15, 22, 25, 28};

  private static final int FIRST_OPEN_CODE = 7;

  /** A request that is less likely than this to be met does not replace the forecast. */
  private static final double MIN_OPEN_REQUESTS = 0.15;

  private static final int FORECAST_CODES = (1 << FIRST_OPEN_CODE) - 2;

  /** The codes that are weights, as a set with one bit for each code. */
  public static final int CLAIM_CODES = (1 << WEIGHTS.length) - 2;

  /** The codes of every {@link Availability}, likewise. */
  public static final int AVAILABILITY_CODES = -1 << WEIGHTS.length;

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

  /**
   * Returns the claim code nearest to the open requests of {@code value}, or else to its forecast.
   * A value with neither gets the least weight that does not count towards a region.
   */
  public static int encodeValue(ImportValue value) {
    boolean open = value.forecastRequests() == 0 || value.openRequests() > MIN_OPEN_REQUESTS;
    double weight = Interest.MAX_WEIGHT * (open ? value.openRequests() : value.forecastRequests());
    int code = open ? FIRST_OPEN_CODE : 1;
    int lastCode = (open ? WEIGHTS.length : FIRST_OPEN_CODE) - 1;
    while (code < lastCode && 2 * weight > WEIGHTS[code] + WEIGHTS[code + 1]) {
      code++;
    }
    return code;
  }

  /** Returns the greatest forecast in {@code codeSet}, which has one bit for each code, or 0. */
  public static double decodeForecastWeight(int codeSet) {
    return decodeMaxWeight(codeSet & FORECAST_CODES);
  }

  /** Returns the greatest weight of open requests in {@code codeSet}, or 0. */
  public static double decodeOpenWeight(int codeSet) {
    return decodeMaxWeight(codeSet & CLAIM_CODES & ~FORECAST_CODES);
  }

  private static double decodeMaxWeight(int claimCodeSet) {
    return WEIGHTS[Integer.SIZE - 1 - Integer.numberOfLeadingZeros(claimCodeSet | 1)];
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
