package org.vikela.core.crowd.presence;

import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.session.Sessions;

/** The parts of a device that a crowd uses. */
public record CrowdContext(
    Kernel kernel, Membership membership, Sessions sessions, CrowdBudget budget) {
  public int getOwnIndex() {
    return membership.getSelf().index();
  }

  public long getNowMicros() {
    return kernel.getClock().getMonotonicMicros();
  }

  public RadioProfile getRadio() {
    return kernel.getSettings().radio();
  }

  public boolean hasSessionWith(int peerIndex) {
    return sessions.getOpenSessions().stream()
        .anyMatch(session -> session.getPeer().index() == peerIndex);
  }
}
