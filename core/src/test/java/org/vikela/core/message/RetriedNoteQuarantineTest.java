package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestNetwork;

/** A stolen handset's note that an uninformed member sets aside and retries. */
class RetriedNoteQuarantineTest {
  private final TestNetwork network = new TestNetwork(3);
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice stolen = network.getDevice(0);
  private final TestDevice dayNurse = network.getDevice(1);
  private final TestDevice nightNurse = network.getDevice(2);
  private final TestInbox dayInbox = new TestInbox(dayNurse);

  @BeforeEach
  void deliverAfterRevocation() {
    authority.createFacility("ward", dayNurse, nightNurse);
    authority.revokeDevice(stolen);
    network.runFor(Micros.MINUTE);
    stolen.call(
        services -> services.messages().send(NoteRequest.of("ward", new byte[1], Priority.URGENT)));
    network.runSessions(stolen, dayNurse);
  }

  @Test
  void revocationQuarantinesTheNoteUntilItIsAccepted() {
    retryEntry();

    authority.pushRoster(dayNurse);

    assertThat(dayInbox.listKinds())
        .containsExactly(InboxEntry.Kind.QUARANTINED, InboxEntry.Kind.QUARANTINED);
    dayInbox.runAction(notes -> notes.acceptEntry(2));
    network.runSessions(dayNurse, nightNurse);
    assertThat(dayInbox.listKinds()).endsWith(InboxEntry.Kind.MESSAGE);
    assertThat(new TestInbox(nightNurse).listKinds()).endsWith(InboxEntry.Kind.MESSAGE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void colleaguesCopyIsQuarantined(boolean copiedBeforeRetry) {
    if (copiedBeforeRetry) {
      network.runSessions(dayNurse, nightNurse);
    }
    authority.pushRoster(nightNurse);
    retryEntry();

    network.runSessions(dayNurse, nightNurse);

    assertThat(new TestInbox(nightNurse).listKinds()).containsExactly(InboxEntry.Kind.QUARANTINED);
  }

  private void retryEntry() {
    dayInbox.markEntries(new InboxMarks.Update(null, null, null, "refused"), 1);
    dayInbox.runAction(notes -> notes.acceptEntry(1));
  }
}
