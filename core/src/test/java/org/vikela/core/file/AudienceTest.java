package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;

class AudienceTest {
  private final FileFixture fixture = FileFixture.createWithVillages(FileFixture.CHUNK_BYTES);
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestAuthority authority = new TestAuthority(fixture.network);

  @Test
  @ExpectedToFail(message = "alerts after the correction")
  void alertOutlivesTheCorrectionOfItsVillagesName() {
    TestDevice trainer = fixture.getDevice(1);
    Audience audience = Audience.ofVillages(List.of("Maseno"));
    FileFixture.callFiles(
        publisher, files -> files.getAlerts().sendAlert("Cholera", audience, Micros.DAY));
    for (String deviceId : List.of("clinic", "trainer")) {
      authority.getAuthority().editMember(new Enrolment(deviceId, deviceId, "Masseno", true));
    }
    authority.pushRoster(publisher, trainer);

    fixture.network.runSessions(publisher, trainer);

    List<Alert> alerts = trainer.read(services -> services.files().getAlerts().listAlerts());
    assertThat(alerts).as("alerts after the correction").anyMatch(Alert::addressed);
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
}
