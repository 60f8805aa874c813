package org.vikela.core.identity;

import java.util.List;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * One part of the revocation of a delegated key. The key's entries that it does not keep are void.
 *
 * @param keptIds the ids of entries that stay valid
 * @param revokes whether this is the last part, which revokes the key once its holder has the
 *     entries {@code earlierPartIds}
 * @param isFirst whether its signer knew of no revocation of the key. Of such revocations by
 *     several laptops, each must keep an entry.
 */
record DelegationCut(
    long delegationId,
    List<Long> keptIds,
    boolean revokes,
    List<Long> earlierPartIds,
    boolean isFirst) {
  /** Keeps an entry within the 64 KiB of a record in the commit counter. */
  static final int MAX_KEPT_COUNT = 4_096;

  private static final int DELEGATION_TAG = 1;
  private static final int KEPT_TAG = 2;
  private static final int REVOKES_TAG = 3;
  private static final int EARLIER_PARTS_TAG = 4;
  private static final int FIRST_TAG = 5;

  static DelegationCut decode(FieldReader fields) {
    return new DelegationCut(
        fields.getLong(DELEGATION_TAG),
        EntryIds.read(fields.getSection(KEPT_TAG)),
        fields.getBoolean(REVOKES_TAG),
        EntryIds.read(fields.getSection(EARLIER_PARTS_TAG)),
        fields.getBoolean(FIRST_TAG));
  }

  FieldWriter encode() {
    return new FieldWriter()
        .writeLong(DELEGATION_TAG, delegationId)
        .writeBytes(KEPT_TAG, EntryIds.encode(keptIds))
        .writeBoolean(REVOKES_TAG, revokes)
        .writeBytes(EARLIER_PARTS_TAG, EntryIds.encode(earlierPartIds))
        .writeBoolean(FIRST_TAG, isFirst);
  }
}
