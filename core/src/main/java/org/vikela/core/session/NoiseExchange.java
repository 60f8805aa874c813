package org.vikela.core.session;

import com.southernstorm.noise.protocol.CipherState;
import com.southernstorm.noise.protocol.CipherStatePair;
import com.southernstorm.noise.protocol.HandshakeState;
import com.southernstorm.noise.protocol.Noise;
import java.lang.reflect.Field;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.platform.Entropy;
import org.vikela.core.wire.ByteReader;

/** One end of a Noise XX handshake, run by noise-java. */
final class NoiseExchange {
  static final String PROTOCOL_NAME = "Noise_XX_25519_ChaChaPoly_SHA256";

  /** Two keys and two tags, as in the second message. */
  private static final int MAX_OVERHEAD_BYTES = 96;

  private final HandshakeState state;
  private final List<NoiseKeyPair> keyPairs = new ArrayList<>(2);

  /** The message that {@link #prepareRead} has consumed, and its payload if it was valid. */
  private byte @Nullable [] preparedMessage;

  private byte @Nullable [] preparedPayload;

  NoiseExchange(HandshakeState state) {
    this.state = state;
    state.start();
  }

  static NoiseExchange start(boolean initiator, PrivateKeys keys, Entropy entropy) {
    NoiseKeyPair staticKeys = new NoiseKeyPair(keys.getCurves(), entropy);
    staticKeys.setKeys(keys);
    NoiseKeyPair ephemeralKeys = new NoiseKeyPair(keys.getCurves(), entropy);
    try {
      HandshakeState state =
          new HandshakeState(
              PROTOCOL_NAME, initiator ? HandshakeState.INITIATOR : HandshakeState.RESPONDER);
      replaceKeyPair(state, "localKeyPair", staticKeys);
      replaceKeyPair(state, "localEphemeral", ephemeralKeys);
      NoiseExchange exchange = new NoiseExchange(state);
      exchange.keyPairs.addAll(List.of(ephemeralKeys, staticKeys));
      return exchange;
    } catch (GeneralSecurityException | ReflectiveOperationException e) {
      throw new IllegalStateException("noise-java cannot run " + PROTOCOL_NAME, e);
    }
  }

  boolean isInitiator() {
    return state.getRole() == HandshakeState.INITIATOR;
  }

  byte[] writeMessage(byte[] payload) {
    byte[] message = new byte[MAX_OVERHEAD_BYTES + payload.length];
    try {
      return Arrays.copyOf(message, state.writeMessage(message, 0, payload, 0, payload.length));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("a Noise message exceeds " + message.length + " bytes", e);
    }
  }

  /** Adds to {@code tasks} the curve operations of the response to {@code firstMessage}. */
  void prepareResponse(byte[] firstMessage, List<Runnable> tasks) {
    // The first message starts with the initiator's ephemeral key.
    byte[] peerKey = Arrays.copyOf(firstMessage, PublicKeys.KEY_BYTES);
    keyPairs.forEach(keyPair -> tasks.add(keyPair.prepareAgreement(peerKey)));
  }

  /** Adds to {@code tasks} the reading of {@code message}, which must be the next one. */
  void prepareRead(byte[] message, List<Runnable> tasks) {
    if (preparedMessage == null) {
      preparedMessage = message;
      tasks.add(() -> preparedPayload = decryptMessage(message));
    }
  }

  /** Returns the payload of {@code message}. */
  byte[] readMessage(byte[] message) {
    byte[] payload = preparedMessage == null ? decryptMessage(message) : preparedPayload;
    if (payload == null || (preparedMessage != null && !Arrays.equals(preparedMessage, message))) {
      throw new ProtocolException(
          ProtocolError.AUTHENTICATION_FAILED,
          "a Noise message of " + message.length + " bytes failed authentication");
    }
    return payload;
  }

  private byte @Nullable [] decryptMessage(byte[] message) {
    byte[] payload = new byte[Math.min(message.length, Noise.MAX_PACKET_LEN)];
    try {
      return Arrays.copyOf(payload, state.readMessage(message, 0, message.length, payload, 0));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      return null;
    }
  }

  /** Returns the X25519 key that the peer has proved. */
  byte[] getPeerKey() {
    byte[] key = new byte[PublicKeys.KEY_BYTES];
    state.getRemotePublicKey().getPublicKey(key, 0);
    return key;
  }

  /** Makes the third message prove a random key in place of this handset's. */
  void discardIdentity() {
    state.getLocalKeyPair().generateKeyPair();
  }

  /** Derives the session's keys after the third message, and erases the ephemeral key. */
  SessionKeys deriveKeys() {
    long sessionId = new ByteReader(state.getHandshakeHash()).readLong();
    CipherStatePair pair = state.split();
    SessionKeys keys =
        new SessionKeys(
            sessionId,
            isInitiator(),
            deriveCipher(pair.getSender()),
            deriveCipher(pair.getReceiver()));
    pair.destroy();
    state.destroy();
    return keys;
  }

  /**
   * The library's ciphers are pure Java and do not reveal their keys. As in Noise's REKEY, the key
   * for the platform's hardware AES is the encryption of zeros, which is never sent.
   */
  private static FrameCipher deriveCipher(CipherState transport) {
    byte[] key = new byte[FrameCipher.KEY_BYTES + transport.getMACLength()];
    try {
      transport.encryptWithAd(null, key, 0, key, 0, FrameCipher.KEY_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("a derived key exceeds " + key.length + " bytes", e);
    }
    return new FrameCipher(key);
  }

  /** The library has an interface for key pairs, but no method that accepts one. */
  private static void replaceKeyPair(HandshakeState state, String fieldName, NoiseKeyPair keyPair)
      throws ReflectiveOperationException {
    Field field = HandshakeState.class.getDeclaredField(fieldName);
    field.setAccessible(true);
    field.set(state, keyPair);
  }
}
