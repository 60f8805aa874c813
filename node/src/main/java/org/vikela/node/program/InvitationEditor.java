package org.vikela.node.program;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Names;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.identity.Roster;
import org.vikela.runtime.enrol.EnrolmentCode;
import org.vikela.runtime.store.KeyFile;

/** The invitations of a locked programme while they are being changed. */
final class InvitationEditor {
  private final Invitations invitations;
  private final Map<String, Invitation> invitationsById = new LinkedHashMap<>();
  private final Map<String, String> newIdsByKey = new HashMap<>();
  private final Set<String> usedSelectors = new HashSet<>();
  private final SecureRandom random = new SecureRandom();
  private final InvitationStore store;
  private final List<Invitation> storedInvitations;

  InvitationEditor(Invitations invitations) throws IOException {
    this.invitations = invitations;
    store = new InvitationStore(invitations.directory());
    storedInvitations = store.getSet().listInvitations();
    storedInvitations.forEach(this::putInvitation);
  }

  List<Invitation> listInvitations(ProgramAuthority authority, Set<Invitation.State> states) {
    return invitationsById.values().stream()
        .filter(invitation -> states.contains(getState(invitation, authority)))
        .toList();
  }

  @Nullable Invitation findOpenInvitation(String deviceId, ProgramAuthority authority) {
    return findInvitation(deviceId, authority, Invitation.State.OPEN);
  }

  @Nullable Invitation findInvitation(
      String deviceId, ProgramAuthority authority, Invitation.State state) {
    Invitation invitation = invitationsById.get(resolveId(deviceId));
    return invitation != null && getState(invitation, authority) == state ? invitation : null;
  }

  /** Replaces any invitation of the same id. */
  void putInvitation(Invitation invitation) {
    String deviceId = invitation.enrolment().deviceId();
    if (invitation.generation() == 0) {
      String formerId = newIdsByKey.put(Names.getComparisonKey(deviceId), deviceId);
      if (formerId != null && !formerId.equals(deviceId)) {
        invitationsById.remove(formerId);
      }
    }
    invitationsById.put(deviceId, invitation);
    usedSelectors.add(invitation.toCode().getSelector());
  }

  boolean wasUninvited(String deviceId) {
    return store.getSet().wasUninvited(deviceId);
  }

  @Nullable Invitation removeInvitation(String deviceId) {
    return invitationsById.remove(resolveId(deviceId));
  }

  /** Returns the symbols of a code whose selector no invitation has. */
  String generateSymbols() {
    if (usedSelectors.size() >= EnrolmentCode.MAX_CODE_COUNT) {
      throw new IllegalArgumentException(
          "a programme can have at most " + EnrolmentCode.MAX_CODE_COUNT + " invitations");
    }
    EnrolmentCode code;
    do {
      code = EnrolmentCode.generateCode(random);
    } while (!usedSelectors.add(code.getSelector()));
    return code.symbols();
  }

  /**
   * Redeems every open invitation in {@code trial}, which must not be saved, to find a conflict
   * before codes are printed.
   */
  void validateInvitations(ProgramAuthority trial) {
    PublicKeys keys = new PrivateKeys(KeyFile.generateSeed()).getPublicKeys();
    for (Invitation invitation : listInvitations(trial, Set.of(Invitation.State.OPEN))) {
      try {
        invitation.signEntries(trial, keys);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "the invitation of '%s' could not be used (%s); correct it, or cancel an open one with 'vikela program uninvite'"
                .formatted(invitation.enrolment().deviceId(), e.getMessage()),
            e);
      }
    }
  }

  /** Also brings an outdated copy up to date, so it ends every command that is no preview. */
  void saveInvitations(Roster roster) throws IOException {
    InvitationSet stored = store.getSet();
    InvitationBinder binder = new InvitationBinder(roster);
    store.saveSet(
        stored
            .applyEdits(storedInvitations, invitationsById.values())
            .updateRecords(
                record -> {
                  InvitationRecord former = stored.records().get(record.invitation().symbols());
                  return record.equals(former)
                      ? record
                      : binder.bindRecord(
                          record.setFacilitiesNew(id -> roster.findMember(id) == null, true));
                }));
  }

  /**
   * Returns the spelling under which {@code deviceId} is invited. A replacement's must match
   * exactly, since release 0.3.0 enrolled ids that differ only in case.
   */
  private String resolveId(String deviceId) {
    String newId = newIdsByKey.get(Names.getComparisonKey(deviceId));
    return newId == null || invitationsById.containsKey(deviceId) ? deviceId : newId;
  }

  private Invitation.State getState(Invitation invitation, ProgramAuthority authority) {
    return invitation.getState(
        authority.findMember(invitation.enrolment().deviceId()), invitations.clock().instant());
  }
}
