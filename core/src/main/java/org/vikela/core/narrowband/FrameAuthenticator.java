package org.vikela.core.narrowband;

import java.util.Arrays;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Ends each frame with two truncated SipHash tags under the programme's key. The first (4 bytes)
 * also covers a context that is not sent, and so addresses the frame: the link, its direction and
 * the whole counter. The second (2 bytes) lets any station of the programme recognize the frame.
 *
 * <p>The tags keep outsiders from disturbing a link. Only the session on it authenticates the peer.
 */
final class FrameAuthenticator {
  static final int KEY_BYTES = 16;

  /** The context of the frames that belong to no link. */
  static final byte[] NO_CONTEXT = {};

  private static final int CONTEXT_TAG_BYTES = 4;
  private static final int PROGRAM_TAG_BYTES = 2;
  static final int TAG_BYTES = CONTEXT_TAG_BYTES + PROGRAM_TAG_BYTES;

  private final SipHash mac = new SipHash();

  FrameAuthenticator(byte[] key) {
    mac.init(new KeyParameter(key));
  }

  /** Pads {@code content} with zeros to a frame of {@code minBytes}, and appends the tags. */
  byte[] sealFrame(ByteWriter content, byte[] context, int minBytes) {
    byte[] frame =
        Arrays.copyOf(content.toByteArray(), Math.max(minBytes, content.size() + TAG_BYTES));
    int offset = frame.length - TAG_BYTES;
    System.arraycopy(computeTag(frame, offset, context), 0, frame, offset, CONTEXT_TAG_BYTES);
    offset += CONTEXT_TAG_BYTES;
    System.arraycopy(computeTag(frame, offset, NO_CONTEXT), 0, frame, offset, PROGRAM_TAG_BYTES);
    return frame;
  }

  boolean isOfProgram(byte[] frame) {
    return frame.length > TAG_BYTES
        && hasTag(frame, frame.length - PROGRAM_TAG_BYTES, PROGRAM_TAG_BYTES, NO_CONTEXT);
  }

  /** {@code frame} must be {@link #isOfProgram of the programme}. */
  boolean isSealedFor(byte[] frame, byte[] context) {
    return hasTag(frame, frame.length - TAG_BYTES, CONTEXT_TAG_BYTES, context);
  }

  static ByteReader getContent(byte[] frame) {
    return new ByteReader(frame).readSlice(frame.length - TAG_BYTES);
  }

  private boolean hasTag(byte[] frame, int offset, int tagBytes, byte[] context) {
    byte[] expected = computeTag(frame, offset, context);
    int difference = 0;
    for (int index = 0; index < tagBytes; index++) {
      difference |= expected[index] ^ frame[offset + index];
    }
    return difference == 0;
  }

  private byte[] computeTag(byte[] frame, int length, byte[] context) {
    byte[] tag = new byte[mac.getMacSize()];
    mac.update((byte) context.length);
    mac.update(context, 0, context.length);
    mac.update(frame, 0, length);
    mac.doFinal(tag, 0);
    return tag;
  }
}
