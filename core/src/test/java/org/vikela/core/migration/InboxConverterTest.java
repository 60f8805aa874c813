package org.vikela.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Services;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.Standing;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.CounterRecord;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** What an upgrade does between members. The captured directories cover one device's entries. */
class InboxConverterTest {
  private static final int READ_TAG = 1;
  private static final int ANSWERED_TAG = 2;
  private static final int FORWARDED_TAG = 3;
  private static final int ACCEPT_COUNT_TAG = 6;

  private final TestNetwork network = new TestNetwork(3);
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice worker = network.getDevice(0);
  private final TestDevice member = network.getDevice(1);
  private final TestDevice colleague = network.getDevice(2);

  @BeforeEach
  void deliverReferral() {
    authority.createFacility("clinic", member, colleague);
    worker.call(
        services ->
            services.messages().send(NoteRequest.of("clinic", new byte[1], Priority.URGENT)));
    network.runSessions(worker, member, colleague, member);
  }

  @Test
  void acceptanceBeforeTheUpgradeReachesAColleagueWhoHadCopiedTheNote() {
    authority.revokeDevice(worker, member);
    network.runSessions(member, colleague, member);
    List<WriteBatch.Write> writes = new ArrayList<>();
    Table table = MessageTables.SYNC_CHECKPOINT;
    // Release 0.5.0 issued checkpoints without the last byte, which is their version.
    colleague
        .getStore()
        .scan(
            table,
            (key, row) ->
                writes.add(new WriteBatch.Write(table, key, Arrays.copyOf(row, row.length - 1))));
    restartWith(colleague, writes);

    upgradeMember(new FieldWriter().writeVarint(ACCEPT_COUNT_TAG, 1), false);
    network.runSessions(member, colleague);

    assertThat(new TestInbox(member).listKinds()).containsExactly(InboxEntry.Kind.MESSAGE);
    assertThat(new TestInbox(colleague).listKinds()).containsExactly(InboxEntry.Kind.MESSAGE);
  }

  @ParameterizedTest
  @CsvSource({
    "0, QUARANTINED",
    READ_TAG + ", MESSAGE",
    ANSWERED_TAG + ", MESSAGE",
    FORWARDED_TAG + ", MESSAGE"
  })
  void revokedHandsetsNoteStaysValidOnlyIfSomeoneHandledIt(int markTag, InboxEntry.Kind expected) {
    authority.revokeDevice(worker, member);

    upgradeMember(new FieldWriter().writeNonZero(markTag, Math.min(markTag, 1)), false);
    network.runSessions(member, colleague, member);

    assertThat(new TestInbox(member).listKinds()).containsExactly(expected);
    assertThat(new TestInbox(colleague).listKinds()).containsExactly(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retirementThatWasTakenForARevocationQuarantinesNothing(boolean quarantined) {
    authority.getAuthority().retire(worker.getDeviceId());
    authority.pushRoster(member);
    Roster roster = authority.getAuthority().getRoster();
    // The version of an omitted revocation, an index, a generation and a key's first bytes.
    ByteWriter record = new ByteWriter().writeVarint(0).writeVarint(0).writeVarint(0);
    record.writeRaw(Arrays.copyOf(roster.getKeys(roster.findMember(0)).signingKey(), 2));
    CounterRecord.WITHDRAWN_HANDSETS.writeTo(member.getCounter(), record.toByteArray());
    member.getCounter().writeRevocationVersion(roster.getVersion());

    upgradeMember(new FieldWriter(), quarantined);

    assertThat(new TestInbox(member).listKinds()).last().isEqualTo(InboxEntry.Kind.MESSAGE);
    assertThat(member.read(Services::membership).getStanding(0, 1)).isEqualTo(Standing.RETIRED);
  }

  @Test
  void upgradedMemberGetsTheFactsThatSheHadSkipped() {
    new TestInbox(colleague)
        .markEntries(new InboxMarks.Update(null, null, null, null, null, true, false), 1);
    network.runSessions(member, colleague, member);

    upgradeMember(new FieldWriter(), false);
    assertThat(getEntry().marks().possiblyForwarded()).isFalse();
    network.runSessions(member, colleague);

    assertThat(getEntry().marks().possiblyForwarded()).isTrue();
  }

  @Test
  void markThatRelease040StoredOnAGapEndsWithItsRepair() {
    Table table = MessageTables.INBOX_CONTENT;
    member
        .getStore()
        .takeSnapshot()
        .scan(table, (key, row) -> member.getStore().loseRow(table, key));
    member.boot();

    upgradeMember(new FieldWriter().writeVarint(READ_TAG, 1), false);
    assertThat(getEntry().marks().read()).isTrue();
    network.runSessions(member, colleague, member);

    assertThat(getEntry().kind()).isEqualTo(InboxEntry.Kind.MESSAGE);
    assertThat(getEntry().marks().read()).isFalse();
  }

  private InboxEntry getEntry() {
    return TestApp.readInbox(member).get(0);
  }

  /** Restarts the member on the format 2 row of her entry. */
  private void upgradeMember(FieldWriter marks, boolean quarantined) {
    InboxEntry entry = getEntry();
    byte[] key = MessageTables.encodeKey(1);
    MemoryStore store = member.getStore().takeSnapshot();
    FieldReader present =
        new FieldReader(Objects.requireNonNull(store.get(MessageTables.INBOX, key)));
    FieldWriter row =
        new FieldWriter()
            .writeBytes(1, present.getBytes(1))
            .writeVarint(2, entry.epoch())
            .writeVarint(3, entry.sequence())
            .writeVarint(5, entry.destinationIncarnation())
            .writeVarint(6, entry.destinationEpoch())
            .writeLong(7, entry.appendedWallMillis())
            .writeLong(8, present.getLong(8))
            .writeVarint(10, present.getVarint(10))
            .writeBytes(11, present.getBytes(11))
            .writeBoolean(12, quarantined)
            .writeFields(16, marks);
    List<WriteBatch.Write> writes = new ArrayList<>();
    writes.add(new WriteBatch.Write(MessageTables.INBOX, key, row.toByteArray()));
    store.scan(
        MigrationTables.PHASE,
        (phaseKey, phase) ->
            writes.add(new WriteBatch.Write(MigrationTables.PHASE, phaseKey, null)));
    Table header = Table.ofId(1);
    store.scan(
        header,
        (headerKey, headerRow) -> {
          byte[] oldRow = headerRow.clone();
          oldRow[0] = 1;
          writes.add(new WriteBatch.Write(header, headerKey, oldRow));
        });
    restartWith(member, writes);
  }

  private static void restartWith(TestDevice device, List<WriteBatch.Write> writes) {
    MemoryStore store = device.getStore().takeSnapshot();
    store.commit(new WriteBatch(writes, List.of()));
    device.restoreDisk(store);
    device.boot();
  }
}
