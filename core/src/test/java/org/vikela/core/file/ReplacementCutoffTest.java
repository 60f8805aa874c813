package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** A publisher's replacement that a revocation or an enrolment follows. */
class ReplacementCutoffTest {
  private final FileFixture fixture = new FileFixture(4);
  private final TestNetwork network = fixture.network;
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice replaced = fixture.getDevice(1);
  private final TestDevice carrier = fixture.getDevice(2);
  private final TestDevice worker = fixture.getDevice(3);

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void revocationAfterAnUnpushedReplacementCountsFromItsSigning(
      boolean pushedToCarrier, boolean successorIsPublisher) {
    Enrolment previous = replaced.getIdentity().getMember().enrolment();
    signReplacement(
        new Enrolment(previous.deviceId(), "Office", previous.village(), successorIsPublisher));
    network.runFor(Micros.MINUTE);
    TestFile genuine = fixture.publishFile(replaced, 100);
    network.runSessions(replaced, carrier);
    network.runFor(Micros.MINUTE);
    authority.revokeDevice(replaced);
    TestFile forged = publishToCarrier();

    authority.pushRoster(pushedToCarrier ? carrier : worker);
    network.runSessions(worker, carrier, worker);

    for (TestDevice device : List.of(carrier, worker)) {
      assertThat(listIds(device)).contains(genuine.id()).doesNotContain(forged.id());
    }
  }

  @Test
  void revocationAfterAPushedReplacementKeepsTheEarlierCutoff() {
    signReplacement();
    authority.pushRoster(worker);
    TestFile forged = publishToCarrier();
    authority.revokeDevice(replaced, worker);

    network.runSessions(worker, carrier, worker);

    assertThat(listIds(worker)).doesNotContain(forged.id());
    assertThat(listIds(carrier)).doesNotContain(forged.id());
  }

  @Test
  void deviceThatWasEnrolledAfterAPushedReplacementRefusesLaterEntries() {
    signReplacement();
    authority.pushRoster(worker);
    TestFile forged = publishToCarrier();

    assertThat(listIdsOfNewDevice()).doesNotContain(forged.id());
  }

  @Test
  @ExpectedToFail(message = "the new device's titles")
  void deviceThatWasEnrolledDuringAPlannedReplacementAcceptsEarlierEntries() {
    signReplacement();
    TestFile genuine = publishToCarrier();

    assertThat(listIdsOfNewDevice()).as("the new device's titles").contains(genuine.id());
  }

  private List<FileId> listIdsOfNewDevice() {
    TestDevice newcomer = authority.enrollDevice(FileFixture.createSettings(1_000));
    network.runSessions(newcomer, carrier, newcomer);
    return listIds(newcomer);
  }

  private void signReplacement() {
    signReplacement(replaced.getIdentity().getMember().enrolment());
  }

  private void signReplacement(Enrolment enrolment) {
    authority.getAuthority().replace(enrolment, new PrivateKeys(new byte[32]).getPublicKeys());
  }

  private TestFile publishToCarrier() {
    network.runFor(Micros.MINUTE);
    TestFile title = fixture.publishFile(replaced, 100);
    network.runSessions(replaced, carrier);
    network.runFor(Micros.HOUR);
    return title;
  }

  private static List<FileId> listIds(TestDevice device) {
    return device.read(
        services -> services.files().listFiles().stream().map(FileInfo::id).toList());
  }
}
