package org.vikela.core.crowd.transfer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recovers the lost blocks of one segment by Gaussian elimination over GF(2). Any parity frame
 * repairs a different block at each receiver, so receivers never have to report their losses.
 */
final class ParityDecoder {
  /** The symbol at index i has i as the lowest bit of its mask. */
  private final List<@Nullable Symbol> pivots;

  private int rank;

  ParityDecoder(int blockCount) {
    pivots = new ArrayList<>(Collections.nCopies(blockCount, null));
  }

  /** Takes ownership of {@code symbol}. It costs nothing once every block can be recovered. */
  void addSymbol(Symbol symbol) {
    if (rank == pivots.size() || symbol.mask().length() > pivots.size()) {
      return;
    }
    Symbol reduced = symbol;
    while (!reduced.mask().isEmpty()) {
      int position = reduced.mask().nextSetBit(0);
      Symbol pivot = pivots.get(position);
      if (pivot == null) {
        pivots.set(position, reduced);
        rank++;
        return;
      }
      reduced = reduced.addSymbol(pivot);
    }
  }

  /** Returns the blocks that were received or can be recovered, in order. */
  List<byte[]> decodeBlocks() {
    List<byte[]> blocks = new ArrayList<>();
    for (int position = pivots.size() - 1; position >= 0; position--) {
      Symbol symbol = pivots.get(position);
      if (symbol != null) {
        symbol = substituteLaterPivots(symbol, position);
        pivots.set(position, symbol);
        if (symbol.mask().cardinality() == 1) {
          blocks.add(symbol.data());
        }
      }
    }
    Collections.reverse(blocks);
    return blocks;
  }

  private Symbol substituteLaterPivots(Symbol symbol, int position) {
    Symbol reduced = symbol;
    BitSet mask = symbol.mask();
    for (int bit = mask.nextSetBit(position + 1); bit >= 0; bit = mask.nextSetBit(bit + 1)) {
      Symbol pivot = pivots.get(bit);
      if (pivot != null) {
        reduced = reduced.addSymbol(pivot);
      }
    }
    return reduced;
  }
}
