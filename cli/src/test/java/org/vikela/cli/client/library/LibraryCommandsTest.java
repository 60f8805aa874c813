package org.vikela.cli.client.library;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Enrolment;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.lan.LanRadio;

/** Runs {@code publish}, {@code fetch} and {@code library} against real nodes. */
class LibraryCommandsTest extends LibraryCommandFixture {
  @Test
  void replacingSeveralNamesNeedsARegularFile() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("a.pdf", new byte[1]);
    String path = clinic.publishFile("b.pdf", new byte[1]);
    String option = "--replaces=" + clinic.callApi("GET", path).getField("sha256");

    assertThat(runCommand("clinic", "publish", "/dev/null", "--name=a.pdf", option)).isEqualTo(2);

    assertThat(output.toString()).contains("nothing was published", "regular file");
  }

  @Test
  void nameOfAnEndedTitleIsNotReportedAsUnknown() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.client().deleteResource(clinic.publishFile("dosage.pdf", new byte[1]));

    assertThat(runCommand("clinic", "publish", "--withdraw=dosage.pdf")).isEqualTo(2);

    assertThat(output.toString()).contains("has ended", "withdrawn");
  }

  @Test
  void replacesWithASha256EndsEveryName() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("scan.pdf", new byte[1]);
    String path = clinic.publishFile("dosage.pdf", new byte[1]);
    String option = "--replaces=" + clinic.callApi("GET", path).getField("sha256");
    writeFile("dosage.pdf", "5 mg");

    assertThat(runCommand("clinic", "publish", directory.resolve("dosage.pdf"), option)).isZero();

    assertThat(clinic.callApi("GET", path).getField("file_state")).isEqualTo("replaced");
    assertThat(output.toString()).contains("scan.pdf");
  }

  @Test
  void replacesWithANameEndsNoOtherName() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("adult.csv", new byte[1]);
    String path = clinic.publishFile("child.csv", new byte[1]);
    writeFile("new.csv", "5 mg");
    Path file = directory.resolve("new.csv");

    assertThat(runCommand("clinic", "publish", file, "--replaces=adult.csv")).isEqualTo(2);
    assertThat(runCommand("clinic", "publish", file, "--replaces=adult.csv", "--name=adult.csv"))
        .isZero();

    assertThat(output.toString()).contains("child.csv");
    assertThat(clinic.callApi("GET", path).getField("file_state")).isEqualTo("saved");
  }

  @Test
  void importDoesNotBlameTheFileForALostConnection() throws Exception {
    Path card = Files.write(directory.resolve("card.titles"), new byte[32 << 20]);
    HttpServer server = HttpServer.create(TestProgram.FREE_PORT, 0);
    server.createContext("/", HttpExchange::close);
    server.start();
    try {
      DeviceClient client =
          new DeviceClient(
              URI.create("http://127.0.0.1:" + server.getAddress().getPort()), "token");

      assertThatIOException()
          .isThrownBy(() -> TitleFiles.importTitles(client, List.of(card), output::write));
    } finally {
      server.stop(0);
    }
  }

  @Test
  void reasonIsRefusedIfAnotherNameKeepsTheContentLive() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("scan.pdf", new byte[1]);
    clinic.publishFile("dosage.pdf", new byte[1]);

    assertThat(runCommand("clinic", "publish", "--withdraw=dosage.pdf", "--reason=Wrong"))
        .isEqualTo(2);
    assertThat(output.toString()).contains("scan.pdf");
    assertThat(runCommand("clinic", "publish", "--withdraw=scan.pdf")).isZero();
    assertThat(output.toString()).contains("dosage.pdf");
    assertThat(runCommand("clinic", "publish", "--withdraw=dosage.pdf", "--reason=Wrong")).isZero();
  }

  @Test
  void optionThatWouldBeIgnoredIsRefused() throws Exception {
    program.startNode("clinic").publishFile("a.pdf", new byte[1]);

    assertThat(runCommand("clinic", "publish", "--update=a.pdf", "--course=C", "--ttl=9"))
        .isEqualTo(2);
    assertThat(runCommand("clinic", "publish", "--withdraw=a.pdf", "--assign=Kisian")).isEqualTo(2);
  }

  @Test
  void fetchSavesUnderTheRequestedName() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("adult.pdf", new byte[1]);
    clinic.publishFile("child.pdf", new byte[1]);

    for (String name : List.of("adult.pdf", "child.pdf")) {
      runCommand("clinic", "fetch", name, "--output", directory);

      assertThat(output.toString()).contains("Wrote " + directory.resolve(name));
    }
  }

  @Test
  void replacesAcceptsTheNameOfAWithdrawnTitle() throws Exception {
    TestNode clinic = program.startNode("clinic");
    writeFile("dosage.pdf", "50 mg");
    writeFile("dosage-2.pdf", "5 mg");
    runCommand("clinic", "publish", directory.resolve("dosage.pdf"), "--course=Malaria");
    runCommand("clinic", "publish", "--withdraw=dosage.pdf");

    assertThat(
            runCommand(
                "clinic", "publish", directory.resolve("dosage-2.pdf"), "--replaces=dosage.pdf"))
        .isZero();
    clinic.waitForValue("/v1/files?q=dosage-2", "/files/0/course", "Malaria");
  }

  @Test
  void replacesAcceptsSeveralWithdrawnVersionsUnlessTheirLabelsDiffer() throws Exception {
    program.startNode("clinic");
    writeFile("new.pdf", "5 mg");
    List<Integer> statuses = new ArrayList<>();
    for (String course : List.of("Malaria", "Malaria", "Fever")) {
      writeFile("dosage.pdf", "version " + statuses.size());
      runCommand("clinic", "publish", directory.resolve("dosage.pdf"), "--course=" + course);
      runCommand("clinic", "publish", "--withdraw=dosage.pdf");
      statuses.add(
          runCommand("clinic", "publish", directory.resolve("new.pdf"), "--replaces=dosage.pdf"));
    }

    assertThat(statuses).containsExactly(0, 0, 2);
  }

  @Test
  void removeSelectsTheVersionThatTheDeviceHolds() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String path = clinic.publishFile("dosage.pdf", new byte[1]);
    TestNode amina = program.startNode("amina", 100_000, clinic);
    amina.waitForState(path, "complete");
    clinic.publishFile("dosage.pdf", new byte[200_000]);
    amina.waitForValue(path, "/file_state", "outdated");

    assertThat(runCommand("amina", "library", "--remove=dosage.pdf")).isZero();

    amina.waitForValue(path, "/file_state", "replaced");
  }

  @Test
  void directoryPublishReportsAllProblemsAndARepeatDoesOnlyTheRest() throws Exception {
    TestNode clinic = program.startNode("clinic", 100_000);
    writeFile("Malaria/Lesson 1.txt", "nets");
    writeFile("Malaria/Lesson 2.txt", "");
    writeFile("Malaria/Lesson 3.txt", "x".repeat(5_000_000));
    writeFile("Malaria/Thumbs.db", "ignored");
    writeFile("Nutrition/Lesson 1.txt", "beans");
    writeFile(".git/config", "ignored");
    Files.createSymbolicLink(directory.resolve("link.txt"), directory.resolve("absent"));

    assertThat(runCommand("clinic", "publish", directory)).isEqualTo(1);
    assertThat(output.toString())
        .contains(
            "Lesson 2.txt: it is empty",
            "Lesson 3.txt: the file needs",
            "broken link",
            "3 failed, 2 published");

    Files.delete(directory.resolve("link.txt"));
    writeFile("Malaria/Lesson 2.txt", "tests");
    writeFile("Malaria/Lesson 3.txt", "doses");
    assertThat(runCommand("clinic", "publish", directory)).isZero();
    assertThat(output.toString()).contains("2 published, 2 unchanged");

    for (String expected : List.of("4 updated", "4 unchanged")) {
      assertThat(
              runCommand("clinic", "publish", directory, "--language=English", "--assign=Kisian"))
          .isZero();
      assertThat(output.toString()).contains(expected);
    }
    clinic.waitForValue(
        "/v1/files?course=Malaria&language=English&current=true", "/match_count", "3");

    assertThat(runCommand("clinic", "publish", "--withdraw=Lesson 1.txt")).isEqualTo(2);
    assertThat(runCommand("clinic", "publish", "--withdraw=Lesson 3.txt", "--reason=Wrong dose"))
        .isZero();
    assertThat(output.toString()).contains("withdrawn (Wrong dose)");
    assertThat(runCommand("clinic", "publish", directory)).isEqualTo(1);
    assertThat(output.toString()).contains("--reinstate", "1 failed, 3 unchanged");

    assertThat(runCommand("clinic", "publish", "--withdraw=Malaria/Lesson 1.txt")).isZero();
    assertThat(runCommand("clinic", "publish", "--withdraw=Lesson 1.txt")).isEqualTo(2);
  }

  @Test
  void anotherPublisherReplacesAndWithdraws() throws Exception {
    try (ProgramDirectory programDirectory = ProgramDirectory.open(program.getDirectory())) {
      programDirectory.enrollDevices(List.of(new Enrolment("office", "Office", "Maseno", true)));
    }
    TestNode clinic = program.startNode("clinic");
    String chartPath = clinic.publishFile("chart.pdf", new byte[1]);
    String posterPath = clinic.publishFile("poster.pdf", new byte[2]);
    program.startNode("office", clinic).waitForValue("/v1/files", "/match_count", "2");
    writeFile("chart 2.pdf", "doses");

    assertThat(
            runCommand(
                "office", "publish", directory.resolve("chart 2.pdf"), "--replaces=chart.pdf"))
        .isZero();
    assertThat(runCommand("office", "publish", "--withdraw=poster.pdf", "--reason=Old & wrong"))
        .isZero();

    clinic.waitForState(chartPath, "replaced");
    clinic.waitForValue(posterPath, "/withdrawal/reason", "Old & wrong");
  }

  @Test
  void mediaOfAFormAreNoCourseAndPrecedeIt() throws IOException {
    writeFile("a.xml", "form");
    writeFile("a-media/list.xml", "choices");
    writeFile("b/c/d.mp4", "video");
    writeFile("social-media/e.xml", "form");
    writeFile("social-media/e-media/list.xml", "choices");

    assertThat(
            TitleDirectory.listSources(directory).stream()
                .collect(
                    groupingBy(
                        TitleDirectory.Source::getUploadRank,
                        TreeMap::new,
                        mapping(source -> source.name() + " " + source.course(), joining(", "))))
                .values())
        .containsExactly(
            "b/c/d.mp4 b",
            "social-media/e-media/list.xml social-media",
            "a-media/list.xml null, social-media/e.xml social-media",
            "a.xml null");
  }

  @Test
  void anyNameIsFetchedSavedAssignedAndWithdrawn() throws Exception {
    TestNode clinic = program.startNode("clinic");
    List<String> names =
        List.of(
            "Lesson 2: Malaria.mp4",
            "Lesson 2? Malaria.mp4",
            "a".repeat(251) + ".mp4",
            "../up",
            "NUL",
            "%PDF-1");
    for (String name : names) {
      clinic.publishFile(name, name.getBytes(UTF_8));
      assertThat(runCommand("clinic", "fetch", name, "-o", directory)).as(name).isZero();
    }
    assertThat(TestFiles.listFiles(directory))
        .map(path -> Files.readString(path))
        .containsExactlyInAnyOrderElementsOf(names);
    assertThat(directory.resolve("%PDF-1.pdf")).exists();

    String path = clinic.publishFile("Sante\u0301.pdf", new byte[1]);
    assertThat(runCommand("clinic", "fetch", "Santé.pdf", "-o", directory.resolve("saved")))
        .isZero();
    assertThat(
            runCommand(
                "clinic", "publish", "--update=Santé.pdf", "--assign=everyone", "--course=Care"))
        .isZero();
    clinic.waitForValue("/v1/files?course=Care", "/files/0/assigned_to", "everyone");
    assertThat(runCommand("clinic", "publish", "--withdraw=Santé.pdf")).isZero();
    clinic.waitForState(path, "withdrawn");
  }

  @Test
  void exportInPartsIsImportedAndAnImportedCopyIsRemovedOnlyAfterAContact() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String path = clinic.publishFile("a.mp4", new byte[400]);
    clinic.publishFile("b.mp4", new byte[500]);
    clinic.publishFile("c.mp4", new byte[600]);
    Path first = directory.resolve("card.titles");
    TitleFiles.exportTitles(clinic.client(), Json.createObject(), first, 1_000);
    assertThat(runCommand("clinic", "library", "--export", first)).isEqualTo(2);
    TestNode amina = program.startNode("amina");

    assertThat(
            runCommand("amina", "library", "--import", directory.resolve("card-2.titles"), first))
        .isZero();
    assertThat(output.toString()).isEqualTo("Titles: 3 imported.\n");

    assertThat(runCommand("amina", "library", "--remove=a.mp4")).isZero();
    assertThat(output.toString()).contains("complete (removed once");
    amina.stopNode();
    program.startNode("amina", clinic).waitForState(path, "available");
    assertThat(runCommand("amina", "library", "--local")).isZero();
    assertThat(output.toString()).contains("b.mp4", "c.mp4").doesNotContain("a.mp4");
  }

  @Test
  void importContinuesAfterADamagedFileAndNamesIt() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("a.mp4", new byte[400]);
    Path intact = directory.resolve("intact.titles");
    TitleFiles.exportTitles(clinic.client(), Json.createObject(), intact, 1_000);
    Path damaged = Files.write(directory.resolve("damaged.titles"), new byte[100_000]);
    program.startNode("amina");

    assertThat(runCommand("amina", "library", "--import", damaged, intact)).isEqualTo(2);

    assertThat(output.toString()).contains("Titles: 1 imported.", damaged + ": ");
  }

  @Test
  void fetchOfAReplacedTitleSavesItsLatestVersion() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String sha256 =
        clinic.callApi("GET", clinic.publishFile("chart.pdf", new byte[1])).getField("sha256");
    clinic.publishFile("chart.pdf", new byte[2]);
    clinic.publishFile("chart.pdf", new byte[3]);
    program.startNode("amina", clinic);

    assertThat(runCommand("amina", "fetch", sha256, "-o", directory, "--timeout=60")).isZero();
    assertThat(directory.resolve("chart.pdf")).hasSize(3);
  }

  @Test
  void statusNamesTheOptionThatStoppedFiles() throws IOException {
    program.setRadioProfile(LanRadio.createBatteryProfile(1));
    program.startNode("clinic");

    assertThat(runCommand("clinic", "status")).isZero();
    assertThat(output.toString())
        .contains("stopped sending and fetching files", "without --energy-budget");
  }

  @Test
  void directoryPublishRefusesEndedContentUnderANewPath() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("dosage.txt", "wrong dose".getBytes(UTF_8));
    clinic.publishFile("chart.txt", "old chart".getBytes(UTF_8));
    clinic.publishFile("chart.txt", "new chart".getBytes(UTF_8));
    assertThat(runCommand("clinic", "publish", "--withdraw=dosage.txt")).isZero();
    writeFile("Malaria/dosage.txt", "wrong dose");
    writeFile("Malaria/chart.txt", "old chart");

    assertThat(runCommand("clinic", "publish", directory)).isEqualTo(1);
    assertThat(output.toString())
        .contains("withdrawn as 'dosage.txt'", "replaced as 'chart.txt'", "2 failed");
    assertThat(runCommand("clinic", "publish", directory, "--reinstate")).isZero();
  }

  @Test
  void directoryPublishWithALifetimePublishesUnchangedFilesAgain() throws Exception {
    program.startNode("clinic");
    writeFile("lesson.txt", "nets");

    for (String lifetime : List.of("--ttl=3600", "--ttl=86400")) {
      assertThat(runCommand("clinic", "publish", directory, lifetime)).isZero();
      assertThat(output.toString()).contains("1 published");
    }
  }

  @Test
  void directoryPublishListsTheContentKeyOfAFormOnce() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String form =
        """
        <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
        <h:head><h:title>Referral</h:title><model><instance><data id="referral" version="1">
        <dose/><meta><instanceID/></meta></data></instance></model></h:head>
        <h:body><input ref="/data/dose"><label>Dose</label></input></h:body></h:html>""";
    writeFile("referral.xml", form);
    writeFile("doses.xml", "<doses/>");
    clinic.publishFile("doses.xml", "<doses/>".getBytes(UTF_8));
    byte[] content = form.getBytes(UTF_8);
    // Release 0.3.0 listed no content key.
    PublishOptions options =
        new PublishOptions("referral.xml", 3_600_000_000L, content.length, null);
    DeviceAccess device = clinic.node().getEndpoint().device();
    long uploadId = device.call(services -> services.files().beginPublish(options));
    device.run(services -> services.files().appendPublish(uploadId, content));
    String path =
        "/v1/files/" + device.call(services -> services.files().finishPublish(uploadId)).id();

    assertThat(runCommand("clinic", "publish", directory)).isZero();

    assertThat(output.toString())
        .contains("1 updated", "1 unchanged")
        .doesNotContain("1 published");
    assertThat(clinic.callApi("GET", path).getField("content_key")).isNotEmpty();
    assertThat(runCommand("clinic", "publish", directory)).isZero();
    assertThat(output.toString()).contains("2 unchanged");
  }

  @Test
  void directoryPublishReplacesThisDevicesOtherLiveVersion() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String oldPath = clinic.publishFile("chart.pdf", "old".getBytes(UTF_8));
    program.startNode("amina", clinic).waitForValue(oldPath, "/publisher", "clinic");
    program.stopNodes();
    clinic = program.startWipedNode("clinic");
    clinic.publishFile("chart.pdf", "new".getBytes(UTF_8));
    program.startNode("amina", clinic);
    clinic.waitForValue(oldPath, "/publisher", "clinic");
    writeFile("chart.pdf", "old");
    assertThat(runCommand("clinic", "publish", directory)).as("the earlier version").isOne();
    writeFile("chart.pdf", "new");

    assertThat(runCommand("clinic", "publish", directory)).isZero();

    assertThat(output.toString()).contains("1 published");
    clinic.waitForState(oldPath, "replaced");
    assertThat(runCommand("clinic", "publish", directory)).isZero();
    assertThat(output.toString()).contains("1 unchanged");
  }

  private void writeFile(String name, String text) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text);
  }
}
