package org.vikela.cli.client.note;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.HashSet;
import java.util.Set;
import org.vikela.cli.client.ClientCommand;
import org.vikela.node.client.DeviceClient;
import picocli.CommandLine.Option;

/**
 * The options of {@code inbox} that list matching entries: a patient's forms, and then the others,
 * newest first.
 */
final class InboxSearchOptions {
  private static final int PAGE_SIZE = 256;

  @Option(
      names = "--search",
      paramLabel = "WORDS",
      description = "With all these words, in any case and with any accents.")
  private String words = "";

  @Option(names = "--unread", description = "Only unread entries.")
  private boolean unread;

  @Option(names = "--unanswered", description = "Only entries that are not answered.")
  private boolean unanswered;

  @Option(names = "--urgent", description = "Only urgent notes.")
  private boolean urgent;

  @Option(names = "--set-aside", description = "Only entries that a records system refused.")
  private boolean setAside;

  @Option(
      names = "--undecided",
      description = "Only quarantined notes, and those with a disputed retraction.")
  private boolean undecided;

  @Option(names = "--sender", paramLabel = "DEVICE_ID", description = "Only from this device.")
  private String sender = "";

  @Option(names = "--village", paramLabel = "NAME", description = "Only from this village.")
  private String village = "";

  @Option(
      names = "--destination",
      paramLabel = "ID",
      description = "Only to this facility or device.")
  private String destination = "";

  @Option(names = "--limit", paramLabel = "COUNT", description = "At most this many entries.")
  private long limit = Long.MAX_VALUE;

  void printMatches(ClientCommand command, DeviceClient client) throws IOException {
    ListPrinter printer =
        new ListPrinter(command, "entries", shown -> InboxFormat.formatEntry(client, shown));
    Set<Long> printedIndexes = new HashSet<>();
    if (!words.isBlank()) {
      printPages(client, "patient", printer, printedIndexes);
    }
    JsonNode page = printPages(client, "any", printer, printedIndexes);
    printer.finishList("No entry matches.");
    command.printNotice(
        "The inbox has %s unread (%s urgent), %s undecided and %s set aside."
            .formatted(
                page.path("unread_count"),
                page.path("unread_urgent_count"),
                page.path("undecided_count"),
                page.path("set_aside_count")));
  }

  /** Prints the matches that {@code printedIndexes} lacks, and returns the last page. */
  private JsonNode printPages(
      DeviceClient client, String match, ListPrinter printer, Set<Long> printedIndexes)
      throws IOException {
    String before = "";
    JsonNode page;
    do {
      page =
          client.getJson(
              "/v1/inbox/search?%s&match=%s&before=%s&limit=%s"
                  .formatted(
                      encodeFilters(),
                      match,
                      before,
                      Math.min(limit - printedIndexes.size(), PAGE_SIZE)));
      for (JsonNode entry : page.path("entries")) {
        if (printedIndexes.add(entry.path("index").asLong())) {
          printer.printElement(entry);
        }
      }
      before = page.path("next_before").asText();
    } while (printedIndexes.size() < limit && page.hasNonNull("next_before"));
    return page;
  }

  /** The device ignores a parameter with an empty value. */
  private String encodeFilters() {
    return String.join(
        "&",
        "q=" + URLEncoder.encode(words, UTF_8),
        "sender=" + URLEncoder.encode(sender, UTF_8),
        "village=" + URLEncoder.encode(village, UTF_8),
        "destination=" + URLEncoder.encode(destination, UTF_8),
        "unread=" + (unread ? "true" : ""),
        "answered=" + (unanswered ? "false" : ""),
        "priority=" + (urgent ? "urgent" : ""),
        "undecided=" + (undecided ? "true" : ""),
        "set_aside=" + (setAside ? "true" : ""));
  }
}
