package org.vikela.core.crowd.transfer;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/** The XOR of the blocks of a segment that {@code mask} selects; short blocks end in zeros. */
record Symbol(BitSet mask, byte[] data) {
  static Symbol createSource(int position, byte[] data) {
    BitSet mask = new BitSet();
    mask.set(position);
    return new Symbol(mask, data);
  }

  /** Returns the XOR of a random half of {@code sources}. */
  static Symbol createParity(List<Symbol> sources, SplittableRandom random) {
    Symbol parity = new Symbol(new BitSet(), new byte[0]);
    for (Symbol source : sources) {
      if (random.nextBoolean()) {
        parity = parity.addSymbol(source);
      }
    }
    return parity;
  }

  /** Returns the XOR with {@code other}. It reuses the arrays of this symbol, which it replaces. */
  Symbol addSymbol(Symbol other) {
    byte[] addend = other.data;
    byte[] sum = data.length < addend.length ? Arrays.copyOf(data, addend.length) : data;
    for (int index = 0; index < addend.length; index++) {
      sum[index] ^= addend[index];
    }
    mask.xor(other.mask);
    return new Symbol(mask, sum);
  }
}
