package org.vikela.core.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.message.note.MessageTables.encodeKey;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

class Format2OutboxTest {
  private static final int SINGLE_MEMBER = 2;
  private static final int LOST = 3;

  private final TestNetwork network = new TestNetwork(2);
  private final TestDevice worker = network.getDevice(0);
  private final TestDevice nurse = network.getDevice(1);
  private final List<WriteBatch.Write> writes = new ArrayList<>();

  Format2OutboxTest() {
    new TestAuthority(network).createFacility("clinic", nurse);
    for (int days : new int[] {11, 1, 1}) {
      TestAttachments.sendReferral(worker, "clinic");
      network.runSessions(worker, nurse);
      network.runFor(days * Micros.DAY);
    }
  }

  @Test
  void warningStaysAndALaterWipeWarnsOfEveryNote() {
    upgradeWorker(SINGLE_MEMBER, LOST, SINGLE_MEMBER);
    assertThat(listWarnedIndexes()).containsExactly(2L);

    wipeNurse();

    assertThat(listWarnedIndexes()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void wipeThatRelease040KnewWarns() {
    wipeNurse();
    worker
        .getStore()
        .scan(
            MessageTables.ANNOUNCEMENT,
            (key, row) -> {
              ByteReader reader = new ByteReader(row);
              FieldWriter fields =
                  new FieldWriter(Announcement.read(reader).write(new ByteWriter()))
                      .writeLong(1, new FieldReader(reader).getLong(1));
              writes.add(
                  new WriteBatch.Write(MessageTables.ANNOUNCEMENT, key, fields.toByteArray()));
            });

    upgradeWorker(SINGLE_MEMBER, SINGLE_MEMBER, SINGLE_MEMBER);

    assertThat(listWarnedIndexes()).containsExactly(1L, 2L, 3L);
  }

  private void wipeNurse() {
    nurse.restoreDisk(new MemoryStore());
    nurse.boot();
    network.runSessions(worker, nurse);
  }

  /** Restarts the worker on format 2 rows, with a replication state for each note. */
  private void upgradeWorker(int... states) {
    MemoryStore store = worker.getStore().takeSnapshot();
    for (int index = 0; index < states.length; index++) {
      byte[] row = {(byte) states[index]};
      writes.add(new WriteBatch.Write(MessageTables.REPLICATION, encodeKey(index + 1L), row));
    }
    for (Table table : List.of(Table.ofId(1021), MigrationTables.PHASE)) {
      store.scan(table, (key, row) -> writes.add(new WriteBatch.Write(table, key, null)));
    }
    Table header = Table.ofId(1);
    store.scan(
        header,
        (key, row) -> {
          byte[] oldRow = row.clone();
          oldRow[0] = 1;
          writes.add(new WriteBatch.Write(header, key, oldRow));
        });
    store.commit(new WriteBatch(writes, List.of()));
    worker.restoreDisk(store);
    worker.boot();
  }

  private List<Long> listWarnedIndexes() {
    return worker.read(services -> services.messages().listOverdue(0, Integer.MAX_VALUE)).stream()
        .map(OutboxEntry::index)
        .toList();
  }
}
