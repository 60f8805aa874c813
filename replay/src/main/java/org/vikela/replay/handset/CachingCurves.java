package org.vikela.replay.handset;

import static org.bouncycastle.util.Arrays.reverse;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.bouncycastle.util.BigIntegers;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Curves;
import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.ByteWriter;

/**
 * Shares public-key results among the devices of one process: both ends of a link compute the same
 * agreements, and every device verifies the same catalog pages. Direct-mapped and thread-safe.
 */
final class CachingCurves implements Curves {
  /** X25519 multiplies a point by 8 times a number of exactly this many bits (RFC 7748). */
  private static final int SCALAR_BITS = 252;

  private static final int COFACTOR_BITS = 3;

  private static final BigInteger BASE_POINT_ORDER =
      new BigInteger("14def9dea2f79cd65812631a5cf5d3ed", 16).setBit(SCALAR_BITS);

  private record KeyPair(byte[] privateKey, byte[] publicKey) {}

  private record Agreement(byte[] firstKey, byte[] secondKey, byte[] secret) {
    boolean hasKeys(byte[] first, byte[] second) {
      return Arrays.equals(firstKey, first) && Arrays.equals(secondKey, second);
    }
  }

  private final AtomicReferenceArray<@Nullable KeyPair> keyPairs;
  private final AtomicReferenceArray<@Nullable Agreement> agreements;
  private final AtomicReferenceArray<byte @Nullable []> verifiedDigests;

  CachingCurves(int slotCount) {
    keyPairs = new AtomicReferenceArray<>(slotCount);
    agreements = new AtomicReferenceArray<>(slotCount);
    verifiedDigests = new AtomicReferenceArray<>(slotCount);
  }

  @Override
  public byte[] computePublicKey(byte[] privateKey) {
    byte[] publicKey = DEFAULT.computePublicKey(privateKey);
    keyPairs.set(getSlot(Arrays.hashCode(publicKey)), new KeyPair(privateKey.clone(), publicKey));
    return publicKey.clone();
  }

  @Override
  public byte[] computeAgreement(byte[] privateKey, byte[] publicKey, byte[] peerKey) {
    int slot = getSlot(Arrays.hashCode(publicKey) + Arrays.hashCode(peerKey));
    Agreement cached = agreements.get(slot);
    if (cached == null
        || !(cached.hasKeys(publicKey, peerKey) || cached.hasKeys(peerKey, publicKey))) {
      byte[] productKey = findProductKey(privateKey, peerKey);
      byte[] secret =
          productKey != null
              ? DEFAULT.computePublicKey(productKey)
              : DEFAULT.computeAgreement(privateKey, publicKey, peerKey);
      cached = new Agreement(publicKey.clone(), peerKey.clone(), secret);
      agreements.set(slot, cached);
    }
    return cached.secret().clone();
  }

  @Override
  public boolean verifySignature(byte[] signingKey, byte[] message, byte[] signature) {
    ByteWriter input = new ByteWriter().writeRaw(signingKey).writeRaw(signature).writeRaw(message);
    byte[] digest = Hashes.computeSha256(input.toByteArray());
    int slot = getSlot(Arrays.hashCode(digest));
    boolean valid =
        Arrays.equals(verifiedDigests.get(slot), digest)
            || DEFAULT.verifySignature(signingKey, message, signature);
    if (valid) {
      verifiedDigests.set(slot, digest);
    }
    return valid;
  }

  /**
   * Returns a private key whose public key equals the agreement, or null if the private key of
   * {@code peerKey} is not cached. A public key takes 40% of the time of an agreement.
   */
  private byte @Nullable [] findProductKey(byte[] privateKey, byte[] peerKey) {
    KeyPair peer = keyPairs.get(getSlot(Arrays.hashCode(peerKey)));
    if (peer == null || !Arrays.equals(peer.publicKey(), peerKey)) {
      return null;
    }
    BigInteger product =
        decodeScalar(privateKey)
            .multiply(decodeScalar(peer.privateKey()))
            .shiftLeft(COFACTOR_BITS)
            .mod(BASE_POINT_ORDER);
    // A point and its negation have the same public key.
    BigInteger scalar = product.max(BASE_POINT_ORDER.subtract(product));
    return scalar.bitLength() == SCALAR_BITS
        ? reverse(BigIntegers.asUnsignedByteArray(peerKey.length, scalar.shiftLeft(COFACTOR_BITS)))
        : null;
  }

  /** Returns an eighth of the number by which X25519 multiplies for {@code privateKey}. */
  private static BigInteger decodeScalar(byte[] privateKey) {
    return new BigInteger(1, reverse(privateKey))
        .shiftRight(COFACTOR_BITS)
        .clearBit(SCALAR_BITS)
        .setBit(SCALAR_BITS - 1);
  }

  private int getSlot(int hash) {
    return Math.floorMod(hash, agreements.length());
  }
}
