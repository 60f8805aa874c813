package org.vikela.core.witness;

import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * What a device keeps from its last session with one peer.
 *
 * @param requestMicros this device's age clock when it asked for {@code peerReading}
 * @param incarnation this device's incarnation at that time
 * @param peerReading the peer's encoded {@link ClockReading}
 * @param peerProof the peer's encoded {@link CommitProof}
 */
record Meeting(long requestMicros, long incarnation, byte[] peerReading, byte[] peerProof) {
  private static final int REQUEST_TAG = 1;
  private static final int INCARNATION_TAG = 2;
  private static final int READING_TAG = 3;
  private static final int PROOF_TAG = 4;

  static Meeting decode(byte[] row) {
    FieldReader fields = new FieldReader(row);
    return new Meeting(
        fields.getVarint(REQUEST_TAG),
        fields.getVarint(INCARNATION_TAG),
        fields.getBytes(READING_TAG),
        fields.getBytes(PROOF_TAG));
  }

  byte[] encode() {
    return new FieldWriter()
        .writeVarint(REQUEST_TAG, requestMicros)
        .writeVarint(INCARNATION_TAG, incarnation)
        .writeBytes(READING_TAG, peerReading)
        .writeBytes(PROOF_TAG, peerProof)
        .toByteArray();
  }
}
