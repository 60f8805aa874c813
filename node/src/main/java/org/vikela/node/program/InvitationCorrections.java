package org.vikela.node.program;

import com.fasterxml.jackson.core.type.TypeReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.identity.Enrolment;
import org.vikela.node.store.UserDirectories;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DurableFiles;

/**
 * The successive details of each code that this user has corrected, beside the {@link RosterCopy},
 * so that a restore of {@code programDirectory} reverts none. A file that cannot be read or written
 * fails no operation.
 */
record InvitationCorrections(Path programDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(InvitationCorrections.class);

  /** The part of an {@link Invitation} that can change while its code stays. */
  record Details(Enrolment enrolment, List<Enrolment> facilities, long expiryEpochSeconds) {
    static Details of(Invitation invitation) {
      return new Details(
          invitation.enrolment(), invitation.facilities(), invitation.expiryEpochSeconds());
    }
  }

  /** Details that a code's history lacks were saved by another user or machine, and so stay. */
  List<Invitation> applyCorrections(List<Invitation> invitations) {
    Map<String, List<Details>> histories = readHistories();
    return histories.isEmpty()
        ? invitations
        : invitations.stream().map(invitation -> correctInvitation(invitation, histories)).toList();
  }

  void recordCorrections(Collection<Invitation> previous, Collection<Invitation> saved) {
    Map<String, Details> previousBySymbols = new HashMap<>();
    previous.forEach(
        invitation -> previousBySymbols.put(invitation.symbols(), Details.of(invitation)));
    Map<String, List<Details>> histories = readHistories();
    boolean changed = false;
    for (Invitation invitation : saved) {
      Details latest = Details.of(invitation);
      Details former = previousBySymbols.getOrDefault(invitation.symbols(), latest);
      if (!former.equals(latest)) {
        List<Details> history =
            histories.computeIfAbsent(
                CancelledCodes.computeDigest(invitation), digest -> new ArrayList<>());
        history.removeAll(List.of(former, latest));
        history.addAll(List.of(former, latest));
        changed = true;
      }
    }
    try {
      if (changed) {
        DurableFiles.createDirectories(DurableFiles.getParent(getFile()));
        DurableFiles.writeAtomically(getFile(), Json.MAPPER.writeValueAsBytes(histories));
      }
    } catch (IOException e) {
      logFailure("write", e);
    }
  }

  private static Invitation correctInvitation(
      Invitation invitation, Map<String, List<Details>> histories) {
    List<Details> history =
        histories.getOrDefault(CancelledCodes.computeDigest(invitation), List.of());
    if (!history.contains(Details.of(invitation))) {
      return invitation;
    }
    Details latest = history.get(history.size() - 1);
    return new Invitation(
        invitation.symbols(),
        latest.enrolment(),
        invitation.generation(),
        invitation.predecessorRevoked(),
        latest.facilities(),
        latest.expiryEpochSeconds(),
        invitation.used());
  }

  private Map<String, List<Details>> readHistories() {
    try {
      if (ProgramDirectory.hasProgramKey(programDirectory) && Files.exists(getFile())) {
        return Json.MAPPER.readValue(
            Files.readAllBytes(getFile()), new TypeReference<Map<String, List<Details>>>() {});
      }
    } catch (IOException e) {
      logFailure("read", e);
    }
    return new HashMap<>();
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
