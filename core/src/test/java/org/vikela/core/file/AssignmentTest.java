package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.assertRefused;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.getInfo;
import static org.vikela.core.file.FileFixture.getState;
import static org.vikela.core.file.FileFixture.requestFile;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FetchObstacle;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.identity.Hashes;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class AssignmentTest {
  private static final Audience KISIAN = Audience.ofVillages(List.of("Kisian"));

  private final FileFixture fixture = FileFixture.createWithVillages(10 * CHUNK_BYTES);
  private final TestNetwork network = fixture.network;
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice otherPublisher = fixture.getDevice(1);
  private final TestDevice worker = fixture.getDevice(2);
  private final TestDevice outsider = fixture.getDevice(3);

  @Test
  void restoredPublisherRevivesAWithdrawnTitleOnlyByReinstatement() {
    TestFile file = publishFile(publisher, "dosage", 1, null, KISIAN);
    MemoryStore snapshot = publisher.getStore().takeSnapshot();
    network.runSessions(publisher, worker);
    callFiles(publisher, files -> files.withdrawFile(file.id()));
    network.runSessions(publisher, worker);
    publisher.restoreDisk(snapshot);
    publisher.boot();

    fixture.publishFile(publisher, file, "dosage");
    fixture.publishFile(publisher, file, "renamed");
    network.runSessions(outsider, publisher, worker, outsider);

    for (TestDevice device : List.of(publisher, worker, outsider)) {
      assertThat(getState(device, file)).isEqualTo(FileState.WITHDRAWN);
      device.boot();
      assertThat(getState(device, file)).isEqualTo(FileState.WITHDRAWN);
    }
    fixture.publishFile(
        publisher,
        file,
        new PublishOptions(
            "dosage", PublishOptions.NO_EXPIRY, file.sizeBytes(), null, true, List.of()));
    network.runSessions(publisher, worker);
    assertContent(worker, file);
  }

  @Test
  void onlyTheAssignedVillageAwaitsTheTitleUntilItIsUnassigned() {
    TestFile file =
        publishFile(publisher, "video", 8, null, Audience.ofVillages(List.of("KISIAN ")));
    fixture.exchangeCatalogs(publisher, outsider);
    network.runSessions(outsider, worker);

    assertThat(listAwaitedKeys(worker)).containsExactly(file.id().word0());
    assertThat(listAwaitedKeys(outsider)).isEmpty();
    assertThat(getListing(outsider, file).assignedTo()).isEqualTo(KISIAN);

    network.runSessions(worker, otherPublisher);
    callFiles(otherPublisher, files -> files.assignFile(file.id(), Audience.NOBODY));
    network.runSessions(worker, otherPublisher);
    assertThat(listAwaitedKeys(worker)).isEmpty();
  }

  @Test
  void assignedTitleIsNotEvictedAndOneThatDoesNotFitHasAnObstacle() {
    TestFile kept = publishFile(publisher, "kept", 6, null, KISIAN);
    TestFile excess = publishFile(otherPublisher, "excess", 6, null, KISIAN);
    network.runSessions(publisher, outsider, worker);
    worker.boot();

    network.runSessions(otherPublisher, worker);

    assertContent(worker, kept);
    assertThat(getInfo(worker, excess).obstacle()).isEqualTo(FetchObstacle.NO_SPACE);
  }

  @Test
  void anotherPublishersVersionInheritsAudienceAndLabelsAndEvictsItsPredecessor() {
    TestFile first = publishFile(publisher, "video", 6, null, KISIAN);
    callFiles(publisher, files -> files.labelFile(first.id(), "video", "Malaria", "sw"));
    network.runSessions(publisher, worker);
    fixture.exchangeCatalogs(publisher, otherPublisher);

    TestFile second = publishFile(otherPublisher, "video 2", 6, first.id(), null);
    network.runSessions(otherPublisher, worker, publisher);

    assertContent(worker, second);
    assertThat(getState(worker, first)).isEqualTo(FileState.REPLACED);
    assertThat(getListing(publisher, first).replacedBy()).isEqualTo(second.id());
    assertThat(getListing(worker, second))
        .extracting("course", "language", "assignedTo")
        .containsExactly("Malaria", "sw", KISIAN);
  }

  @Test
  void assignmentFollowsAConcurrentReplacementToTheFilesThatItRequires() {
    TestFile first = publishFile(publisher, "form", 1, null, null);
    network.runSessions(publisher, otherPublisher);
    callFiles(otherPublisher, files -> files.assignFile(first.id(), KISIAN));
    TestFile media = publishFile(publisher, "media", 1, null, null);
    TestFile second = publishForm();

    network.runSessions(otherPublisher, publisher, worker);

    assertThat(worker.read(services -> services.files().listAssignedItems()).stream())
        .allMatch(item -> item.received() && item.assignedTo().equals(KISIAN))
        .extracting("fileId")
        .containsExactlyInAnyOrder(second.id(), media.id());
  }

  @Test
  void titleIsNotReceivedWithoutTheFilesThatItRequires() {
    publishFile(otherPublisher, "video", 7, null, null);
    TestFile media = publishFile(publisher, "media", 5, null, null);
    TestFile form = publishForm();
    network.runSessions(publisher, otherPublisher);
    requestFile(otherPublisher, form);
    network.runSessions(publisher, otherPublisher);
    callFiles(otherPublisher, files -> files.assignFile(form.id(), KISIAN));
    assertThat(getState(otherPublisher, form).isWhole()).isTrue();
    assertThat(getState(otherPublisher, media).isWhole()).isFalse();

    assertThat(otherPublisher.read(services -> services.files().listAssignedItems()).stream())
        .hasSize(2)
        .noneMatch(item -> item.received());
  }

  @Test
  void formWithoutAContentKeyIsNotReceivedWithoutItsMediaDirectory() {
    TestFile media = publishFile(publisher, "form-media/dose.png", 5, null, null);
    TestFile draft = publishFile(publisher, "form-media/drafts/dose.png", 4, null, null);
    TestFile form = publishFile(publisher, "form.xml", 1, null, null);
    TestFile video = publishFile(otherPublisher, "video", 7, null, null);
    network.runSessions(publisher, otherPublisher);
    requestFile(otherPublisher, form);
    network.runSessions(publisher, otherPublisher);
    callFiles(otherPublisher, files -> files.assignFile(form.id(), KISIAN));
    assertThat(getState(otherPublisher, form).isWhole()).isTrue();
    assertThat(getState(otherPublisher, media).isWhole()).isFalse();
    assertThat(isReceived(otherPublisher, form)).isFalse();

    callFiles(otherPublisher, files -> files.withdrawFile(video.id()));
    publishFile(otherPublisher, "shorter video", 3, null, null);
    requestFile(otherPublisher, media);
    network.runSessions(publisher, otherPublisher);

    assertThat(getState(otherPublisher, draft).isWhole()).isFalse();
    assertThat(isReceived(otherPublisher, form)).isTrue();
  }

  @Test
  void formWithoutAContentKeyIsNotReceivedAfterTheWithdrawalOfItsMediaFile() {
    TestFile media = publishFile(publisher, "form-media/dose.png", 1, null, null);
    TestFile unused = publishFile(publisher, "form-media/old-dose.png", 1, null, null);
    byte[] xml = fixture.createFile(CHUNK_BYTES).content();
    byte[] reference = "<value>jr://images/dose.png</value>".getBytes(StandardCharsets.UTF_8);
    System.arraycopy(reference, 0, xml, 0, reference.length);
    TestFile form = new TestFile(FileId.fromBytes(Hashes.computeSha256(xml)), CHUNK_BYTES, xml);
    fixture.publishFile(publisher, form, "form.xml");
    callFiles(publisher, files -> files.withdrawFile(unused.id()));
    callFiles(publisher, files -> files.assignFile(form.id(), KISIAN));
    assertThat(isReceived(publisher, form)).isTrue();

    callFiles(publisher, files -> files.withdrawFile(media.id()));

    assertThat(isReceived(publisher, form)).as("the form whose media file was withdrawn").isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"<a>jr://images/a&amp;b.png</a>", "<a src='jr://file&#47;a&#38;b.png'/>"})
  void formWithoutAContentKeyIsNotReceivedAfterTheWithdrawalOfAFileThatItEscapes(String document) {
    TestFile media = publishFile(publisher, "form-media/a&b.png", 1, null, null);
    int storedBytes = fixture.createFile(CHUNK_BYTES).content().length;
    byte[] xml =
        (document + " ".repeat(storedBytes - document.length())).getBytes(StandardCharsets.UTF_8);
    TestFile form = new TestFile(FileId.fromBytes(Hashes.computeSha256(xml)), CHUNK_BYTES, xml);
    fixture.publishFile(publisher, form, "form.xml");
    callFiles(publisher, files -> files.assignFile(form.id(), KISIAN));
    assertThat(isReceived(publisher, form)).isTrue();

    callFiles(publisher, files -> files.withdrawFile(media.id()));

    assertThat(isReceived(publisher, form)).isFalse();
  }

  @Test
  void titleIsNotReceivedAfterTheWithdrawalOfAFileThatItRequires() {
    TestFile media = publishFile(publisher, "media", 1, null, null);
    TestFile form = publishForm();
    callFiles(publisher, files -> files.assignFile(form.id(), KISIAN));

    callFiles(publisher, files -> files.withdrawFile(media.id()));

    assertThat(publisher.read(services -> services.files().listAssignedItems()).stream())
        .as("the form whose media file was withdrawn")
        .noneMatch(item -> item.received());
  }

  @Test
  void titleIsNotReceivedBetweenTheExpiryAndTheRepublicationOfAFileThatItRequires() {
    TestFile media = fixture.createFile(100);
    fixture.publishFile(publisher, media, new PublishOptions("media", Micros.HOUR, 100, null));
    TestFile form = publishForm();
    callFiles(publisher, files -> files.assignFile(form.id(), KISIAN));
    assertThat(isReceived(publisher, form)).isTrue();

    network.runFor(2 * Micros.HOUR);
    assertThat(isReceived(publisher, form)).isFalse();

    publishFile(publisher, "media", 1, null, null);
    assertThat(isReceived(publisher, form)).isTrue();
  }

  @Test
  void relabelledTitleIsReceivedAfterTheWithdrawalOfOnlyAnOptionalFile() {
    TestFile media = publishFile(publisher, "media", 1, null, null);
    TestFile map = publishFile(publisher, "map", 1, null, null);
    TestFile form =
        fixture.publishFile(
            publisher,
            fixture.createFile(100),
            new PublishOptions(
                "form",
                PublishOptions.NO_EXPIRY,
                100,
                null,
                false,
                List.of("media", "map"),
                null,
                null,
                KISIAN,
                "",
                1));
    callFiles(publisher, files -> files.labelFile(form.id(), "form", "Malaria", null));

    callFiles(publisher, files -> files.withdrawFile(map.id()));
    network.runSessions(publisher, worker);
    worker.boot();
    assertThat(isReceived(worker, form)).isTrue();

    callFiles(publisher, files -> files.withdrawFile(media.id()));
    network.runSessions(publisher, worker);
    assertThat(isReceived(worker, form)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void titleWithTwoNamesNeedsTheFilesOfOneUnlessTheirCorrectionWasWithdrawn(boolean corrected) {
    TestFile media = publishFile(publisher, "media", 1, null, null);
    TestFile form = publishForm();
    fixture.publishFile(publisher, media, "copy-media");
    fixture.publishFile(
        publisher,
        form,
        new PublishOptions(
            "copy",
            PublishOptions.NO_EXPIRY,
            100,
            null,
            false,
            List.of("copy-media"),
            null,
            null,
            KISIAN));
    TestFile withdrawn = corrected ? publishFile(publisher, "media", 1, null, null) : media;

    callFiles(publisher, files -> files.withdrawFile(withdrawn.id(), "media", ""));

    assertThat(isReceived(publisher, form)).isEqualTo(!corrected);
  }

  @Test
  void concurrentAssignmentsAreMergedAndReviveNoWithdrawnTitle() {
    TestFile file = publishFile(publisher, "chart", 1, null, null);
    network.runSessions(publisher, otherPublisher);
    callFiles(otherPublisher, files -> files.assignFile(file.id(), KISIAN));
    callFiles(otherPublisher, files -> files.withdrawFile(file.id()));
    callFiles(
        publisher, files -> files.assignFile(file.id(), Audience.ofVillages(List.of("Luanda"))));

    network.runSessions(publisher, otherPublisher, worker);
    publisher.boot();

    for (TestDevice device : List.of(publisher, otherPublisher, worker)) {
      assertThat(getState(device, file)).isEqualTo(FileState.WITHDRAWN);
      assertThat(getListing(device, file).assignedTo().villages())
          .containsExactly("Kisian", "Luanda");
    }
  }

  @Test
  void concurrentRelabellingAndRepublicationReviveNoEndedTitle() {
    TestFile withdrawn = publishFile(publisher, "dosage", 1, null, KISIAN);
    TestFile replaced = publishFile(publisher, "chart", 1, null, KISIAN);
    network.runSessions(publisher, otherPublisher);
    callFiles(otherPublisher, files -> files.withdrawFile(withdrawn.id()));
    publishFile(otherPublisher, "chart", 1, replaced.id(), null);
    callFiles(publisher, files -> files.labelFile(withdrawn.id(), "dosage", "Malaria", null));
    fixture.publishFile(publisher, replaced, "chart");
    network.runSessions(otherPublisher, publisher, worker);

    assertThat(getState(worker, withdrawn)).isEqualTo(FileState.WITHDRAWN);
    assertThat(getState(worker, replaced)).isEqualTo(FileState.REPLACED);

    fixture.publishFile(
        publisher,
        withdrawn,
        new PublishOptions(
            "dosage", PublishOptions.NO_EXPIRY, withdrawn.sizeBytes(), null, true, List.of()));
    network.runSessions(publisher, worker);
    assertContent(worker, withdrawn);
  }

  @Test
  void unassigningTheLatestVersionUnassignsItsPredecessorAndRequiredFiles() {
    TestFile first = publishFile(publisher, "form", 1, null, KISIAN);
    TestFile media = publishFile(publisher, "media", 1, null, null);
    TestFile second = publishForm();
    callFiles(publisher, files -> files.assignFile(second.id(), Audience.NOBODY));
    network.runSessions(publisher, worker);

    assertThat(List.of(first, media, second))
        .map(file -> getListing(worker, file).assigned())
        .containsOnly(false);
  }

  @Test
  void requestFollowsReplacementsToTheLatestVersion() {
    TestFile first = publishFile(publisher, "chart", 1, null, null);
    requestFile(worker, first);
    publishFile(publisher, "chart", 1, null, null);
    TestFile third = publishFile(publisher, "chart", 1, null, null);

    network.runSessions(publisher, worker, outsider);

    assertThat(getInfo(worker, first).requestState()).isEqualTo(RequestState.REPLACED);
    assertThat(getInfo(worker, third).requestState()).isEqualTo(RequestState.COMPLETE);
    assertThat(requestFile(outsider, first).requestState()).isEqualTo(RequestState.REPLACED);
    assertThat(getInfo(outsider, third).requestState()).isEqualTo(RequestState.COMPLETE);
  }

  @Test
  void refusesAWorkerAnUnknownVillageAndAnEndedTitle() {
    FileId id = publishFile(publisher, "chart", 1, null, null).id();
    network.runSessions(publisher, worker);

    assertRefused(worker, files -> files.assignFile(id, KISIAN), Reason.FORBIDDEN, "right");
    assertRefused(worker, files -> files.withdrawFile(id), Reason.FORBIDDEN, "right");
    assertRefused(
        publisher,
        files -> files.assignFile(id, Audience.ofVillages(List.of("Atlantis"))),
        Reason.INVALID,
        "Atlantis");
    callFiles(publisher, files -> files.withdrawFile(id));
    assertRefused(publisher, files -> files.assignFile(id, KISIAN), Reason.CONFLICT, "withdrawn");
  }

  @Test
  void oneOfTwoParallelDownloadsCompletesIfOnlyOneFits() {
    List<TestFile> titles =
        List.of(
            publishFile(publisher, "a", 8, null, KISIAN),
            publishFile(otherPublisher, "b", 8, null, KISIAN));

    network.getRadio().openLink(publisher, worker);
    network.getRadio().openLink(otherPublisher, worker);
    network.runUntilLinksClose();

    assertThat(titles).map(file -> getState(worker, file)).containsOnlyOnce(FileState.COMPLETE);
    assertThat(titles)
        .map(file -> getInfo(worker, file).obstacle())
        .containsOnlyOnce(FetchObstacle.NO_SPACE);
  }

  @Test
  void phoneWithNoVersionGetsTheOutdatedOneUntilTheLatestArrives() {
    TestFile first = publishFile(publisher, "chart", 1, null, KISIAN);
    network.runSessions(publisher, outsider);
    TestFile second = publishFile(publisher, "chart", 1, null, null);
    FileFixture.copyCatalog(publisher, outsider);

    network.runSessions(otherPublisher, outsider, worker);
    worker.boot();
    assertThat(getState(worker, first)).isEqualTo(FileState.OUTDATED);
    assertThat(getState(otherPublisher, first)).isEqualTo(FileState.REPLACED);

    network.runSessions(publisher, worker);
    assertContent(worker, second);
    assertThat(getInfo(worker, first).receivedBytes()).isZero();
  }

  private TestFile publishFile(
      TestDevice device,
      String name,
      int chunkCount,
      @Nullable FileId replaces,
      @Nullable Audience audience) {
    TestFile file = fixture.createFile(chunkCount * CHUNK_BYTES);
    return fixture.publishFile(
        device,
        file,
        new PublishOptions(
            name,
            PublishOptions.NO_EXPIRY,
            file.sizeBytes(),
            replaces,
            false,
            List.of(),
            null,
            null,
            audience));
  }

  private static Set<Long> listAwaitedKeys(TestDevice device) {
    return device.read(services -> services.files().getMissingBytesByKey()).keySet();
  }

  private static FileInfo.Listing getListing(TestDevice device, TestFile file) {
    return Objects.requireNonNull(getInfo(device, file).listing());
  }

  private static boolean isReceived(TestDevice device, TestFile file) {
    return device.read(services -> services.files().listAssignedItems()).stream()
        .anyMatch(item -> file.id().equals(item.fileId()) && item.received());
  }

  private TestFile publishForm() {
    return fixture.publishFile(
        publisher,
        fixture.createFile(100),
        new PublishOptions("form", PublishOptions.NO_EXPIRY, 100, null, false, List.of("media")));
  }
}
