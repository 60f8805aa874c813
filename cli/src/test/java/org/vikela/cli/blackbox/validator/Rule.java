package org.vikela.cli.blackbox.validator;

/** What a client record can show to be wrong, in the order of the promises. */
public enum Rule {
  // Promise 1: saved data survives.
  SAVED_NOTE_LOST,
  SAVED_FILE_LOST,
  SAVED_REQUEST_LOST,
  IDEMPOTENCY_BROKEN,
  REFUSED_NOTE_SHOWN,
  WRONG_INCARNATION,
  // Promise 2: at most once, and intact.
  NOTE_SHOWN_TWICE,
  WRONG_NOTE_SHOWN,
  INBOX_NOT_APPEND_ONLY,
  WRONG_FILE_CONTENT,
  RECEIVED_FILE_LOST,
  // Promise 3: send order.
  OUT_OF_ORDER,
  EARLY_GAP,
  // Promise 4: copies.
  COPY_LIMIT_EXCEEDED,
  LAST_COPY_DROPPED,
  // Promise 5: correct reports.
  FALSE_DELIVERY_REPORT,
  FALSE_UNDELIVERABLE_REPORT,
  EARLY_EXPIRY,
  WRONG_AGE,
  OUTCOME_CHANGED,
  UNEXPECTED_STATUS,
  // Progress after the faults have stopped.
  DEVICE_UNRESPONSIVE,
  NOTE_UNRESOLVED,
  FILE_UNRESOLVED
}
