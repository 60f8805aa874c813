package org.vikela.runtime.notice;

/**
 * An event that the user must learn of while the app is closed. It holds no text of a note.
 *
 * @param fragment the web app's URL fragment for the note, which also identifies the notice
 * @param peerName the sender or publisher, or the destination of a sent note
 */
public record Notice(Kind kind, String fragment, String peerName) {
  /** Why the user is notified. */
  public enum Kind {
    URGENT_NOTE,
    /** A reply that is not urgent. */
    REPLY,
    RETRACTION,
    /** A publisher's alert. */
    ALERT,
    /** The withdrawal of an alert or a title that this device had. */
    WITHDRAWAL,
    /** A sent urgent note that needs escalation by other means. */
    OVERDUE,
    /** Urgent notes that nobody has seen. It is repeated until somebody has, and names no peer. */
    UNSEEN,
    /** An outcome of a sent note that its sender must act on. */
    OUTCOME,
    FOLLOW_UP
  }
}
