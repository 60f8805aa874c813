package org.vikela.node.program;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.FileKeyStorage;
import org.vikela.runtime.store.KeyFile;

class HandsetStagingTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void interruptedEnrolmentGivesTheEntryAndTheDirectoryOrNeither(boolean rosterSaved)
      throws IOException {
    ProgramDirectory.createProgram(directory, List.of());
    ProgramAuthority authority =
        new ProgramAuthority(KeyFile.readKeys(directory.resolve("program.key")));
    byte[] seed = KeyFile.generateSeed();
    Enrolment enrolment = new Enrolment("amina", "Amina", "Kisian", false);
    authority.enroll(enrolment, new PrivateKeys(seed).getPublicKeys());
    new HandsetStaging(directory)
        .writeDirectories(
            List.of(new HandsetStaging.Item("amina", "amina", seed, true)),
            authority.encodeRoster());
    Path dataDirectory = directory.resolve("devices/amina");
    assertThat(dataDirectory).doesNotExist();

    if (rosterSaved) {
      DurableFiles.writeAtomically(
          ProgramDirectory.getRosterFile(directory), authority.encodeRoster());
      ProgramDirectory.open(directory).close();
    } else {
      ProgramDirectory.createProgram(directory, List.of(enrolment));
    }

    assertThat(
            new DataDirectory(dataDirectory)
                .readIdentity(new FileKeyStorage(directory))
                .getMember()
                .enrolment())
        .isEqualTo(enrolment);
    assertThat(ProgramDirectory.getRosterFile(dataDirectory))
        .hasSameBinaryContentAs(ProgramDirectory.getRosterFile(directory));
    assertThat(directory.resolve(".staging")).doesNotExist();
  }
}
