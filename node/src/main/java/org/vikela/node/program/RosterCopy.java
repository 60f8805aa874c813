package org.vikela.node.program;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.RosterFile;
import org.vikela.core.identity.RosterLog;
import org.vikela.core.wire.MalformedDataException;
import org.vikela.node.store.UserDirectories;
import org.vikela.runtime.store.DurableFiles;

/**
 * The roster that this user last saved for a programme, in the user's state directory. A restored
 * {@code programDirectory} is refused, and so signs no version twice. A copy that cannot be written
 * fails no operation.
 */
public record RosterCopy(Path programDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(RosterCopy.class);

  /** What this machine knows about a roster. */
  enum State {
    /** It has every entry of the copy, or there is no copy and its file was not restored. */
    LATEST,
    /** It is a strict prefix of the copy. */
    BEHIND,
    /** It and the copy have different entries under one version. */
    FORKED,
    /** Its file was moved or restored, and there is no copy. */
    UNCONFIRMED
  }

  /** Returns the path of the copy, which is named by the programme's public signing key. */
  public Path getFile() throws IOException {
    return getStateFile(programDirectory, ".bin");
  }

  static Path getStateFile(Path programDirectory, String suffix) throws IOException {
    return UserDirectories.getStateDirectory()
        .resolve("rosters")
        .resolve(HexFormat.of().formatHex(readSigningKey(programDirectory)) + suffix);
  }

  /** Records {@code roster}, the content of the programme's roster file, as the latest. */
  void saveRoster(byte[] roster) {
    new RosterStamp(programDirectory).saveStamp();
    if (!ProgramDirectory.hasProgramKey(programDirectory)) {
      return;
    }
    try {
      Path file = getFile();
      DurableFiles.createDirectories(DurableFiles.getParent(file));
      DurableFiles.writeAtomically(file, roster);
    } catch (IOException e) {
      LOG.warn(
          "The roster is saved, but its copy in {} is not; back up {} now: {}",
          UserDirectories.getStateDirectory(),
          programDirectory,
          e.toString());
    }
  }

  /** Refuses a roster file that may lack a signed entry, and records any other as the latest. */
  void requireLatestRoster() throws IOException {
    Path rosterFile = ProgramDirectory.getRosterFile(programDirectory);
    byte[] roster;
    RosterLog log;
    try {
      if (Files.isRegularFile(getFile())
          && Files.isReadable(getFile())
          && Files.mismatch(getFile(), rosterFile) < 0) {
        new RosterStamp(programDirectory).saveStamp();
        return;
      }
      roster = Files.readAllBytes(rosterFile);
      log = decodeLog(roster);
    } catch (IOException | IllegalArgumentException e) {
      // The command reports a missing or damaged programme file when it reads that file.
      return;
    }
    State state = getState(log);
    if (state != State.LATEST) {
      throw createRefusal(state);
    }
    saveRoster(roster);
  }

  State getState(RosterLog log) {
    RosterLog copy = readCopy();
    if (copy == null) {
      return new RosterStamp(programDirectory).isRosterRestored()
          ? State.UNCONFIRMED
          : State.LATEST;
    } else if (!hasSameEntries(log, copy)) {
      return State.FORKED;
    }
    return log.getVersion() < copy.getVersion() ? State.BEHIND : State.LATEST;
  }

  /** Returns the copy's roster version, or 0 if there is no copy. */
  int getVersion() {
    RosterLog copy = readCopy();
    return copy == null ? 0 : copy.getVersion();
  }

  /** Returns whether the copy has every entry of {@code log}. */
  boolean hasEntries(RosterLog log) {
    RosterLog copy = readCopy();
    return copy != null && copy.getVersion() >= log.getVersion() && hasSameEntries(log, copy);
  }

  /** Returns whether {@code entries}, which follow {@code afterVersion}, include the copy's. */
  boolean isContainedIn(List<RosterEntry> entries, int afterVersion) {
    RosterLog copy = readCopy();
    return copy == null
        || (copy.getVersion() <= afterVersion + entries.size()
            && IntStream.range(afterVersion, copy.getVersion())
                .allMatch(
                    version ->
                        Arrays.equals(
                            copy.getEntry(version + 1).getEncoded(),
                            entries.get(version - afterVersion).getEncoded())));
  }

  /** Returns the error for a {@code state} other than {@link State#LATEST}. */
  IllegalArgumentException createRefusal(State state) throws IOException {
    Path rosterFile = ProgramDirectory.getRosterFile(programDirectory);
    try {
      DurableFiles.createDirectories(DurableFiles.getParent(getFile()));
    } catch (IOException e) {
      LOG.warn("Cannot create the directory of {}: {}", getFile(), e.toString());
    }
    String format =
        switch (state) {
          case BEHIND ->
              "%1$s lacks changes that this machine has signed. If a device refused them as a fork, run 'vikela program push' to that device. Otherwise copy %2$s over it. Only if no device has got those changes, copy it over that file instead to discard them";
          case FORKED ->
              "%1$s conflicts with changes that this machine has signed. If the devices follow it, run 'vikela program push' to an up-to-date one. Otherwise copy %2$s over it";
          default ->
              "%1$s was moved or restored, and may lack later changes. Run 'vikela program push' to an up-to-date device, which adds them. If you are sure that it has every change, copy it to %2$s instead";
        };
    return new IllegalArgumentException(format.formatted(rosterFile, getFile()));
  }

  /** Verifies {@code roster} against the programme's key. */
  RosterLog decodeLog(byte[] roster) throws IOException {
    RosterLog log = new RosterFile(ByteBuffer.wrap(roster));
    if (!Arrays.equals(log.getProgramKeys().signingKey(), readSigningKey(programDirectory))) {
      throw new MalformedDataException("the roster was signed with another programme key");
    }
    return log;
  }

  private @Nullable RosterLog readCopy() {
    try {
      return Files.exists(getFile()) ? decodeLog(Files.readAllBytes(getFile())) : null;
    } catch (IOException | MalformedDataException e) {
      LOG.warn(
          "Cannot read the roster's copy in {}: {}",
          UserDirectories.getStateDirectory(),
          e.getMessage());
      return null;
    }
  }

  private static byte[] readSigningKey(Path programDirectory) throws IOException {
    return ProgramDirectory.readProgramKeys(programDirectory).getPublicKeys().signingKey();
  }

  /** Compares the versions that both logs have. */
  private static boolean hasSameEntries(RosterLog first, RosterLog second) {
    return IntStream.rangeClosed(1, Math.min(first.getVersion(), second.getVersion()))
        .allMatch(
            version ->
                Arrays.equals(
                    first.getEntry(version).getEncoded(), second.getEntry(version).getEncoded()));
  }
}
