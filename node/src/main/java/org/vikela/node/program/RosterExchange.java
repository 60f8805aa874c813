package org.vikela.node.program;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.vikela.core.identity.CatalogCuts;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.node.client.DeviceClient;

/** Gives a device and the programme in {@code programDirectory} the union of their rosters. */
public record RosterExchange(
    Path programDirectory, DeviceClient client, Consumer<String> eventLog) {
  /** A device that keeps learning entries leaves the rest to the next push. */
  private static final int MAX_UPLOAD_COUNT = 3;

  /**
   * Returns the device's response to the last upload, which includes the cuts and facility keys
   * that the merge needed. A read-only programme gets no entries.
   */
  public JsonNode exchangeEntries() throws IOException {
    JsonNode result = mergeRosters();
    new CutSigner(programDirectory, client, eventLog).reportSuspendedChanges();
    return result;
  }

  /** As {@link #exchangeEntries}, and then reports what a restore may have lost. */
  public JsonNode exchangeAndReportLoss() throws IOException {
    UnpushedEntries unpushed = new UnpushedEntries(programDirectory);
    boolean isNewMachine = isWritable() && unpushed.isNewMachine();
    JsonNode result = exchangeEntries();
    if (isNewMachine) {
      eventLog.accept(
          "This is the first push from this machine. If you restored a backup, repeat any later change that was never pushed.");
    } else if (isWritable()) {
      unpushed.describeLoss().ifPresent(eventLog);
    }
    return result;
  }

  /** The programme's lock is not held during requests, so a stalled device blocks no command. */
  JsonNode mergeRosters() throws IOException {
    Path rosterFile = ProgramDirectory.getRosterFile(programDirectory);
    CutSigner signer = new CutSigner(programDirectory, client, eventLog);
    Roster roster = signer.readRoster();
    JsonNode status = client.getJson("/v1/status");
    if (!status.has("roster_digest") && !roster.getLog().isVerifiedByProgram()) {
      throw new IllegalArgumentException(
          "this device's release cannot verify a team's changes; upgrade it, or push to another");
    }
    // A revocation that precedes its cut hides the publisher's titles until the second upload.
    boolean signsFirst = status.path("roster_version").asInt() <= roster.getVersion();
    if (signsFirst && isWritable() && mayHaveMissingCut(status, roster)) {
      mergeEntries(downloadMissingEntries(roster));
      roster = signer.readRoster();
    }
    if (signsFirst && signer.signMissingCuts(roster)) {
      roster = signer.readRoster();
    }
    JsonNode result = RosterPusher.uploadRoster(client, rosterFile, eventLog);
    for (int uploadCount = 1; uploadCount < MAX_UPLOAD_COUNT; uploadCount++) {
      List<RosterEntry> entries = downloadEntries(result, roster);
      if (!isWritable()) {
        if (!entries.isEmpty()) {
          eventLog.accept(
              "Warning: %s lacks %d of the device's changes, and cannot be changed here."
                  .formatted(rosterFile, entries.size()));
        }
        break;
      }
      boolean changed =
          (!entries.isEmpty() || !roster.listConflicts().isEmpty()) && mergeEntries(entries);
      if (changed || !signsFirst) {
        roster = signer.readRoster();
        changed |= signer.signMissingCuts(roster);
      }
      if (!changed) {
        break;
      }
      signsFirst = true;
      roster = signer.readRoster();
      result = RosterPusher.uploadRoster(client, rosterFile, eventLog);
    }
    if (isWritable()) {
      try (ProgramDirectory program = ProgramDirectory.open(programDirectory)) {
        new UnpushedEntries(program.getPath()).recordPush(roster);
      }
      new InvitationExchange(programDirectory, client, eventLog).exchangeInvitations();
    }
    return result;
  }

  /** Returns whether the device may have another laptop's cut where {@code roster} has none. */
  private static boolean mayHaveMissingCut(JsonNode status, Roster roster) {
    long digest = roster.getEntrySet().computeDigestUpTo(status.path("roster_version").asInt());
    return status.has("roster_digest")
        && Long.parseUnsignedLong(status.path("roster_digest").asText(), 16) != digest
        && !new CatalogCuts(roster).listPublishersWithoutCut().isEmpty();
  }

  private List<RosterEntry> downloadMissingEntries(Roster roster) throws IOException {
    List<RosterEntry> entries = new ArrayList<>();
    int offset = 0;
    for (List<RosterEntry> page = downloadPage(0); !page.isEmpty(); page = downloadPage(offset)) {
      offset += page.size();
      page.stream().filter(entry -> !roster.containsEntry(entry)).forEach(entries::add);
    }
    return entries;
  }

  private boolean mergeEntries(List<RosterEntry> entries) throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(programDirectory)) {
      return program.mergeRoster(merger -> merger.mergeEntries(entries), eventLog);
    }
  }

  private boolean isWritable() {
    return Files.isWritable(programDirectory)
        && Files.isReadable(ProgramDirectory.getKeyFile(programDirectory));
  }

  /** Returns the device's entries that {@code roster} lacks. {@code result} answers its upload. */
  private List<RosterEntry> downloadEntries(JsonNode result, Roster roster) throws IOException {
    List<RosterEntry> entries = new ArrayList<>();
    if (result.has("other_pages")) {
      for (JsonNode offset : result.path("other_pages")) {
        entries.addAll(downloadPage(offset.asInt()));
      }
    } else {
      // Release 0.5.0 has one entry for each version, and has accepted those of the upload.
      List<RosterEntry> page;
      do {
        int offset = roster.getVersion() + entries.size();
        page = offset < result.path("version").asInt() ? downloadPage(offset) : List.of();
      } while (entries.addAll(page));
    }
    entries.removeIf(roster::containsEntry);
    return entries;
  }

  private List<RosterEntry> downloadPage(int offset) throws IOException {
    List<RosterEntry> entries = new ArrayList<>();
    for (JsonNode entry : client.getJson("/v1/roster/entries?after=" + offset).path("entries")) {
      entries.add(RosterEntry.decode(entry.binaryValue()));
    }
    return entries;
  }
}
