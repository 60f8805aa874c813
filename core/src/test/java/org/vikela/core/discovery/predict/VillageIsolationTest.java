package org.vikela.core.discovery.predict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestProgram;
import org.vikela.core.wire.ByteReader;

class VillageIsolationTest {
  private final List<Member> members =
      new TestProgram(1, IntStream.range(0, 4).mapToObj(TestNetwork::createEnrolment).toList())
          .getRoster()
          .getMembers();

  @Test
  void villageIsIsolatedExceptWhileItMeetsOthers() {
    VillageIsolation isolation = new VillageIsolation(members.get(0), members, 0);
    assertThat(isolation.getIsolation()).as("too early to tell").isZero();
    isolation.mergeReport(new ByteReader(new byte[6]), members.get(1), 1);
    isolation.advanceTo(4 * Micros.DAY);
    assertThat(isolation.getIsolation()).isEqualTo(1);

    for (int hour = 0; hour < 100; hour++) {
      isolation.advanceTo(4 * Micros.DAY + hour * Micros.HOUR);
      isolation.mergeReport(new ByteReader(new byte[2]), members.get(3), 1);
    }
    assertThat(isolation.getIsolation()).isLessThan(0.01);

    isolation.advanceTo(60 * Micros.DAY);
    assertThat(isolation.getIsolation()).isGreaterThan(0.9);
  }

  @Test
  void onlyVillageOfAProgrammeIsNotIsolated() {
    assertThat(new VillageIsolation(members.get(0), members.subList(0, 3), 0).getIsolation())
        .isZero();
  }
}
