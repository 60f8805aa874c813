package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.copyCatalog;
import static org.vikela.core.file.FileFixture.getState;
import static org.vikela.core.file.FileFixture.getStatus;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Services;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.CatalogChange;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.CatalogCut;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** What a cut does to copies, alerts and restored devices. */
class RevokedPublisherTest {
  private static final long CACHE_BYTES = 10_000;

  private final FileFixture fixture = new FileFixture(4, FileFixture.createSettings(CACHE_BYTES));
  private final TestNetwork network = fixture.network;
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice stolen = fixture.getDevice(1);
  private final TestDevice carrier = fixture.getDevice(2);
  private final TestDevice worker = fixture.getDevice(3);
  private final TestFile chart = fixture.publishFile(publisher, 100);
  private final TestFile earlier = fixture.publishFile(stolen, 100);

  @BeforeEach
  void replicateTitles() {
    copyCatalog(publisher, stolen);
    network.runSessions(publisher, carrier, stolen, carrier, publisher);
  }

  @Test
  void finalCutDeletesOnlyTheFilesOfSuspendedEntries() {
    releaseForgedEntries();
    revokeWithCut();
    network.runSessions(publisher, carrier, publisher, carrier);
    assertThat(getStatus(carrier).usedBytes()).isEqualTo(1_200);

    authority.signCut(stolen, publisher, CatalogCut.State.FINAL, change -> !change.suspended());
    authority.pushRoster(publisher);
    network.runSessions(publisher, carrier, publisher, carrier, worker);

    for (TestDevice device : List.of(publisher, carrier, worker)) {
      assertOnlyGenuineEntries(device);
      assertThat(getStatus(device).usedBytes()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastCopyOutlivesAMissingOrShortCut(boolean cutIsSigned) {
    TestFile genuine = fixture.publishFile(stolen, 4_000);
    network.runSessions(stolen, carrier);
    authority.revokeDevice(stolen);
    if (cutIsSigned) {
      authority.signCut(stolen, publisher);
    }
    authority.pushRoster(carrier);
    assertThat(listIds(carrier)).doesNotContain(genuine.id());
    FileFixture.requestFile(carrier, fixture.publishFile(publisher, 7_000));
    network.runSessions(publisher, carrier, publisher);
    carrier.boot();

    authority.signCut(stolen, carrier);
    authority.pushRoster(carrier);

    assertContent(carrier, genuine);
    assertContent(carrier, earlier);
  }

  @Test
  void suspendedCopyWithoutCustodyMakesRoomOnlyAfterAFinalCut() {
    TestFile forged = fixture.publishFile(stolen, 6_000);
    FileFixture.requestFile(carrier, forged);
    FileFixture.requestFile(worker, forged);
    network.runSessions(stolen, carrier, worker, stolen, carrier, worker, carrier);
    TestDevice holder = FileFixture.getInfo(carrier, forged).custody() ? worker : carrier;
    assertContent(holder, forged);
    revokeWithCut();
    authority.pushRoster(holder);

    FileFixture.assertRefused(
        holder,
        files -> files.beginPublish(new PublishOptions("a", PublishOptions.NO_EXPIRY, 6_000, null)),
        Reason.NO_SPACE,
        "may not be evicted");

    authority.signCut(stolen, publisher, CatalogCut.State.FINAL, change -> true);
    authority.pushRoster(holder);

    assertContent(holder, fixture.publishFile(holder, 6_000));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspendedWithdrawalEndsNoOtherNameOfAReinstatedTitle(boolean arrivesLast) {
    fixture.publishFile(publisher, chart, "first.png");
    fixture.publishFile(publisher, chart, "second.png");
    copyCatalog(publisher, stolen);
    callFiles(stolen, files -> files.withdrawFile(chart.id()));

    copyCatalog(stolen, publisher);
    fixture.reinstateFile(publisher, chart, "first.png", null);
    authority.revokeDevice(stolen);
    authority.signCut(stolen, carrier);
    authority.pushRoster(publisher, worker);
    List<byte[]> pages = new ArrayList<>(FileFixture.exportCatalog(publisher));
    if (!arrivesLast) {
      Collections.reverse(pages);
    }

    pages.forEach(page -> FileFixture.importPage(worker, page));

    for (TestDevice device : List.of(publisher, worker)) {
      assertThat(device.read(Services::files).listFiles()).allMatch(file -> file.state().isLive());
    }
  }

  @Test
  void deliveredTitleIsNeededAgainOnceItsWithdrawalIsSuspended() {
    FileFixture.requestFile(worker, chart);
    network.runSessions(publisher, worker);
    callFiles(stolen, files -> files.withdrawFile(chart.id()));
    network.runSessions(stolen, worker);
    revokeWithCut();

    network.getRadio().startUplink(worker, publisher);
    network.runFor(Micros.HOUR);

    assertContent(worker, chart);
  }

  @Test
  void expiredSuspendedCopyMakesRoom() {
    TestFile forged = fixture.createFile(6_000);
    fixture.publishFile(stolen, forged, new PublishOptions("a", Micros.DAY, 6_000, null));
    network.runSessions(stolen, carrier);
    assertContent(carrier, forged);
    revokeWithCut();
    authority.pushRoster(carrier);

    network.runFor(2 * Micros.DAY);

    assertContent(carrier, fixture.publishFile(carrier, 6_000));
  }

  @Test
  void suspendedReinstatementLeavesAWithdrawnTitleUnreadableButStored() {
    callFiles(publisher, files -> files.withdrawFile(chart.id()));
    copyCatalog(publisher, stolen);
    fixture.reinstateFile(stolen, chart, "chart.pdf", null);
    network.runSessions(stolen, carrier, stolen);
    assertContent(carrier, chart);

    revokeWithCut();
    authority.pushRoster(carrier);

    assertThat(getState(carrier, chart)).isEqualTo(FileState.WITHDRAWN);
    FileFixture.assertRefused(
        carrier, files -> files.readContent(chart.id(), 0, 1), Reason.CONFLICT, "not whole");
    authority.signCut(stolen, carrier);
    authority.pushRoster(carrier);
    assertContent(carrier, chart);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspendedEntriesNeverApplyOnAnUninformedReceiver(boolean usesCard) {
    releaseForgedEntries();
    revokeWithCut();
    authority.pushRoster(carrier);

    if (usesCard) {
      copyCatalog(carrier, worker);
    } else {
      network.runSessions(carrier, worker);
    }

    assertThat(listIds(worker)).containsOnly(chart.id(), earlier.id());
    assertThat(getState(worker, chart).isLive()).isTrue();
    assertThat(worker.read(Services::files).listSuspendedChanges()).hasSize(66);
  }

  @Test
  void noticeOfASuspendedAlertRingsOnceAndEndsWithALaterCut() {
    long id = sendAlert(stolen, "Cholera");
    copyCatalog(stolen, worker);
    copyCatalog(stolen, carrier);
    callFiles(worker, files -> files.getAlerts().markOpened(id));
    revokeWithCut();
    authority.pushRoster(worker);
    assertThat(worker.read(Services::files).getAlerts().listUnopenedAlerts())
        .map(Alert::text, Alert::state, Alert::suspended, Alert::rung)
        .containsExactly(tuple("Cholera", Alert.State.WITHDRAWN, true, false));

    callFiles(worker, files -> files.getAlerts().markOpened(id));
    worker.boot();
    assertThat(worker.read(Services::files).getAlerts().listUnopenedAlerts()).isEmpty();

    authority.signCut(stolen, carrier);
    authority.pushRoster(worker);
    assertThat(worker.read(Services::files).getAlerts().listUnopenedAlerts())
        .map(Alert::state, Alert::suspended, Alert::rung)
        .containsExactly(tuple(Alert.State.ACTIVE, false, false));
  }

  @Test
  void alertRingsAgainOnceItsWithdrawalIsSuspended() {
    long id = sendAlert(publisher, "Cholera");
    copyCatalog(publisher, stolen);
    copyCatalog(publisher, worker);
    callFiles(stolen, files -> files.getAlerts().withdrawAlert(id, "Over"));
    copyCatalog(stolen, worker);
    callFiles(worker, files -> files.getAlerts().markOpened(id));

    revokeWithCut();
    authority.pushRoster(worker);

    assertThat(worker.read(Services::files).getAlerts().listAlerts())
        .map(Alert::state, Alert::rung, Alert::unconfirmed)
        .containsExactly(tuple(Alert.State.ACTIVE, false, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredDeviceStillSuspends(boolean wiped) {
    releaseForgedEntries();
    network.runSessions(carrier, worker);
    MemoryStore snapshot = wiped ? new MemoryStore() : worker.getStore().takeSnapshot();
    revokeWithCut();
    authority.pushRoster(worker);

    worker.restoreDisk(snapshot);
    worker.boot();
    network.runSessions(carrier, worker, carrier);

    assertThat(listIds(worker)).containsOnly(chart.id(), earlier.id());
    callFiles(worker, this::assertOnlyNoticeOfForgedTitle);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forgottenWithdrawalLeavesATitleUnconfirmedOnlyIfTheCutKeepsIt(boolean kept) {
    network.runSessions(publisher, worker);
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    callFiles(stolen, files -> files.withdrawFile(chart.id()));
    network.runSessions(stolen, worker);
    authority.revokeDevice(stolen);
    authority.signCut(stolen, kept ? worker : publisher);
    authority.pushRoster(publisher);

    worker.restoreDisk(snapshot);
    worker.boot();
    network.runSessions(publisher, worker, publisher);
    network.runFor(2 * Micros.DAY);
    network.runSessions(publisher, worker);

    assertThat(FileFixture.getInfo(worker, chart).unconfirmed()).isEqualTo(kept);
  }

  @Test
  void replacementAloneSuspendsNothing() {
    authority.enrollReplacement(stolen);
    TestDevice newcomer = authority.enrollDevice(FileFixture.createSettings(CACHE_BYTES));
    TestFile later = fixture.publishFile(stolen, 100);
    network.runSessions(stolen, carrier);

    network.runSessions(newcomer, carrier, newcomer);

    assertContent(newcomer, later);
  }

  @Test
  void demotionSuspendsNothingUntilItsCutAndANewGrantEndsThat() {
    setPublishingRight(false);
    TestFile later = fixture.publishFile(stolen, 100);
    copyCatalog(stolen, worker);
    assertThat(listIds(worker)).contains(later.id());

    authority.signCut(stolen, publisher);
    authority.pushRoster(worker);
    assertThat(listIds(worker)).doesNotContain(later.id());

    setPublishingRight(true);
    setPublishingRight(false);
    assertThat(listIds(worker)).contains(later.id());
  }

  @Test
  void revocationOfAnEarlierReleaseKeepsStoredEntriesAndAdmitsOthersAfterItsCut() {
    RosterEntry entry = authority.getAuthority().getRoster().listEntries(stolen.getIndex()).get(0);
    Member handset = entry.getMember();
    Member revocation =
        new Member(5, handset.index(), handset.villageIndex(), 0, true, handset.enrolment());
    authority
        .getAuthority()
        .getMerger()
        .mergeEntries(
            List.of(
                RosterEntry.sign(
                    revocation, entry.getKeys(), network.getProgram().getProgramKeys())));
    authority.pushRoster(publisher);
    releaseForgedEntries();

    copyCatalog(carrier, publisher);
    assertOnlyGenuineEntries(publisher);

    authority.signCut(stolen, publisher);
    authority.pushRoster(publisher);
    copyCatalog(carrier, publisher);
    assertOnlyGenuineEntries(publisher);
    assertThat(publisher.read(Services::files).listSuspendedChanges())
        .map(CatalogChange::kind)
        .startsWith(CatalogChange.Kind.PUBLISH, CatalogChange.Kind.WITHDRAW);
  }

  @Test
  void cutOfSeveralRosterEntriesAppliesOnlyWhenWholeAndKeepsTheSettings() {
    ProgramSettings settings = new ProgramSettings(3_600);
    authority.getAuthority().setSettings(settings);
    authority.revokeDevice(stolen, worker);
    Set<Long> hashes = LongStream.range(0, 10_000).boxed().collect(Collectors.toSet());
    CatalogCut cut = new CatalogCut(CatalogCut.State.SIGNED, hashes);
    authority.getAuthority().signCut(stolen.getIdentity().getMember(), cut);

    worker.call(
        services -> {
          Membership membership = services.membership();
          membership.importEntries(
              authority.getAuthority().getRoster().getLog(), membership.getVersion(), 2);
          return true;
        });
    assertThat(getCut(worker).isMissing()).isTrue();
    authority.pushRoster(worker);

    assertThat(getCut(worker)).isEqualTo(cut);
    assertThat(worker.read(Services::membership).getSettings()).isEqualTo(settings);
  }

  private CatalogCut getCut(TestDevice device) {
    return device.read(Services::membership).getCatalogCut(stolen.getIndex(), 0);
  }

  private void setPublishingRight(boolean granted) {
    Enrolment previous = stolen.getIdentity().getMember().enrolment();
    authority
        .getAuthority()
        .editMember(
            new Enrolment(previous.deviceId(), previous.name(), previous.village(), granted));
    authority.pushRoster(worker);
  }

  private void revokeWithCut() {
    authority.revokeDevice(stolen);
    authority.signCut(stolen, publisher);
    authority.pushRoster(publisher);
  }

  /** The alerts fill the log's first page and start another. */
  private void releaseForgedEntries() {
    TestFile forged = fixture.publishFile(stolen, 1_000);
    callFiles(stolen, files -> files.withdrawFile(chart.id()));
    for (int alertCount = 0; alertCount < 64; alertCount++) {
      sendAlert(stolen, "Double every dose.");
    }
    network.runSessions(stolen, carrier);
    assertContent(carrier, forged);
  }

  private static long sendAlert(TestDevice sender, String text) {
    return sender
        .call(
            services -> services.files().getAlerts().sendAlert(text, Audience.EVERYONE, Micros.DAY))
        .id();
  }

  /** No forged alert has rung, so none leaves a notice. */
  private void assertOnlyNoticeOfForgedTitle(FileLibrary files) {
    assertThat(files.getAlerts().listAlerts())
        .hasSizeLessThanOrEqualTo(1)
        .allSatisfy(
            notice -> {
              assertThat(notice.suspended()).isTrue();
              assertThat(notice.fileId()).isNotNull().isNotIn(chart.id(), earlier.id());
            });
  }

  private void assertOnlyGenuineEntries(TestDevice device) {
    assertThat(listIds(device)).containsOnly(chart.id(), earlier.id());
    callFiles(
        device,
        files -> {
          assertOnlyNoticeOfForgedTitle(files);
          assertThat(files.isCatalogConfirmed()).isTrue();
        });
    assertContent(device, chart);
    assertContent(device, earlier);
  }

  private static List<FileId> listIds(TestDevice device) {
    return device.read(
        services -> services.files().listFiles().stream().map(FileInfo::id).toList());
  }
}
