package org.vikela.core.message.inbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

class FactsTest {
  private final Random random = new Random(1);

  @Test
  void mergeIsCommutativeAssociativeAndIdempotent() {
    for (int round = 0; round < 2_000; round++) {
      Facts first = createFacts();
      Facts second = createFacts();
      Facts third = createFacts();

      Facts merged = first.mergeWith(second);

      assertThat(merged).isEqualTo(second.mergeWith(first)).isEqualTo(merged.mergeWith(first));
      assertThat(merged.mergeWith(third)).isEqualTo(first.mergeWith(second.mergeWith(third)));
      assertThat(Facts.read(new ByteReader(merged.encode()))).isEqualTo(merged);
    }
  }

  @Test
  void changeWinsOverTheFactsThatItChanged() {
    for (int round = 0; round < 2_000; round++) {
      Facts facts = createFacts();
      Facts changed = changeFacts(facts);

      assertThat(facts.mergeWith(changed)).isEqualTo(changed);
    }
  }

  @Test
  void factOfALaterReleaseSurvivesAMerge() {
    byte[] later =
        new ByteWriter()
            .writeVarint(900 << 2 | 3)
            .writeLong(7)
            .writeVarint(5)
            .writeString("seen")
            .toByteArray();

    Facts merged = Facts.NONE.with(Fact.READ).mergeWith(Facts.read(new ByteReader(later)));

    assertThat(merged.without(Fact.READ).encode()).isEqualTo(later);
  }

  private Facts createFacts() {
    Facts facts = Facts.NONE;
    for (int count = random.nextInt(8); count > 0; count--) {
      facts = changeFacts(facts);
    }
    return facts;
  }

  private Facts changeFacts(Facts facts) {
    return switch (random.nextInt(3)) {
      case 0 -> facts.withMark(Fact.READ, random.nextBoolean());
      case 1 -> facts.withDetail(Fact.SET_ASIDE, List.of("", "a", "b").get(random.nextInt(3)));
      default -> facts.withVersion(Fact.DECIDED, random.nextInt(3) - 1, random.nextInt(4));
    };
  }
}
