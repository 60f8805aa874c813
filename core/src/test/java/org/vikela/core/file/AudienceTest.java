package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;

class AudienceTest {
  private final FileFixture fixture = FileFixture.createWithVillages(FileFixture.CHUNK_BYTES);
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestAuthority authority = new TestAuthority(fixture.network);

  @Test
  void alertOutlivesTheCorrectionOfItsVillagesName() {
    TestDevice trainer = fixture.getDevice(1);
    Audience audience = Audience.ofVillages(List.of("Maseno"));
    FileFixture.callFiles(
        publisher, files -> files.getAlerts().sendAlert("Cholera", audience, Micros.DAY));
    renameVillage();
    authority.pushRoster(publisher, trainer);

    fixture.network.runSessions(publisher, trainer);

    List<Alert> alerts = trainer.read(services -> services.files().getAlerts().listAlerts());
    assertThat(alerts).as("alerts after the correction").anyMatch(Alert::addressed);
  }

  @Test
  void revokedDeviceKeepsNoFormerNameValid() {
    authority.getAuthority().revoke("clinic");
    renameVillage();
    TestDevice trainer = fixture.getDevice(1);
    authority.pushRoster(trainer);

    assertThat(sendAlert(trainer, "Masseno").assignedTo().villages()).containsExactly("Masseno");
    assertThatThrownBy(() -> sendAlert(trainer, "Maseno"))
        .hasMessageContaining("not in the roster");
  }

  @Test
  void tripToARenamedVillageReplacesTheEarlierOne() {
    declareTrip("Maseno");
    renameVillage();
    authority.pushRoster(publisher);

    assertThat(declareTrip("Masseno")).containsExactly("Masseno");
  }

  @Test
  void villageWhoseOnlyHandsetIsRevokedCanBeAddressed() {
    authority.getAuthority().revoke("amina");
    authority.pushRoster(publisher);
    Audience audience = Audience.ofVillages(List.of("Kisian"));

    Alert alert =
        publisher.call(
            services -> services.files().getAlerts().sendAlert("Cholera", audience, Micros.DAY));

    assertThat(alert.assignedTo()).isEqualTo(audience);
  }

  private void renameVillage() {
    int villageIndex = publisher.getIdentity().getMember().villageIndex();
    authority.getAuthority().renameVillage(villageIndex, "Masseno");
  }

  /** Returns the villages of all declared trips. */
  private List<String> declareTrip(String village) {
    return publisher.call(
        services -> {
          services.trips().declareTrip(village, Micros.HOUR);
          return services.trips().listTrips().stream().map(trip -> trip.village()).toList();
        });
  }

  private static Alert sendAlert(TestDevice sender, String village) {
    Audience audience = Audience.ofVillages(List.of(village));
    return sender.call(
        services -> services.files().getAlerts().sendAlert("Cholera", audience, Micros.DAY));
  }
}
