package org.vikela.analysis.scan;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A shown note, or a skipped inclusive range of sequence numbers.
 *
 * @param fingerprint see {@link #computeFingerprint}; 0 for a skipped range
 * @param fenceCount for a facility's stream, how often {@code device} had fenced itself; else 0
 */
public record InboxEntry(
    long timeMicros,
    long firstSequence,
    long lastSequence,
    Kind kind,
    int fingerprint,
    int device,
    int fenceCount) {
  /** Only a facility's members have the last five kinds. */
  public enum Kind {
    NOTE,
    GAP,
    ELSEWHERE,
    RECOVERED,
    TOMBSTONE,
    /** A gap for sequences that have {@link #ELSEWHERE} entries on the disk, and no other. */
    LATE_GAP,
    /**
     * No entry of the inbox: it precedes a stream's first entry after a fence, and states the
     * highest sequence that the disk can have kept, or 0.
     */
    RESTORED_CURSOR
  }

  public boolean isGap() {
    return kind == Kind.GAP || kind == Kind.LATE_GAP;
  }

  public boolean hasBody() {
    return kind == Kind.NOTE || kind == Kind.RECOVERED;
  }

  /** Returns a hash that is equal at both ends if the destination showed what the sender saved. */
  public static int computeFingerprint(long messageId, int bodyDigest) {
    return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(messageId) + bodyDigest);
  }
}
