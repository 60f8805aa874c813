package org.vikela.core.file;

import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.copyCatalog;
import static org.vikela.core.file.FileFixture.requestFile;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** A worker's requests reach the publisher only through her village's gateway. */
class GatewayDemandTest {
  private final FileFixture fixture = new FileFixture(5);
  private final TestNetwork network = fixture.network;
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice absentPublisher = fixture.getDevice(1);
  private final TestDevice gateway = fixture.getDevice(3);
  private final TestDevice worker = fixture.getDevice(4);

  @Test
  void partlyDownloadedVersionIsStillRequested() {
    requestFile(worker, fixture.publishFile(publisher, 1_000, "dosage.mp4"));
    network.runSessions(publisher, worker);
    TestFile second = fixture.publishFile(publisher, 20 * CHUNK_BYTES, "dosage.mp4");
    requestFile(worker, second);
    fixture.runContactUntil(
        publisher, worker, () -> FileFixture.getInfo(worker, second).receivedBytes() > 0);

    meetGateway();

    assertContent(worker, second);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestFollowsManyThatCannotBeMet(boolean lacksSpace) {
    worker.setSettings(FileFixture.createSettings(3 * CHUNK_BYTES));
    worker.boot();
    fixture.publishFile(worker, 2 * CHUNK_BYTES);
    for (int count = 0; count < 40; count++) {
      requestFile(
          worker, fixture.publishFile(absentPublisher, lacksSpace ? 2 * CHUNK_BYTES : 1_000));
    }
    TestFile chart = fixture.publishFile(publisher, 1_000);
    requestFile(worker, chart);
    copyCatalog(absentPublisher, worker);
    copyCatalog(publisher, worker);

    meetGateway();

    assertContent(worker, chart);
  }

  private void meetGateway() {
    network.getRadio().startUplink(gateway, publisher);
    for (int hourCount = 0; hourCount < 6; hourCount++) {
      network.getRadio().startContact(gateway, worker);
      network.runFor(50 * Micros.MINUTE);
      network.getRadio().endContact(gateway, worker);
      network.runFor(10 * Micros.MINUTE);
    }
  }
}
