package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.model.Audience;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;

class AudienceTest {
  @Test
  void villageWithOnlyRevokedDevicesIsRefused() {
    FileFixture fixture = FileFixture.createWithVillages(FileFixture.CHUNK_BYTES);
    TestDevice publisher = fixture.getDevice(0);
    TestAuthority authority = new TestAuthority(fixture.network);
    authority.getAuthority().revoke("amina");
    authority.pushRoster(publisher);
    Audience audience = Audience.ofVillages(List.of("Kisian"));

    assertThatThrownBy(
            () ->
                FileFixture.callFiles(
                    publisher,
                    files -> files.getAlerts().sendAlert("Cholera", audience, Micros.DAY)))
        .hasMessageContaining("is not in the roster");
  }
}
