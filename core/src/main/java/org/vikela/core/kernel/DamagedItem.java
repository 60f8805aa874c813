package org.vikela.core.kernel;

/**
 * Something that a person knows by name, and that lost a row to flash damage.
 *
 * @param id the item's identifier in the API, or an empty string if that was lost too
 * @param recoverable whether the device rebuilt the item, or will get it again from a peer
 */
public record DamagedItem(Kind kind, String id, boolean recoverable) {
  /** The type of an item. Its name is stored. */
  public enum Kind {
    /** The id is the entry's index. */
    INBOX_ENTRY,
    /** A note that waited for a predecessor. The id is its message id. */
    HELD_BACK_NOTE,
    /** The held-back notes that a fence dropped. The id is their sender's device id. */
    DROPPED_NOTES,
    /** The id is the note's message id. */
    OUTBOX_NOTE,
    /** The id is the note's message id. */
    RELAYED_NOTE,
    /** The id is the message id of its note. */
    ATTACHMENT,
    /** The id is the content's SHA-256. */
    FILE,
    /** The id is the publisher's device id. */
    CATALOG,
    /** The id is the first roster version that was lost. */
    ROSTER,
    /** The id is the draft's key. */
    DRAFT,
    /** The store itself, with no id. If it is not recoverable, unknown rows or commits are lost. */
    STORE
  }
}
