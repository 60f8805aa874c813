package org.vikela.core.session;

import com.southernstorm.noise.protocol.HandshakeState;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.GroupCipher;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.platform.Entropy;
import org.vikela.core.testing.FrameFilter;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Decrypts, rewrites and encrypts the frames between two test devices, whose private keys it has.
 * It runs the unmodified Noise library, so it also checks {@link NoiseKeyPair} against that.
 */
abstract class SessionProxy implements FrameFilter {
  private final List<TestDevice> devices;
  private final GroupCipher cipher;
  private final Entropy entropy = new SplittableRandom(1)::nextBytes;

  /** The proxy's end of the handshake and of the session with each device. */
  private final Map<TestDevice, NoiseExchange> exchanges = new HashMap<>();

  private final Map<TestDevice, SessionKeys> keys = new HashMap<>();

  SessionProxy(TestDevice first, TestDevice second, GroupCipher cipher) {
    devices = List.of(first, second);
    this.cipher = cipher;
  }

  /** Returns the payload that replaces that of the handshake frame with {@code code}. */
  abstract byte[] rewriteHandshake(TestDevice sender, int code, byte[] payload);

  abstract byte[] rewritePlaintext(TestDevice sender, TestDevice receiver, byte[] plaintext);

  @Override
  public byte[] filterFrame(TestDevice sender, byte[] frame) {
    TestDevice receiver = devices.get(1 - devices.indexOf(sender));
    int code = frame[0];
    byte[] content = Arrays.copyOfRange(frame, 1, frame.length);
    Offer offer = code == Handshake.OFFER ? findOffer(content) : null;
    if (offer != null) {
      keys.clear();
      exchanges.put(sender, startExchange(HandshakeState.RESPONDER, receiver));
      exchanges.put(receiver, startExchange(HandshakeState.INITIATOR, sender));
    } else if (!keys.isEmpty()) {
      byte[] plaintext = keys.get(sender).inbound().decrypt(frame);
      return keys.get(receiver).outbound().encrypt(rewritePlaintext(sender, receiver, plaintext));
    }
    byte[] payload =
        exchanges.get(sender).readMessage(offer == null ? content : offer.noiseMessage());
    byte[] message = exchanges.get(receiver).writeMessage(rewriteHandshake(sender, code, payload));
    if (offer != null) {
      message =
          new Offer(offer.keyGeneration(), offer.rosterVersion(), offer.rosterDigest(), message)
              .encode(cipher, entropy);
    } else if (code == Handshake.CONFIRMATION) {
      exchanges.forEach((device, exchange) -> keys.put(device, exchange.deriveKeys()));
    }
    return new ByteWriter().writeByte(code).writeRaw(message).toByteArray();
  }

  private @Nullable Offer findOffer(byte[] content) {
    try {
      return Offer.decode(new ByteReader(content), cipher);
    } catch (ProtocolException e) {
      return null;
    }
  }

  private NoiseExchange startExchange(int role, TestDevice represented) {
    try {
      HandshakeState state = new HandshakeState(NoiseExchange.PROTOCOL_NAME, role);
      state.getLocalKeyPair().setPrivateKey(represented.getIdentity().keys().getAgreementKey(), 0);
      state.getFixedEphemeralKey().setPrivateKey(entropy.nextBytes(PublicKeys.KEY_BYTES), 0);
      return new NoiseExchange(state);
    } catch (GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }
}
