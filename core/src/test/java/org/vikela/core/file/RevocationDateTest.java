package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.copyCatalog;
import static org.vikela.core.file.FileFixture.getState;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Table;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** A publisher's revocation when its date is missing, or the first receiver's clock is wrong. */
class RevocationDateTest {
  private final FileFixture fixture = new FileFixture(4);
  private final TestNetwork network = fixture.network;
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice stolen = fixture.getDevice(1);
  private final TestDevice carrier = fixture.getDevice(2);
  private final TestDevice worker = fixture.getDevice(3);
  private final TestFile chart = fixture.publishFile(publisher, 100);

  @BeforeEach
  void copyChartEntry() {
    copyCatalog(publisher, stolen);
  }

  @Test
  void correctClocksSeparateEarlierEntriesFromLaterOnes() {
    assertEarlierTitleSpreadsAfterRevocation();
    assertLaterWithdrawalIsRefused();
  }

  @Test
  @ExpectedToFail(message = "chart after a later withdrawal")
  void laterEntryIsRefusedFromACarrierWhoseClockIsBehind() {
    stepCarrierClock(-Micros.DAY);
    authority.revokeDevice(stolen, publisher);

    assertLaterWithdrawalIsRefused();
  }

  @Test
  void laterEntryIsRefusedAfterARevocationWithoutADate() {
    ProgramAuthority signer = network.getProgram().createAuthority();
    signer.revoke(stolen.getDeviceId());
    publisher.call(services -> TestAuthority.importRoster(services, signer.getRoster()));

    assertLaterWithdrawalIsRefused();
  }

  @Test
  void earlierTitleSpreadsFromACarrierWhoseClockIsAhead() {
    stepCarrierClock(Micros.DAY);

    assertEarlierTitleSpreadsAfterRevocation();
  }

