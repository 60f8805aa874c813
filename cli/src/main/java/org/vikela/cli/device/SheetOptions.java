package org.vikela.cli.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Roster;
import org.vikela.node.program.Invitation;
import org.vikela.node.program.Invitations;
import org.vikela.runtime.enrol.EnrolmentCode;
import org.vikela.runtime.store.DurableFiles;
import picocli.CommandLine.Option;

/** The arguments for invitations and their printed sheet. */
final class SheetOptions {
  private static final int MAX_VALID_DAYS = 365;

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "The codes expire after N days, such as 30 or 0.5. Default: ${DEFAULT-VALUE}.",
      defaultValue = "7")
  private double dayCount;

  @Option(
      names = "--sheet",
      paramLabel = "FILE",
      description =
          "Write only this command's cards, to FILE. Default: all open cards, to DIR/invitations.html.")
  private @Nullable Path sheetFile;

  @Option(
      names = "--address",
      paramLabel = "HOST[:PORT]",
      description =
          "Put this laptop's address in the QR codes, for a network that drops broadcasts.")
  private @Nullable String address;

  /** Rejects bad values before any invitation is issued. */
  void validateOptions() {
    if (!(dayCount > 0 && dayCount <= MAX_VALID_DAYS)) {
      throw new IllegalArgumentException(
          "--days must be above 0 and at most " + MAX_VALID_DAYS + ", got " + dayCount);
    } else if (sheetFile != null
        && (!sheetFile.toString().matches("(?i).*\\.html?")
            || !Files.isDirectory(DurableFiles.getParent(sheetFile)))) {
      throw new IllegalArgumentException(
          "--sheet must name an .html file in an existing directory, got " + sheetFile);
    }
    parseServer();
  }

  Duration getValidity() {
    return Duration.ofSeconds(Math.round(dayCount * TimeUnit.DAYS.toSeconds(1)));
  }

  /**
   * Writes the sheet for the programme in {@code directory}, and returns the user's next step. The
   * default sheet has the other open invitations after {@code invitations}.
   */
  String writeSheet(Path directory, Roster roster, List<Invitation> invitations)
      throws IOException {
    Map<String, Invitation> cardsByCode = new LinkedHashMap<>();
    invitations.forEach(card -> cardsByCode.put(card.symbols(), card));
    if (sheetFile == null) {
      new Invitations(directory, Clock.systemUTC())
          .listOpenInvitations(roster)
          .forEach(card -> cardsByCode.putIfAbsent(card.symbols(), card));
    }
    Path sheet = sheetFile == null ? directory.resolve("invitations.html") : sheetFile;
    DurableFiles.writeAtomically(
        sheet,
        InvitationSheet.formatSheet(List.copyOf(cardsByCode.values()), parseServer())
            .getBytes(UTF_8));
    String selection =
        cardsByCode.size() == invitations.size()
            ? ""
            : "the first %d of the %d cards in ".formatted(invitations.size(), cardsByCode.size());
    return "Print " + selection + sheet + ", and run 'vikela program serve " + directory + "'.";
  }

  private @Nullable InetSocketAddress parseServer() {
    return address == null ? null : EnrolmentCode.parseServer(address);
  }
}
