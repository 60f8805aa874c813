package org.vikela.core.file.transfer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.vikela.core.cache.Demand;
import org.vikela.core.cache.HomeRegion;
import org.vikela.core.file.catalog.TitleIndex;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What each end of a session states once. All sets are of local slots.
 *
 * @param held the titles that the sender serves
 * @param inVillage the titles with a custodian in the sender's village: by fresh evidence if the
 *     receiver is of that village, and by any valid evidence otherwise
 * @param custody the titles whose custody the sender has and would hand over within its village
 * @param confined the titles of the sender's village that have no known custodian outside it
 * @param demands open requests, of which only the first for each title is sent
 */
record FileSummary(
    BitSet held,
    BitSet inVillage,
    BitSet custody,
    BitSet confined,
    HomeRegion.News region,
    List<Demand> demands) {
  /** News of a request that the peer has listed is sent back only if it is this much newer. */
  private static final int MIN_NEWER_HOURS = 4;

  static FileSummary read(ByteReader reader, TitleIndex index) {
    FileSummary summary =
        new FileSummary(
            index.readSlots(reader),
            index.readSlots(reader),
            index.readSlots(reader),
            index.readSlots(reader),
            new HomeRegion.News(reader.readBounded(Integer.MAX_VALUE), reader.readByte()),
            new ArrayList<>());
    for (int slot : index.readOrderedSlots(reader)) {
      int bits = (int) reader.readFixed(Short.BYTES);
      if (slot != TitleIndex.ABSENT) {
        summary.demands.add(Demand.unpackFields(slot, bits));
      }
    }
    return summary;
  }

  /**
   * Returns this summary as the answer to {@code opening}, from the same village: {@code inVillage}
   * lists those of the opening's titles that it lacks, and relayed requests that the peer knows of
   * are left out.
   */
  FileSummary subtractOpening(FileSummary opening) {
    BitSet differences = (BitSet) opening.inVillage.clone();
    differences.andNot(inVillage);
    List<Demand> news = new ArrayList<>(demands);
    for (Demand known : opening.demands) {
      news.removeIf(
          demand ->
              demand.slot() == known.slot()
                  && demand.ageHours() > 0
                  && demand.ageHours() + MIN_NEWER_HOURS > known.ageHours());
    }
    return new FileSummary(held, differences, custody, confined, region, news);
  }

  ByteWriter write(ByteWriter writer, TitleIndex index) {
    for (BitSet slots : List.of(held, inVillage, custody, confined)) {
      index.writeSlots(writer, slots);
    }
    writer.writeVarint(region.label()).writeByte(region.ageHours());
    BitSet demandedSlots = new BitSet();
    Map<Integer, Demand> demandsBySlot = new HashMap<>();
    for (Demand demand : demands) {
      demandedSlots.set(demand.slot());
      demandsBySlot.putIfAbsent(demand.slot(), demand);
    }
    for (int slot : index.writeOrderedSlots(writer, demandedSlots)) {
      writer.writeFixed(Objects.requireNonNull(demandsBySlot.get(slot)).packFields(), Short.BYTES);
    }
    return writer;
  }
}
