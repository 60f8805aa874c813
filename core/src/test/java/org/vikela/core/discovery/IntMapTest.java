package org.vikela.core.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IntMapTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 20, 150})
  void matchesHashMapWhileGrowingAndShrinking(int keyCount) {
    Random random = new Random(keyCount);
    int[] keys = random.ints(keyCount).toArray();
    // Unused slots also have key 0.
    keys[0] = 0;
    IntMap<Integer> map = new IntMap<>();
    Map<Integer, Integer> expected = new HashMap<>();

    for (double putProbability : new double[] {0.9, 0.5, 0, 0.5}) {
      for (int value = 0; value < 600; value++) {
        int changedKey = keys[random.nextInt(keyCount)];
        if (random.nextDouble() < putProbability) {
          map.put(changedKey, value);
          expected.put(changedKey, value);
        } else {
          map.remove(changedKey);
          expected.remove(changedKey);
        }
        for (int key : keys) {
          assertThat(map.get(key)).isEqualTo(expected.get(key));
        }
      }
    }
  }
}
