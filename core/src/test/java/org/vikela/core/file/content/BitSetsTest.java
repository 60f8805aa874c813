package org.vikela.core.file.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

class BitSetsTest {
  private static final int LIMIT = 600;

  @Test
  void bothEncodingsRoundTripAtEveryDensity() {
    SplittableRandom random = new SplittableRandom(1);
    for (int drawCount = 0; drawCount < 5_000; drawCount += 1 + drawCount / 8) {
      BitSet expected = new BitSet();
      random.ints(drawCount, 0, LIMIT).forEach(expected::set);
      ByteWriter writer = new ByteWriter();
      BitSets.writeSet(writer, expected);
      assertThat(writer.size()).isLessThanOrEqualTo(LIMIT / Byte.SIZE + 3);
      BitSets.writeRuns(writer, expected);

      ByteReader reader = new ByteReader(writer.toByteArray());

      assertThat(BitSets.readSet(reader, LIMIT)).isEqualTo(expected);
      assertThat(BitSets.readRuns(reader, LIMIT)).isEqualTo(expected);
      assertThat(reader.hasRemaining()).isFalse();
    }
  }

  @Test
  void sparseSetTakesUnderSixBitsForEachMember() {
    BitSet set = new BitSet();
    new SplittableRandom(1).ints(0, LIMIT).distinct().limit(50).forEach(set::set);
    ByteWriter writer = new ByteWriter();

    BitSets.writeSet(writer, set);

    assertThat(writer.size()).isLessThan(50 * 6 / Byte.SIZE);
  }

  @Test
  void rejectsMembersAtTheLimit() {
    assertThatThrownBy(() -> BitSets.readSet(new ByteReader(new byte[] {8, 0x10}), 4))
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> BitSets.readSet(new ByteReader(new byte[] {10, 0b100111}), 4))
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> BitSets.readRuns(new ByteReader(new byte[] {2, 3, 0}), 4))
        .isInstanceOf(MalformedDataException.class);
  }
}
