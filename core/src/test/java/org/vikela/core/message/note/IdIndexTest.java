package org.vikela.core.message.note;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IdIndexTest {
  @Test
  void matchesSetWhenPrefixesCollide() {
    SplittableRandom random = new SplittableRandom(1);
    IdIndex<Long> index = new IdIndex<>(Long::longValue);
    Set<Long> expected = new HashSet<>();
    for (int step = 0; step < 20_000; step++) {
      long id = (random.nextLong(-200, 200) << Integer.SIZE) | random.nextLong(2);
      assertThat(index.find(id) != null).isEqualTo(expected.contains(id));
      assertThat(index.findByPrefix(IdIndex.getPrefix(id)) != null)
          .isEqualTo(expected.contains(id) || expected.contains(id ^ 1));
      if (expected.remove(id)) {
        index.remove(id);
      } else {
        expected.add(id);
        index.add(id);
      }
    }
    assertThat(index.size()).isEqualTo(expected.size());
  }
}
