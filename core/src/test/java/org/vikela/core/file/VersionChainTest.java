package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.copyCatalog;
import static org.vikela.core.file.FileFixture.exportCatalog;
import static org.vikela.core.file.FileFixture.getInfo;
import static org.vikela.core.file.FileFixture.getState;
import static org.vikela.core.file.FileFixture.importPage;
import static org.vikela.core.file.FileFixture.requestFile;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** Renames, rollbacks and concurrent replacements, whose entries arrive in any order. */
class VersionChainTest {
  private static final String NAME = "chart.pdf";

  private final FileFixture fixture = FileFixture.createWithVillages(10 * CHUNK_BYTES);
  private final TestNetwork network = fixture.network;
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice otherPublisher = fixture.getDevice(1);
  private final TestDevice holder = fixture.getDevice(2);
  private final TestDevice requester = fixture.getDevice(3);
  private final TestFile first = fixture.publishFile(publisher, 100, NAME);

  @Test
  void mutualReplacementKeepsBothCopiesUntilOneVersionIsLiveAgain() {
    TestFile concurrent = fixture.publishFile(otherPublisher, 100, NAME);
    network.runSessions(publisher, otherPublisher, holder);
    fixture.reinstateFile(publisher, first, NAME, concurrent);
    fixture.reinstateFile(otherPublisher, concurrent, NAME, first);
    copyCatalog(publisher, requester);
    copyCatalog(otherPublisher, requester);
    copyCatalog(requester, otherPublisher);

    assertThat(getState(otherPublisher, concurrent)).isEqualTo(FileState.OUTDATED);
    assertThat(requestFile(requester, concurrent).requestState()).isEqualTo(RequestState.OPEN);

    network.runSessions(otherPublisher, publisher, holder, requester);

    for (TestDevice device : network.getDevices()) {
      assertThat(getState(device, first).isLive()).isTrue();
      assertContent(device, first);
      assertThat(getState(device, concurrent)).isEqualTo(FileState.REPLACED);
    }
    assertThat(getInfo(requester, first).requestState()).isEqualTo(RequestState.COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endOfANameThatOvertakesAnotherNameEndsNeitherCopyNorRequest(boolean replaced) {
    TestFile successor = fixture.publishFile(publisher, 100, "next.pdf");
    network.runSessions(publisher, holder);
    requestFile(requester, first);
    fixture.publishFile(otherPublisher, first, "Malaria/chart.pdf");
    copyCatalog(otherPublisher, publisher);
    if (replaced) {
      fixture.publishFile(publisher, successor, NAME);
    } else {
      callFiles(publisher, files -> files.withdrawFile(first.id(), NAME, ""));
    }

    for (byte[] page : exportCatalog(publisher)) {
      importPage(holder, page);
      importPage(requester, page);
      holder.boot();

      assertContent(holder, first);
      assertThat(listAlerts(holder)).isEmpty();
      assertThat(getInfo(requester, first).requestState()).isEqualTo(RequestState.OPEN);
    }
  }

  @Test
  void concurrentWithdrawalsOfBothNamesEndTheTitle() {
    fixture.publishFile(otherPublisher, first, "copy.pdf");
    network.runSessions(otherPublisher, publisher, holder);
    callFiles(publisher, files -> files.withdrawFile(first.id(), NAME, "Wrong dose"));
    callFiles(otherPublisher, files -> files.withdrawFile(first.id(), "copy.pdf", "Wrong dose"));

    copyCatalog(publisher, holder);
    copyCatalog(otherPublisher, holder);

    assertThat(getInfo(holder, first).receivedBytes()).isZero();
    assertThat(listAlerts(holder)).extracting(Alert::reason).containsExactly("Wrong dose");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackUnderAnotherNameIsTheLatestVersion(boolean skipsWithdrawnVersion) {
    if (skipsWithdrawnVersion) {
      TestFile wrong = fixture.publishFile(publisher, 100, NAME);
      callFiles(publisher, files -> files.withdrawFile(wrong.id()));
    }
    TestFile current = fixture.publishFile(publisher, 100, NAME);
    network.runSessions(publisher, holder);
    requestFile(requester, current);

    fixture.reinstateFile(publisher, first, "previous.pdf", current);
    copyCatalog(publisher, holder);
    copyCatalog(publisher, requester);

    assertThat(getState(holder, current)).isEqualTo(FileState.OUTDATED);
    assertThat(getInfo(requester, current).requestState()).isEqualTo(RequestState.REPLACED);
    assertThat(getInfo(requester, first).requestState()).isEqualTo(RequestState.OPEN);
  }

  @Test
  void requestAndNoticeFollowAnExpiredIntermediateVersion() {
    network.runSessions(publisher, holder);
    requestFile(requester, first);
    publishExpiringVersion();
    TestFile third = fixture.publishFile(publisher, 100, NAME);
    network.runFor(2 * Micros.HOUR);

    copyCatalog(publisher, requester);
    callFiles(publisher, files -> files.withdrawFile(third.id(), null, "Wrong dose"));
    copyCatalog(publisher, holder);

    assertThat(getInfo(requester, third).requestState()).isEqualTo(RequestState.OPEN);
    assertThat(listAlerts(holder)).extracting(Alert::reason).containsExactly("Wrong dose");
  }

  @Test
  void outdatedCopyOutlivesAnExpiredSuccessorUntilThatIsWithdrawn() {
    network.runSessions(publisher, holder);
    TestFile second = publishExpiringVersion();
    network.runFor(2 * Micros.HOUR);
    copyCatalog(publisher, holder);
    assertThat(getState(holder, first)).isEqualTo(FileState.OUTDATED);

    callFiles(publisher, files -> files.withdrawFile(second.id(), null, "Wrong dose"));
    copyCatalog(publisher, holder);

    assertThat(getInfo(holder, first).receivedBytes()).isZero();
    assertThat(listAlerts(holder)).extracting(Alert::reason).containsExactly("Wrong dose");
  }

  @Test
  void replacementOfAnUnpinnedCopySurvivesACrash() {
    FileFixture village = new FileFixture(3);
    TestDevice origin = village.getDevice(0);
    TestDevice neighbor = village.getDevice(2);
    TestFile file;
    do {
      file = village.publishFile(origin, 100, NAME);
      village.network.runSessions(origin, village.getDevice(1), neighbor, village.getDevice(1));
    } while (getInfo(neighbor, file).custody());
    village.publishFile(origin, 20 * CHUNK_BYTES, NAME);
    copyCatalog(origin, village.getDevice(1));
    village.network.runSessions(village.getDevice(1), neighbor);
    assertThat(getState(neighbor, file)).isEqualTo(FileState.OUTDATED);

    neighbor.boot();

    assertThat(getState(neighbor, file)).isEqualTo(FileState.OUTDATED);
  }

  @Test
  void publisherMustReinstateHerOwnWithdrawal() {
    callFiles(publisher, files -> files.withdrawFile(first.id(), null, "Wrong dose"));

    assertThatThrownBy(() -> fixture.publishFile(publisher, first, "renamed.pdf"))
        .hasMessageContainingAll("withdrawn", "Wrong dose", "--reinstate");
  }

  @Test
  void restoredPublisherRevivesAReplacedVersionOnlyInKnowledgeOfTheReplacement() {
    MemoryStore snapshot = publisher.getStore().takeSnapshot();
    fixture.publishFile(publisher, 100, NAME);
    network.runSessions(publisher, holder);
    publisher.restoreDisk(snapshot);
    publisher.boot();

    fixture.publishFile(publisher, first, NAME);
    network.runSessions(publisher, holder);
    assertThat(List.of(publisher, holder))
        .map(device -> getState(device, first))
        .containsOnly(FileState.REPLACED);

    fixture.reinstateFile(publisher, first, NAME, null);
    network.runSessions(publisher, holder);
    assertThat(getState(holder, first)).isEqualTo(FileState.COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reinstatementUndoesOnlyTheWithdrawalsThatItsPublisherKnows(boolean listedTwice) {
    if (listedTwice) {
      fixture.publishFile(otherPublisher, first, "copy.pdf");
    }
    network.runSessions(otherPublisher, publisher, holder);
    callFiles(publisher, files -> files.withdrawFile(first.id(), null, "Misspelt name"));
    fixture.reinstateFile(publisher, first, NAME, null);
    callFiles(otherPublisher, files -> files.withdrawFile(first.id(), null, "Wrong dose"));

    network.runSessions(holder, otherPublisher, publisher, holder);
    for (TestDevice device : List.of(publisher, otherPublisher, holder)) {
      assertThat(getState(device, first)).isEqualTo(FileState.WITHDRAWN);
    }
    assertThat(listAlerts(holder)).extracting(Alert::reason).containsExactly("Wrong dose");

    fixture.reinstateFile(publisher, first, NAME, null);
    network.runSessions(publisher, holder);
    assertThat(getState(holder, first)).isEqualTo(FileState.COMPLETE);
  }

  @Test
  void withdrawalDeletesACopyThatIsOutdatedUnderAnUnknownListing() {
    fixture.publishFile(otherPublisher, first, NAME);
    network.runSessions(publisher, holder);
    fixture.publishFile(publisher, 100, NAME);
    callFiles(otherPublisher, files -> files.withdrawFile(first.id()));

    copyCatalog(publisher, holder);
    copyCatalog(otherPublisher, holder);

    assertThat(getInfo(holder, first).receivedBytes()).isZero();
  }

  @Test
  void listingThatAWithdrawalEndedUnknowinglyReportsThatWithdrawal() {
    fixture.publishFile(otherPublisher, first, "copy.pdf");
    callFiles(publisher, files -> files.withdrawFile(first.id(), null, "Wrong dose"));

    copyCatalog(publisher, otherPublisher);

    assertThat(otherPublisher.read(services -> services.files().listFiles()).stream())
        .extracting("listing.withdrawal.publisher", "listing.withdrawal.reason")
        .containsOnly(tuple("clinic", "Wrong dose"));
  }

  @Test
  void requestFollowsAVersionThatWasWithdrawnAfterItsReplacement() {
    requestFile(requester, first);
    TestFile second = fixture.publishFile(publisher, 100, NAME);
    TestFile third = fixture.publishFile(publisher, 100, NAME);
    callFiles(publisher, files -> files.withdrawFile(second.id()));

    copyCatalog(publisher, requester);

    assertThat(getInfo(requester, third).requestState()).isEqualTo(RequestState.OPEN);
  }

  @Test
  void chainEndsAtAnotherPublishersReinstatement() {
    TestFile second = fixture.publishFile(publisher, 100, NAME);
    callFiles(publisher, files -> files.withdrawFile(second.id()));
    copyCatalog(publisher, otherPublisher);
    fixture.reinstateFile(otherPublisher, second, NAME, null);

    copyCatalog(otherPublisher, requester);

    assertThat(requestFile(requester, first).requestState()).isEqualTo(RequestState.REPLACED);
  }

  @Test
  void withdrawalThatAFullDiskCouldNotStoreLeavesTheCatalogUnconfirmedAfterACrash() {
    copyCatalog(publisher, holder);
    callFiles(publisher, files -> files.withdrawFile(first.id()));
    holder.getStore().setFull(true, true);
    network.runSessions(publisher, holder);
    assertThat(getState(holder, first)).isEqualTo(FileState.WITHDRAWN);

    holder.boot();
    assertThat(getInfo(holder, first).unconfirmed()).isTrue();

    network.runSessions(publisher, holder);
    assertThat(getInfo(holder, first))
        .extracting(FileInfo::state, FileInfo::unconfirmed)
        .containsExactly(FileState.WITHDRAWN, false);
  }

  @Test
  void entriesThatAFullDiskCouldNotStoreOutliveAFailedCommitAndAreStoredLater() {
    copyCatalog(publisher, holder);
    callFiles(publisher, files -> files.withdrawFile(first.id()));
    TestFile added = fixture.publishFile(publisher, 100, "added.pdf");
    holder.getStore().setFull(true, true);
    network.runSessions(publisher, holder);

    assertThatThrownBy(() -> requestFile(holder, added)).isInstanceOf(StoreFullException.class);

    assertThat(holder.<Boolean>read(services -> services.files().findFile(added.id()) != null))
        .as("listed after the failed request")
        .isTrue();
    assertThat(getState(holder, first)).isEqualTo(FileState.WITHDRAWN);

    holder.getStore().setFull(false, false);
    network.runFor(Micros.DAY);
    holder.boot();
    assertThat(getState(holder, first)).isEqualTo(FileState.WITHDRAWN);
    assertThat(getInfo(holder, added).listing()).isNotNull();
  }

  private TestFile publishExpiringVersion() {
    return fixture.publishFile(
        publisher, fixture.createFile(100), new PublishOptions(NAME, Micros.HOUR, 100, null));
  }

  private static List<Alert> listAlerts(TestDevice device) {
    return device.read(services -> services.files().getAlerts().listAlerts());
  }
}
