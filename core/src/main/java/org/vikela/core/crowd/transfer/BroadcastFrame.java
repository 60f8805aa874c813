package org.vikela.core.crowd.transfer;

import java.util.List;
import java.util.stream.Collectors;
import org.vikela.core.crowd.beacon.Assignment;
import org.vikela.core.platform.Frame;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/** A received broadcast frame, and the assignment that it claims to carry out. */
record BroadcastFrame(FrameType type, Assignment assignment, ByteReader body) {
  /** Bounds the work for one burst; an honest burst has under 200 frames. */
  private static final int MAX_BURST_FRAMES = 256;

  static BroadcastFrame decode(byte[] frame) {
    if (frame.length > Frame.MAX_BROADCAST_BYTES) {
      throw new MalformedDataException(
          "broadcast frame size " + frame.length + " exceeds " + Frame.MAX_BROADCAST_BYTES);
    }
    ByteReader reader = new ByteReader(frame);
    return new BroadcastFrame(FrameType.read(reader), Assignment.read(reader), reader);
  }

  static List<BroadcastFrame> decodeBurst(List<byte[]> frames) {
    return frames.stream()
        .limit(MAX_BURST_FRAMES)
        .map(BroadcastFrame::decode)
        .collect(Collectors.toList());
  }
}
