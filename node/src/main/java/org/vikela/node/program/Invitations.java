package org.vikela.node.program;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.node.store.UserDirectories;
import org.vikela.runtime.store.DataDirectory;

/** The latest invitation of each id of the programme in {@code directory}. Changes are atomic. */
public record Invitations(Path directory, Clock clock) {
  public static final String CONFIRMATION_ADVICE =
      "Another machine issued such codes, and may have cancelled them since. Push to the device that it pushed to, or check them and run 'vikela program invitations DIR --confirm'.";

  static final String MERGE_NOTICE = "Merged the invitations of another laptop or an earlier copy.";

  /** Returns them in order of issue, or none without a key. The caller needs no lock. */
  public List<Invitation> readInvitations() throws IOException {
    return ProgramDirectory.hasKey(directory)
        ? new InvitationStore(directory).getSet().listInvitations()
        : List.of();
  }

  /** Returns the open invitations. The caller need not hold the programme's lock. */
  public List<Invitation> listOpenInvitations() throws IOException {
    return listOpenInvitations(DataDirectory.readRoster(ProgramDirectory.getRosterFile(directory)));
  }

  /** As {@link #listOpenInvitations()}, given the programme's {@code roster}. */
  public List<Invitation> listOpenInvitations(Roster roster) throws IOException {
    return readInvitations().stream()
        .filter(invitation -> getState(invitation, roster) == Invitation.State.OPEN)
        .toList();
  }

  /**
   * Returns the symbols of the codes that come from another machine's {@code roster.bin}, which may
   * have cancelled them since. They enrol no device until they are confirmed.
   */
  public Set<String> listUnconfirmedCodes() throws IOException {
    return ProgramDirectory.hasKey(directory)
        ? new InvitationStore(directory).getUnconfirmedCodes()
        : Set.of();
  }

  /** Returns a line about the open invitations that are unconfirmed, if there are any. */
  public Optional<String> describeUnconfirmedCodes() throws IOException {
    Set<String> codes = listUnconfirmedCodes();
    long count =
        codes.isEmpty()
            ? 0
            : listOpenInvitations().stream().filter(open -> codes.contains(open.symbols())).count();
    return count == 0
        ? Optional.empty()
        : Optional.of(
            "Unconfirmed codes, which enrol nobody: " + count + ". " + CONFIRMATION_ADVICE);
  }

  /** Lets every code that is not known to be cancelled enrol a device on this machine. */
  public void confirmCodes() throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      InvitationStore store = new InvitationStore(program.getPath());
      store.mergeSet(store.getSet(), true);
      if (!listUnconfirmedCodes().isEmpty()) {
        throw new IOException(
            "cannot save the confirmation in "
                + UserDirectories.getStateDirectory()
                + "; set XDG_STATE_HOME to a writable directory");
      }
    }
  }

  /**
   * Invites {@code enrolments}, as new ids or to {@code replace} handsets. An open invitation with
   * the same details keeps its code, so that repeating a command invalidates no printed sheet.
   */
  public List<Invitation> issueInvitations(
      List<Enrolment> enrolments,
      Map<String, List<String>> memberIdsByFacility,
      boolean replace,
      Duration validity)
      throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      return issueInvitations(program, enrolments, memberIdsByFacility, replace, validity);
    }
  }

  /** As the other overload, in the open {@code program}. */
  public List<Invitation> issueInvitations(
      ProgramDirectory program,
      List<Enrolment> enrolments,
      Map<String, List<String>> memberIdsByFacility,
      boolean replace,
      Duration validity)
      throws IOException {
    ProgramDirectory.requireValidIds(enrolments);
    ProgramAuthority authority = program.loadAuthority();
    InvitationEditor editor = new InvitationEditor(this);
    Map<String, List<Enrolment>> facilities =
        new Register(enrolments, memberIdsByFacility, false, Map.of()).indexFacilitiesByMember();
    long expiryEpochSeconds = clock.instant().plus(validity).getEpochSecond();
    List<Invitation> issued = new ArrayList<>();
    for (Enrolment enrolment : enrolments) {
      String deviceId = enrolment.deviceId();
      Member predecessor = replace ? authority.getDevice(deviceId) : null;
      if (!replace) {
        authority.requireUnusedId(deviceId);
      }
      Invitation open = editor.findOpenInvitation(deviceId, authority);
      issued.add(
          new Invitation(
              open != null && open.enrolment().equals(enrolment)
                  ? open.symbols()
                  : editor.generateSymbols(),
              enrolment,
              predecessor == null ? 0 : predecessor.generation() + 1,
              predecessor != null && predecessor.revoked(),
              facilities.getOrDefault(deviceId, List.of()),
              expiryEpochSeconds,
              false));
    }
    issued.forEach(editor::putInvitation);
    editor.validateInvitations(authority);
    editor.saveInvitations(program.readRoster());
    return issued;
  }

  /** Deletes the invitations of {@code deviceIds}, none of which may have been used. */
  public void cancelInvitations(List<String> deviceIds) throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      Roster roster = program.readRoster();
      InvitationEditor editor = new InvitationEditor(this);
      for (String deviceId : deviceIds) {
        Invitation invitation = editor.removeInvitation(deviceId);
        if (invitation == null) {
          throw new IllegalArgumentException("device_id '" + deviceId + "' has no invitation");
        } else if (getState(invitation, roster) == Invitation.State.USED) {
          throw new IllegalArgumentException(
              "device_id '"
                  + deviceId
                  + "' has used its invitation; exclude it with 'vikela program revoke'");
        }
      }
      editor.saveInvitations(program.readRoster());
    }
  }

  public Invitation.State getState(Invitation invitation, Roster roster) {
    return invitation.getState(
        roster.findMember(invitation.enrolment().deviceId()), clock.instant());
  }
}
