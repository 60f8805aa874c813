package org.vikela.core.file.transfer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.vikela.core.cache.Demand;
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
 */
record FileSummary(
    BitSet held, BitSet inVillage, BitSet custody, BitSet confined, List<Demand> demands) {
  private static final int MAX_DEMANDS = 128;

  /** News of a request that the peer has listed is sent back only if it is this much newer. */
  private static final int MIN_NEWER_HOURS = 4;

  static FileSummary read(ByteReader reader, TitleIndex index) {
    FileSummary summary =
        new FileSummary(
            index.readSlots(reader),
            index.readSlots(reader),
            index.readSlots(reader),
            index.readSlots(reader),
            new ArrayList<>());
    for (int count = 0; count < MAX_DEMANDS && reader.hasRemaining(); count++) {
      int slot = index.readSlot(reader);
      int packed = reader.readByte();
      int ageHours = reader.readByte();
      if (slot != TitleIndex.ABSENT) {
        summary.demands.add(
            new Demand(slot, packed % Demand.TAG_COUNT, packed / Demand.TAG_COUNT, ageHours));
      }
    }
    return summary;
  }

  /**
   * Returns this summary as the answer to {@code opening}, from the same village: {@code inVillage}
   * lists only the differences, and relayed requests that the peer knows of are left out.
   */
  FileSummary subtractOpening(FileSummary opening) {
    BitSet differences = (BitSet) inVillage.clone();
    differences.xor(opening.inVillage);
    List<Demand> news = new ArrayList<>(demands);
    for (Demand known : opening.demands) {
      news.removeIf(
          demand ->
              demand.slot() == known.slot()
                  && demand.ageHours() > 0
                  && demand.ageHours() + MIN_NEWER_HOURS > known.ageHours());
    }
    return new FileSummary(held, differences, custody, confined, news);
  }

  ByteWriter write(ByteWriter writer, TitleIndex index) {
    for (BitSet slots : List.of(held, inVillage, custody, confined)) {
      index.writeSlots(writer, slots);
    }
    for (Demand demand : demands) {
      if (index.containsSlot(demand.slot())) {
        index.writeSlot(writer, demand.slot());
        writer
            .writeByte(demand.urgency() * Demand.TAG_COUNT + demand.requesterTag())
            .writeByte(demand.ageHours());
      }
    }
    return writer;
  }
}
