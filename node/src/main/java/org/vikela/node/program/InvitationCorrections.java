package org.vikela.node.program;

import com.fasterxml.jackson.core.type.TypeReference;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.identity.Enrolment;
import org.vikela.node.store.UserDirectories;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DurableFiles;

/**
 * The latest details of each invitation that this user has corrected, beside the {@link
 * RosterCopy}, so that a restore of {@code programDirectory} reverts none. A file that cannot be
 * read or written fails no operation.
 */
record InvitationCorrections(Path programDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(InvitationCorrections.class);

  /**
   * The details of {@link Invitation#revision}.
   *
   * @param digests the invitation's codes, of which all but the last were replaced
   * @param directory the real path of the programme's copy in which the correction was made
   */
  record Correction(
      List<String> digests,
      long revision,
      Enrolment enrolment,
      List<Enrolment> facilities,
      long expiryEpochSeconds,
      @Nullable String directory) {}

  /**
   * Gives each changed invitation of {@code edited} a higher revision than it has in {@code
   * previous}. It is at least the Unix time in milliseconds, so that it also exceeds the revisions
   * that a restore has lost.
   */
  static List<Invitation> assignRevisions(
      List<Invitation> previous, List<Invitation> edited, Clock clock) {
    Map<String, Invitation> previousById = indexById(previous);
    List<Invitation> revised = new ArrayList<>();
    for (Invitation invitation : edited) {
      Invitation former = previousById.getOrDefault(invitation.enrolment().deviceId(), invitation);
      revised.add(
          invitation.withRevision(former.revision()).equals(former)
              ? former
              : invitation.withRevision(Math.max(former.revision() + 1, clock.millis())));
    }
    return revised;
  }

  /**
   * Applies the corrections of later revisions, and omits the invitations that {@code isCancelled}
   * accepts. One whose code was replaced is expired instead, so that a renewal keeps its details.
   */
  List<Invitation> applyCorrections(List<Invitation> stored, Predicate<Invitation> isCancelled) {
    Map<String, Correction> corrections = readCorrections();
    List<Invitation> corrected = new ArrayList<>();
    for (Invitation invitation : stored) {
      Correction correction = corrections.get(invitation.enrolment().deviceId());
      int codeIndex =
          correction == null
              ? -1
              : correction.digests().indexOf(CancelledCodes.computeDigest(invitation));
      boolean replaced =
          correction != null && codeIndex >= 0 && codeIndex < correction.digests().size() - 1;
      if (replaced || !isCancelled.test(invitation)) {
        corrected.add(
            correction == null || codeIndex < 0
                ? invitation
                : correctInvitation(invitation, correction, replaced));
      }
    }
    return corrected;
  }

  void recordCorrections(List<Invitation> previous, List<Invitation> saved) {
    Map<String, Invitation> savedById = indexById(saved);
    Map<String, Correction> stored = readCorrections();
    Map<String, Correction> corrections = new HashMap<>(stored);
    for (Invitation former : previous) {
      String deviceId = former.enrolment().deviceId();
      Invitation latest = savedById.get(deviceId);
      if (latest == null
          || latest.generation() != former.generation()
          || latest.predecessorRevoked() != former.predecessorRevoked()) {
        Correction removed = corrections.remove(deviceId);
        if (removed != null) {
          // After a restore, removed.digests() can include a later code than that of former.
          new CancelledCodes(programDirectory).recordDigests(removed.digests(), saved);
        }
      } else if (latest.revision() > former.revision()) {
        corrections.put(deviceId, createCorrection(stored.get(deviceId), former, latest));
      }
    }
    saveCorrections(stored, corrections);
  }

  /**
   * Updates the corrections that another user or machine has superseded in {@code invitations}.
   * Those of another existing directory stay, since that copy would otherwise read as a restored
   * backup.
   */
  void recordLaterRevisions(List<Invitation> invitations) {
    Map<String, Correction> stored = readCorrections();
    Map<String, Correction> corrections = new HashMap<>(stored);
    for (Invitation invitation : invitations) {
      String deviceId = invitation.enrolment().deviceId();
      Correction earlier = stored.get(deviceId);
      if (earlier != null
          && invitation.revision() > earlier.revision()
          && !isOtherCopy(earlier.directory())) {
        corrections.put(deviceId, createCorrection(earlier, invitation, invitation));
      }
    }
    saveCorrections(stored, corrections);
  }

  private Correction createCorrection(
      @Nullable Correction earlier, Invitation former, Invitation latest) {
    return new Correction(
        Stream.concat(
                earlier == null ? Stream.empty() : earlier.digests().stream(),
                Stream.of(former, latest).map(CancelledCodes::computeDigest))
            .distinct()
            .toList(),
        latest.revision(),
        latest.enrolment(),
        latest.facilities(),
        latest.expiryEpochSeconds(),
        resolveDirectory());
  }

  /** A {@code directory} that no longer exists counts as moved to {@link #programDirectory}. */
  private boolean isOtherCopy(@Nullable String directory) {
    return directory != null
        && !directory.equals(resolveDirectory())
        && new File(directory).exists();
  }

  private String resolveDirectory() {
    try {
      return programDirectory.toRealPath().toString();
    } catch (IOException e) {
      return programDirectory.toAbsolutePath().normalize().toString();
    }
  }

  private void saveCorrections(
      Map<String, Correction> stored, Map<String, Correction> corrections) {
    try {
      if (!corrections.equals(stored)) {
        DurableFiles.createDirectories(DurableFiles.getParent(getFile()));
        DurableFiles.writeAtomically(getFile(), Json.MAPPER.writeValueAsBytes(corrections));
      }
    } catch (IOException e) {
      logFailure("write", e);
    }
  }

  private static Invitation correctInvitation(
      Invitation invitation, Correction correction, boolean replaced) {
    boolean outdated = invitation.revision() < correction.revision();
    long expiryEpochSeconds =
        outdated ? correction.expiryEpochSeconds() : invitation.expiryEpochSeconds();
    return new Invitation(
        invitation.symbols(),
        outdated ? correction.enrolment() : invitation.enrolment(),
        invitation.generation(),
        invitation.predecessorRevoked(),
        outdated ? correction.facilities() : invitation.facilities(),
        replaced ? 0 : expiryEpochSeconds,
        invitation.used(),
        Math.max(invitation.revision(), correction.revision()));
  }

  private static Map<String, Invitation> indexById(List<Invitation> invitations) {
    Map<String, Invitation> invitationsById = new HashMap<>();
    invitations.forEach(
        invitation -> invitationsById.put(invitation.enrolment().deviceId(), invitation));
    return invitationsById;
  }

  private Map<String, Correction> readCorrections() {
    try {
      if (ProgramDirectory.hasProgramKey(programDirectory) && Files.exists(getFile())) {
        return Json.MAPPER.readValue(
            Files.readAllBytes(getFile()), new TypeReference<Map<String, Correction>>() {});
      }
    } catch (IOException e) {
      logFailure("read", e);
    }
    return Map.of();
  }

  private Path getFile() throws IOException {
    return RosterCopy.getStateFile(programDirectory, ".corrected");
  }

  private static void logFailure(String operation, IOException failure) {
    LOG.warn(
        "Cannot {} the invitations' corrections in {}, so a restore may revert them: {}",
        operation,
        UserDirectories.getStateDirectory(),
        failure.toString());
  }
}
