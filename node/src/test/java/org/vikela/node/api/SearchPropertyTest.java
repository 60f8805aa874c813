package org.vikela.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.TermPage;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/**
 * However a note and a query write the same facts, the query finds exactly the notes that have
 * them, with and without the index.
 */
class SearchPropertyTest {
  private static final int NOTE_COUNT = TermPage.ENTRY_COUNT * 3 / 2;
  private static final int QUERY_COUNT = 400;

  /** Each row has the ways to write one name. They are model-labelled. */
  private static final List<List<String>> GIVEN_NAMES =
      parseRows(
          "Mohamed|Muhammad|MOHAMMED",
          "Halima|Halimah",
          "Aïcha|Aisha|aysha",
          "Fatuma|Fatouma",
          "Marie-Claire|Marie Claire|MarieClaire|Marie–Claire",
          "Abdul Rahman|Abdulrahman",
          "Khadija|Kadidja",
          "Amani",
          "Imani",
          "ሀይሉ|ሐይሉ|ኃይሉ|Haylu",
          "فاطمة|فاطمه|فَاطِمَة",
          "مصطفى|مصطفي|مصطفی",
          "إبراهيم|ابراهیم");

  private static final List<List<String>> FAMILY_NAMES =
      parseRows(
          "Ng'ang'a|Ng’ang’a|Nganga|Ŋaŋa",
          "Odhiambo|Odiambo",
          "Diallo|Dialo",
          "Ouédraogo|Wedraogo|OUEDRAOGO",
          "Ɗanƙawu|Dankawu",
          "Joseph|Josef");

  private static final String DIGIT_ZEROS = "0०٠۰০";
  private static final List<String> SEPARATORS = List.of(" ", ", ", "; ", " - ", " / ", "، ");
  private static final List<String> PHONE_PREFIXES =
      List.of("0", "", "+254", "+254 ", "254", "00254 ", "+254 (0) ");

  @RegisterExtension final TestProgram program = new TestProgram();
  private final Random random = new Random(1);

  /** A query leaves out the facts that are negative. */
  private record Facts(int givenName, int familyName, int phone, int card) {
    boolean matchesQuery(Facts query) {
      return (query.givenName < 0 || query.givenName == givenName)
          && (query.familyName < 0 || query.familyName == familyName)
          && (query.phone < 0 || query.phone == phone)
          && (query.card < 0 || query.card == card);
    }
  }

  @Test
  void queryFindsExactlyTheNotesWithItsFacts() throws Exception {
    TestNode amina = program.startNode("amina");
    TestNode clinic = program.startNode("clinic", amina);
    List<Facts> notes = new ArrayList<>();
    List<String> bodies = new ArrayList<>();
    for (int index = 0; index < NOTE_COUNT; index++) {
      notes.add(
          new Facts(
              random.nextInt(GIVEN_NAMES.size()),
              random.nextInt(FAMILY_NAMES.size()),
              700_000_000 + random.nextInt(100_000_000),
              10_000 + random.nextInt(90_000)));
      bodies.add(sendNote(amina, notes.get(index), index));
    }
    clinic.waitForValue("/v1/inbox/" + NOTE_COUNT, "/kind", "message");
    clinic.waitForSearchIndex();

    for (int count = 0; count < QUERY_COUNT; count++) {
      Facts facts = selectFacts(notes.get(random.nextInt(NOTE_COUNT)));
      String query = String.join(choose(SEPARATORS), writeFacts(facts));
      List<String> expected = new ArrayList<>();
      for (int index = 0; index < NOTE_COUNT; index++) {
        if (notes.get(index).matchesQuery(facts)) {
          expected.add(bodies.get(index));
        }
      }
      assertThat(searchBodies(clinic, query)).as(query).hasSameElementsAs(expected);
    }
  }

  private String sendNote(TestNode sender, Facts facts, int index) throws IOException {
    boolean isForm = random.nextBoolean();
    List<String> parts = writeFacts(facts);
    String body =
        isForm
            ? "<data id='referral'><a>%s</a><meta><instanceID>uuid:%d</instanceID></meta></data>"
                .formatted(String.join("</a><a>", parts), index)
            : String.join(" seen" + choose(SEPARATORS), parts);
    sender.sendNote(
        new NoteRequest(
            "clinic",
            body.getBytes(UTF_8),
            Priority.ROUTINE,
            Micros.DAY,
            isForm ? "text/xml" : "",
            null));
    return body;
  }

  private Facts selectFacts(Facts note) {
    int mask = 1 + random.nextInt(15);
    return new Facts(
        (mask & 1) == 0 ? -1 : note.givenName,
        (mask & 2) == 0 ? -1 : note.familyName,
        (mask & 4) == 0 ? -1 : note.phone,
        (mask & 8) == 0 ? -1 : note.card);
  }

  private List<String> writeFacts(Facts facts) {
    List<String> parts = new ArrayList<>();
    if (facts.givenName >= 0) {
      parts.add(choose(GIVEN_NAMES.get(facts.givenName)));
    }
    if (facts.familyName >= 0) {
      parts.add(choose(FAMILY_NAMES.get(facts.familyName)));
    }
    if (facts.phone >= 0) {
      String groups = String.join(choose(List.of("", " ", "-", ".")), "$1", "$2", "$3");
      parts.add(
          writeDigits(
              choose(PHONE_PREFIXES)
                  + String.valueOf(facts.phone).replaceAll("(...)(...)(...)", groups)));
    }
    if (facts.card >= 0) {
      parts.add(writeDigits("ANC" + choose(List.of("", "-", "/", " ")) + facts.card));
    }
    Collections.shuffle(parts, random);
    return parts;
  }

  private String writeDigits(String text) {
    char zero = DIGIT_ZEROS.charAt(random.nextInt(DIGIT_ZEROS.length()));
    return text.chars()
        .mapToObj(unit -> Character.toString(Character.isDigit(unit) ? zero + unit - '0' : unit))
        .collect(Collectors.joining());
  }

  private String choose(List<String> options) {
    return options.get(random.nextInt(options.size()));
  }

  private static List<String> searchBodies(TestNode node, String query) throws IOException {
    List<String> bodies = new ArrayList<>();
    String path = "/v1/inbox/search?limit=200&q=" + URLEncoder.encode(query, UTF_8);
    for (String before = ""; !before.endsWith("null"); ) {
      JsonNode page = node.client().getJson(path + before);
      for (JsonNode entry : page.path("entries")) {
        bodies.add(new String(entry.path("body_base64").binaryValue(), UTF_8));
      }
      before = "&before=" + page.path("next_before");
    }
    return bodies;
  }

  private static List<List<String>> parseRows(String... rows) {
    return List.of(rows).stream().map(row -> List.of(row.split("\\|"))).toList();
  }
}
