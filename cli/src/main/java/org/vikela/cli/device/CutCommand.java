package org.vikela.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.cli.client.ClientCommand;
import org.vikela.cli.client.Terminal;
import org.vikela.core.identity.CatalogCut;
import org.vikela.core.identity.Member;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.program.CutSigner;
import org.vikela.node.program.RosterExchange;
import org.vikela.runtime.http.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code program cut} command. */
@Command(
    name = "cut",
    description =
        "List a former publisher's library changes on a running device, and choose those that apply. The others are suspended on every device.",
    footer = {
      "  vikela program cut program office -d grace",
      "  vikela program cut program office -d grace --keep 12",
      "  vikela program cut program office -d grace --keep-all --except 13"
    })
final class CutCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "DIR", description = ProgramCommand.DIRECTORY_HELP)
  private Path directory;

  @Parameters(index = "1", paramLabel = "ID", description = "The former publisher's id.")
  private String deviceId;

  @Option(
      names = "--handset",
      paramLabel = "N",
      description = "Which of the id's handsets, from 1. Required if several have lost the right.")
  private @Nullable Integer handsetNumber;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "Keep changes 1 to N of the list, suspend the others, and push that.")
  private @Nullable Integer keptCount;

  @Option(names = "--keep-all", description = "Keep every listed change, and push that.")
  private boolean keepsAll;

  @Option(
      names = "--except",
      paramLabel = "N",
      split = ",",
      description =
          "Suspend change N too, and those that followed it before the handset's restart.")
  private List<Integer> exceptedNumbers = List.of();

  @Option(
      names = "--discard",
      description = "Also let every device delete the files of the suspended changes.")
  private boolean discards;

  @Override
  protected int runCommand(DeviceClient client) throws IOException {
    if (keepsAll && keptCount != null) {
      throw new IllegalArgumentException("give either --keep or --keep-all");
    }
    boolean signs = keepsAll || keptCount != null;
    if (!signs && (discards || !exceptedNumbers.isEmpty())) {
      throw new IllegalArgumentException("--except and --discard need --keep or --keep-all");
    }
    CutSigner signer = new CutSigner(directory, client, this::printNotice);
    Member handset = selectHandset(signer.listFormerHandsets(deviceId));
    signer.warnOfMissingDistricts(handset);
    if (signs) {
      signCut(signer, handset);
      new RosterExchange(directory, client, this::printNotice).exchangeEntries();
    }
    ObjectNode result = Json.createObject();
    result.putArray("changes").addAll(signer.listChanges(handset));
    printResult(result, this::formatChanges);
    return 0;
  }

  private Member selectHandset(List<Member> handsets) {
    List<Member> matches =
        handsets.stream()
            .filter(handset -> handsetNumber == null || handset.generation() + 1 == handsetNumber)
            .toList();
    if (handsets.isEmpty()) {
      throw new IllegalArgumentException(
          "no handset of '%s' has lost the right to publish; 'revoke', 'retire' or 'edit --no-publisher' comes first"
              .formatted(deviceId));
    } else if (matches.size() != 1) {
      throw new IllegalArgumentException(
          "--handset must be one of "
              + handsets.stream().map(handset -> handset.generation() + 1).toList());
    }
    return matches.get(0);
  }

  private void signCut(CutSigner signer, Member handset) throws IOException {
    CatalogCut.State state = discards ? CatalogCut.State.FINAL : CatalogCut.State.SIGNED;
    List<JsonNode> changes = signer.listChangesForCut(handset, state);
    int endNumber = keptCount == null ? changes.size() : keptCount;
    requireRange("--keep", endNumber, 0, changes.size());
    exceptedNumbers.forEach(number -> requireRange("--except", number, 1, changes.size()));
    List<JsonNode> kept = new ArrayList<>();
    List<JsonNode> suspended = new ArrayList<>();
    for (int number = 1; number <= changes.size(); number++) {
      (number <= endNumber && !exceptedNumbers.contains(number) ? kept : suspended)
          .add(changes.get(number - 1));
    }
    signer.signCut(handset, kept, suspended, state);
  }

  private static void requireRange(String option, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s must be from %d to %d, the number of listed changes; got %d"
              .formatted(option, minimum, maximum, value));
    }
  }

  private String formatChanges(JsonNode result) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("N", "STATE", "RECEIVED", "CHANGE", "NAME OR TEXT"));
    for (JsonNode change : result.path("changes")) {
      JsonNode age = change.path("age_s");
      rows.add(
          List.of(
              String.valueOf(rows.size()),
              change.path("suspended").asBoolean() ? "suspended" : "applies",
              age.isNull() ? "before the upgrade" : Terminal.formatSeconds(age) + " ago",
              change.path("kind").asText().replace('_', ' '),
              change.path("label").asText()));
    }
    return rows.size() == 1
        ? "This device has no library change by that handset of " + deviceId + "."
        : Terminal.formatTable(rows);
  }
}
