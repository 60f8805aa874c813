package org.vikela.node.program;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.identity.RosterFile;
import org.vikela.core.identity.RosterLog;
import org.vikela.node.store.UserDirectories;
import org.vikela.runtime.store.DurableFiles;

/**
 * The roster that this user last saved for a programme, in the user's state directory. A restored
 * {@code programDirectory} is refused, and so signs no version twice. A copy that cannot be read or
 * written fails no operation.
 */
public record RosterCopy(Path programDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(RosterCopy.class);

  /** Returns the path of the copy, which is named by the programme's public signing key. */
  public Path getFile() throws IOException {
    byte[] key = ProgramDirectory.readProgramKeys(programDirectory).getPublicKeys().signingKey();
    return UserDirectories.getStateDirectory()
        .resolve("rosters")
        .resolve(HexFormat.of().formatHex(key) + ".bin");
  }

  void saveRoster(byte[] roster) {
    if (!hasProgramKey()) {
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

  /**
   * Refuses a roster file that is a strict prefix of the copy. Only the operator knows whether a
   * device has the missing changes.
   */
  void requireLatestRoster() throws IOException {
    Path rosterFile = ProgramDirectory.getRosterFile(programDirectory);
    if (isRosterBehind()) {
      throw new IllegalArgumentException(
          "%s lacks changes that this machine has signed. Copy %s over it. Only if no device has got those changes, delete that file instead to discard them"
              .formatted(rosterFile, getFile()));
    }
  }

  private boolean isRosterBehind() {
    Path rosterFile = ProgramDirectory.getRosterFile(programDirectory);
    if (!hasProgramKey()) {
      return false;
    }
    try {
      Path file = getFile();
      if (!Files.exists(file) || Files.mismatch(file, rosterFile) < 0) {
        return false;
      }
      byte[] copy = Files.readAllBytes(file);
      RosterLog log = new RosterFile(ByteBuffer.wrap(Files.readAllBytes(rosterFile)));
      return isStrictPrefix(log, new RosterFile(ByteBuffer.wrap(copy)));
    } catch (IOException | RuntimeException e) {
      LOG.warn(
          "Cannot compare {} with its copy in {}: {}",
          rosterFile,
          UserDirectories.getStateDirectory(),
          e.getMessage());
      return false;
    }
  }

  private boolean hasProgramKey() {
    return Files.exists(programDirectory.resolve(ProgramDirectory.KEY_FILE));
  }

  private static boolean isStrictPrefix(RosterLog prefix, RosterLog log) {
    return prefix.getVersion() < log.getVersion()
        && Arrays.equals(prefix.getProgramKeys().signingKey(), log.getProgramKeys().signingKey())
        && IntStream.rangeClosed(1, prefix.getVersion())
            .allMatch(
                version ->
                    Arrays.equals(
                        prefix.getEntry(version).getEncoded(), log.getEntry(version).getEncoded()));
  }
}
