package org.vikela.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class LibraryApiTest {
  private static final String IMPORT_PATH = "/v1/library/import";
  private static final byte[] VIDEO = TestNode.createRandomBytes(4_500_000);

  @RegisterExtension final TestProgram program = new TestProgram();

  private TestNode clinic;

  @BeforeEach
  void startPublisher() throws IOException {
    clinic = program.startNode("clinic");
  }

  @ParameterizedTest
  @CsvSource({"true,false", "false,false", "true,true", "false,true"})
  void damagedFileLeavesTheOutdatedVersion(boolean truncated, boolean requested) throws Exception {
    TestNode amina = program.startNode("amina", 6_000_000);
    String outdatedPath = clinic.publishFile("dosage.pdf", VIDEO);
    importTitles(amina, exportTitles(clinic));
    String path = clinic.publishFile("dosage.pdf", new byte[VIDEO.length]);
    byte[] intact = exportTitles(clinic);
    byte[] damaged = Arrays.copyOf(intact, truncated ? 4_400_000 : intact.length);
    damaged[4_399_999] ^= 1;
    if (requested) {
      amina.callApi("PUT", path + "/request");
    }

    assertThat(amina.callApi("POST", IMPORT_PATH, damaged).getJson().findValues("verified"))
        .isEmpty();

    assertThat(amina.callApi("GET", outdatedPath).getJson().path("file_state").asText())
        .isEqualTo("outdated");
    assertThat(amina.callApi("GET", outdatedPath + "/content").getBytes()).isEqualTo(VIDEO);
    amina.callApi("DELETE", outdatedPath + "/content");
    assertThat(importTitles(amina, intact)).containsExactly("imported");
  }

  @Test
  void verifiedVersionTakesTheSpaceOfTheOneThatItReplaces() throws Exception {
    TestNode amina = program.startNode("amina", 1_000_000);
    String outdatedPath = clinic.publishFile("dosage.pdf", new byte[700_000]);
    importTitles(amina, exportTitles(clinic));
    String path = clinic.publishFile("dosage.pdf", new byte[700_001]);
    byte[] card = exportTitles(clinic);

    JsonNode title = amina.callApi("POST", IMPORT_PATH, card).getJson().at("/titles/0");
    assertThat(title.path("outcome").asText()).isEqualTo("no_space");
    assertThat(title.path("verified").asBoolean()).isTrue();
    assertThat(amina.callApi("GET", outdatedPath + "/content").getBytes()).hasSize(700_000);
    Reply repeated =
        amina.callApi("POST", IMPORT_PATH + "?verified=" + title.path("sha256").asText(), card);

    assertThat(repeated.getJson().findValuesAsText("outcome")).containsExactly("imported");
    assertThat(amina.callApi("GET", path + "/content").getBytes()).hasSize(700_001);
  }

  @Test
  void withdrawalIsRefusedIfItsNameMustBeCurrentAndWasReplaced() throws Exception {
    String replacedPath = clinic.publishFile("dosage.pdf", new byte[1]);
    String path = clinic.publishFile("dosage.pdf", new byte[2]);

    Reply refusal = clinic.callApi("DELETE", replacedPath + "?if_current=dosage.pdf");

    assertThat(refusal.getJson().path("code").asText()).isEqualTo("title_replaced");
    clinic.waitForValue(replacedPath, "/file_state", "replaced");
    assertThat(clinic.callApi("DELETE", path + "?if_current=dosage.pdf").getStatus())
        .isEqualTo(200);
  }

  @Test
  void listingIsInNaturalOrderAndItsFiltersCombine() throws Exception {
    publishText("Lesson 10.pdf", "&course=Malaria&language=English");
    publishText("lesson 2 notes.pdf", "&course=malaria&language=Kiswahili");
    publishText("Malaria/Lesson 02.pdf", "&course=Malaria&language=English");
    publishText("Lesson 1.pdf", "&course=Nutrition&language=English");
    TestNode amina = program.startNode("amina", 0, clinic);
    amina.waitForValue("/v1/files", "/new_count", "4");

    assertThat(listNames(amina, ""))
        .containsExactly(
            "Malaria/Lesson 02.pdf", "lesson 2 notes.pdf", "Lesson 10.pdf", "Lesson 1.pdf");
    assertThat(listNames(amina, "course=MALARIA&language=english&offset=1&limit=5"))
        .containsExactly("Lesson 10.pdf");
    assertThat(amina.client().getJson("/v1/files?limit=0").path("courses")).hasSize(2);
    assertThat(listNames(amina, "local=true")).isEmpty();
    assertThat(listNames(clinic, "local=true&new=false")).hasSize(4);

    amina.callApi("POST", "/v1/library/seen?course=Malaria");
    amina.stopNode();
    assertThat(listNames(program.startNode("amina"), "new=true")).containsExactly("Lesson 1.pdf");
  }

  @Test
  void searchIgnoresTypographyInBothDirections() throws Exception {
    Map<String, String> queriesByName =
        Map.of(
            "ng’ombe",
            "ng'ombe",
            "ŋ'ang'a",
            "ngʼang’a",
            "L’Œil",
            "oeil",
            "coeur",
            "cœur",
            "Sante\u0301",
            "SANTÉ",
            "ﬁèvre",
            "fievre",
            "ወባ 1",
            "ወባ");
    for (String name : queriesByName.keySet()) {
      publishText(name, "");
    }
    for (Map.Entry<String, String> entry : queriesByName.entrySet()) {
      assertThat(listNames(clinic, "q=" + URLEncoder.encode(entry.getValue(), UTF_8)))
          .containsExactly(entry.getKey());
    }
  }

  @Test
  void contentGivesTheTypeOfANameWithoutExtensionAndNeverAScriptableOne() throws Exception {
    Reply video =
        clinic.callApi(
            "GET",
            clinic.publishFile("Lesson 2.1: Malaria", "\0\0\0 ftypisom".getBytes(UTF_8))
                + "/content",
            "Range",
            "bytes=9-");
    Reply page = clinic.callApi("GET", publishText("<html><script>", "") + "/content");

    assertThat(video.getHeader("Content-Type")).isEqualTo("video/mp4");
    assertThat(video.getHeader("Content-Disposition")).endsWith("Lesson%202.1_%20Malaria.mp4");
    assertThat(page.getHeader("Content-Type")).isEqualTo("application/octet-stream");
  }

  @Test
  void importPreloadsADeviceThatHasMetNobodyAndItServesOthers() throws Exception {
    String path = clinic.publishFile("video.mp4", VIDEO);
    publishText("chart.pdf", "&course=Malaria");
    byte[] exported = exportTitles(clinic);
    clinic.stopNode();
    TestNode amina = program.startNode("amina");

    assertThat(importTitles(amina, exported)).containsExactly("imported", "imported");
    amina.stopNode();
    amina = program.startNode("amina");
    assertThat(listNames(amina, "course=Malaria&local=true")).containsExactly("chart.pdf");
    assertThat(importTitles(amina, exportTitles(amina))).containsExactly("present", "present");

    TestNode juma = program.startNode("juma", amina);
    juma.callApi("PUT", path + "/request");
    assertThat(juma.callApi("GET", path + "/content?wait_s=60").getBytes()).isEqualTo(VIDEO);
  }

  @Test
  void damagedContentCostsOneTitleAndAnIntactFileCompletesIt() throws Exception {
    String path = clinic.publishFile("a.mp4", VIDEO);
    publishText("b.pdf", "");
    byte[] exported = exportTitles(clinic);
    byte[] damaged = exported.clone();
    damaged[3_000_000] ^= 1;
    TestNode amina = program.startNode("amina");

    assertThat(
            amina
                .callApi("POST", IMPORT_PATH, Arrays.copyOf(exported, 3_000_000))
                .getField("detail"))
        .contains("truncated");
    assertThat(importTitles(amina, damaged)).containsExactly("incomplete", "imported");
    assertThat(amina.callApi("GET", path + "/content").getStatus()).isEqualTo(409);
    assertThat(importTitles(amina, exported)).containsExactly("imported", "present");
    assertThat(amina.callApi("GET", path + "/content").getBytes()).isEqualTo(VIDEO);
  }

  @Test
  void anyFlippedByteBeforeTheContentIsRefused() throws Exception {
    clinic.publishFile("a", new byte[1]);
    byte[] exported = exportTitles(clinic);
    TestNode amina = program.startNode("amina");

    for (int offset = 0; offset < exported.length - 1; offset++) {
      byte[] damaged = exported.clone();
      damaged[offset] ^= 1;
      assertThat(amina.callApi("POST", IMPORT_PATH, damaged).getStatus())
          .as("offset %d", offset)
          .isEqualTo(400);
    }
    assertThat(listNames(amina, "local=true")).isEmpty();
  }

  @Test
  void importSkipsWithdrawnAndOversizedTitles() throws Exception {
    String withdrawnPath = publishText("a.pdf", "");
    clinic.publishFile("b.mp4", VIDEO);
    publishText("c.pdf", "");
    byte[] earlier = exportTitles(clinic);
    clinic.callApi("DELETE", withdrawnPath + "?reason=Wrong+dose");
    TestNode amina = program.startNode("amina", 1_000_000);

    assertThat(importTitles(amina, exportTitles(clinic))).containsExactly("no_space", "imported");
    assertThat(importTitles(amina, earlier)).containsExactly("ended", "no_space", "present");
    amina.waitForValue(withdrawnPath, "/withdrawal/reason", "Wrong dose");
  }

  @Test
  void importRefusesTheFileOfARevokedDevice() throws Exception {
    publishText("a.pdf", "");
    TestNode amina = program.startNode("amina");
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.revokeDevices(List.of("clinic"));
    }
    program.changeRoster(authority -> {}, amina);

    assertThat(amina.callApi("POST", IMPORT_PATH, exportTitles(clinic)).getStatus()).isEqualTo(403);
    assertThat(listNames(amina, "")).isEmpty();
  }

  @Test
  void damagedRecordBetweenTwoTitlesCostsOnlyItsOwnTitle() throws Exception {
    for (String name : List.of("a", "b", "c")) {
      clinic.publishFile(name, name.repeat(100).getBytes(UTF_8));
    }
    byte[] exported = exportTitles(clinic);
    int recordOffset = new String(exported, ISO_8859_1).lastIndexOf("a".repeat(100)) + 100;
    TestNode amina = program.startNode("amina");

    for (int offset = recordOffset; offset < recordOffset + 12; offset++) {
      byte[] damaged = exported.clone();
      damaged[offset] ^= 1;
      assertThat(amina.callApi("POST", IMPORT_PATH, damaged).getField("detail"))
          .contains("2 of its 3 titles");
    }
    assertThat(listNames(amina, "local=true")).containsExactly("a", "c");
  }

  /** Publishes {@code name} as its own content, and returns the title's path. */
  private String publishText(String name, String parameters) throws Exception {
    return clinic
        .callApi(
            "POST",
            "/v1/files?name=" + URLEncoder.encode(name, UTF_8) + parameters,
            name.getBytes(UTF_8))
        .getHeader("Location");
  }

  private static List<String> listNames(TestNode node, String query) throws IOException {
    return node.client().getJson("/v1/files?" + query).findValuesAsText("name");
  }

  private static byte[] exportTitles(TestNode node) throws Exception {
    return node.callApi("GET", "/v1/library/export").getBytes();
  }

  private static List<String> importTitles(TestNode node, byte[] file) throws Exception {
    return node.callApi("POST", IMPORT_PATH, file).getJson().findValuesAsText("outcome");
  }
}
