package org.vikela.node.program;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.RosterLog;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DurableFiles;

/**
 * Pushes the roster of {@code programDirectory}, and adds the device's later entries to it. The
 * result is then the latest roster, unless the {@link RosterCopy} continues it.
 */
public record RosterExchange(
    Path programDirectory, DeviceClient client, Consumer<String> eventLog) {
  /**
   * Returns the device's response to the upload, which includes the cuts that were missing. A
   * read-only programme gets no entries.
   */
  public JsonNode exchangeEntries() throws IOException {
    CutSigner signer = new CutSigner(programDirectory, client, eventLog);
    Roster roster = signer.readRoster();
    // A revocation that precedes its cut hides the publisher's titles until the second upload.
    boolean signsFirst =
        new RosterCopy(programDirectory).getState(roster.getLog()) == RosterCopy.State.LATEST
            && client.getJson("/v1/status").path("roster_version").asInt() <= roster.getVersion();
    if (signsFirst) {
      signer.signMissingCuts(roster);
    }
    JsonNode result = uploadAndDownload();
    if (!signsFirst && signer.signMissingCuts(signer.readRoster())) {
      result = uploadAndDownload();
    }
    signer.reportSuspendedChanges();
    return result;
  }

  private JsonNode uploadAndDownload() throws IOException {
    Path rosterFile = ProgramDirectory.getRosterFile(programDirectory);
    if (!ProgramDirectory.hasProgramKey(programDirectory)
        || !Files.isReadable(programDirectory.resolve(ProgramDirectory.KEY_FILE))) {
      return RosterPusher.uploadRoster(client, rosterFile, eventLog);
    }
    FileVersion uploadedVersion = FileVersion.readVersion(rosterFile);
    RosterLog log = DataDirectory.readRoster(rosterFile).getLog();
    RosterCopy copy = new RosterCopy(programDirectory);
    RosterCopy.State state = copy.getState(log);
    boolean writable = Files.isWritable(programDirectory);
    if (state != RosterCopy.State.LATEST && (writable || state != RosterCopy.State.UNCONFIRMED)) {
      requireSuitableDevice(log, state);
    }
    JsonNode result = RosterPusher.uploadRoster(client, rosterFile, eventLog);
    int deviceVersion = result.path("version").asInt();
    if (!writable) {
      if (state == RosterCopy.State.BEHIND && deviceVersion < copy.getVersion()) {
        throw createOutdatedError();
      } else if (state != RosterCopy.State.BEHIND && state != RosterCopy.State.FORKED) {
        return result;
      }
    }
    List<RosterEntry> entries =
        deviceVersion > log.getVersion() ? downloadEntries(log.getVersion()) : List.of();
    if (!writable) {
      if (state == RosterCopy.State.FORKED || !copy.isContainedIn(entries, log.getVersion())) {
        logConflict(copy.getFile());
      }
      return result;
    }
    boolean extended;
    // The lock is not held during requests, so that a stalled device blocks no other command.
    try (ProgramDirectory program = ProgramDirectory.openUnchecked(programDirectory)) {
      extended =
          uploadedVersion.equals(FileVersion.readVersion(rosterFile))
              && confirmRoster(program, entries);
    }
    // The extended roster may have a new group key.
    return extended ? RosterPusher.uploadRoster(client, rosterFile, eventLog) : result;
  }

  /**
   * A device that was restored with the programme may lack the same entries, so it confirms none.
   * If it is ahead of a roster that the copy continues, that upload does not end its recovery.
   */
  private void requireSuitableDevice(RosterLog log, RosterCopy.State state) throws IOException {
    JsonNode status = client.getJson("/v1/status");
    if (!status.path("roster_current").asBoolean()
        && (state != RosterCopy.State.BEHIND
            || status.path("roster_version").asInt() <= log.getVersion())) {
      throw new IllegalArgumentException(
          "this device was restored, so it is up to date only after it has met two others; nothing was pushed. "
              + new RosterCopy(programDirectory).createRefusal(state).getMessage());
    }
  }

  private void logConflict(Path branchFile) {
    eventLog.accept(
        "Warning: this machine has signed changes that conflict with the device's. Their roster is now %s. Check 'vikela program list', and repeat those that are missing"
            .formatted(branchFile));
  }

  private IllegalArgumentException createOutdatedError() throws IOException {
    return new IllegalArgumentException(
        "the device's roster is still outdated: "
            + new RosterCopy(programDirectory).createRefusal(RosterCopy.State.BEHIND).getMessage());
  }

  private List<RosterEntry> downloadEntries(int afterVersion) throws IOException {
    List<RosterEntry> entries = new ArrayList<>();
    JsonNode page;
    do {
      page =
          client
              .getJson("/v1/roster/entries?after=" + (afterVersion + entries.size()))
              .path("entries");
      for (JsonNode entry : page) {
        entries.add(RosterEntry.decode(entry.binaryValue()));
      }
    } while (!page.isEmpty());
    return entries;
  }

  /** Returns whether {@code entries} were added to the roster file. */
  private boolean confirmRoster(ProgramDirectory program, List<RosterEntry> entries)
      throws IOException {
    Path rosterFile = ProgramDirectory.getRosterFile(programDirectory);
    byte[] roster;
    if (entries.isEmpty()) {
      roster = Files.readAllBytes(rosterFile);
    } else {
      ProgramAuthority authority = program.loadAuthority();
      authority.appendSignedEntries(entries);
      roster = authority.encodeRoster();
    }
    RosterCopy copy = new RosterCopy(programDirectory);
    RosterLog log = copy.decodeLog(roster);
    RosterCopy.State state = copy.getState(log);
    if (state == RosterCopy.State.BEHIND) {
      throw createOutdatedError();
    } else if (!entries.isEmpty() && copy.hasEntries(log)) {
      // The copy has these entries, so programDirectory may be a backup, which must not change.
      return false;
    } else if (state == RosterCopy.State.FORKED) {
      Path forkFile = RosterCopy.getStateFile(programDirectory, ".forked.bin");
      DurableFiles.writeAtomically(forkFile, Files.readAllBytes(copy.getFile()));
      logConflict(forkFile);
    }
    if (entries.isEmpty()) {
      copy.saveRoster(roster);
      return false;
    }
    program.saveRoster(roster);
    eventLog.accept(
        "%s lacked %d of the device's entries, and now has them. Back it up."
            .formatted(rosterFile, entries.size()));
    return true;
  }
}
