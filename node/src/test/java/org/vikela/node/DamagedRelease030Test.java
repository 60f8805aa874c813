package org.vikela.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** Upgrades a sender's store that release 0.3.0 wrote, after each of its sectors has gone bad. */
class DamagedRelease030Test {
  private static final int SECTOR_BYTES = 4096;

  @RegisterExtension final TestProgram program = new TestProgram();

  @ParameterizedTest
  @ValueSource(strings = {"store.db", "commit.log"})
  void nodeStartsAndReportsWhatItLost(String fileName) throws Exception {
    Path file = program.getDataDirectory("amina").getStoreDirectory().resolve(fileName);
    extractProgram();
    byte[] intact = Files.readAllBytes(file);
    List<Integer> noteCounts = new ArrayList<>();
    for (int offset = 0; offset < intact.length; offset += SECTOR_BYTES) {
      byte[] damaged = intact.clone();
      Arrays.fill(damaged, offset, offset + SECTOR_BYTES, (byte) 0);
      if (Arrays.equals(damaged, intact)) {
        continue;
      }
      extractProgram();
      Files.write(file, damaged);

      TestNode amina = program.startNode("amina");

      noteCounts.add(amina.getOutboxCount());
      if (amina.getOutboxCount() < 6) {
        assertThat(amina.client().getJson("/v1/status").at("/damage/lost_item_count").asLong())
            .as("offset %d", offset)
            .isPositive();
      }
      amina.sendNote("clinic", "after the upgrade");
      amina.stopNode();
    }
    assertThat(noteCounts).hasSizeGreaterThan(1).allMatch(noteCount -> noteCount > 0);
  }

  private void extractProgram() throws IOException {
    TestFiles.extractArchive("/org/vikela/node/release-0.3.0.zip", program.getDirectory());
  }
}
