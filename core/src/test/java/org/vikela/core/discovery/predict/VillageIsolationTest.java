package org.vikela.core.discovery.predict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.discovery.clock.ClockAuthority;
import org.vikela.core.discovery.clock.ClockAuthority.Source;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.SeededProgram;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

class VillageIsolationTest {
  private final List<Member> members =
      new SeededProgram(1, IntStream.range(0, 4).mapToObj(TestNetwork::createEnrolment).toList())
          .getRoster()
          .getMembers();

  @Test
  void villageIsIsolatedExceptWhileItMeetsOthers() {
    VillageIsolation isolation = new VillageIsolation(members.get(0), members, 0);
    assertThat(isolation.getIsolation()).isEqualTo(1);

    for (int hour = 0; hour < 100; hour++) {
      isolation.advanceTo(hour * Micros.HOUR);
      isolation.mergeReport(new ByteReader(new byte[2]), members.get(3));
    }
    assertThat(isolation.getIsolation()).isLessThan(0.01);
    assertThat(isolation.getLinkedShare()).isEqualTo(1);

    isolation.advanceTo(60 * Micros.DAY);
    assertThat(isolation.getIsolation()).isGreaterThan(0.9);
    assertThat(isolation.getLinkedShare()).isZero();
  }

  @Test
  void onlyVillageOfAProgrammeIsNotIsolated() {
    assertThat(new VillageIsolation(members.get(0), members.subList(0, 3), 0).getIsolation())
        .isZero();
  }

  @Test
  void laterOutsideSampleIsTheReferenceOnceInAnIsolatedVillage() {
    VillageIsolation visited = createVisitedDevice();
    VillageIsolation neighbor = new VillageIsolation(members.get(1), members, 0);
    neighbor.advanceTo(10 * Micros.DAY);
    ByteReader neighborReport = createNeighborReport(neighbor);

    assertThat(neighbor.mergeReport(createNeighborReport(visited), members.get(0)).source())
        .isEqualTo(Source.PEER);
    assertThat(visited.mergeReport(neighborReport, members.get(1)).source()).isEqualTo(Source.SELF);
    assertThat(neighbor.mergeReport(createNeighborReport(visited), members.get(0)))
        .isEqualTo(ClockAuthority.NONE);
  }

  @Test
  void visitFactorPeaksAtTheTimeOfDayOfTheLatestVisit() {
    VillageIsolation visited = createVisitedDevice();

    assertThat(visited.predictVisitFactor(Micros.DAY)).isGreaterThan(2);
    assertThat(visited.predictVisitFactor(Micros.DAY / 2)).isLessThanOrEqualTo(1);
    assertThat(new VillageIsolation(members.get(0), members, 0).predictVisitFactor(0)).isEqualTo(1);
  }

  private VillageIsolation createVisitedDevice() {
    VillageIsolation isolation = new VillageIsolation(members.get(0), members, 0);
    isolation.advanceTo(10 * Micros.DAY);
    assertThat(isolation.mergeReport(new ByteReader(new byte[2]), members.get(3)).source())
        .isEqualTo(Source.PEER);
    return isolation;
  }

  private ByteReader createNeighborReport(VillageIsolation sender) {
    ByteWriter report = new ByteWriter();
    sender.writeReport(report, members.get(2));
    return new ByteReader(report.toByteArray());
  }
}
