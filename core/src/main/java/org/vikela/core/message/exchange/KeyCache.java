package org.vikela.core.message.exchange;

import org.jspecify.annotations.Nullable;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.IdPrefix;

/**
 * The encapsulated keys of recently relayed notes, which peers need not send again. Soft state in
 * two generations: a key that goes unused while a generation fills is forgotten.
 */
final class KeyCache {
  private static final int GENERATION_SIZE = 2_048;

  private IdIndex<byte[]> current = createIndex();
  private IdIndex<byte[]> previous = createIndex();

  byte @Nullable [] findKey(int keyTag) {
    byte[] key = current.findByPrefix(keyTag);
    return key != null ? key : previous.findByPrefix(keyTag);
  }

  void addKey(byte[] key) {
    if (current.findByPrefix(IdPrefix.readKeyTag(key)) != null) {
      return;
    }
    if (current.size() == GENERATION_SIZE) {
      previous = current;
      current = createIndex();
    }
    current.add(key);
  }

  private static IdIndex<byte[]> createIndex() {
    return new IdIndex<>(key -> (long) IdPrefix.readKeyTag(key) << Integer.SIZE);
  }
}
