package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.TTL_MICROS;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.assertRefused;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.createSettings;
import static org.vikela.core.file.FileFixture.getInfo;
import static org.vikela.core.file.FileFixture.getStatus;
import static org.vikela.core.file.FileFixture.requestFile;

import org.junit.jupiter.api.Test;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;

class RequestTest {
  private final FileFixture fixture = new FileFixture(3);
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice requester = fixture.getDevice(1);
  private final TestFile file = fixture.publishFile(publisher, 10 * CHUNK_BYTES + 1);

  @Test
  void requestByHashCompletesOnceTheCatalogArrives() {
    assertThat(requestFile(requester, file).state()).isEqualTo(FileState.UNKNOWN);

    fixture.network.runSessions(requester, publisher);

    assertThat(getInfo(requester, file).requestState()).isEqualTo(RequestState.COMPLETE);
    assertThat(
            fixture.listEvents(requester, FileEvent.RequestedBytesReceived.class).stream()
                .mapToLong(FileEvent.RequestedBytesReceived::byteCount)
                .sum())
        .isEqualTo(file.sizeBytes());
  }

  @Test
  void contentIsRefusedUntilTheFileIsWhole() {
    assertRefused(
        requester,
        files -> files.readContent(file.id(), 0, 1),
        Reason.NOT_FOUND,
        file.id().toHex());
    requestFile(requester, file);
    assertRefused(
        requester, files -> files.readContent(file.id(), 0, 1), Reason.CONFLICT, "unknown");

    fixture.runContact(requester, publisher, 5 * Micros.SECOND);

    assertRefused(
        requester, files -> files.readContent(file.id(), 0, 1), Reason.CONFLICT, "partial");
    assertThat(getStatus(requester).usedBytes())
        .isPositive()
        .isEqualTo(getInfo(requester, file).receivedBytes());
  }

  @Test
  void requestOfARevokedHandsetExpiresOnTime() {
    new TestAuthority(fixture.network).revokeDevice(requester, requester);

    callFiles(requester, files -> files.requestFile(file.id(), 3 * Micros.SECOND));
    fixture.network.runFor(4 * Micros.SECOND);

    assertThat(getInfo(requester, file).requestState()).isEqualTo(RequestState.EXPIRED);
  }

  @Test
  void expiryIsReportedOnceAcrossRestartsAndAClockReset() {
    requestFile(requester, file);
    requester.setWallMillis(0);
    requester.boot();
    fixture.network.runFor(TTL_MICROS - 1);
    assertThat(getInfo(requester, file).requestState()).isEqualTo(RequestState.OPEN);

    fixture.network.runFor(Micros.HOUR);
    requester.boot();
    fixture.network.runSessions(requester, publisher);

    assertThat(fixture.listEvents(requester, FileEvent.RequestEnded.class))
        .containsExactly(new FileEvent.RequestEnded(file.id(), RequestState.EXPIRED));
  }

  @Test
  void cancelledRequestDoesNotExpireLater() {
    requestFile(requester, file);

    callFiles(requester, files -> files.cancelRequest(file.id()));
    fixture.network.runFor(2 * TTL_MICROS);

    assertThat(getInfo(requester, file).requestState()).isEqualTo(RequestState.CANCELLED);
  }

  @Test
  void titleLargerThanTheCacheIsUndeliverable() {
    requester.setSettings(createSettings(CHUNK_BYTES));
    requester.boot();
    requestFile(requester, file);

    fixture.network.runSessions(requester, publisher);

    assertThat(getInfo(requester, file).requestState()).isEqualTo(RequestState.UNDELIVERABLE);
    assertThat(fixture.payloadBytes).isZero();
  }

  @Test
  void deliveredFileIsKeptForADayBeforeTheNextRequestEvictsIt() {
    requester.setSettings(createSettings(12 * CHUNK_BYTES));
    requester.boot();
    fixture.network.runSessions(publisher, fixture.getDevice(2), publisher);
    TestFile second = fixture.publishFile(publisher, 11 * CHUNK_BYTES);
    requestFile(requester, file);
    requestFile(requester, second);

    fixture.network.runSessions(requester, publisher, requester);
    assertThat(getInfo(requester, file).state()).isEqualTo(FileState.COMPLETE);

    fixture.network.runFor(25 * Micros.HOUR);
    fixture.network.runSessions(requester, publisher);
    assertThat(getInfo(requester, second).state()).isEqualTo(FileState.COMPLETE);
  }

  @Test
  void requestForAWholeFileCompletesAtOnce() {
    assertThat(requestFile(publisher, file).requestState()).isEqualTo(RequestState.COMPLETE);
  }

  @Test
  void publishDuringAContactReopensTheSession() {
    fixture.network.getRadio().startContact(publisher, requester);
    fixture.network.runFor(Micros.MINUTE);

    TestFile later = fixture.publishFile(publisher, CHUNK_BYTES);
    fixture.network.runFor(10 * Micros.SECOND);

    assertContent(requester, later);
  }
}
