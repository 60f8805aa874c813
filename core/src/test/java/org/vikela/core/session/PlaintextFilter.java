package org.vikela.core.session;

import java.util.function.UnaryOperator;
import org.vikela.core.testing.TestDevice;

/**
 * Makes an enrolled device hostile: rewrites the plaintext of its hello and of each later frame.
 */
public final class PlaintextFilter extends SessionProxy {
  private final TestDevice hostile;
  private final UnaryOperator<byte[]> rewrite;

  /** {@code hostile} must have a group key that is no older than that of {@code peer}. */
  public PlaintextFilter(TestDevice hostile, TestDevice peer, UnaryOperator<byte[]> rewrite) {
    super(hostile, peer, hostile.read(services -> services.membership().getGroupCipher()));
    this.hostile = hostile;
    this.rewrite = rewrite;
  }

  @Override
  byte[] rewriteHandshake(TestDevice sender, int code, byte[] payload) {
    return sender.equals(hostile) && code != Handshake.OFFER ? rewrite.apply(payload) : payload;
  }

  @Override
  byte[] rewritePlaintext(TestDevice sender, TestDevice receiver, byte[] plaintext) {
    return sender.equals(hostile) ? rewrite.apply(plaintext) : plaintext;
  }
}
