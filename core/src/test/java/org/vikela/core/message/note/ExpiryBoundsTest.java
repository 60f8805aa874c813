package org.vikela.core.message.note;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

class ExpiryBoundsTest {
  @Test
  void boundIsNeverEarlyAndIsExactForFewLifetimes() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 200; trial++) {
      boolean decreasing = trial % 2 == 0;
      List<Long> expiries = new ArrayList<>();
      ExpiryBounds bounds = ExpiryBounds.NONE;
      for (int sequence = 0; sequence < 30; sequence++) {
        expiries.add(random.nextLong(1, 5) + (decreasing ? 100 - 3 * sequence : 0));
        bounds = bounds.append(sequence, expiries.get(sequence));
      }
      bounds =
          ExpiryBounds.read(new ByteReader(bounds.write(new ByteWriter(), 30).toByteArray()), 30);
      for (int first = 0; first < expiries.size(); first++) {
        long expected = Collections.max(expiries.subList(first, expiries.size()));
        assertThat(bounds.getExpirySeconds(first))
            .isBetween(expected, decreasing ? Long.MAX_VALUE : expected);
      }
    }
  }
}
