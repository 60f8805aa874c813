package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** Retention erases a note on its only member, before a colleague has copied it. */
class RetentionReceiptTest extends FacilityFixture {
  private long messageId;

  @BeforeEach
  void eraseUnreplicatedNote() {
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    authority.pushRoster(dayNurse, nightNurse);
    messageId = sendNote(worker, "referral", Priority.URGENT, 7 * Micros.DAY);
    network.runSessions(worker, dayNurse);
    new TestInbox(dayNurse).markEntries(TestInbox.READ, 1);
    network.runFor(Micros.DAY);
    assertThat(readEntries(dayNurse)).containsExactly("DELETED 1-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiedTombstoneConfirmsTheNote(boolean throughCarrier) {
    network.runSessions(nightNurse, dayNurse, carrier);

    network.runSessions(throughCarrier ? carrier : nightNurse, worker);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
  }

  @Test
  void tombstoneOfANoteBeyondItsGracePeriodGetsNoReceipt() {
    network.runFor(10 * Micros.DAY);

    network.runSessions(dayNurse, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("DELETED 1-1");
    assertThat(countSecondReceipts(dayNurse)).isZero();
    assertThat(countSecondReceipts(nightNurse)).isZero();
  }

  private static int countSecondReceipts(TestDevice member) {
    List<byte[]> keys = new ArrayList<>();
    member.getStore().scan(MessageTables.SECOND_RECEIPT, (key, row) -> keys.add(key));
    return keys.size();
  }
}
