package org.vikela.core.message.note;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * What a receipt says about the disks that have its note. It is not signed, so it decides warnings
 * and rerouting, and never a deletion.
 *
 * @param holder the disk that issued the receipt
 * @param colleague the other disk of a second receipt
 * @param coverage the encoded {@link Coverage} of {@code holder}, or no bytes
 */
public record Holding(Holder holder, @Nullable Holder colleague, byte[] coverage) {
  private static final byte[] NO_COVERAGE = {};
  private static final int HOLDERS_TAG = 1;
  private static final int DETAILS_TAG = 2;

  // The details start with these flags, below the length of the coverage.
  private static final int COLLEAGUE_FLAG = 1;
  private static final int MEMBERSHIP_FLAG = 2;
  private static final int LENGTH_SHIFT = 2;

  public Holding(Holder holder) {
    this(holder, null, NO_COVERAGE);
  }

  public Holding withColleague(@Nullable Holder named) {
    return new Holding(holder, named, coverage);
  }

  public boolean hasDetails() {
    return colleague != null || coverage.length > 0 || holder.joinedGeneration() > 0;
  }

  /** Writes all but the holder's disk. */
  public ByteWriter writeDetails(ByteWriter writer) {
    int flags =
        (colleague == null ? 0 : COLLEAGUE_FLAG)
            | (holder.joinedGeneration() == 0 ? 0 : MEMBERSHIP_FLAG);
    writer.writeVarint(coverage.length << LENGTH_SHIFT | flags).writeRaw(coverage);
    if (holder.joinedGeneration() > 0) {
      writer.writeVarint(holder.joinedGeneration());
    }
    return colleague == null ? writer : colleague.write(writer);
  }

  /** Returns this holding with the details that {@code reader} has. */
  public Holding readDetails(ByteReader reader) {
    int code = reader.readBounded(Coverage.MAX_ENCODED_BYTES << LENGTH_SHIFT);
    byte[] encoded = reader.readRaw(code >> LENGTH_SHIFT);
    // A malformed coverage must fail here, and not in a later session of the note's sender.
    Coverage.decodeAll(encoded);
    return new Holding(
        (code & MEMBERSHIP_FLAG) == 0 ? holder : holder.readMembership(reader),
        (code & COLLEAGUE_FLAG) == 0 ? null : Holder.read(reader),
        encoded);
  }

  /**
   * Ends {@code record} with the holdings of its {@code items}, as two tagged fields of item
   * indexes and values, which an earlier release skips if it does not know them. An empty field is
   * omitted.
   */
  public static <T> ByteWriter writeTrailer(
      ByteWriter record, List<T> items, Function<T, @Nullable Holding> getter) {
    ByteWriter holders = new ByteWriter(0);
    ByteWriter details = new ByteWriter(0);
    for (int index = 0; index < items.size(); index++) {
      Holding holding = getter.apply(items.get(index));
      if (holding != null) {
        holding.holder.writeDisk(holders.writeVarint(index));
      }
      if (holding != null && holding.hasDetails()) {
        holding.writeDetails(details.writeVarint(index));
      }
    }
    if (holders.size() > 0) {
      new FieldWriter(record).writeBytes(HOLDERS_TAG, holders.toByteArray());
    }
    if (details.size() > 0) {
      new FieldWriter(record).writeBytes(DETAILS_TAG, details.toByteArray());
    }
    return record;
  }

  /** Reads the rest of {@code record}, and replaces each of its {@code items} with a holding. */
  public static <T> void readTrailer(
      ByteReader record, List<T> items, BiFunction<T, Holding, T> setter) {
    FieldReader fields = new FieldReader(record);
    if (!fields.hasField(HOLDERS_TAG)) {
      return;
    }
    Map<Integer, Holding> holdings = new TreeMap<>();
    for (ByteReader section = fields.getSection(HOLDERS_TAG); section.hasRemaining(); ) {
      holdings.put(section.readBounded(items.size() - 1), new Holding(Holder.readDisk(section)));
    }
    if (fields.hasField(DETAILS_TAG)) {
      for (ByteReader section = fields.getSection(DETAILS_TAG); section.hasRemaining(); ) {
        int index = section.readBounded(items.size() - 1);
        Holding holding = holdings.get(index);
        if (holding == null) {
          throw new MalformedDataException("item " + index + " has details but no holder");
        }
        holdings.put(index, holding.readDetails(section));
      }
    }
    holdings.forEach((index, holding) -> items.set(index, setter.apply(items.get(index), holding)));
  }
}
