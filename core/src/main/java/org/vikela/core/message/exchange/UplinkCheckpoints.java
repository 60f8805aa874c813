package org.vikela.core.message.exchange;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.cursor.RecencyMaps;

/**
 * What completed metered sessions have moved, so that the next ones send only changes. Soft state,
 * which counts only while the peer has the same epoch: a peer that has restarted gets everything.
 */
final class UplinkCheckpoints {
  private static final int MAX_PEER_COUNT = 1 << 17;

  /** All copies are offered this often, which fetches their receipts. */
  private static final long UPLOAD_MEMORY_MICROS = 3 * Micros.HOUR;

  @SuppressWarnings("ArrayRecordComponent")
  private record Checkpoint(int peerEpoch, long[] serials) {}

  private final DeviceClock clock;
  private final Map<Integer, Checkpoint> checkpointsByPeer = new LinkedHashMap<>();

  /** The copies whose offers an upstream peer has answered, and whether they were urgent. */
  private final Map<Long, Boolean> urgencyByUploadedId = new HashMap<>();

  private int uploadPeerEpoch;
  private long uploadStartMicros;

  UplinkCheckpoints(DeviceClock clock) {
    this.clock = clock;
  }

  /** Returns, for each topic, the serial of the first rumor that the peer may lack; or null. */
  long @Nullable [] findSerials(int peerIndex, int peerEpoch) {
    Checkpoint checkpoint = checkpointsByPeer.get(peerIndex);
    return checkpoint != null && checkpoint.peerEpoch() == peerEpoch ? checkpoint.serials() : null;
  }

  void saveSerials(int peerIndex, int peerEpoch, long[] serials) {
    RecencyMaps.putNewest(
        checkpointsByPeer, peerIndex, new Checkpoint(peerEpoch, serials), MAX_PEER_COUNT);
  }

  boolean isUploaded(Copy copy) {
    Boolean wasUrgent = urgencyByUploadedId.get(copy.getMessageId());
    return wasUrgent != null && (wasUrgent || !copy.isUrgent());
  }

  void recordUpload(Copy copy) {
    urgencyByUploadedId.put(copy.getMessageId(), copy.isUrgent());
  }

  /**
   * Forgets the uploads if they are old, or went to another peer than one with {@code peerEpoch}.
   */
  void validateUploads(int peerEpoch) {
    if (peerEpoch != uploadPeerEpoch
        || clock.getMonotonicMicros() - uploadStartMicros > UPLOAD_MEMORY_MICROS) {
      urgencyByUploadedId.clear();
      uploadPeerEpoch = peerEpoch;
      uploadStartMicros = clock.getMonotonicMicros();
    }
  }
}
