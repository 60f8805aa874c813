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

  /** Returns whether this end needs summaries; if neither does, only catalogs are reconciled. */
  default boolean needsSummaries(Session session) {
    return true;
  }

  /** Returns energy that the app's own requests may spend even if less than that is spare. */
  default double getOwnRequestJoules() {
    return 0;
  }

  /** Returns energy that serving a request may spend even if less than that is spare. */
  default double getServingJoules() {
    return 0;
  }
}
