package org.vikela.core.routing.reach;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.core.testing.TestProgram;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

class AdvertBuilderTest {
  @Test
  void advertKeepsOnlyTheNearestOfManyVillages() {
    Roster roster = new TestProgram(1, List.of(new Enrolment("a", "a", "home", false))).getRoster();
    Member self = roster.getMembers().get(0);
    int firstKey = Targets.getVillageKey(self);
    int[] keys = IntStream.range(firstKey, firstKey + 1_320).toArray();
    float[][] reachByHour = new float[Reach.HOURS_PER_DAY][keys.length];
    for (float[] row : reachByHour) {
      Arrays.fill(row, 0.01f);
      row[1_000] = 0.5f;
    }
    ContactRate rate = new ReachSolver(List.of(), 0, true).solve(16).getContactRate();
    ByteWriter encoded = new ByteWriter();

    new AdvertBuilder(self, roster)
        .summarize(new ReachTable(keys, reachByHour, rate), false)
        .write(encoded);

    assertThat(encoded.size()).isLessThan(200);
    assertThat(Advert.read(new ByteReader(encoded.toByteArray())).getMeanCost(keys[1_000]))
        .isEqualTo(22);
  }
}
