package org.vikela.core.crowd.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.platform.RadioProfile;

class ParityDecoderTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void theParityOfASegmentRepairsTenPercentLossAtNearlyEveryReceiver() {
    List<Symbol> sources = createSources(Segments.MAX_BLOCKS);
    List<Symbol> burst = new ArrayList<>(sources);
    Segments segments = new Segments(new FileLayout(200_000_000, 1), RadioProfile.DEFAULT);
    for (int count = segments.countParityFrames(sources.size()); count > 0; count--) {
      burst.add(Symbol.createParity(sources, random));
    }

    int completeCount = 0;
    for (int receiver = 0; receiver < 1_000; receiver++) {
      List<byte[]> blocks = decodeWithLoss(burst, sources.size(), 0.1);
      completeCount +=
          Arrays.deepEquals(blocks.toArray(), sources.stream().map(Symbol::data).toArray()) ? 1 : 0;
    }

    assertThat(completeCount).isGreaterThanOrEqualTo(985);
    assertThat(burst.size()).isLessThan(sources.size() * 5 / 4);
  }

  @Test
  void anUnderdeterminedSegmentYieldsOnlyCorrectBlocks() {
    List<Symbol> sources = createSources(40);
    List<Symbol> burst = new ArrayList<>(sources);
    IntStream.range(0, 8).forEach(index -> burst.add(Symbol.createParity(sources, random)));

    List<byte[]> blocks = decodeWithLoss(burst, sources.size(), 0.5);

    assertThat(blocks)
        .hasSizeBetween(10, 35)
        .allMatch(
            block -> sources.stream().anyMatch(source -> Arrays.equals(source.data(), block)));
  }

  @Test
  void aShortLastBlockIsRecoveredWithTrailingZeros() {
    ParityDecoder decoder = new ParityDecoder(2);
    decoder.addSymbol(Symbol.createSource(0, new byte[] {1, 2, 3}));
    decoder.addSymbol(Symbol.createSource(2, new byte[] {9}));
    decoder.addSymbol(new Symbol(BitSet.valueOf(new long[] {0b11}), new byte[] {1 ^ 7, 2, 3}));

    assertThat(decoder.decodeBlocks()).containsExactly(new byte[] {1, 2, 3}, new byte[] {7, 0, 0});
  }

  private List<Symbol> createSources(int count) {
    List<Symbol> sources = new ArrayList<>();
    for (int position = 0; position < count; position++) {
      byte[] data = new byte[16];
      random.nextBytes(data);
      sources.add(Symbol.createSource(position, data));
    }
    return sources;
  }

  private List<byte[]> decodeWithLoss(List<Symbol> burst, int blockCount, double loss) {
    ParityDecoder decoder = new ParityDecoder(blockCount);
    for (Symbol symbol : burst) {
      if (random.nextDouble() >= loss) {
        decoder.addSymbol(new Symbol((BitSet) symbol.mask().clone(), symbol.data().clone()));
      }
    }
    return decoder.decodeBlocks();
  }
}
