package org.vikela.core.file.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.model.PublishOptions.NO_EXPIRY;
import static org.vikela.core.identity.Scope.NATION;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.app.FormArchive;
import org.vikela.core.cache.CachePolicy;
import org.vikela.core.file.content.ChunkHash;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.file.local.Publisher;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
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
import org.vikela.core.testing.TestProgram;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

class PublisherLogsTest {
  private static final int PUBLISHER = 0;
  private static final int WORKER = 1;
  private static final int OTHER_PUBLISHER = 2;
  private static final Labels CHART_LABELS = new Labels("chart", "", "", "");

  private final TestProgram program =
      new TestProgram(
          1,
          List.of(
              new Enrolment("clinic", "Clinic", "village", true),
              new Enrolment("worker", "Worker", "village", false),
              new Enrolment("office", "Office", "village", true)));

  private static Kernel createKernel() {
    return createKernel(1);
  }

  private static Kernel createKernel(long incarnation) {
    Platform platform =
        new Platform(new MemoryStore(), new MemoryCounter(), new SplittableRandom(1)::nextBytes);
    DeviceClock clock = Kernel.resumeClock(platform.store(), new Reading(0, 0, 0, 0));
    return new Kernel(platform, DeviceSettings.DEFAULT, clock, incarnation);
  }

  private LocalFiles createPublisherFiles() {
    Kernel kernel = createKernel();
    return new LocalFiles(
        kernel,
        new Membership(program.getIdentity(PUBLISHER), kernel),
        new FormArchive(kernel.getTransaction()),
        CachePolicy.Factory.DEFAULT);
  }

  private Catalog createCatalog(int memberIndex) {
    Kernel kernel = createKernel();
    return new Catalog(kernel, new Membership(program.getIdentity(memberIndex), kernel));
  }

  private byte[] signPage(int memberIndex, int firstSequence) {
    Catalog catalog = createCatalog(memberIndex);
    for (int titleIndex = 0; titleIndex < 2; titleIndex++) {
      FileId id = new FileId(titleIndex, 0, 0, 0);
      publishTitle(
          catalog,
          new FileDescriptor(id, 100, new byte[ChunkHash.BYTES]),
          new Labels("form", "", "", ""));
    }
    return exportPage(catalog, firstSequence);
  }

  private static byte[] exportPage(Catalog catalog, int firstSequence) {
    ByteWriter page = new ByteWriter();
    catalog
        .getLogs()
        .exportPage(catalog.getLogs().getHeads().keySet().iterator().next(), firstSequence, page);
    return page.toByteArray();
  }

  private static byte[] exportPage(Catalog catalog, LogId log) {
    ByteWriter page = new ByteWriter();
    catalog.getLogs().exportPage(log, 0, page);
    return page.toByteArray();
  }

  private static void publishTitle(Catalog catalog, FileDescriptor descriptor, Labels labels) {
    catalog.getSigner().publishTitle(NATION, descriptor, labels, NO_EXPIRY, List.of(), 0);
  }

  private void importPage(Catalog catalog, byte[] page) {
    catalog.getLogs().importPage(new ByteReader(page), program.getIdentity(PUBLISHER).getMember());
  }

  private int countImportedTitles(byte[] page) {
    Catalog catalog = createCatalog(WORKER);
    try {
      importPage(catalog, page);
    } catch (MalformedDataException e) {
      assertThat(catalog.getLogs().getHeads()).isEmpty();
    }
    return catalog.getTitles().size();
  }

  private byte[] signStatement(byte[] statement) {
    return signStatement(statement, NO_EXPIRY);
  }

