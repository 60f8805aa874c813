package org.vikela.replay.handset;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Curves;
import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.ByteWriter;

/**
 * Shares public-key results among the devices of one process: both ends of a link compute the same
 * agreements, and every device verifies the same catalog pages. Direct-mapped and thread-safe.
 */
final class CachingCurves implements Curves {
  private record Agreement(byte[] firstKey, byte[] secondKey, byte[] secret) {
    boolean hasKeys(byte[] first, byte[] second) {
      return Arrays.equals(firstKey, first) && Arrays.equals(secondKey, second);
    }
  }

  private final AtomicReferenceArray<@Nullable Agreement> agreements;
  private final AtomicReferenceArray<byte @Nullable []> verifiedDigests;

  CachingCurves(int slotCount) {
    agreements = new AtomicReferenceArray<>(slotCount);
    verifiedDigests = new AtomicReferenceArray<>(slotCount);
  }

  @Override
  public byte[] computeAgreement(byte[] privateKey, byte[] publicKey, byte[] peerKey) {
    int slot = getSlot(Arrays.hashCode(publicKey) + Arrays.hashCode(peerKey));
    Agreement cached = agreements.get(slot);
    if (cached == null
        || !(cached.hasKeys(publicKey, peerKey) || cached.hasKeys(peerKey, publicKey))) {
      byte[] secret = DEFAULT.computeAgreement(privateKey, publicKey, peerKey);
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

  private int getSlot(int hash) {
    return Math.floorMod(hash, agreements.length());
  }
}
