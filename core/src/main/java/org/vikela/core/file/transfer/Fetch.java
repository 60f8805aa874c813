package org.vikela.core.file.transfer;

import java.util.BitSet;
import java.util.List;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.BitSets;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * A request for the missing part of one title. The holder answers fetches in order, each with its
 * manifest if asked, the pieces of the chunks that it has, and {@code DONE}.
 *
 * @param use the energy class that the holder charges
 * @param firstOffset the nominal offset at which the first of {@code chunks} resumes
 */
record Fetch(Title title, EnergyUse use, boolean withManifest, BitSet chunks, int firstOffset) {
  /** The limit on the unanswered fetches of one session. */
  static final int MAX_OUTSTANDING = 32;

  /**
   * The classes by code. A peer cannot spend the reserve for notes; an unknown code is the last.
   */
  private static final List<EnergyUse> USES =
      List.of(EnergyUse.REQUESTED_FILES, EnergyUse.CUSTODY, EnergyUse.PREFETCH);

  static Fetch read(ByteReader reader, Catalog catalog) {
    Title title = catalog.findTitle(reader.readLong());
    if (title == null) {
      throw new MalformedDataException("the peer fetches a title that was not offered");
    }
    EnergyUse use = USES.get(Math.min(reader.readByte(), USES.size() - 1));
    boolean withManifest = reader.readBoolean();
    BitSet chunks = BitSets.readRuns(reader, title.getLayout().getChunkCount());
    int maxOffset =
        chunks.isEmpty() ? 0 : title.getLayout().getChunkBytes(chunks.nextSetBit(0)) - 1;
    return new Fetch(title, use, withManifest, chunks, reader.readBounded(maxOffset));
  }

  ByteWriter encode() {
    ByteWriter record = RecordType.FETCH.createRecord().writeLong(title.getKey());
    BitSets.writeRuns(record.writeByte(USES.indexOf(use)).writeBoolean(withManifest), chunks);
    return record.writeVarint(firstOffset);
  }

  long countNominalBytes() {
    return title.getLayout().sumChunkBytes(chunks) - firstOffset;
  }
}
