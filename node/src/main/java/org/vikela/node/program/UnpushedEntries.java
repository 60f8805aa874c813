package org.vikela.node.program;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.RosterLog;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DurableFiles;

/**
 * The roster entries that this user has saved with the key of {@code directory} and not yet pushed.
 * They are in the state directory, which a restore leaves alone. No command merges them unasked,
 * since they may be of a copy in which somebody has rehearsed. A failure of the file fails no
 * change. Writers must hold the programme's lock.
 */
record UnpushedEntries(Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(UnpushedEntries.class);

  /** Returns them without verifying their signatures, and omits a damaged end of the file. */
  List<RosterEntry> readEntries() throws IOException {
    List<RosterEntry> entries = new ArrayList<>();
    ByteReader reader = new ByteReader(readFile());
    try {
      while (reader.hasRemaining()) {
        entries.add(RosterEntry.decode(reader.readBytes()));
      }
    } catch (MalformedDataException e) {
      LOG.warn("{} is damaged after {} entries", getFile(), entries.size());
    }
    return entries;
  }

  /** Adds the entries of {@code log} from {@code firstPosition}. */
  void addEntries(RosterLog log, int firstPosition) {
    try {
      ByteWriter file = new ByteWriter().writeRaw(readFile());
      for (int position = firstPosition; position < log.getEntryCount(); position++) {
        file.writeBytes(log.readEntry(position).getEncoded());
      }
      writeFile(file);
    } catch (IOException e) {
      logFailure(e);
    }
  }

  /** Removes the entries of {@code pushed}. */
  void recordPush(Roster pushed) {
    try {
      List<RosterEntry> entries = readEntries();
      if (entries.removeIf(pushed::containsEntry) || isNewMachine()) {
        ByteWriter file = new ByteWriter();
        entries.forEach(entry -> file.writeBytes(entry.getEncoded()));
        writeFile(file);
      }
    } catch (IOException e) {
      logFailure(e);
    }
  }

  /** Returns whether this user has neither changed nor pushed the programme yet. */
  boolean isNewMachine() throws IOException {
    return !Files.exists(getFile());
  }

  /** Returns a warning if the roster of {@code directory} lacks any of them. */
  Optional<String> describeLoss() throws IOException {
    List<RosterEntry> entries = readEntries();
    if (!entries.isEmpty()) {
      Roster saved = DataDirectory.readRoster(ProgramDirectory.getRosterFile(directory));
      entries.removeIf(saved::containsEntry);
    }
    return entries.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Warning: changes that this machine made before a restore or in another copy, and that the device lacks too: %d. Add them with 'vikela program merge %s', or delete %s."
                .formatted(entries.size(), directory, getFile()));
  }

  private byte[] readFile() throws IOException {
    return Files.isReadable(getFile()) ? Files.readAllBytes(getFile()) : new byte[0];
  }

  private void writeFile(ByteWriter content) throws IOException {
    DurableFiles.createDirectories(DurableFiles.getParent(getFile()));
    DurableFiles.writeAtomically(getFile(), content.toByteArray());
  }

  private Path getFile() throws IOException {
    return ProgramDirectory.getStateFile(directory, ".unpushed");
  }

  private static void logFailure(IOException failure) {
    LOG.warn(
        "Cannot record the unpushed changes, so a restore may lose them unreported: {}",
        failure.toString());
  }
}
