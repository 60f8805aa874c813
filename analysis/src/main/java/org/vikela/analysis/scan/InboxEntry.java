package org.vikela.analysis.scan;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A shown note, or a released gap, that covers an inclusive range of sequence numbers.
 *
 * @param fingerprint see {@link #computeFingerprint}; 0 for a gap
 */
public record InboxEntry(
    long timeMicros, long firstSequence, long lastSequence, boolean gap, int fingerprint) {
  /** Returns a hash that is equal at both ends if the destination showed what the sender saved. */
  public static int computeFingerprint(long messageId, int bodyDigest) {
    return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(messageId) + bodyDigest);
  }
}
