package org.vikela.node.program;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.identity.Hashes;
import org.vikela.node.store.UserDirectories;
import org.vikela.runtime.store.DurableFiles;

/**
 * The digests of the invitations that this user has cancelled or replaced, beside the {@link
 * RosterCopy}, so that a restore of {@code programDirectory} reopens none. A file that cannot be
 * read or written fails no operation.
 */
record CancelledCodes(Path programDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(CancelledCodes.class);

  /** Returns a predicate that accepts the cancelled and replaced invitations. */
  Predicate<Invitation> readFilter() {
    try {
      Set<String> digests = readDigests();
      return invitation -> digests.contains(computeDigest(invitation));
    } catch (IOException e) {
      logFailure("read", e);
      return invitation -> false;
    }
  }

  /** Records the invitations of {@code previous} that {@code saved} lacks. */
  void recordRemovals(Collection<Invitation> previous, Collection<Invitation> saved) {
    recordDigests(computeDigests(previous), saved);
  }

  /** Records {@code removedDigests}, except those of {@code saved}. */
  void recordDigests(Collection<String> removedDigests, Collection<Invitation> saved) {
    Set<String> digests = new TreeSet<>(removedDigests);
    digests.removeAll(computeDigests(saved));
    if (digests.isEmpty()) {
      return;
    }
    try {
      digests.addAll(readDigests());
      DurableFiles.createDirectories(DurableFiles.getParent(getFile()));
      DurableFiles.writeAtomically(getFile(), String.join("\n", digests).getBytes(ISO_8859_1));
    } catch (IOException e) {
      logFailure("write", e);
    }
  }

  private Set<String> readDigests() throws IOException {
    return ProgramDirectory.hasProgramKey(programDirectory) && Files.exists(getFile())
        ? Set.copyOf(Files.readAllLines(getFile(), ISO_8859_1))
        : Set.of();
  }

  private Path getFile() throws IOException {
    return RosterCopy.getStateFile(programDirectory, ".cancelled");
  }

  private static Set<String> computeDigests(Collection<Invitation> invitations) {
    return invitations.stream()
        .map(CancelledCodes::computeDigest)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Includes {@code predecessorRevoked}, since {@link Invitation#markRevoked} ends a code by it.
   */
  static String computeDigest(Invitation invitation) {
    String identity = invitation.symbols() + "/" + invitation.predecessorRevoked();
    return HexFormat.of().formatHex(Hashes.computeSha256(identity.getBytes(ISO_8859_1)));
  }

  private static void logFailure(String operation, IOException failure) {
    LOG.warn(
        "Cannot {} the cancelled codes in {}, so a restore may reopen them: {}",
        operation,
        UserDirectories.getStateDirectory(),
        failure.toString());
  }
}
