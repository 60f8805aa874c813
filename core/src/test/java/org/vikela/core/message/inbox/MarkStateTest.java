package org.vikela.core.message.inbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.wire.FieldReader;

class MarkStateTest {
  private final Random random = new Random(1);

  @Test
  void mergeIsCommutativeAssociativeAndIdempotent() {
    for (int round = 0; round < 2_000; round++) {
      MarkState first = createState();
      MarkState second = createState();
      MarkState third = createState();
      MarkState merged = first.mergeWith(second);

      assertThat(merged).isEqualTo(second.mergeWith(first)).isEqualTo(merged.mergeWith(first));
      assertThat(merged.mergeWith(third)).isEqualTo(first.mergeWith(second.mergeWith(third)));
      assertThat(MarkState.decode(new FieldReader(merged.encode().toByteArray())))
          .isEqualTo(merged);
    }
  }

  @Test
  void changeWinsOverTheStateThatItChanged() {
    for (int round = 0; round < 2_000; round++) {
      MarkState state = createState();
      MarkState changed = changeState(state);
      assertThat(state.mergeWith(changed)).isEqualTo(changed);
    }
  }

  private MarkState createState() {
    MarkState state = MarkState.NONE;
    for (int count = random.nextInt(5); count > 0; count--) {
      state = changeState(state);
    }
    return state;
  }

  private MarkState changeState(MarkState state) {
    return switch (random.nextInt(12)) {
      case 0 -> state.mergeWith(MarkState.DELETED);
      case 1 -> state.withAcceptance(!state.isSetAside());
      default ->
          state.applyUpdate(
              new InboxMarks.Update(
                  random.nextBoolean(),
                  random.nextBoolean(),
                  random.nextBoolean(),
                  List.of("", "a", "b").get(random.nextInt(3))));
    };
  }
}
