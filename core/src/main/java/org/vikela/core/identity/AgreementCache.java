package org.vikela.core.identity;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Recent X25519 results between long-term keys. Both ends of a pair compute the same one, so the
 * devices of a {@link SeededProgram}, which knows every private key anyway, share a cache. Any
 * other key has its own. Direct-mapped and thread-safe.
 */
final class AgreementCache {
  private record Entry(byte[] firstKey, byte[] secondKey, byte[] secret) {
    boolean hasKeys(byte[] first, byte[] second) {
      return Arrays.equals(firstKey, first) && Arrays.equals(secondKey, second);
    }
  }

  private final AtomicReferenceArray<@Nullable Entry> slots;

  AgreementCache(int slotCount) {
    slots = new AtomicReferenceArray<>(slotCount);
  }

  /** Returns the secret of two public keys, in either order; a miss calls {@code agreement}. */
  byte[] getSecret(byte[] ownKey, byte[] peerKey, Supplier<byte[]> agreement) {
    int slot = Math.floorMod(Arrays.hashCode(ownKey) + Arrays.hashCode(peerKey), slots.length());
    Entry entry = slots.get(slot);
    if (entry == null || !(entry.hasKeys(ownKey, peerKey) || entry.hasKeys(peerKey, ownKey))) {
      entry = new Entry(ownKey, peerKey, agreement.get());
      slots.set(slot, entry);
    }
    return entry.secret().clone();
  }
}
