package org.vikela.core.file.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.vikela.core.app.FormArchive;
import org.vikela.core.cache.CachePolicy;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.file.local.Publisher;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Scope;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.Reading;
import org.vikela.core.testing.TestProgram;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldWriter;

/** A publisher whose catalog has its own log of release 0.3.0. */
class Version1LogTest {
  private static final int PUBLISHER = 0;

  private final TestProgram program =
      new TestProgram(1, List.of(new Enrolment("clinic", "Clinic", "village", true)));
  private final Platform platform =
      new Platform(new MemoryStore(), new MemoryCounter(), new SplittableRandom(1)::nextBytes);
  private Kernel kernel = createKernel();
  private LocalFiles files = loadFiles();

  @Test
  void upgradeKeepsATitleThatRelease040ServedUnderItsOldName() {
    Title title = replaceRenamedTitle(0);

    restartPublisher();
    restartPublisher();

    assertServedAs(title, "adult.pdf");
  }

  /** Release 0.3.0 defined a second name as a renaming, and release 0.5.0 lists it so. */
  @Test
  void titleThatIsLiveUnderItsSecondNameKeepsOnlyThatNameAndItsCopy() {
    Title title = publishContent("child.pdf", "shared");
    importVersion1Log(encodeEntry(title, "adult.pdf"), encodeEntry(title, "child.pdf"));

    restartPublisher();

    assertServedAs(title, "child.pdf");
  }

  @Test
  void upgradeKeepsATitleWhoseSecondNameHasExpired() {
    Title title = publishRenamedTitle();
    appendSecondNameStatement(title, 1, null, 0);
    kernel.getClock().advance(new Reading(60_000_000, 60_000, 0, 0));

    restartPublisher();

    assertServedAs(title, "adult.pdf");
  }

  @Test
  void unconfirmedPublisherKeepsTheCopyAndSignsTheOldNameOnceConfirmed() {
    Title title = replaceRenamedTitle(0);
    kernel
        .getTransaction()
        .put(Confirmation.TABLE, new byte[] {0}, new FieldWriter().writeVarint(1, 0).toByteArray());
    restartPublisher();
    restartPublisher();
    assertThat(findTitle(title).isLive()).isFalse();

    files.getCatalog().getConfirmation().recordReconciliation(1, true, true);
    files.onCatalogReconciled();

    assertServedAs(title, "adult.pdf");
  }

  @Test
  void replacementByThisReleaseEndsTheOldName() {
    Title title = replaceRenamedTitle(1);

    restartPublisher();

    assertThat(findTitle(title).isLive()).isFalse();
  }

  @Test
  void versionOfRelease030IsNotLastIfALaterIncarnationListsAnother() {
    Title second = publishContent("draft.pdf", "second");
    Title first = publishContent("dosage.pdf", "first");

    importVersion1Log(encodeEntry(first, "dosage.pdf"), encodeEntry(second, "dosage.pdf"));

    Listing listing = Objects.requireNonNull(second.findListing(PUBLISHER, "dosage.pdf"));
    assertThat(files.getCatalog().isPublishedLast(listing)).as("published last").isFalse();
  }

  private void assertServedAs(Title published, String name) {
    Title title = findTitle(published);
    assertThat(files.getCopies().isWhole(title)).as("whole copy").isTrue();
    assertThat(title.getListings())
        .filteredOn(Listing::isLive)
        .extracting(Listing::name)
        .containsExactly(name);
  }

  private Title replaceRenamedTitle(long retractionCount) {
    Title title = publishRenamedTitle();
    Title successor = publishContent("new.pdf", "changed");
    appendSecondNameStatement(title, PublishOptions.NO_EXPIRY, successor.getId(), retractionCount);
    return title;
  }

  private Title publishRenamedTitle() {
    Title title = publishContent("child.pdf", "shared");
    importVersion1Log(encodeEntry(title, "adult.pdf"), encodeEntry(title, "child.pdf"));
    return title;
  }

  /** Leaves the copy published, as release 0.4.0 does for the old name. */
  private void appendSecondNameStatement(
      Title title, long ttlMicros, @Nullable FileId successorId, long retractionCount) {
    files.getCatalog().setListener(changed -> {});
    files
        .getCatalog()
        .getLogs()
        .appendStatement(
            Scope.NATION,
            new TitleStatement(
                title.getDescriptor(),
                title.getMainListing().labels(),
                2 + CatalogSigner.END_REVISION_INCREMENT,
                ttlMicros,
                successorId,
                List.of(),
                "",
                null,
                0,
                retractionCount,
                "new.pdf",
                List.of(),
                List.of(),
                0,
                0,
                List.of()));
  }

  private Title publishContent(String name, String text) {
    byte[] content = text.getBytes(UTF_8);
    Publisher publisher = files.getPublisher();
    long uploadId =
        publisher.beginUpload(
            new PublishOptions(name, PublishOptions.NO_EXPIRY, content.length, null));
    publisher.appendBytes(uploadId, content);
    return publisher.finishUpload(uploadId, 0).title();
  }

  private static LogEntry encodeEntry(Title title, String name) {
    ByteWriter writer = new ByteWriter().writeRaw(title.getDescriptor().encode());
    writer.writeString(name).writeBoolean(false);
    return LogEntry.readVersion1(new ByteReader(writer.toByteArray()), 0);
  }

  private void importVersion1Log(LogEntry first, LogEntry second) {
    LogId log = new LogId(PUBLISHER, 1, 0);
    LogHead head = LogHead.createEmpty(log).appendEntry(first).appendEntry(second);
    byte[] signature =
        program.getIdentity(PUBLISHER).keys().sign("vikela catalog log", head.chainHash());
    byte[] page = new LogPage(log, 0, List.of(first, second), signature).encode(0);
    PublisherLogs logs = files.getCatalog().getLogs();
    logs.importPage(new ByteReader(page), program.getIdentity(PUBLISHER).getMember());
    assertThat(logs.getEntryCount(log)).isEqualTo(2);
  }

  private Title findTitle(Title title) {
    return Objects.requireNonNull(files.getCatalog().findTitle(title.getId()));
  }

  private void restartPublisher() {
    kernel.getTransaction().requireCommit();
    assertThat(kernel.commit()).isTrue();
    kernel = createKernel();
    files = loadFiles();
  }

  private Kernel createKernel() {
    DeviceClock clock = Kernel.resumeClock(platform.store(), new Reading(0, 0, 0, 0));
    return new Kernel(platform, DeviceSettings.DEFAULT, clock, 2);
  }

  private LocalFiles loadFiles() {
    return new LocalFiles(
        kernel,
        new Membership(program.getIdentity(PUBLISHER), kernel),
        new FormArchive(kernel.getTransaction()),
        CachePolicy.Factory.DEFAULT);
  }
}
