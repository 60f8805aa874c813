package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.wire.ByteWriter;

/** A referral that the day nurse has before its sender's revocation. */
class QuarantineExemptionTest extends FacilityFixture {
  @BeforeEach
  void deliverReferral() {
    sendNote("referral");
    network.runSessions(worker, carrier);
    network.runSessions(worker, dayNurse);
    network.runFor(Micros.HOUR);
  }

  @Test
  void colleagueEndsTheQuarantineOfACarriersCopy() {
    quarantineCarriersCopy();
    addMember(newNurse);
    network.runSessions(newNurse, nightNurse);

    network.runSessions(dayNurse, nightNurse, newNurse, dayNurse, nightNurse);

    List.of(nightNurse, newNurse).forEach(QuarantineExemptionTest::assertQuarantineEnded);
    assertThat(new TestInbox(dayNurse).listKinds()).containsExactly(InboxEntry.Kind.MESSAGE);
  }

  @Test
  void colleagueEndsTheQuarantineOfACopyMadeBeforeEitherWasInformed() {
    authority.revokeDevice(worker);
    network.runFor(Micros.HOUR);
    network.runSessions(dayNurse, nightNurse, dayNurse);
    authority.pushRoster(nightNurse);
    nightNurse.boot();

    network.runSessions(nightNurse, dayNurse, nightNurse);

    assertQuarantineEnded(nightNurse);
  }

  @Test
  void upgradedColleagueOffersTheNoteAgainOnce() {
    quarantineCarriersCopy();
    authority.pushRoster(dayNurse);
    skipChanges(dayNurse, nightNurse);
    skipChanges(nightNurse, dayNurse);
    network.runSessions(dayNurse, nightNurse);
    assertThat(new TestInbox(nightNurse).listKinds()).containsExactly(InboxEntry.Kind.QUARANTINED);

    dayNurse.boot();
    network.runSessions(dayNurse, nightNurse);

    assertQuarantineEnded(nightNurse);
    long changeCount = countChanges(dayNurse);
    dayNurse.boot();
    assertThat(countChanges(dayNurse)).isEqualTo(changeCount);
  }

  private void quarantineCarriersCopy() {
    authority.revokeDevice(worker, nightNurse);
    network.runFor(Micros.HOUR);
    network.runSessions(carrier, nightNurse);
    assertThat(new TestInbox(nightNurse).listKinds()).containsExactly(InboxEntry.Kind.QUARANTINED);
  }

  /** Leaves the checkpoint of a session with release 0.4.0, which states no exemption. */
  private void skipChanges(TestDevice writer, TestDevice reader) {
    long changeCount = countChanges(writer);
    long epoch = writer.read(services -> Internals.getKernel(services).getEpoch());
    byte[] checkpoint =
        new ByteWriter()
            .writeVarint(changeCount)
            .writeVarint(changeCount)
            .writeVarint(epoch)
            .toByteArray();
    reader.call(
        services -> {
          new ChangeLog(Internals.getKernel(services))
              .saveCheckpoint(getFeed(), writer.getIndex(), checkpoint);
          return services;
        });
  }

  private long countChanges(TestDevice member) {
    return member.read(
        services -> new ChangeLog(Internals.getKernel(services)).getChangeCount(getFeed()));
  }

  private Feed getFeed() {
    return new Feed(clinic.index(), SharedItems.ENTRY_CODE);
  }

  private static void assertQuarantineEnded(TestDevice member) {
    assertThat(new TestInbox(member).listKinds())
        .containsExactly(InboxEntry.Kind.QUARANTINED, InboxEntry.Kind.MESSAGE);
  }
}
