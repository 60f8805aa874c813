package org.vikela.core.file.transfer;

import java.util.BitSet;
import java.util.List;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.catalog.TitleIndex;
import org.vikela.core.file.content.BitSets;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * A request for some blocks of one title. The holder answers fetches in order, each with its
 * manifest if asked, the chunks or blocks that it has, and {@code DONE}.
 *
 * @param use the energy class that the holder charges
 * @param singleBlocks whether to send even whole chunks block by block, for a slow link
 */
record Fetch(
    Title title, EnergyUse use, boolean withManifest, boolean singleBlocks, BitSet blocks) {
  /** The limit on the unanswered fetches of one session. */
  static final int MAX_OUTSTANDING = 32;

  /** The classes that a peer may name; it cannot spend the reserve for notes. */
  private static final List<EnergyUse> USES =
      List.of(EnergyUse.REQUESTED_FILES, EnergyUse.CUSTODY, EnergyUse.PREFETCH);

  private static final int MANIFEST_FLAG = 1;
  private static final int SINGLE_BLOCKS_FLAG = 2;
  private static final int FLAG_BITS = 2;

  static Fetch read(ByteReader reader, TitleIndex index, Catalog catalog) {
    int slot = index.readSlot(reader);
    if (slot == TitleIndex.ABSENT) {
      throw new MalformedDataException("the peer fetches a title that was not offered");
    }
    Title title = catalog.getTitle(slot);
    int flags = reader.readBounded((USES.size() << FLAG_BITS) - 1);
    return new Fetch(
        title,
        USES.get(flags >> FLAG_BITS),
        (flags & MANIFEST_FLAG) != 0,
        (flags & SINGLE_BLOCKS_FLAG) != 0,
        BitSets.readRuns(reader, title.getLayout().getBlockCount()));
  }

  ByteWriter encode(TitleIndex index) {
    ByteWriter message = index.writeSlot(MessageType.FETCH.createMessage(), title.getSlot());
    message.writeByte(
        (USES.indexOf(use) << FLAG_BITS)
            | (withManifest ? MANIFEST_FLAG : 0)
            | (singleBlocks ? SINGLE_BLOCKS_FLAG : 0));
    BitSets.writeRuns(message, blocks);
    return message;
  }
}
