package org.vikela.node.program;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.identity.Roster;
import org.vikela.runtime.enrol.EnrolmentCode;
import org.vikela.runtime.enrol.EnrolmentProtocol;
import org.vikela.runtime.enrol.Refusal;
import org.vikela.runtime.enrol.RefusedException;

/** Redeems invitations. It locks the programme only while it adds one device. Thread-safe. */
final class Registrar implements EnrolmentProtocol.Program {
  /** Counted in memory, so that a host on the network cannot invalidate printed codes for good. */
  static final int MAX_WRONG_ATTEMPTS = 10;

  private final Invitations invitations;
  private final PrivateKeys signerKeys;
  private final PublicKeys programKeys;
  private final Map<String, Integer> wrongAttemptCounts = new HashMap<>();

  /** Fair, so that devices are served in their order of arrival. */
  private final ReentrantLock admissionLock = new ReentrantLock(true);

  /** Guarded by {@link #admissionLock}. It is never stored, since a restore would repeat it. */
  private int lastIndex = -1;

  private Map<String, Invitation> invitationsBySelector = Map.of();
  private Map<String, InvitationRecord> recordsByCode = Map.of();
  private Set<String> unconfirmedCodes = Set.of();
  private List<FileVersion> loadedVersions = List.of();

  Registrar(Invitations invitations) throws IOException {
    this.invitations = invitations;
    try (ProgramDirectory program = ProgramDirectory.open(invitations.directory())) {
      // Reports a damaged programme at startup.
      program.loadAuthority();
      programKeys = program.readRoster().getProgramKeys();
    }
    signerKeys = ProgramDirectory.readSignerKeys(invitations.directory());
    refreshInvitations();
  }

  @Override
  public EnrolmentCode getCode(String selector) throws IOException {
    return getInvitation(selector).toCode();
  }

  @Override
  public synchronized void checkAttempt(EnrolmentCode code, boolean correct) {
    if (wrongAttemptCounts.getOrDefault(code.symbols(), 0) >= MAX_WRONG_ATTEMPTS) {
      throw new RefusedException(Refusal.LOCKED);
    } else if (!correct) {
      wrongAttemptCounts.merge(code.symbols(), 1, Integer::sum);
      throw new RefusedException(Refusal.WRONG_CODE);
    }
  }

  @Override
  public PublicKeys getProgramKeys() {
    return programKeys;
  }

  @Override
  public EnrolmentProtocol.Admission admitDevice(EnrolmentCode code, PublicKeys keys) {
    // Throws for a key of low order, for which no device could encrypt.
    PrivateKeys.computeAgreement(signerKeys.getAgreementKey(), keys.agreementKey());
    admissionLock.lock();
    try (ProgramDirectory program = ProgramDirectory.open(invitations.directory())) {
      Invitation invitation = getInvitation(code.getSelector());
      if (!invitation.toCode().equals(code)) {
        throw new RefusedException(Refusal.UNKNOWN);
      }
      return new EnrolmentProtocol.Admission(
          invitation.enrolment().deviceId(), redeemInvitation(program, invitation, keys));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      admissionLock.unlock();
    }
  }

  private byte[] redeemInvitation(ProgramDirectory program, Invitation invitation, PublicKeys keys)
      throws IOException {
    Roster roster = program.readRoster();
    ProgramAuthority authority =
        new ProgramAuthority(signerKeys, roster).setWallClock(System::currentTimeMillis);
    switch (invitations.getState(invitation, roster)) {
      case OPEN -> {
        requireConfirmed(invitation);
        Facilities.requireIntendedFacilities(invitation, getRecord(invitation), authority);
        authority.continueIndexesAfter(lastIndex);
        invitation.signEntries(authority, keys);
        if (invitation.generation() == 0) {
          lastIndex = authority.getDevice(invitation.enrolment().deviceId()).index();
        }
      }
      case EXPIRED -> throw new RefusedException(Refusal.EXPIRED);
      case REVOKED -> throw new RefusedException(Refusal.REVOKED);
      case USED -> {
        Member member = roster.findMember(invitation.enrolment().deviceId());
        if (member == null
            || !Arrays.equals(roster.getKeys(member).signingKey(), keys.signingKey())) {
          throw new RefusedException(Refusal.USED);
        }
      }
    }
    // A repetition saves too: the first attempt may have crashed before its directory sync.
    byte[] encoded = authority.encodeRoster();
    program.saveRoster(authority, encoded);
    program.updateInvitations(
        other -> other.symbols().equals(invitation.symbols()) ? other.markUsed() : other);
    return encoded;
  }

  private synchronized Invitation getInvitation(String selector) throws IOException {
    refreshInvitations();
    Invitation invitation = invitationsBySelector.get(selector);
    if (invitation == null) {
      throw new RefusedException(Refusal.UNKNOWN);
    }
    return invitation;
  }

  private synchronized InvitationRecord getRecord(Invitation invitation) {
    return Objects.requireNonNull(recordsByCode.get(invitation.symbols()));
  }

  private synchronized void requireConfirmed(Invitation invitation) {
    if (unconfirmedCodes.contains(invitation.symbols())) {
      throw new IllegalArgumentException(
          "the code of '%s' is unconfirmed. %s"
              .formatted(invitation.enrolment().deviceId(), Invitations.CONFIRMATION_ADVICE));
    }
  }

  private synchronized void refreshInvitations() throws IOException {
    List<FileVersion> versions = InvitationStore.readVersions(invitations.directory());
    if (!versions.equals(loadedVersions)) {
      InvitationStore store = new InvitationStore(invitations.directory());
      recordsByCode = store.getSet().records();
      unconfirmedCodes = store.getUnconfirmedCodes();
      // Of codes with one selector, all but the first unused one are used or expired.
      invitationsBySelector =
          store.getSet().listInvitations().stream()
              .collect(
                  Collectors.toMap(
                      invitation -> invitation.toCode().getSelector(),
                      Function.identity(),
                      (first, second) -> first.used() ? second : first));
      loadedVersions = versions;
    }
  }
}
