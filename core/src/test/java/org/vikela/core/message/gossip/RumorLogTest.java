package org.vikela.core.message.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.testing.TestNetwork;

class RumorLogTest {
  private static final int CAPACITY = 8;

  @Test
  void fullLogFindsARumorForAsLongAsItIsNeeded() {
    new TestNetwork(1)
        .getDevice(0)
        .call(
            services -> {
              RumorLog log =
                  new RumorLog(Internals.getKernel(services), MessageTables.RECEIPT, CAPACITY);
              Rumor needed = createRumor(0);
              Set<Rumor> neededRumors = new HashSet<>(Set.of(needed));
              log.setRetentionTest(neededRumors::contains);
              log.add(needed);
              for (int index = 1; index < 3 * CAPACITY; index++) {
                log.add(createRumor(index));
              }

              assertThat(log.find(createRumor(1).getId())).isNull();
              assertThat(log.add(createRumor(0))).as("the needed rumor is news").isFalse();
              assertThat(log.containsFrom(needed, 0)).isFalse();
              log.addTokens(needed, 1);
              neededRumors.clear();
              log.dropExpired();
              assertThat(log.find(needed.getId())).isNull();
              return log;
            });
  }

  private static Rumor createRumor(int index) {
    return new Rumor(ByteBuffer.allocate(16).putInt(index).array(), 0, false);
  }
}
