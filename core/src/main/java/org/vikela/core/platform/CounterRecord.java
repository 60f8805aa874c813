package org.vikela.core.platform;

import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * A fact that is kept in the {@link CommitCounter}, so that it outlives a restore or wipe of the
 * store. All of them together must fit {@link CommitCounter#MAX_RECORDS_BYTES}.
 */
public enum CounterRecord {
  /** The ids of the latest cancelled notes; at most 1,024 bytes. */
  CANCELLED_NOTES(1),
  /** Which own notes may have given away their last spare token; at most 1,536 bytes. */
  SPARE_TOKENS(2),
  /** How many withdrawals and replacements of titles the catalog has had; at most 320 bytes. */
  TITLE_RETRACTIONS(3),
  /** The latest withdrawn titles and alerts; at most 960 bytes. */
  WITHDRAWN_TITLES(9),
  /** The salt of the app's PIN, and its count of wrong guesses; at most 32 bytes. */
  PIN_FAILURES(4),
  /** The ids of the notes that the latest commit saved; at most 56 bytes. */
  LAST_SAVED_NOTES(11),
  /** The age clock's advance after the latest commit; 8 bytes. */
  CLOCK_ADVANCE(20),
  /** The use of billed networks, and the limit that the user has set; at most 14 bytes. */
  DATA_USAGE(21),

  /** The latest revoked handsets; at most 40 bytes. */
  REVOKED_HANDSETS(15),
  /**
   * The same of release 0.5.0, which also lists retired handsets. A write of {@link
   * #REVOKED_HANDSETS} deletes it.
   */
  WITHDRAWN_HANDSETS(13);

  private final int tag;

  CounterRecord(int tag) {
    this.tag = tag;
  }

  /** Returns the last value that was written to {@code counter}, or no bytes. */
  public byte[] readFrom(CommitCounter counter) {
    FieldReader fields = new FieldReader(counter.readRecords());
    return fields.hasField(tag) ? fields.getBytes(tag) : new byte[0];
  }

  /** Makes {@code value} durable in {@code counter}, outside any transaction. */
  public void writeTo(CommitCounter counter, byte[] value) {
    counter.writeRecords(encodeRecords(counter, value));
  }

  /** Adds {@code value} to the next write of {@code counter}, which saves a sync. */
  public void stageIn(CommitCounter counter, byte[] value) {
    counter.stageRecords(encodeRecords(counter, value));
  }

  private byte[] encodeRecords(CommitCounter counter, byte[] value) {
    FieldWriter fields = new FieldWriter();
    for (CounterRecord record : values()) {
      byte[] bytes = record == this ? value : record.readFrom(counter);
      if (bytes.length > 0 && (this != REVOKED_HANDSETS || record != WITHDRAWN_HANDSETS)) {
        fields.writeBytes(record.tag, bytes);
      }
    }
    return fields.toByteArray();
  }
}
