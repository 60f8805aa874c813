package org.vikela.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class Format3MigrationTest {
  private static final byte[] KEY = {0};

  private final TestNetwork network = new TestNetwork(3);
  private final TestDevice clinic = network.getDevice(0);
  private final TestDevice stolen = network.getDevice(1);

  @Test
  void revocationFromAnotherBranchStillHolds() {
    int index = stolen.getIdentity().getMember().index();
    byte[] entry =
        new TestAuthority(network)
            .revokeDevice(stolen).listEntries(index).stream()
                .filter(candidate -> candidate.getMember().revoked())
                .findFirst()
                .orElseThrow()
                .getEncoded();

    bootFormat3Store(
        new WriteBatch.Write(Table.ofId(8), new byte[] {3, 0, 0, 0, 0, 0, 0, 0, 1}, entry));
    clinic.boot();

    Standing standing =
        clinic.read(services -> services.membership().getRoster().getStanding(index, 0));
    assertThat(standing).isEqualTo(Standing.REVOKED);
  }

  @Test
  void searchPagesAreDropped() {
    byte[] pageKey = MessageTables.encodeKey(0);

    bootFormat3Store(new WriteBatch.Write(MessageTables.SEARCH_INDEX, pageKey, new byte[64]));

    assertThat(clinic.getStore().get(MessageTables.SEARCH_INDEX, pageKey)).isNull();
    assertThat(clinic.getStore().get(Table.ofId(1), KEY)[0])
        .isEqualTo((byte) Kernel.FORMAT_VERSION);
  }

  private void bootFormat3Store(WriteBatch.Write oldRow) {
    TestApp.sendNote(clinic, network.getDevice(2), "first commit");
    MemoryStore store = clinic.getStore().takeSnapshot();
    byte[] header = store.get(Table.ofId(1), KEY).clone();
    header[0] = 3;
    store.commit(
        new WriteBatch(
            List.of(oldRow, new WriteBatch.Write(Table.ofId(1), KEY, header)), List.of()));
    clinic.restoreDisk(store);
    clinic.boot();
  }
}
