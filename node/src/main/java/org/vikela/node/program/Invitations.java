package org.vikela.node.program;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DataDirectory;

/** The latest invitation of each id of the programme in {@code directory}. Changes are atomic. */
public record Invitations(Path directory, Clock clock) {
  /** Applies {@link CancelledCodes} and {@link InvitationCorrections} to a restored file. */
  public List<Invitation> readInvitations() throws IOException {
    List<Invitation> stored = readStoredInvitations();
    return stored.isEmpty()
        ? stored
        : new InvitationCorrections(directory)
            .applyCorrections(stored, new CancelledCodes(directory).readFilter());
  }

  /** Returns the open invitations. The caller need not hold the programme's lock. */
  public List<Invitation> listOpenInvitations() throws IOException {
    Roster roster = DataDirectory.readRoster(ProgramDirectory.getRosterFile(directory));
    return readInvitations().stream()
        .filter(invitation -> getState(invitation, roster) == Invitation.State.OPEN)
        .toList();
  }

  /** Updates the superseded corrections. The caller must hold the programme's lock. */
  void recordLaterRevisions() throws IOException {
    new InvitationCorrections(directory).recordLaterRevisions(readStoredInvitations());
  }

  /** Returns a value that changes whenever the invitations are saved. */
  FileVersion readVersion() throws IOException {
    return FileVersion.readVersion(
        Files.exists(getFile()) ? getFile() : ProgramDirectory.getRosterFile(directory));
  }

  private List<Invitation> readStoredInvitations() throws IOException {
    if (!Files.exists(getFile())) {
      return new ProgramRosterFile(directory).readInvitations();
    }
    try {
      return List.of(Json.MAPPER.readValue(Files.readAllBytes(getFile()), Invitation[].class));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          getFile()
              + " is damaged; delete it to use the copy in roster.bin, and invite again whomever that lacks",
          e);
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
    ProgramDirectory.requireValidIds(enrolments);
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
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
                false,
                0));
      }
      issued.forEach(editor::putInvitation);
      editor.validateInvitations(authority);
      editor.saveInvitations();
      return issued;
    }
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
      editor.saveInvitations();
    }
  }

  public Invitation.State getState(Invitation invitation, Roster roster) {
    return invitation.getState(
        roster.findMember(invitation.enrolment().deviceId()), clock.instant());
  }

  Path getFile() {
    return directory.resolve("invitations.json");
  }
}
