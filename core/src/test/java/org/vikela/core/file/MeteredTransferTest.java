package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestSettings;

/**
 * Repeats {@link UplinkTransferTest}, whose uplinks are those of release 0.5.0, on metered
 * sessions.
 */
class MeteredTransferTest extends UplinkTransferTest {
  MeteredTransferTest() {
    network.getRadio().useMeteredUplinks();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 3_000})
  void smallCacheRelaysEveryTitleWithoutWaitingForAnotherSession(int intervalMillis) {
    TestNetwork sites = new TestNetwork(1, 8, DeviceSettings.DEFAULT);
    TestDevice source = sites.getDevice(0);
    TestDevice server = sites.getDevice(3);
    TestDevice gateway = sites.getDevice(6);
    server.setSettings(TestSettings.create(Policies.OWN, 48, 500_000));
    sites.getRadio().useMeteredUplinks();
    sites.getRadio().startUplink(source, server);
    sites.getRadio().startUplink(gateway, server);
    sites.runFor(5 * Micros.SECOND);

    List<FileId> ids = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      byte[] content = new byte[100_000];
      content[0] = (byte) index;
      String name = "lesson " + index;
      ids.add(
          source
              .call(
                  services ->
                      services
                          .files()
                          .assignFile(
                              TestApp.publishFile(
                                  services, name, content, PublishOptions.NO_EXPIRY),
                              Audience.ofVillages(List.of("village-2"))))
              .id());
      sites.runFor(intervalMillis * Micros.MILLISECOND);
    }
    sites.runFor(10 * Micros.MINUTE);

    assertThat(ids)
        .map(id -> gateway.read(services -> services.files().findFile(id).state()))
        .containsOnly(FileState.COMPLETE);
  }
}
