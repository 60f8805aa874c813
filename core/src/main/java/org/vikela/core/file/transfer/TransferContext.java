package org.vikela.core.file.transfer;

import java.util.BitSet;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.session.Sessions;

/** What the file conversations of one device share. */
final class TransferContext {
  private final LocalFiles files;
  private final Sessions sessions;
  private final Discovery discovery;
  private final RadioProfile radio;
  private final BitSet downloadingSlots = new BitSet();
  private UnicastGate gate;
  private boolean linkSlow;

  TransferContext(LocalFiles files, Sessions sessions, Discovery discovery) {
    this.files = files;
    this.sessions = sessions;
    this.discovery = discovery;
    radio = files.getStore().kernel().getSettings().radio();
    gate = (session, interest) -> session.getPlan().allows(interest.use());
  }

  LocalFiles getFiles() {
    return files;
  }

  UnicastGate getGate() {
    return gate;
  }

  void setGate(UnicastGate gate) {
    this.gate = gate;
  }

  /** Returns the mutable set of the titles that some session is downloading. */
  BitSet getDownloadingSlots() {
    return downloadingSlots;
  }

  /** Returns whether the last measured download was too slow for whole chunks. */
  boolean isLinkSlow() {
    return linkSlow;
  }

  void setLinkSlow(boolean linkSlow) {
    this.linkSlow = linkSlow;
  }

  boolean isInCrowd() {
    return sessions.getOpenSessions().stream().anyMatch(session -> session.getPlan().crowded());
  }

  int getSessionCount() {
    return Math.max(1, sessions.getOpenSessions().size());
  }

  long getSendableBytes(EnergyUse use) {
    double grantedJoules = use == EnergyUse.REQUESTED_FILES ? gate.getServingJoules() : 0;
    return getAffordableBytes(
        Math.max(grantedJoules, discovery.getSpareJoules(use)), radio.link().busyWatts());
  }

  long getReceivableBytes(EnergyUse use) {
    double grantedJoules = use == EnergyUse.REQUESTED_FILES ? gate.getOwnRequestJoules() : 0;
    return getAffordableBytes(
        Math.max(grantedJoules, discovery.getSpareJoules(use)), radio.link().busyWatts());
  }

  private long getAffordableBytes(double joules, double watts) {
    return (long) (joules / watts * radio.link().bytesPerSecond());
  }
}
