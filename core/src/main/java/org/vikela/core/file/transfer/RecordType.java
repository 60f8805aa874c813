package org.vikela.core.file.transfer;

import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteWriter;

/**
 * The first byte of a record on the file channel. A reader skips the codes that it does not know.
 *
 * <p>It also skips trailing bytes. Integers are varints unless their size in bytes is given. Sets
 * and runs are those of {@code BitSets}, and sets of titles use the positions of {@code
 * TitleIndex}. A title's key is the first 8 bytes of its SHA-256.
 *
 * <ol>
 *   <li>The initiator opens a round with {@link #DIGEST}.
 *   <li>If it differs, {@link #BUCKETS} and {@link #HEADS} find the logs that differ. The responder
 *       sends pages and {@link #PULL}; the initiator sends pages and a new digest. If that differs
 *       too, the responder sends {@link #KEYS}.
 *   <li>The responder sends {@link #SUMMARY}, then the initiator does, and each answers with {@link
 *       #EVIDENCE}.
 *   <li>Each end sends {@link #FETCH} records, at most 32 unanswered. The holder answers them in
 *       order with the manifest, pieces and {@link #DONE}.
 * </ol>
 */
enum RecordType {
  /**
   * The sum of the first 8 bytes of each log's chain hash (8), and whether the catalog is confirmed
   * (1). On a metered link, also whether the sender needs summaries (1).
   */
  DIGEST(1),
  /** The bucket count less 1, and each bucket's digest (4). */
  BUCKETS(2),
  /**
   * The set of differing buckets, the count of their logs, and for each a hash of its id and the
   * session's (5) and its length.
   */
  HEADS(3),
  /** A {@code LogPage}. */
  PAGE(4),
  /** The set of the indexes in {@link #HEADS} of longer logs, and the own length of each. */
  PULL(5),
  /**
   * A length, then the keys that define the positions for this round. Otherwise positions follow
   * the signed order of all keys.
   */
  KEYS(6),
  /** Whether the catalog is confirmed (1). It ends a round that needs no summaries. */
  NO_TITLES(7),
  /**
   * Whether the catalog is confirmed (1), the sets of a {@link FileSummary}, the set of requested
   * titles, and for each the request's age in hours (7 bits), days to its deadline (3) and
   * requester tag (6). Inside a village, the initiator's {@code inVillage} set lists those of the
   * responder's that it lacks.
   */
  SUMMARY(8),
  /**
   * Tagged fields. 1: a set, then each title's {@link CustodianCodec custodians}. 2: an age in
   * hours (1), and the set with a village copy then. 3: the set of village copies just taken over.
   */
  EVIDENCE(9),
  /** Asks the initiator for another round. */
  REFRESH(10),
  /**
   * Key, energy class (1: 0 requested, 1 custody, 2 prefetch), whether to send the manifest (1),
   * runs of chunks, and the offset in the first.
   */
  FETCH(11),
  /** The key of a fetch. */
  CANCEL(12),
  /** A length and the manifest. */
  MANIFEST(13),
  /** Chunk index, offset, length less 1, and the data. */
  PIECE(14),
  /** Whether the fetch was refused (1), and the custodians. */
  DONE(15),
  /** The key of a received title whose custody the sender of this record has committed. */
  CUSTODY(16),
  /**
   * The sender's {@code ScopeSet}, if it is not what the roster gives it. Digests, buckets and
   * positions cover the scopes that both ends replicate.
   */
  SCOPES(17);

  private static final RecordType[] VALUES = values();

  private final int code;

  RecordType(int code) {
    this.code = code;
  }

  static @Nullable RecordType findType(int code) {
    for (RecordType type : VALUES) {
      if (type.code == code) {
        return type;
      }
    }
    return null;
  }

  ByteWriter createRecord() {
    return new ByteWriter().writeByte(code);
  }
}