  private byte[] signStatement(byte[] statement, long expiryMicros) {
    LogId log = new LogId(PUBLISHER, 1, 7);
    LogEntry entry = new LogEntry(statement, null, expiryMicros);
    byte[] signature =
        program
            .getIdentity(PUBLISHER)
            .keys()
            .sign("vikela catalog log", LogHead.createEmpty(log).appendEntry(entry).chainHash());
    return new LogPage(log, 0, List.of(entry), signature).encode(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onlyAWithdrawalWithoutARetractionCountMarksEarlierVersions(int retractionCount) {
    LocalFiles files = createPublisherFiles();
    Catalog catalog = files.getCatalog();
    for (int version = 1; version <= 2; version++) {
      publishTitle(
          catalog,
          new FileDescriptor(new FileId(version, 0, 0, 0), 100, new byte[ChunkHash.BYTES]),
          new Labels("form", "", "", "key" + version));
    }
    Listing second = catalog.getTitle(1).getMainListing();
    catalog
        .getSigner()
        .replaceListing(catalog.getTitle(0).getMainListing(), catalog.getTitle(1).getId(), "form");
    Statement withdrawal =
        new TitleStatement(
            second.statement().descriptor(),
            second.labels(),
            second.revision() + 1_001,
            0,
            null,
            List.of(),
            "",
            second.log(),
            1,
            retractionCount,
            "",
            List.of(),
            List.of(),
            0,
            0,
            List.of());

    importPage(catalog, signStatement(withdrawal.encode(), 0));

    assertThat(files.getView().findWithdrawal("key2")).isNotNull();
    assertThat(files.getView().findWithdrawal("key1") != null).isEqualTo(retractionCount == 0);
  }

  @Test
  void relaysAnEntryOfAnUnknownKindUnchanged() {
    byte[] page = signStatement(new FieldWriter().writeString(30, "later").toByteArray());
    Catalog relay = createCatalog(WORKER);

    importPage(relay, page);

    assertThat(relay.getTitles()).isEmpty();
    assertThat(exportPage(relay, 0)).isEqualTo(page);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementWithoutARetractionCountEndsARollback(boolean arrivesFirst) {
    FileDescriptor descriptor =
        new FileDescriptor(new FileId(1, 0, 0, 0), 100, new byte[ChunkHash.BYTES]);
    FileId successorId = new FileId(2, 0, 0, 0);
    Labels labels = new Labels("form", "", "", "");
    Catalog origin = createCatalog(PUBLISHER);
    publishTitle(origin, descriptor, labels);
    origin.getSigner().replaceListing(origin.getTitle(0).getMainListing(), successorId, "form");
    publishTitle(origin, descriptor, labels);
    Listing rollback = origin.getTitle(0).getMainListing();
    Statement replacement =
        new TitleStatement(
            descriptor,
            labels,
            rollback.revision() + 1_001,
            NO_EXPIRY,
            successorId,
            List.of(),
            "",
            rollback.log(),
            0,
            0,
            "",
            List.of(),
            List.of(),
            0,
            0,
            List.of());
    byte[] replacementPage = signStatement(replacement.encode());
    byte[] rollbackPage = exportPage(origin, 0);
    Catalog relay = createCatalog(WORKER);

    importPage(relay, arrivesFirst ? replacementPage : rollbackPage);
    importPage(relay, arrivesFirst ? rollbackPage : replacementPage);
    assertThat(relay.getTitle(0).getMainListing().state()).isEqualTo(FileState.REPLACED);

    importPage(origin, replacementPage);
    publishTitle(origin, descriptor, labels);
    importPage(relay, exportPage(origin, rollback.log()));
    assertThat(relay.getTitle(0).isLive()).isTrue();
  }

  @Test
  void titleWithoutANameRevisionIsTheLatestAfterAnotherPublishersWithdrawal() {
    Catalog origin = createCatalogWithoutNameRevisions();
    Catalog office = createOfficeWithWithdrawal(origin);

    importOfficeLog(origin, office);

    assertThat(origin.getTitle(1).isLive()).isFalse();
    assertThat(origin.listLatestTitles("chart"))
        .as("latest titles of the name")
        .containsExactly(origin.getTitle(1));
  }

  @Test
  void reinstatedTitleWithoutANameRevisionIsTheLatestAfterAnotherPublishersWithdrawal() {
    Catalog origin = createCatalogWithoutNameRevisions();
    appendWithoutNameRevision(origin, 2, 1_002, 0);
    appendWithoutNameRevision(origin, 2, 1_003, NO_EXPIRY);

    importOfficeLog(origin, createOfficeWithWithdrawal(origin));

    assertThat(origin.getTitle(1).isLive()).isFalse();
    assertThat(origin.listLatestTitles("chart")).containsExactly(origin.getTitle(1));
  }

  @Test
  void titleWithoutANameRevisionIsTheLatestAfterItsExpiry() {
    Kernel kernel = createKernel();
    Catalog origin = new Catalog(kernel, new Membership(program.getIdentity(PUBLISHER), kernel));
    appendWithoutNameRevision(origin, 1, 1, 0);
    appendWithoutNameRevision(origin, 2, 1, 1);

    origin.getTitle(1).expireListings(kernel.getClock().getAgeMicros() + 1);

    assertThat(origin.getTitle(1).getMainListing().state()).isEqualTo(FileState.EXPIRED);
    assertThat(origin.listLatestTitles("chart"))
        .as("latest titles after the expiry")
        .containsExactly(origin.getTitle(1));
  }

  @Test
  void titleWithoutANameRevisionIsTheLatestAfterAWithdrawalWithoutOne() {
    Catalog origin = createCatalog(PUBLISHER);
    appendWithoutNameRevision(origin, 1, 1, 0);
    appendWithoutNameRevision(origin, 2, 1, NO_EXPIRY);

    appendWithoutNameRevision(origin, 2, 1_002, 0);

    assertThat(origin.listLatestTitles("chart"))
        .as("latest titles after both withdrawals")
        .containsExactly(origin.getTitle(1));
  }

  @Test
  void expiredTitleThatAPeerReturnedOrdersNothing() {
    Catalog origin = createCatalog(PUBLISHER);
    appendWithoutNameRevision(origin, 2, 1, 1);
    appendWithoutNameRevision(origin, 1, 1, 0);
    Kernel kernel = createKernel(2);
    Catalog restored = new Catalog(kernel, new Membership(program.getIdentity(PUBLISHER), kernel));
    importPage(restored, exportPage(origin, 0));

    restored.getTitle(0).expireListings(Long.MAX_VALUE - 1);

    assertThat(restored.getTitle(0).getMainListing().state()).isEqualTo(FileState.EXPIRED);
    assertThat(restored.listLatestTitles("chart")).hasSize(2);
  }

  @Test
  void outdatedWithdrawalDoesNotOutrankALaterNameRevision() {
    Catalog origin = createCatalogWithoutNameRevisions();
    Catalog office = createOfficeWithWithdrawal(origin);
    publishTitle(origin, createDescriptor(3), CHART_LABELS);

    importOfficeLog(origin, office);

    assertThat(origin.listLatestTitles("chart")).containsExactly(origin.getTitle(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void withdrawalDoesNotOrderAListingThatItsSignerLacked(int version) {
    Catalog origin = createCatalogWithoutNameRevisions();
    Catalog office = createOfficeWithWithdrawal(origin);
    appendWithoutNameRevision(origin, version, 2_000, 0);

    importOfficeLog(origin, office);

    assertThat(origin.listLatestTitles("chart")).contains(origin.findTitle(version));
  }

  @Test
  void withdrawalOrdersNothingIfThePublisherHadEndedTheListing() {
    Catalog origin = createCatalogWithoutNameRevisions();
    Catalog office = createOfficeWithWithdrawal(origin);
    appendWithoutNameRevision(origin, 2, 1_002, 0);

    importOfficeLog(origin, office);

    assertThat(origin.listLatestTitles("chart")).hasSize(2);
  }

  @Test
  void nextVersionInheritsEveryVillageOfUnorderedVersions() {
    LocalFiles files = createPublisherFiles();
    Catalog catalog = files.getCatalog();
    appendWithoutNameRevision(catalog, 1, 1_002, 0);
    appendWithoutNameRevision(catalog, 2, 1_002, 0);
    catalog.getSigner().assignTitle(NATION, createDescriptor(2).id(), VillageSet.ALL);
    assertThat(catalog.listLatestTitles("chart")).hasSize(2);

    Publisher publisher = files.getPublisher();
    long uploadId = publisher.beginUpload(new PublishOptions("chart", NO_EXPIRY, 1, null));
    publisher.appendBytes(uploadId, new byte[1]);
    Title next = publisher.finishUpload(uploadId, 0).title();

    assertThat(catalog.getAssignments().getVillages(next.getId(), NATION))
        .isEqualTo(VillageSet.ALL);
  }

  @Test
  void assignmentWithoutAContextDoesNotFollowAReplacementThatWasRolledBack() {
    Catalog origin = createCatalogWithoutNameRevisions();
    FileId firstId = createDescriptor(1).id();
    FileId secondId = createDescriptor(2).id();
    origin
        .getLogs()
        .appendStatement(
            NATION,
            new TitleStatement(
                createDescriptor(1),
                CHART_LABELS,
                1_002,
                NO_EXPIRY,
                secondId,
                List.of(),
                "",
                null,
                0,
                0,
                "",
                List.of(),
                List.of(),
                0,
                0,
                List.of()));
    origin.getLogs().appendStatement(NATION, new Assignment(firstId, 1, VillageSet.ALL, null));
    assertThat(origin.getAssignments().getVillages(secondId, NATION)).isEqualTo(VillageSet.ALL);

    appendWithoutNameRevision(origin, 1, 1_003, NO_EXPIRY);

    assertThat(origin.getAssignments().getVillages(secondId, NATION)).isEqualTo(VillageSet.EMPTY);
  }

  @Test
  void withdrawalBlocksNoConcurrentChangeOfTheNextVersionsAssignment() {
    LocalFiles files = createPublisherFiles();
    Catalog origin = files.getCatalog();
    FileId firstId = createDescriptor(1).id();
    FileId secondId = createDescriptor(2).id();
    appendWithoutNameRevision(origin, 1, 1, NO_EXPIRY);
    origin.getSigner().assignTitle(NATION, firstId, VillageSet.ALL);
    Catalog office = createCatalog(OTHER_PUBLISHER);
    importPage(office, exportPage(origin, 0));
    office.getSigner().assignTitle(NATION, firstId, VillageSet.EMPTY);
    appendWithoutNameRevision(origin, 2, 1, NO_EXPIRY);
    origin.getSigner().replaceListing(origin.getTitle(0).getMainListing(), secondId, "chart");

    files.getEditor().withdrawTitle(firstId, null, "");

    importOfficeLog(origin, office);
    assertThat(origin.getAssignments().getVillages(secondId, NATION)).isEqualTo(VillageSet.EMPTY);
  }

  /**
   * Returns a catalog in which version 1 is withdrawn in one log, and version 2 live in another.
   */
  private Catalog createCatalogWithoutNameRevisions() {
    Catalog beforeRestart = createCatalog(PUBLISHER);
    appendWithoutNameRevision(beforeRestart, 1, 1, 0);
    Kernel kernel = createKernel();
    // The next log then has another nonce.
    kernel.getEntropy().nextBytes(Long.BYTES);
    Catalog origin = new Catalog(kernel, new Membership(program.getIdentity(PUBLISHER), kernel));
    importPage(origin, exportPage(beforeRestart, 0));
    appendWithoutNameRevision(origin, 2, 1, NO_EXPIRY);
    return origin;
  }

  private Catalog createOfficeWithWithdrawal(Catalog origin) {
    Catalog office = createCatalog(OTHER_PUBLISHER);
    origin
        .getLogs()
        .getHeads()
        .keySet()
        .forEach(log -> importPage(office, exportPage(origin, log)));
    office.getSigner().withdrawListing(office.findTitle(2).getMainListing(), "");
    return office;
  }

  private void importOfficeLog(Catalog origin, Catalog office) {
    office.getLogs().getHeads().keySet().stream()
        .filter(office::isOwnLog)
        .forEach(log -> importPage(origin, exportPage(office, log)));
  }

  /** Appends a statement as release 0.4.0 signs it. */
  private static void appendWithoutNameRevision(
      Catalog catalog, int version, long revision, long ttlMicros) {
    catalog
        .getLogs()
        .appendStatement(
            NATION,
            new TitleStatement(
                createDescriptor(version),
                CHART_LABELS,
                revision,
                ttlMicros,
                null,
                List.of(),
                "",
                null,
                0,
                0,
                "",
                List.of(),
                List.of(),
                0,
                0,
                List.of()));
  }

  private static FileDescriptor createDescriptor(int version) {
    return new FileDescriptor(new FileId(version, 0, 0, 0), 100, new byte[ChunkHash.BYTES]);
  }

  @Test
  void oneSignatureCoversAPage() {
    assertThat(countImportedTitles(signPage(PUBLISHER, 0))).isEqualTo(2);
  }

  @Test
  void rejectsAPageWithAnyFlippedByte() {
    byte[] genuine = signPage(PUBLISHER, 0);
    for (int byteIndex = 0; byteIndex < genuine.length; byteIndex++) {
      byte[] altered = genuine.clone();
      altered[byteIndex] ^= 1;

      assertThat(countImportedTitles(altered)).as("byte %d", byteIndex).isZero();
    }
  }

  @Test
  void rejectsASignerWithoutTheRightToPublish() {
    assertThat(countImportedTitles(signPage(WORKER, 0))).isZero();
  }

  @Test
  void rejectsAPageThatSkipsAnEntry() {
    assertThat(countImportedTitles(signPage(PUBLISHER, 1))).isZero();
  }
}
