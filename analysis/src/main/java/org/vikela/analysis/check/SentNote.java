package org.vikela.analysis.check;

import org.vikela.analysis.scan.InboxEntry;
import org.vikela.analysis.scan.OutboxNote;
import org.vikela.history.CommitEvent.NoteSaved;
import org.vikela.history.CommitEvent.OutboxState;

/**
 * What the stream check and the wait figures need from a note's sender.
 *
 * @param submittedMicros {@code NEVER} for an outside client's note, which is checked but not
 *     scored
 * @param receiptMicros when the sender reported delivery, or {@code NEVER}
 */
public record SentNote(
    long sequence,
    long submittedMicros,
    long savedMicros,
    long ttlMicros,
    boolean urgent,
    int fingerprint,
    long receiptMicros,
    boolean undeliverable) {
  static SentNote of(OutboxNote note) {
    NoteSaved saved = note.getSaved();
    return new SentNote(
        saved.sequence(),
        note.getSubmittedMicros(),
        note.getSavedMicros(),
        saved.ttlMicros(),
        saved.urgent(),
        InboxEntry.computeFingerprint(saved.messageId(), saved.bodyDigest()),
        note.getReceiptMicros(),
        note.getState() == OutboxState.UNDELIVERABLE);
  }

  long getExpiryMicros() {
    return savedMicros + ttlMicros;
  }
}
