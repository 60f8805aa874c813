package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.wire.MalformedDataException;

class RosterTest {
  private static final Enrolment CLINIC = new Enrolment("clinic", "Clinic", "north", true);
  private static final Enrolment WORKER = new Enrolment("worker", "Amina", "south", false);

  private final ProgramAuthority authority = new ProgramAuthority(createKeys(0));

  @BeforeEach
  void enrollDevices() {
    authority.enroll(CLINIC, createKeys(1).getPublicKeys());
    authority.enroll(WORKER, createKeys(2).getPublicKeys());
  }

  @Test
  void fileKeepsRevocationsAndReplacements() {
    authority.revoke("clinic");
    authority.replace(WORKER, createKeys(3).getPublicKeys());

    Roster roster = RosterFile.decode(authority.encodeRoster());

    assertThat(roster.getMembers())
        .containsExactly(
            new Member(3, 0, 0, 0, true, CLINIC), new Member(4, 1, 1, 1, false, WORKER));
    assertThat(new Identity(roster, 1, createKeys(3)).getMember().generation()).isEqualTo(1);
    assertThatThrownBy(new Identity(roster, 1, createKeys(2))::getMember)
        .hasMessageContaining("replaced");
  }

  @Test
  void alteredContentIsRejected() {
    byte[] file = authority.encodeRoster();
    file[file.length / 2] ^= 1;

    assertThatThrownBy(() -> RosterFile.decode(file)).hasMessageContaining("signature");
  }

  @Test
  void everyTruncationIsRejected() {
    byte[] file = authority.encodeRoster();
    for (int length = 0; length < file.length; length++) {
      byte[] truncated = Arrays.copyOf(file, length);
      assertThatThrownBy(() -> RosterFile.decode(truncated))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void repeatedOrUnknownDeviceIdIsNamed() {
    assertThatThrownBy(() -> authority.enroll(WORKER, createKeys(4).getPublicKeys()))
        .hasMessage("device_id 'worker' is already enrolled");
    assertThatThrownBy(() -> authority.revoke("nobody"))
        .hasMessage("device_id 'nobody' is not enrolled");
  }

  @Test
  void entryOfAnotherProgrammeDoesNotVerify() {
    RosterEntry entry = authority.getRoster().getLog().readEntry(0);

    assertThat(entry.isSignedBy(createKeys(0).getPublicKeys())).isTrue();
    assertThat(entry.isSignedBy(createKeys(9).getPublicKeys())).isFalse();
  }

  @Test
  void mergeRejectsTheRosterAndEntriesOfAnotherProgramme() {
    ProgramAuthority other = new ProgramAuthority(createKeys(9));
    other.enroll(CLINIC, createKeys(1).getPublicKeys());
    other.revoke("clinic");
    RosterLog otherLog = other.getRoster().getLog();
    byte[] expected = authority.encodeRoster();

    assertThatThrownBy(() -> authority.getMerger().mergeRoster(otherLog))
        .hasMessageContaining("another programme");
    assertThatThrownBy(() -> authority.getMerger().mergeEntries(List.of(otherLog.readEntry(1))))
        .hasMessageContaining("not signed by this programme");

    assertThat(authority.encodeRoster()).isEqualTo(expected);
  }

  @Test
  void onlyThePairSharesItsKey() {
    byte[] pairKey = createKeys(1).getSharedSecret(createKeys(2).getPublicKeys());

    assertThat(pairKey)
        .isEqualTo(createKeys(2).getSharedSecret(createKeys(1).getPublicKeys()))
        .isNotEqualTo(createKeys(3).getSharedSecret(createKeys(1).getPublicKeys()));
  }

  private static PrivateKeys createKeys(int seed) {
    return new PrivateKeys(Hashes.computeSha256(new byte[] {(byte) seed}));
  }
}