  @ParameterizedTest
  @CsvSource({
    "-3650, true",
    "-1, true",
    "1, true",
    "3650, true",
    "-1, false",
    "0, false",
    "1, false"
  })
  void sessionsSeparateEntriesWhateverTheCarriersDate(int offsetDays, boolean dated) {
    stepCarrierClock(offsetDays * Micros.DAY);
    TestFile genuine = fixture.publishFile(stolen, 100);
    network.runSessions(stolen, carrier);
    network.runFor(Micros.MINUTE);
    ProgramAuthority signer =
        dated ? authority.getAuthority() : network.getProgram().createAuthority();
    signer.revoke(stolen.getDeviceId());
    publisher.call(services -> TestAuthority.importRoster(services, signer.getRoster()));
    network.runFor(Micros.MINUTE);
    callFiles(stolen, files -> files.withdrawFile(chart.id()));
    network.runSessions(stolen, carrier);
    network.runFor(Micros.MINUTE);

    network.runSessions(publisher, worker, carrier, worker, publisher);

    for (TestDevice device : List.of(publisher, worker, carrier)) {
      device.boot();
      assertThat(getState(device, chart).isLive()).as("chart on %s", device).isTrue();
      FileFixture.assertContent(device, genuine);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierTitleSurvivesTimeThatItsCarrierDidNotCount(boolean checkpointLost) {
    network.runFor(Micros.HOUR);
    TestFile genuine = fixture.publishFile(stolen, 100);
    network.runSessions(stolen, carrier);
    long stopMillis = carrier.getWallMillis();
    carrier.crash();
    network.runFor(Micros.MINUTE);
    authority.revokeDevice(stolen, publisher);
    network.runFor(Micros.HOUR);
    carrier.setWallMillis(stopMillis);
    if (checkpointLost) {
      Table headers = new Table(1, "commit_header");
      FileFixture.listRows(carrier, headers)
          .forEach(row -> carrier.getStore().loseRow(headers, row.key()));
    }
    carrier.boot();

    network.runSessions(publisher, carrier, publisher);

    FileFixture.assertContent(publisher, genuine);
  }

  @Test
  void restartsOfACarrierDeleteNoEarlierTitle() {
    TestFile genuine = fixture.publishFile(stolen, 100);
    network.runSessions(stolen, carrier);
    authority.revokeDevice(stolen, publisher);
    TestFile forged = forgeTitle(stolen);
    for (int restartCount = 0; restartCount < 30; restartCount++) {
      network.runFor(5 * Micros.SECOND);
      carrier.restartProcess();
      TestApp.sendNote(carrier, worker, "referral");
    }

    network.runSessions(publisher, carrier);

    assertThat(listIds(carrier)).contains(genuine.id()).doesNotContain(forged.id());
  }

  @Test
  void titleFromACarrierWhoseClockIsAheadStillSpreadsAfterWeeks() {
    stepCarrierClock(Micros.DAY);
    TestFile genuine = fixture.publishFile(stolen, 100);
    network.runSessions(stolen, carrier);
    network.runFor(Micros.MINUTE);
    authority.revokeDevice(stolen, publisher);
    network.runSessions(publisher, carrier);
    network.runFor(14 * Micros.DAY);
    publisher.boot();
    authority.pushRoster(worker);

    network.runSessions(publisher, worker);

    FileFixture.assertContent(worker, genuine);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3650, false", "3650, true"})
  void earlyDateOfTheAuthorityDeletesNoTitle(int lagDays, boolean firstReceiverLagsToo) {
    TestFile genuine = fixture.publishFile(stolen, 100);
    network.runSessions(stolen, carrier, publisher);
    network.runFor(Micros.MINUTE);
    long laptopMillis = publisher.getWallMillis() - lagDays * Micros.DAY / Micros.MILLISECOND;
    if (firstReceiverLagsToo) {
      publisher.setWallMillis(laptopMillis);
    }
    authority.getAuthority().setWallClock(() -> laptopMillis);

    authority.revokeDevice(stolen, publisher);
    network.runSessions(publisher, carrier, worker);

    for (TestDevice device : List.of(publisher, carrier, worker)) {
      device.boot();
      FileFixture.assertContent(device, genuine);
    }
  }

  @Test
  void authorityThatIsMinutesBehindDeletesNoTitle() {
    authority
        .getAuthority()
        .setWallClock(() -> publisher.getWallMillis() - 3 * Micros.MINUTE / Micros.MILLISECOND);

    assertEarlierTitleSpreadsAfterRevocation();
  }

  @Test
  void carrierThatGetsALaterPushLearnsOfTheFirstOne() {
    authority.revokeDevice(stolen, publisher);
    network.runFor(Micros.HOUR);
    callFiles(stolen, files -> files.withdrawFile(chart.id()));
    network.runSessions(stolen, carrier, worker);
    network.runFor(Micros.DAY);
    carrier.boot();
    authority.pushRoster(carrier, worker);

    network.runSessions(publisher, carrier, worker);

    for (TestDevice device : List.of(publisher, carrier, worker)) {
      assertThat(getState(device, chart).isLive()).as("chart on %s", device).isTrue();
    }
  }

  @Test
  void revocationThatFollowsItsReplacementsEntryDiscardsLaterEntries() {
    authority.revokeDevice(stolen);
    network.runFor(Micros.MINUTE);
    callFiles(stolen, files -> files.withdrawFile(chart.id()));
    network.runSessions(stolen, carrier);
    network.runFor(Micros.MINUTE);
    authority.replaceHandset(stolen);

    network.runSessions(stolen, carrier);

    assertThat(getState(carrier, chart).isLive()).isTrue();
  }

  @Test
  void restartOfAReplacementHandsetKeepsItsCutoff() {
    TestFile forged = forgeTitleAfterReplacement();
    stolen.restartProcess();

    network.runSessions(stolen, carrier);

    assertThat(listIds(carrier)).doesNotContain(forged.id());
    assertThat(listIds(stolen)).doesNotContain(forged.id());
  }

  @Test
  @ExpectedToFail(message = "the carrier's titles")
  void rebootOfAReplacementHandsetKeepsItsCutoffForPeers() {
    TestFile forged = forgeTitleAfterReplacement();
    stolen.boot();

    network.runSessions(stolen, carrier);

    assertThat(listIds(stolen)).doesNotContain(forged.id());
    assertThat(listIds(carrier)).as("the carrier's titles").doesNotContain(forged.id());
  }

  @Test
  void deviceThatWasEnrolledAfterTheRevocationRefusesLaterEntries() {
    TestFile forged = forgeTitleAfterRevocation();
    TestDevice newcomer = authority.enrollDevice(FileFixture.createSettings(1_000));

    network.runSessions(newcomer, carrier);
    newcomer.crash();
    network.runFor(Micros.DAY);
    newcomer.boot();
    network.runSessions(newcomer, carrier, newcomer);

    assertThat(listIds(newcomer)).doesNotContain(forged.id());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlyDateOfTheAuthorityOnlyDelaysANewDevicesTitle(boolean pushed) {
    TestFile genuine = fixture.publishFile(stolen, 100);
    network.runSessions(stolen, carrier);
    network.runFor(Micros.MINUTE);
    authority
        .getAuthority()
        .setWallClock(() -> publisher.getWallMillis() - Micros.DAY / Micros.MILLISECOND);
    authority.revokeDevice(stolen);
    if (pushed) {
      authority.pushRoster(carrier);
    }
    network.runFor(Micros.HOUR);
    TestDevice newcomer = authority.enrollDevice(FileFixture.createSettings(1_000));
    network.runSessions(newcomer, carrier);

    network.runFor(pushed ? Micros.MINUTE : 8 * Micros.DAY);
    network.runSessions(newcomer, carrier);

    assertThat(listIds(newcomer)).contains(genuine.id());
    FileFixture.assertContent(carrier, genuine);
  }

  @Test
  void deviceThatGetsALaterPushRefusesLaterEntries() {
    TestFile forged = forgeTitleAfterRevocation();
    authority.pushRoster(worker);

    network.runSessions(worker, carrier);

    assertThat(listIds(worker)).as("titles after a second push").doesNotContain(forged.id());
  }

  @Test
  void lateFirstPushDiscardsTheEntriesSinceTheRevocation() {
    TestFile genuine = fixture.publishFile(stolen, 100);
    network.runSessions(stolen, carrier);
    authority.revokeDevice(stolen);
    TestFile forged = forgeTitle(stolen);

    authority.pushRoster(publisher);
    network.runSessions(publisher, carrier);

    assertThat(listIds(carrier)).doesNotContain(forged.id());
    FileFixture.assertContent(carrier, genuine);
  }

  @Test
  void deviceThatGetsAPushAfterTheAuthoritysRebootRefusesLaterEntries() {
    TestFile forged = forgeTitleAfterRevocation();
    authority.pushRosterAfterReboot(worker);

    network.runSessions(worker, carrier);

    assertThat(listIds(worker)).doesNotContain(forged.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1_440})
  void earlyDateOfARebootedAuthorityOnlyDelaysATitle(int lagMinutes) {
    TestFile genuine = fixture.publishFile(stolen, 100);
    network.runSessions(stolen, carrier);
    network.runFor(Micros.MINUTE);
    setAuthorityLag(lagMinutes * Micros.MINUTE);
    authority.revokeDevice(stolen);

    authority.pushRosterAfterReboot(carrier);
    authority.pushRosterAfterReboot(worker);
    network.runSessions(worker, carrier);
    network.runFor(8 * Micros.DAY);
    network.runSessions(worker, carrier);

    FileFixture.assertContent(carrier, genuine);
    assertThat(listIds(worker)).contains(genuine.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 1_440})
  void replacementHandsetTimesTheRevocationWhateverTheAuthoritysDate(int lagMinutes) {
    setAuthorityLag(lagMinutes * Micros.MINUTE);
    TestFile genuine = fixture.publishFile(stolen, 100);
    network.runSessions(stolen, carrier);
    authority.revokeDevice(stolen);
    TestFile forged = forgeTitle(stolen);
    authority.replaceHandset(stolen);

    network.runSessions(stolen, carrier);

    assertThat(listIds(carrier)).doesNotContain(forged.id());
    FileFixture.assertContent(carrier, genuine);
  }

  @Test
  void replacementOnAnotherBranchDiscardsOnlyLaterEntries() {
    TestAuthority other = new TestAuthority(network);
    other.getAuthority().setSettings(new ProgramSettings(3_600));
    other.pushRoster(carrier, stolen);
    TestFile genuine = fixture.publishFile(stolen, 100);
    network.runSessions(stolen, carrier);
    authority
        .getAuthority()
        .replace(
            stolen.getIdentity().getMember().enrolment(),
            new PrivateKeys(new byte[32]).getPublicKeys());
    authority.pushRoster(publisher);
    TestFile forged = forgeTitle(stolen);

    network.runSessions(publisher, carrier);

    assertThat(listIds(carrier)).doesNotContain(forged.id());
    FileFixture.assertContent(carrier, genuine);
  }

  @ParameterizedTest
  @CsvSource({"false, 60", "true, 60", "false, 1", "true, 1"})
  void replacementKeepsATitleFromBeforeAnyDeviceHadIt(boolean pushed, int intervalMinutes) {
    authority
        .getAuthority()
        .replace(
            stolen.getIdentity().getMember().enrolment(),
            new PrivateKeys(new byte[32]).getPublicKeys());
    network.runFor(intervalMinutes * Micros.MINUTE);
    TestFile genuine = fixture.publishFile(stolen, 100);
    network.runSessions(stolen, carrier);
    network.runFor(intervalMinutes * Micros.MINUTE);

    if (pushed) {
      authority.pushRoster(worker);
      network.runSessions(worker, carrier, worker);
      assertThat(listIds(worker)).contains(genuine.id());
    } else {
      network.runSessions(authority.enrollDevice(FileFixture.createSettings(1_000)), carrier);
    }

    assertThat(listIds(carrier)).contains(genuine.id());
    FileFixture.assertContent(carrier, genuine);
  }

  private void setAuthorityLag(long lagMicros) {
    authority
        .getAuthority()
        .setWallClock(() -> publisher.getWallMillis() - lagMicros / Micros.MILLISECOND);
  }

  private TestFile forgeTitleAfterReplacement() {
    TestDevice thief =
        network.addDevice(stolen.getIdentity(), FileFixture.createSettings(1_000), 4);
    authority.replaceHandset(stolen);
    return forgeTitle(thief);
  }

  private TestFile forgeTitleAfterRevocation() {
    authority.revokeDevice(stolen, publisher);
    return forgeTitle(stolen);
  }

  private TestFile forgeTitle(TestDevice thief) {
    network.runFor(Micros.MINUTE);
    TestFile forged = fixture.publishFile(thief, 100);
    network.runSessions(thief, carrier);
    network.runFor(Micros.HOUR);
    return forged;
  }

  private static List<FileId> listIds(TestDevice device) {
    return device.read(services -> services.files().listFiles()).stream()
        .map(FileInfo::id)
        .toList();
  }

  private void stepCarrierClock(long stepMicros) {
    carrier.setWallMillis(carrier.getWallMillis() + stepMicros / Micros.MILLISECOND);
  }

  private void assertEarlierTitleSpreadsAfterRevocation() {
    TestFile genuine = fixture.publishFile(stolen, 100);
    network.runSessions(stolen, carrier);
    network.runFor(Micros.MINUTE);
    authority.revokeDevice(stolen, publisher);

    copyCatalog(carrier, publisher);

    List<FileInfo> titles = publisher.read(services -> services.files().listFiles());
    assertThat(titles).map(FileInfo::id).as("titles after the revocation").contains(genuine.id());
  }

  private void assertLaterWithdrawalIsRefused() {
    network.runFor(Micros.MINUTE);
    callFiles(stolen, files -> files.withdrawFile(chart.id()));
    network.runSessions(stolen, carrier);

    copyCatalog(carrier, publisher);

    assertThat(getState(publisher, chart))
        .as("chart after a later withdrawal")
        .isEqualTo(FileState.SAVED);
  }
}
