package org.vikela.replay.cluster.transport;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.ByteWriter;

/**
 * Mutual challenge and response with the run secret. It reads a fixed number of bytes, and nothing
 * is decoded before it succeeds.
 */
public final class Authenticator {
  private static final int TIMEOUT_MILLIS = 20_000;

  private final SecureRandom random = new SecureRandom();
  private final byte[] key;
  private final byte[] fingerprint;

  /** Accepts a peer that has the same {@code secret} and the same {@code runDescription}. */
  public Authenticator(String secret, String runDescription) {
    key = Hashes.computeSha256(secret.getBytes(StandardCharsets.UTF_8));
    fingerprint = Hashes.computeSha256(runDescription.getBytes(StandardCharsets.UTF_8));
  }

  /** Throws {@link ProtocolException} if the peer belongs to another run. */
  void authenticatePeer(Socket socket, boolean initiator) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    byte[] nonce = new byte[Hashes.SHA256_BYTES];
    random.nextBytes(nonce);
    byte[] peerNonce = exchangeBytes(socket, nonce);
    byte[] peerProof = exchangeBytes(socket, computeProof(initiator, nonce, peerNonce));
    if (!MessageDigest.isEqual(peerProof, computeProof(!initiator, peerNonce, nonce))) {
      throw new ProtocolException(socket.getInetAddress() + " has a different run secret");
    }
    if (!Arrays.equals(exchangeBytes(socket, fingerprint), fingerprint)) {
      throw new ProtocolException(
          socket.getInetAddress() + " runs a different scenario, hosts file, option or build");
    }
  }

  private byte[] computeProof(boolean initiator, byte[] proverBytes, byte[] verifierBytes) {
    ByteWriter challenge = new ByteWriter().writeBoolean(initiator);
    return Hashes.computeHmac(
        key, challenge.writeRaw(proverBytes).writeRaw(verifierBytes).toByteArray());
  }

  private static byte[] exchangeBytes(Socket socket, byte[] sent) throws IOException {
    socket.getOutputStream().write(sent);
    byte[] received = new byte[sent.length];
    new DataInputStream(socket.getInputStream()).readFully(received);
    return received;
  }
}
