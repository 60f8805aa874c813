package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.CHUNKS;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.MANIFESTS;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.assertRefused;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.createSettings;
import static org.vikela.core.file.FileFixture.getInfo;
import static org.vikela.core.file.FileFixture.getState;
import static org.vikela.core.file.FileFixture.getStatus;
import static org.vikela.core.file.FileFixture.listRows;
import static org.vikela.core.file.FileFixture.requestFile;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.file.model.StoredFile;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class PublishTest {
  private final FileFixture fixture = new FileFixture(3, createSettings(10 * CHUNK_BYTES));
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice holder = fixture.getDevice(1);
  private final TestDevice other = fixture.getDevice(2);

  private static PublishOptions createOptions(long sizeBytes) {
    return new PublishOptions("form.xml", PublishOptions.NO_EXPIRY, sizeBytes, null);
  }

  private long uploadContent(long sizeBytes, byte[] content) {
    long uploadId =
        publisher.call(services -> services.files().beginPublish(createOptions(sizeBytes)));
    callFiles(publisher, files -> files.appendPublish(uploadId, content));
    return uploadId;
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, true",
    "1, 2064384, true",
    "1, 2064384, false",
    "1, 4200000, false",
    "1024, 5, false",
    "1024, 40000, true",
    "1000, 7000001, true",
    "1000, 4129000, false",
    "65536, 4128769, true",
    "4194304, 200000000, true"
  })
  void deliversEveryByteAtEachScale(int fileScale, long sizeBytes, boolean sizeKnown) {
    FileFixture scaled =
        new FileFixture(
            2,
            new DeviceSettings(
                RadioProfile.ANDROID,
                2,
                2,
                1_000_000_000,
                new TestScale(fileScale),
                Policies.DEFAULT));
    TestFile file =
        scaled.publishFile(
            scaled.getDevice(0),
            scaled.createFile(sizeBytes),
            createOptions(sizeKnown ? sizeBytes : PublishOptions.UNKNOWN_SIZE));
    scaled.getDevice(0).boot();
    scaled.network.runSessions(scaled.getDevice(0), scaled.getDevice(1));

    assertThat(getState(scaled.getDevice(0), file)).isEqualTo(FileState.SAVED);
    assertContent(scaled.getDevice(1), file);
    assertThat(scaled.payloadBytes).isEqualTo(sizeBytes);
    assertThat(getStatus(scaled.getDevice(0)).usedBytes()).isEqualTo(sizeBytes);
  }

  @Test
  void concurrentUploadsCannotShareAContentKey() {
    FileFixture clinic = new FileFixture(1);
    TestDevice device = clinic.getDevice(0);
    PublishOptions options =
        new PublishOptions(
            "a.xml",
            PublishOptions.NO_EXPIRY,
            100,
            null,
            false,
            List.of(),
            null,
            null,
            null,
            "referral/1");
    long uploadId = device.call(services -> services.files().beginPublish(options));
    FileFixture.callFiles(
        device, files -> files.appendPublish(uploadId, clinic.createFile(100).content()));
    clinic.publishFile(device, clinic.createFile(100), options);

    FileFixture.assertRefused(
        device,
        files -> files.finishPublish(uploadId),
        RequestRejectedException.Reason.INVALID,
        "give it a new version");
  }

  @Test
  void readsARangeInsideAChunk() {
    TestFile file = fixture.publishFile(publisher, 3 * CHUNK_BYTES);

    byte[] range =
        publisher.read(
            services -> Objects.requireNonNull(services.files().readContent(file.id(), 3_000, 10)));

    assertThat(range).isEqualTo(Arrays.copyOfRange(file.content(), 3_000, 3_010));
    assertRefused(
        publisher,
        files -> files.readContent(file.id(), 1_000_000, 1),
        Reason.INVALID,
        "offset 1000000");
  }

  @Test
  void crashDuringUploadLeavesNoTitleAndNoChunks() {
    long uploadId =
        uploadContent(PublishOptions.UNKNOWN_SIZE, fixture.createFile(5 * CHUNK_BYTES).content());
    assertThat(listRows(publisher, CHUNKS)).isNotEmpty();

    publisher.boot();
    TestFile next = fixture.publishFile(publisher, CHUNK_BYTES);

    assertRefused(
        publisher, files -> files.finishPublish(uploadId), Reason.UNAVAILABLE, "interrupted");
    assertThat(FileInspector.listFiles(publisher.getStore()))
        .containsExactly(new StoredFile(next.id(), true, true));
    assertThat(listRows(publisher, CHUNKS)).hasSize(1);
    assertContent(publisher, next);
  }

  @Test
  void refusesTruncatedContentAndFreesItsSpaceOnAbort() {
    long uploadId = uploadContent(5 * CHUNK_BYTES, fixture.createFile(4 * CHUNK_BYTES).content());

    assertRefused(
        publisher, files -> files.finishPublish(uploadId), Reason.INVALID, "bytes of content");
    callFiles(publisher, files -> files.abortPublish(uploadId));

    assertThat(getStatus(publisher).usedBytes()).isZero();
    assertThat(listRows(publisher, CHUNKS)).isEmpty();
  }

  @Test
  void refusesAFileThatDoesNotFitAndKeepsTheOthers() {
    TestFile kept = fixture.publishFile(publisher, 8 * CHUNK_BYTES);
    long uploadId = uploadContent(PublishOptions.UNKNOWN_SIZE, new byte[1]);

    assertRefused(
        publisher,
        files -> files.beginPublish(createOptions(3 * CHUNK_BYTES)),
        Reason.NO_SPACE,
        "cache_bytes");
    byte[] excess = fixture.createFile(3 * CHUNK_BYTES).content();
    assertRefused(
        publisher, files -> files.appendPublish(uploadId, excess), Reason.NO_SPACE, "cache_bytes");
    assertContent(publisher, kept);
  }

  @Test
  void refusesInvalidOptionsByFieldName() {
    assertRefused(
        publisher,
        files -> files.beginPublish(new PublishOptions("", 1, 1, null)),
        Reason.INVALID,
        "name");
    assertRefused(
        publisher,
        files -> files.beginPublish(new PublishOptions("a\r\nb", 1, 1, null)),
        Reason.INVALID,
        "name");
    assertRefused(
        publisher,
        files -> files.beginPublish(new PublishOptions("a", 0, 1, null)),
        Reason.INVALID,
        "ttl_s");
    assertRefused(
        publisher, files -> files.beginPublish(createOptions(0)), Reason.INVALID, "size_bytes");
    assertRefused(
        publisher,
        files -> files.beginPublish(createOptions(Long.MAX_VALUE)),
        Reason.TOO_LARGE,
        "size_bytes");
  }

  @Test
  void refusesADeviceWithoutTheRightToPublish() {
    TestNetwork network =
        new TestNetwork(
            1,
            List.of(new Enrolment("worker", "Worker", "village", false)),
            DeviceSettings.DEFAULT);

    assertRefused(
        network.getDevice(0),
        files -> files.beginPublish(createOptions(1)),
        Reason.FORBIDDEN,
        "right to publish");
  }

  @Test
  void withdrawalDeletesCopiesAndEndsRequests() {
    TestFile file = fixture.publishFile(publisher, CHUNK_BYTES);
    fixture.network.runSessions(publisher, holder);
    requestFile(other, file);

    callFiles(publisher, files -> files.withdrawFile(file.id()));
    fixture.network.runSessions(publisher, holder, other);

    assertThat(getState(holder, file)).isEqualTo(FileState.WITHDRAWN);
    assertThat(listRows(holder, CHUNKS)).isEmpty();
    assertThat(listRows(holder, MANIFESTS)).isEmpty();
    assertThat(getInfo(other, file).requestState()).isEqualTo(RequestState.UNDELIVERABLE);
  }

  @Test
  void replacementEndsTheOldVersionAndNamesTheNewOne() {
    TestFile first = fixture.publishFile(publisher, CHUNK_BYTES);
    fixture.network.runSessions(publisher, holder);

    TestFile second =
        fixture.publishFile(
            publisher,
            fixture.createFile(CHUNK_BYTES),
            new PublishOptions("v2", PublishOptions.NO_EXPIRY, CHUNK_BYTES, first.id()));
    fixture.network.runSessions(holder, publisher);

    assertThat(getState(holder, first)).isEqualTo(FileState.REPLACED);
    assertThat(Objects.requireNonNull(getInfo(holder, first).listing()).replacedBy())
        .isEqualTo(second.id());
    assertContent(holder, second);
  }

  @Test
  void withdrawalEndsAListingThatTheWithdrawingPublisherDidNotKnow() {
    TestFile file = fixture.publishFile(other, fixture.publishFile(publisher, CHUNK_BYTES));
    fixture.network.runSessions(other, holder);

    callFiles(publisher, files -> files.withdrawFile(file.id()));
    fixture.network.runSessions(publisher, holder, other);

    assertThat(getState(holder, file)).isEqualTo(FileState.WITHDRAWN);
    assertThat(getState(other, file)).isEqualTo(FileState.WITHDRAWN);
  }

  @Test
  void expiryIgnoresTheWallClockAndIsReportedOnce() {
    TestFile file =
        fixture.publishFile(
            publisher, fixture.createFile(100), new PublishOptions("form", Micros.DAY, 100, null));
    fixture.network.runSessions(publisher, holder);
    publisher.setWallMillis(publisher.getWallMillis() * 2);
    publisher.boot();
    fixture.network.runFor(Micros.DAY - Micros.MINUTE);
    assertContent(publisher, file);
    assertContent(holder, file);

    fixture.network.runFor(Micros.HOUR);
    publisher.boot();
    fixture.network.runFor(Micros.DAY);

    assertThat(getState(holder, file)).isEqualTo(FileState.EXPIRED);
    assertThat(getState(publisher, file)).isEqualTo(FileState.EXPIRED);
    assertThat(fixture.listEvents(publisher, FileEvent.PublicationEnded.class))
        .containsExactly(new FileEvent.PublicationEnded(file.id(), FileState.EXPIRED));
  }

  @Test
  void publishingAgainNeverShortensTheLifetime() {
    TestFile file = fixture.publishFile(publisher, 100, "form");

    fixture.publishFile(publisher, file, new PublishOptions("form", Micros.HOUR, 100, null));
    fixture.network.runFor(Micros.DAY);

    assertThat(getState(publisher, file)).isEqualTo(FileState.SAVED);
    assertThat(listRows(publisher, CHUNKS)).hasSize(1);
  }
}
