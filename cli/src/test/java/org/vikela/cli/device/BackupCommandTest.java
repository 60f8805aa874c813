package org.vikela.cli.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.cli.device.RecoveryCommandsTest.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.DurableFiles;

class BackupCommandTest {
  private static final int BACKUP_COUNT = 4;
  private static final int MAX_NOTE_COUNT = 400;

  @RegisterExtension final TestProgram program = new TestProgram();
  @TempDir Path backups;

  @Test
  void copyOfARunningNodeHasEveryConfirmedNoteAndDeliversIt() throws Exception {
    TestNode amina = program.startNode("amina");
    Path data = program.getDataDirectory("amina").path();
    byte[] content = TestNode.createRandomBytes(300_000);
    List<String> texts = new CopyOnWriteArrayList<>();
    AtomicBoolean stopped = new AtomicBoolean();
    Path photo = Files.write(backups.resolve("photo.jpg"), content);
    runCommand(0, "send", "-d", data, "--to", "juma", "--attach", photo, "photo");
    FutureTask<Void> load =
        new FutureTask<>(
            () -> {
              do {
                String text = texts.size() + " " + "fever ".repeat(300);
                amina.sendNote("clinic", text);
                texts.add(text);
              } while (!stopped.get() && texts.size() < MAX_NOTE_COUNT);
              return null;
            });
    amina.sendNote("clinic", "first");
    texts.add("first");
    new Thread(load).start();
    int[] confirmedCounts = new int[BACKUP_COUNT];
    for (int index = 0; index < BACKUP_COUNT; index++) {
      confirmedCounts[index] = texts.size();
      runCommand(0, "backup", data, backups.resolve("copy-" + index));
    }
    stopped.set(true);
    load.get();
    amina.stopNode();

    TestNode restored = amina;
    for (int index = 0; index < BACKUP_COUNT; index++) {
      restored.stopNode();
      DurableFiles.deleteRecursively(data);
      runCommand(0, "backup", backups.resolve("copy-" + index), data);
      restored = program.startNode("amina");
      assertThat(restored.getOutboxCount()).isGreaterThanOrEqualTo(1 + confirmedCounts[index]);
      JsonNode damage = restored.client().getJson("/v1/status").required("damage");
      assertThat(damage.required("lost_row_count").asLong()).as("%s", damage).isZero();
    }
    TestNode clinic = program.startNode("clinic", restored);
    restored.deliverNote("clinic", "last");

    assertThat(clinic.readInboxTexts())
        .containsSequence(texts.subList(0, confirmedCounts[BACKUP_COUNT - 1]))
        .endsWith("last");
  }

  @Test
  void copyOfAProgrammeHasItsRosterAndInvitations() {
    Path copy = backups.resolve("program");
    runCommand(0, "program", "invite", program.getDirectory(), "zawadi", "--village", "Kisian");

    runCommand(0, "backup", program.getDirectory(), copy);

    assertThat(runCommand(0, "program", "invitations", copy)).contains("zawadi");
    runCommand(0, "program", "revoke", copy, "amina");
    assertThat(copy.resolve("devices")).doesNotExist();
  }

  @Test
  void badTargetOrSourceIsRefusedAndNothingIsWritten() {
    Path data = program.getDataDirectory("amina").path();

    assertThat(runCommand(2, "backup", data, backups)).contains("exists");
    assertThat(runCommand(2, "backup", data, backups.resolve("usb/copy"))).contains("mounted");
    assertThat(runCommand(2, "backup", data, data.resolve("copy"))).contains("outside");
    assertThat(runCommand(2, "backup", backups, backups.resolve("copy"))).contains("no programme");
    assertThat(backups).isEmptyDirectory();
  }
}
