package org.vikela.cli.client.library;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.node.testing.TestNode;
import org.vikela.runtime.http.Json;

/** Runs {@code library --import}. */
class ImportCommandTest extends LibraryCommandFixture {
  @Test
  void importContinuesAfterUnreadableFiles() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("a.mp4", new byte[400]);
    Path intact = directory.resolve("intact.titles");
    TitleFiles.exportTitles(clinic.client(), Json.createObject(), intact, 1_000);
    Path missing = directory.resolve("missing.titles");
    program.startNode("amina");

    assertThat(runCommand("amina", "library", "--import", directory, missing, intact)).isEqualTo(2);

    assertThat(output.toString())
        .contains("Titles: 1 imported.", directory + " is a directory", missing + ": no such file");
  }

  @Test
  void importedVersionTakesTheSpaceOfTheOneThatItReplaces() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", 1_000_000);
    for (int sizeBytes : List.of(700_000, 700_001)) {
      String path = clinic.publishFile("dosage.pdf", new byte[sizeBytes]);
      Path card = directory.resolve(sizeBytes + ".titles");
      TitleFiles.exportTitles(clinic.client(), Json.createObject(), card, 1_000_000);

      assertThat(runCommand("amina", "library", "--import", card)).isZero();

      assertThat(output.toString()).contains("Titles: 1 imported.");
      assertThat(amina.callApi("GET", path + "/content").getBytes()).hasSize(sizeBytes);
    }
  }
}
