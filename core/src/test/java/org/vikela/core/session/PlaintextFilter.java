package org.vikela.core.session;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Hashes;
import org.vikela.core.testing.FrameFilter;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.wire.ByteWriter;

/**
 * Makes an enrolled device hostile for one session: with that device's keys, it rewrites the
 * plaintext of each frame that the device sends after its hello.
 */
public final class PlaintextFilter implements FrameFilter {
  private final TestDevice hostile;
  private final byte[] pairKey;
  private final UnaryOperator<byte[]> rewrite;
  private final ByteWriter transcript = new ByteWriter();
  private final List<TestDevice> helloSenders = new ArrayList<>();
  private @Nullable FrameCipher decryptor;
  private @Nullable FrameCipher encryptor;

  public PlaintextFilter(TestDevice hostile, TestDevice peer, UnaryOperator<byte[]> rewrite) {
    this.hostile = hostile;
    this.rewrite = rewrite;
    pairKey = hostile.getIdentity().keys().derivePairKey(peer.getIdentity().keys().getPublicKeys());
  }

  @Override
  public byte[] filterFrame(TestDevice sender, byte[] frame) {
    if (!helloSenders.contains(sender)) {
      helloSenders.add(sender);
      transcript.writeBytes(frame);
      return frame;
    } else if (!sender.equals(hostile)) {
      return frame;
    }
    if (decryptor == null || encryptor == null) {
      byte[] sessionKey = Hashes.computeHmac(pairKey, transcript.toByteArray());
      decryptor = new FrameCipher(sessionKey, helloSenders.get(0).equals(hostile));
      encryptor = new FrameCipher(sessionKey, helloSenders.get(0).equals(hostile));
    }
    return encryptor.encrypt(rewrite.apply(decryptor.decrypt(frame)));
  }
}
