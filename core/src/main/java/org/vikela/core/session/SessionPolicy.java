package org.vikela.core.session;

/** Decides what sessions may move, and on which channel. */
public interface SessionPolicy {
  int NO_CHANNEL = -1;

  /** Returns the admission of a session that either end has just opened. */
  default SessionPlan.Admission createAdmission(Session session, boolean crowded) {
    return (use, byteCount) -> true;
  }

  /**
   * Returns the channel of a new Wi-Fi group for the backlog of {@code session}, or {@link
   * #NO_CHANNEL} to be asked again in a later step.
   */
  int selectChannel(Session session);

  /**
   * Reports that the device is in, or entering, a group on {@code channel}, or {@link #NO_CHANNEL}.
   */
  default void onGroupChanged(int channel) {}

  /** Called once in each step. Returns whether a session that can wait may be dialed now. */
  default boolean decidePacedDial() {
    return true;
  }

  /** Called at the end of each step, after its dial and before its advert. */
  default void flush() {}
}
