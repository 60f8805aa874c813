package org.vikela.core.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.fleet.VillageStatus.DeviceState;
import org.vikela.core.fleet.VillageStatus.State;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxSummary;

class VillageStatusTest {
  private static final int NEVER = -1;

  private final List<DeviceReport> reports = new ArrayList<>();

  @Test
  void villagesAndDevicesAreOrderedWorstFirst() {
    addVillage("healthy", 1, 1, 2, 2);
    addVillage("one dead", 1, 1, NEVER, 9, 2);
    addVillage("new", 1, NEVER, NEVER);
    addVillage("flooded", 1, 8, 9, 30);

    List<VillageStatus> villages = assessVillages();

    assertThat(villages)
        .map(VillageStatus::getName)
        .containsExactly("flooded", "new", "one dead", "healthy");
    assertThat(villages)
        .map(VillageStatus::getState)
        .containsExactly(State.CUT_OFF, State.NEVER_HEARD, State.REPORTING, State.REPORTING);
    assertThat(listStates(villages.get(0)))
        .containsExactly(DeviceState.SILENT, DeviceState.CUT_OFF, DeviceState.CUT_OFF);
    assertThat(listStates(villages.get(2)))
        .containsExactly(
            DeviceState.SILENT,
            DeviceState.NEVER_HEARD,
            DeviceState.REPORTING,
            DeviceState.REPORTING);
  }

  @Test
  void oneResidentOutsideDoesNotMakeACutOffVillageLookDead() {
    addVillage("flooded", 1, 1, 8, 8, 8, 8, 8, 9, 9, 9, 9, 9, 10);

    VillageStatus village = assessVillages().get(0);

    assertThat(village.getState()).isEqualTo(State.CUT_OFF);
    assertThat(village.countDevices(DeviceState.CUT_OFF)).isEqualTo(11);
    assertThat(village.countDevices(DeviceState.REPORTING)).isEqualTo(1);
  }

  @Test
  void smallVillageIsCutOffAlthoughOneResidentReports() {
    addVillage("flooded", 1, 1, 8, 8, 9, 9);

    VillageStatus village = assessVillages().get(0);

    assertThat(village.getState()).isEqualTo(State.CUT_OFF);
    assertThat(village.countDevices(DeviceState.CUT_OFF)).isEqualTo(4);
  }

  private void addVillage(String name, int peakAgeDays, int... ageDays) {
    int villageIndex = reports.size();
    DeviceHealth health = new DeviceHealth(50, new OutboxSummary(0, 0, 0, 0, null), 0, "1.0", 1, 0);
    for (int days : ageDays) {
      Member member =
          new Member(
              1, reports.size(), villageIndex, 0, false, new Enrolment("id", "name", name, false));
      DeviceReport.Observation latest =
          new DeviceReport.Observation(
              health, Age.ofExact(days * Micros.DAY), 0, peakAgeDays * Micros.DAY);
      reports.add(new DeviceReport(member, days == NEVER ? null : latest, Holdings.NONE));
    }
  }

  private List<VillageStatus> assessVillages() {
    return VillageStatus.assessVillages(reports, VillageStatus.DEFAULT_THRESHOLD_MICROS);
  }

  private static List<DeviceState> listStates(VillageStatus village) {
    return village.getDevices().stream().map(village::getDeviceState).toList();
  }
}
