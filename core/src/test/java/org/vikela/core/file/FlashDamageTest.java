package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.vikela.core.file.FileFixture.CHUNKS;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.PIECES;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.flipStoredBit;
import static org.vikela.core.file.FileFixture.getInfo;
import static org.vikela.core.file.FileFixture.getState;
import static org.vikela.core.file.FileFixture.getStatus;
import static org.vikela.core.file.FileFixture.listRows;
import static org.vikela.core.file.FileFixture.requestFile;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.file.model.StoredFile;
import org.vikela.core.kernel.DamagedItem;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.Table;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestHandovers;
import org.vikela.core.testing.TestNetwork;

class FlashDamageTest {
  private final FileFixture fixture = new FileFixture(3);
  private final TestNetwork network = fixture.network;
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice custodian = fixture.getDevice(1);
  private final TestDevice holder = fixture.getDevice(2);
  private final TestFile video = fixture.publishFile(publisher, 4 * CHUNK_BYTES);

  @BeforeEach
  void replicateFile() {
    network.runSessions(publisher, custodian, holder);
    fixture.resetCounters();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedCatalogPageIsFetchedAgainAndCostsNoContent(boolean detectedByStore) {
    List<TestFile> forms =
        IntStream.range(0, 70).mapToObj(index -> fixture.publishFile(publisher, 100)).toList();
    network.runSessions(publisher, holder);
    fixture.resetCounters();
    if (detectedByStore) {
      loseRow(holder, FileFixture.PAGES, 0);
    } else {
      flipStoredBit(holder, FileFixture.PAGES, 0);
    }
    holder.boot();
    callFiles(holder, files -> assertThat(files.isCatalogConfirmed()).isFalse());

    callFiles(publisher, files -> files.withdrawFile(forms.get(69).id()));
    network.runSessions(publisher, holder);

    assertThat(getState(holder, forms.get(69))).isEqualTo(FileState.WITHDRAWN);
    assertThat(getStatus(holder).completeCount()).isEqualTo(70);
    assertContent(holder, video);
    assertThat(fixture.payloadBytes).isZero();
  }

  @Test
  void publisherKeepsATitleWhoseOnlyCatalogPageIsDamaged() {
    TestFile unsent = fixture.publishFile(publisher, 100);

    loseRow(publisher, FileFixture.PAGES, 0);
    publisher.boot();

    assertThat(getState(publisher, unsent)).isEqualTo(FileState.SAVED);
  }

  @Test
  void requestForACopyWithALostChunkStaysOpenUntilItIsRepaired() {
    loseRow(custodian, CHUNKS, 2);

    assertThat(requestFile(custodian, video).requestState()).isEqualTo(RequestState.OPEN);
    assertThat(FileInspector.listFiles(custodian.getStore()))
        .containsExactly(new StoredFile(video.id(), false, false));

    network.runSessions(custodian, holder);
    assertThat(getInfo(custodian, video).requestState()).isEqualTo(RequestState.COMPLETE);
    assertThat(fixture.payloadBytes).isEqualTo(CHUNK_BYTES);
  }

  @Test
  void chunkThatIsLostWithItsCatalogPageIsFetchedAgain() {
    byte[] pageKey = listRows(custodian, FileFixture.PAGES).get(0).key();
    loseRow(custodian, CHUNKS, 2);
    custodian.getStore().loseRow(FileFixture.PAGES, pageKey);
    custodian.boot();
    assertThat(FileInspector.listFiles(custodian.getStore())).noneMatch(StoredFile::complete);
    network.runSessions(custodian, holder);
    assertContent(custodian, video);
  }

  @Test
  void lostCopyRowIsRebuiltFromTheManifest() {
    loseRow(publisher, FileFixture.COPIES, 0);
    publisher.boot();

    assertThat(getState(publisher, video)).isEqualTo(FileState.SAVED);
    assertContent(publisher, video);
  }

  @Test
  void lostPieceOfAPartialChunkIsFetchedAgain() {
    fixture.limitLinkRate(50_000);
    TestFile file = fixture.publishFile(publisher, 400_000);
    fixture.runContact(holder, publisher, 2 * Micros.SECOND);
    fixture.runContact(holder, publisher, 2 * Micros.SECOND);

    loseRow(holder, PIECES, 0);
    holder.boot();
    network.runSessions(holder, publisher);

    assertContent(holder, file);
    assertThat(listRows(holder, PIECES)).isEmpty();
  }

  @Test
  void anyNoteEvictsACachedCopyFromAFullDisk() {
    holder.getStore().fillUntilChunkDeleted();

    TestApp.sendNote(holder, publisher, "report", Priority.ROUTINE);

    assertThat(getState(holder, video)).isEqualTo(FileState.AVAILABLE);
  }

  @Test
  void onlyAnUrgentNoteEvictsACopyInCustodyAndNoneAPublication() {
    custodian.getStore().fillUntilChunkDeleted();
    publisher.getStore().fillUntilChunkDeleted();

    assertThatThrownBy(() -> TestApp.sendNote(publisher, holder, "referral", Priority.URGENT))
        .isInstanceOf(StoreFullException.class);
    assertThatThrownBy(() -> TestApp.sendNote(custodian, holder, "report", Priority.ROUTINE))
        .isInstanceOf(StoreFullException.class);
    assertContent(custodian, video);

    TestApp.sendNote(custodian, holder, "referral", Priority.URGENT);
    assertThat(getState(custodian, video)).isEqualTo(FileState.AVAILABLE);
  }

  @Test
  void deviceStartsOnADiskThatIsTooFullForAnEviction() {
    holder.getStore().setFull(true, true);

    holder.boot();

    assertContent(holder, video);
  }

  @Test
  void urgentNoteEvictsTheTitleWhoseOtherCustodianWasMetLast() {
    FileFixture village = new FileFixture(3, DeviceSettings.DEFAULT);
    TestDevice worker = village.getDevice(2);
    TestFile rare = village.publishFile(village.getDevice(0), 4 * CHUNK_BYTES);
    village.network.runSessions(village.getDevice(0), worker);
    TestFile common = village.publishFile(village.getDevice(1), 3 * CHUNK_BYTES);
    village.getDevice(1).getStore().setLowOnSpace(true);
    village.network.runSessions(village.getDevice(1), worker);
    worker.getStore().fillUntilChunkDeleted();

    TestApp.sendNote(worker, village.getDevice(1), "referral", Priority.URGENT);

    assertContent(worker, rare);
    assertThat(getState(worker, common)).isEqualTo(FileState.AVAILABLE);
  }

  @Test
  void urgentNoteEvictsATitleWithACustodianBeforeASuspendedOne() {
    FileFixture village = new FileFixture(3, DeviceSettings.DEFAULT);
    TestDevice office = village.getDevice(0);
    TestDevice clinic = village.getDevice(1);
    TestDevice worker = village.getDevice(2);
    TestFile rare = village.publishFile(office, 4 * CHUNK_BYTES);
    village.network.runSessions(office, worker);
    TestAuthority authority = new TestAuthority(village.network);
    authority.revokeDevice(office, worker);
    TestFile common = village.publishFile(clinic, 3 * CHUNK_BYTES);
    village.network.runSessions(clinic, worker, clinic);
    worker.getStore().fillUntilChunkDeleted();

    TestApp.sendNote(worker, clinic, "referral", Priority.URGENT);

    assertThat(getState(worker, common)).isEqualTo(FileState.AVAILABLE);
    authority.signCut(office, office);
    authority.pushRoster(worker);
    assertContent(worker, rare);
  }

  @Test
  void urgentNoteEvictsTheTitleWhoseCustodianIsInRange() {
    FileFixture village = new FileFixture(3, DeviceSettings.DEFAULT);
    TestDevice office = village.getDevice(0);
    TestDevice clinic = village.getDevice(1);
    TestDevice worker = village.getDevice(2);
    TestFile common = village.publishFile(clinic, 3 * CHUNK_BYTES);
    clinic.getStore().setLowOnSpace(true);
    village.network.runSessions(clinic, worker);
    TestFile rare = village.publishFile(office, 4 * CHUNK_BYTES);
    office.getStore().setLowOnSpace(true);
    village.network.runSessions(office, worker);
    village.network.runFor(Micros.HOUR);
    village.network.getRadio().setMaxLinks(0);
    village.network.getRadio().startContact(clinic, worker);
    village.network.runFor(5 * Micros.MINUTE);
    worker.getStore().fillUntilChunkDeleted();

    TestApp.sendNote(worker, clinic, "referral", Priority.URGENT);

    assertContent(worker, rare);
    assertThat(getState(worker, common)).isEqualTo(FileState.AVAILABLE);
  }

  @Test
  void publicationOfANeighborRanksBeforeATitleThatItOnlyHolds() {
    FileFixture village = new FileFixture(3, DeviceSettings.DEFAULT);
    TestDevice clinic = village.getDevice(1);
    TestDevice worker = village.getDevice(2);
    TestFile rare = village.publishFile(village.getDevice(0), 4 * CHUNK_BYTES);
    FileFixture.requestFile(worker, rare);
    village.network.runSessions(village.getDevice(0), clinic, worker, village.getDevice(0));
    TestFile common = village.publishFile(clinic, 3 * CHUNK_BYTES);
    village.network.runSessions(clinic, worker, clinic);
    callFiles(
        worker,
        files ->
            assertThat(files.listReplicatedKeys())
                .containsExactly(common.id().word0(), rare.id().word0()));
  }

  @Test
  void refusedIncomingNoteEvictsACopyInCustody() {
    custodian.getStore().fillUntilChunkDeleted();
    TestApp.sendNote(holder, custodian, "referral", Priority.URGENT);

    network.getRadio().startContact(holder, custodian);
    network.runSessions(holder, custodian);
    network.runFor(15 * Micros.SECOND);

    assertThat(fixture.listEvents(custodian, NoteEvent.MessageAppended.class)).hasSize(1);
  }

  @Test
  void noteFileThatFitsInTheReserveEvictsNothing() {
    List<byte[]> blocks = exportReferral();
    custodian.getStore().setMaxFreeBytes(900_000);

    TestHandovers.importFile(custodian, blocks);
    network.runFor(Micros.MINUTE);

    assertThat(fixture.listEvents(custodian, NoteEvent.MessageAppended.class)).hasSize(1);
    assertContent(custodian, video);
  }

  @Test
  void twoTransientRefusalsOfANoteFileEvictNothing() {
    List<byte[]> blocks = exportReferral();
    for (int attempt = 0; attempt < 2; attempt++) {
      custodian.getStore().setLowOnSpace(true);
      assertThat(catchThrowable(() -> TestHandovers.importFile(custodian, blocks))).isNotNull();
      custodian.getStore().setLowOnSpace(false);
      network.runFor(6 * Micros.SECOND);
    }

    assertThat(getState(custodian, video)).as("the copy in custody").isEqualTo(FileState.COMPLETE);
  }

  private List<byte[]> exportReferral() {
    long messageId = TestApp.sendNote(holder, custodian, "referral", Priority.URGENT);
    return holder.call(services -> TestHandovers.exportNote(services, messageId));
  }

  @Test
  void transientLackOfSpaceEvictsNoCopyInCustody() {
    for (int noteCount = 1; noteCount <= 2; noteCount++) {
      TestApp.sendNote(holder, custodian, "referral " + noteCount, Priority.URGENT);
      custodian.getStore().setLowOnSpace(true);
      network.runSessions(holder, custodian);
      assertContent(custodian, video);

      custodian.getStore().setLowOnSpace(false);
      network.runSessions(holder, custodian);
      assertThat(fixture.listEvents(custodian, NoteEvent.MessageAppended.class)).hasSize(noteCount);
      network.runFor(Micros.MINUTE);
    }
  }

  @Test
  void damagedPublicationIsRecoverableOnlyIfAPeerHadIt() {
    network.runSessions(custodian, publisher);
    TestFile unsent = fixture.publishFile(publisher, 100);
    loseRow(publisher, CHUNKS, 4);
    publisher.boot();
    loseRow(publisher, CHUNKS, 0);
    publisher.boot();

    assertThat(TestApp.listDamagedItems(publisher))
        .containsExactly(
            new DamagedItem(DamagedItem.Kind.FILE, unsent.id().toHex(), false),
            new DamagedItem(DamagedItem.Kind.FILE, video.id().toHex(), true));
  }

  private static void loseRow(TestDevice device, Table table, int rowIndex) {
    device.getStore().loseRow(table, listRows(device, table).get(rowIndex).key());
  }
}
