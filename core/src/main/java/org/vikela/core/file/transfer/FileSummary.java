package org.vikela.core.file.transfer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.vikela.core.cache.Demand;
import org.vikela.core.file.catalog.TitleIndex;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What each end of a session states in a round. All sets are of local slots.
 *
 * @param held the titles that the sender serves
 * @param custody the titles of which it is a custodian
 * @param lackingEvidence the titles for which it asks for evidence of other custodians
 * @param inVillage the titles of which its village keeps a copy: by fresh news if the receiver is
 *     of that village, and by any valid news otherwise
 * @param villageCopies those that the sender keeps itself, if the receiver is of its village
 * @param confined the titles of the sender's village that have no known copy outside it
 * @param demands open requests, of which only the first for each title is sent
 */
record FileSummary(
    BitSet held,
    BitSet custody,
    BitSet lackingEvidence,
    BitSet inVillage,
    BitSet villageCopies,
    BitSet confined,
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
            index.readSlots(reader),
            index.readSlots(reader),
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
    return new FileSummary(
        held, custody, lackingEvidence, differences, villageCopies, confined, news);
  }

  ByteWriter write(ByteWriter writer, TitleIndex index) {
    for (BitSet slots :
        List.of(held, custody, lackingEvidence, inVillage, villageCopies, confined)) {
      index.writeSlots(writer, slots);
    }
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
