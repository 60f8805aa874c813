package org.vikela.core.file.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.vikela.core.cache.CachePolicy;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.file.local.Publisher;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.Reading;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestProgram;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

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

    title = findTitle(title);
    assertThat(files.getCopies().isWhole(title)).as("whole copy").isTrue();
    assertThat(title.getListings())
        .filteredOn(Listing::isLive)
        .extracting(Listing::name)
        .containsExactly("adult.pdf");
  }

  /** The store is the same if the publisher meant the second name as a renaming. */
  @Test
  @ExpectedToFail(message = "live names")
  void upgradeKeepsBothNamesThatRelease040Served() {
    Title title = publishContent("child.pdf", "shared");
    importVersion1Log(encodeEntry(title, "adult.pdf"), encodeEntry(title, "child.pdf"));

    restartPublisher();

    assertThat(findTitle(title).getListings())
        .filteredOn(Listing::isLive)
        .extracting(Listing::name)
        .as("live names")
        .contains("adult.pdf", "child.pdf");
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

  /** Stores a replaced title with a published copy, as release 0.4.0 does for its old name. */
  private Title replaceRenamedTitle(long retractionCount) {
    Title title = publishContent("child.pdf", "shared");
    Title successor = publishContent("new.pdf", "changed");
    importVersion1Log(encodeEntry(title, "adult.pdf"), encodeEntry(title, "child.pdf"));
    files.getCatalog().setListener(changed -> {});
    files
        .getCatalog()
        .getLogs()
        .appendStatement(
            new TitleStatement(
                title.getDescriptor(),
                title.getMainListing().labels(),
                2 + Catalog.END_REVISION_INCREMENT,
                PublishOptions.NO_EXPIRY,
                successor.getId(),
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
    return title;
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
        CachePolicy.Factory.DEFAULT);
  }
}
