package org.vikela.core.file.catalog;

import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Repeats a district's withdrawal or replacement in its signer's national log. A device that has
 * the title after a move or an import meets nobody who replicates that district. The copy applies
 * as the original does, so having both changes nothing, and only where the district lists the
 * title.
 *
 * @param logNonce the nonce of the signer's log that has the original
 */
record RetractionCopy(long logNonce, TitleStatement retraction) implements Statement {
  private static final int LOG_NONCE_TAG = 2;

  static RetractionCopy read(FieldReader fields) {
    TitleStatement retraction =
        TitleStatement.read(new FieldReader(fields.getSection(RETRACTION_TAG)));
    long logNonce = fields.getLong(LOG_NONCE_TAG);
    if (logNonce == 0 || (retraction.ttlMicros() != 0 && retraction.replacedBy() == null)) {
      throw new MalformedDataException("a copied statement must end a listing of a district");
    }
    return new RetractionCopy(logNonce, retraction);
  }

  /**
   * Returns the original, for a copy in {@code nationalLog} that expires at {@code expiryMicros}.
   */
  Listing toListing(LogId nationalLog, long expiryMicros) {
    LogId log = new LogId(nationalLog.publisherIndex(), nationalLog.incarnation(), logNonce);
    return Listing.fromStatement(log, retraction, expiryMicros);
  }

  @Override
  public long ttlMicros() {
    return retraction.ttlMicros();
  }

  @Override
  public FieldWriter encodeFields() {
    return new FieldWriter()
        .writeBytes(RETRACTION_TAG, retraction.encode())
        .writeLong(LOG_NONCE_TAG, logNonce);
  }
}
