package org.vikela.core.discovery.predict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestProgram;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Three villages of two devices. The first two meet by day; the third is the hamlet. */
class RareLinkSearchTest {
  private final List<Member> members =
      new TestProgram(
              1,
              IntStream.range(0, 6)
                  .mapToObj(
                      index ->
                          new Enrolment("device-" + index, "name", "village-" + index / 2, false))
                  .toList())
          .getRoster()
          .getMembers();
  private final List<Handset> handsets = members.stream().map(Handset::new).toList();
  private final RareLinkSearch gateway = handsets.get(0).search;
  private final RareLinkSearch other = handsets.get(3).search;
  private final RareLinkSearch hamlet = handsets.get(5).search;
  private int elapsedHours;

  private final class Handset {
    final Member self;
    final ContactPredictor predictor =
        new ContactPredictor(new ContactPredictor.Terms(true, true), 0);
    final VillageIsolation isolation;
    final RareLinkSearch search;

    Handset(Member self) {
      this.self = self;
      isolation = new VillageIsolation(self, members, 0);
      search = new RareLinkSearch(self, members, isolation, predictor);
    }

    ByteReader createReport(Member peer) {
      ByteWriter report = new ByteWriter();
      search.writeReport(report);
      isolation.writeReport(report, peer);
      return new ByteReader(report.toByteArray());
    }

    void mergeReport(ByteReader report, Member peer) {
      predictor.recordContact();
      search.mergeReport(report, peer);
      isolation.mergeReport(report, peer, predictor.predictRelativeRate(0));
    }
  }

  @Test
  void allVillagesBeaconInQuietHoursForAnUnlinkedOne() {
    runHours(24);
    assertThat(other.isBeaconingNeeded(0)).isFalse();

    runHours(3 * 24);

    assertThat(gateway.isBeaconingNeeded(0)).isTrue();
    assertThat(other.isBeaconingNeeded(0)).isTrue();
    assertThat(other.isBeaconingNeeded(12 * Micros.HOUR)).isFalse();
    assertThat(other.predictListeningWeight(0)).isZero();
    assertThat(hamlet.predictListeningWeight(0)).isEqualTo(1);
  }

  @Test
  void onlyTheVisitorsVillageContinuesAfterAVisit() {
    runHours(4 * 24);
    runMeeting(1, 4);
    runHours(24);

    assertThat(gateway.isBeaconingNeeded(0)).isTrue();
    assertThat(other.isBeaconingNeeded(0)).isFalse();
    assertThat(hamlet.predictListeningWeight(0)).isEqualTo(1);
    assertThat(hamlet.predictListeningWeight(12 * Micros.HOUR)).isZero();
  }

  @Test
  void visitInTheFirstNightIsNoLinkButLaterMakesAGateway() {
    runHours(24);
    runMeeting(1, 4);
    runHours(3 * 24);
    assertThat(other.isBeaconingNeeded(0)).isTrue();

    runHours(3 * 24);
    assertThat(other.isBeaconingNeeded(0)).isFalse();
    assertThat(gateway.isBeaconingNeeded(0)).isTrue();
  }

  @Test
  void visitsAtNoonMoveTheSearchToTheBusyHours() {
    runHours(4 * 24 + 12);
    runMeeting(1, 4);
    runHours(24);
    runMeeting(1, 5);
    runHours(24);

    assertThat(gateway.isBeaconingNeeded(0)).isTrue();
    assertThat(gateway.isBeaconingNeeded(12 * Micros.HOUR)).isFalse();
    assertThat(hamlet.predictListeningWeight(0)).isEqualTo(1);
  }

  @Test
  void searchExtendsToAllHoursAndThenTimesOut() {
    runHours(10 * 24 + 12);
    assertThat(other.isBeaconingNeeded(0)).isTrue();

    runHours(10 * 24 + 12);
    assertThat(other.isBeaconingNeeded(0)).isFalse();
  }

  @Test
  void gatewayResumesAfterAReboot() {
    runHours(4 * 24);
    runMeeting(0, 4);
    ByteWriter row = new ByteWriter();
    gateway.saveState(row);
    RareLinkSearch restored = new Handset(members.get(0)).search;

    restored.restoreState(new ByteReader(row.toByteArray()));

    assertThat(restored.isBeaconingNeeded(7 * Micros.DAY)).isTrue();
    assertThat(restored.isBeaconingNeeded(15 * Micros.DAY)).isFalse();
  }

  private void runHours(int hourCount) {
    for (int index = 0; index < hourCount; index++) {
      elapsedHours++;
      for (Handset handset : handsets) {
        handset.search.advanceTime(Micros.HOUR);
        handset.predictor.advanceTo(elapsedHours * Micros.HOUR, 1);
        handset.isolation.advanceTo(elapsedHours * Micros.HOUR);
      }
      if (Math.abs(elapsedHours % 24 - 12) <= 3) {
        List.of(0, 1, 2, 4).forEach(first -> runMeeting(first, first + 1));
      }
    }
  }

  private void runMeeting(int firstIndex, int secondIndex) {
    Handset first = handsets.get(firstIndex);
    Handset second = handsets.get(secondIndex);
    ByteReader firstReport = first.createReport(second.self);
    first.mergeReport(second.createReport(first.self), second.self);
    second.mergeReport(firstReport, first.self);
  }
}
