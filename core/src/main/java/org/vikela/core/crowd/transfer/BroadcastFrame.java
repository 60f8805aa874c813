package org.vikela.core.crowd.transfer;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.identity.Member;
import org.vikela.core.platform.Frame;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/** A received broadcast frame; {@code sender} is the roster index that it claims. */
record BroadcastFrame(FrameType type, int sender, ByteReader body) {
  /** Bounds the work for one burst; an honest burst has under 200 frames. */
  private static final int MAX_BURST_FRAMES = 256;

  static List<BroadcastFrame> decodeBurst(List<byte[]> frames) {
    List<BroadcastFrame> decoded = new ArrayList<>();
    for (byte[] frame : frames.subList(0, Math.min(frames.size(), MAX_BURST_FRAMES))) {
      if (frame.length > Frame.MAX_BROADCAST_BYTES) {
        throw new MalformedDataException(
            "broadcast frame size " + frame.length + " exceeds " + Frame.MAX_BROADCAST_BYTES);
      }
      ByteReader reader = new ByteReader(frame);
      decoded.add(
          new BroadcastFrame(
              FrameType.read(reader), reader.readBounded(Member.MAX_VERSION), reader));
    }
    return decoded;
  }
}
