package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.callFiles;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** Two laptops give two new villages one index, and a publisher on each side sends an alert. */
class VillageCollisionTest {
  private final FileFixture fixture = FileFixture.createWithVillages(100 * CHUNK_BYTES);
  private final TestNetwork network = fixture.network;
  private final List<TestDevice> publishers = List.of(fixture.getDevice(0), fixture.getDevice(1));
  private final List<TestDevice> workers = List.of(fixture.getDevice(2), fixture.getDevice(3));
  private final List<String> villages = List.of("Ojola", "Butula");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachAlertReachesOnlyItsOwnVillageAfterTheRepair(boolean renames) {
    List<TestAuthority> laptops = List.of(new TestAuthority(network), new TestAuthority(network));
    for (int side = 0; side < 2; side++) {
      String id = workers.get(side).getDeviceId();
      String village = villages.get(side);
      TestAuthority laptop = laptops.get(side);
      int index =
          laptop.getAuthority().editMember(new Enrolment(id, id, village, false)).villageIndex();
      assertThat(index)
          .isEqualTo(
              laptops.get(0).getAuthority().getDevice(workers.get(0).getDeviceId()).villageIndex());
      laptop.pushRoster(publishers.get(side));
      Audience audience = Audience.ofVillages(List.of(village));
      callFiles(
          publishers.get(side),
          files -> files.getAlerts().sendAlert(village, audience, Micros.DAY));
      if (renames) {
        laptop.getAuthority().renameVillage(index, "New " + village);
      }
    }

    laptops.get(1).pushRoster(publishers.get(0));
    laptops.get(0).mergeWith(publishers.get(0));
    network.runSessions(publishers.get(1), publishers.get(0), workers.get(0), workers.get(1));
    // A device that moves to another village closes its session.
    network.runSessions(publishers.get(1), publishers.get(0), workers.get(0), workers.get(1));

    for (int side = 0; side < 2; side++) {
      List<Alert> alerts =
          workers.get(side).read(services -> services.files().getAlerts().listAlerts());
      assertThat(alerts).map(Alert::text).containsExactly(villages.get(side));
    }
  }
}
