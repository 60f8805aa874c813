package org.vikela.core.message.exchange;

import static org.vikela.core.identity.PublicKeys.KEY_BYTES;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.note.IdPrefix;

/**
 * The encapsulated keys of recently relayed notes, which peers need not send again. Soft state in a
 * set-associative table of 72 KiB, allocated on first use; each set is in order of recency.
 */
final class KeyCache {
  private static final int SET_COUNT = 512;
  private static final int SET_SIZE = 4;
  private static final int NO_SLOT = -1;

  /** Each slot's key tag plus 1, or 0 if the slot is empty. */
  private int[] tags = {};

  private byte[] keys = {};

  boolean hasKey(int keyTag) {
    return findSlot(keyTag) != NO_SLOT;
  }

  byte @Nullable [] findKey(int keyTag) {
    int slot = findSlot(keyTag);
    return slot == NO_SLOT
        ? null
        : Arrays.copyOfRange(keys, slot * KEY_BYTES, (slot + 1) * KEY_BYTES);
  }

  /** Replaces the key with the same tag, or else the least recently added key of its set. */
  void addKey(byte[] key) {
    if (tags.length == 0) {
      tags = new int[SET_COUNT * SET_SIZE];
      keys = new byte[tags.length * KEY_BYTES];
    }
    int keyTag = IdPrefix.readKeyTag(key);
    int first = getFirstSlot(keyTag);
    int slot = findSlot(keyTag);
    int movedCount = slot == NO_SLOT ? SET_SIZE - 1 : slot - first;
    System.arraycopy(tags, first, tags, first + 1, movedCount);
    System.arraycopy(
        keys, first * KEY_BYTES, keys, (first + 1) * KEY_BYTES, movedCount * KEY_BYTES);
    tags[first] = keyTag + 1;
    System.arraycopy(key, 0, keys, first * KEY_BYTES, KEY_BYTES);
  }

  private int findSlot(int keyTag) {
    int first = getFirstSlot(keyTag);
    for (int slot = first; slot < Math.min(tags.length, first + SET_SIZE); slot++) {
      if (tags[slot] == keyTag + 1) {
        return slot;
      }
    }
    return NO_SLOT;
  }

  private static int getFirstSlot(int keyTag) {
    return keyTag % SET_COUNT * SET_SIZE;
  }
}
