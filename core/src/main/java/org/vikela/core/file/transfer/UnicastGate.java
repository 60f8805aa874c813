package org.vikela.core.file.transfer;

import org.vikela.core.file.model.FileInterest;
import org.vikela.core.session.Session;

/** Limits file traffic in sessions where many devices share the channel. */
@FunctionalInterface
public interface UnicastGate {
  /**
   * Returns whether to download the missing bytes of a title in {@code session}. It is asked once
   * for each title that the peer holds and that fits, the most valuable first.
   */
  boolean shouldDownload(Session session, FileInterest interest);

  /** Returns whether a session that this device initiates exchanges catalogs and files at all. */
  default boolean shouldSynchronize(Session session) {
    return true;
  }

  /** Returns energy that the app's own requests may spend even if less than that is spare. */
  default double getOwnRequestJoules() {
    return 0;
  }
}
