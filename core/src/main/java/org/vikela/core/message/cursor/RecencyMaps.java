package org.vikela.core.message.cursor;

import java.util.Map;

/** Bounds maps that iterate in insertion order. */
public final class RecencyMaps {
  private RecencyMaps() {}

  /** Makes {@code key} the newest entry, and drops the oldest if {@code maxSize} is exceeded. */
  public static <K, V> void putNewest(Map<K, V> map, K key, V value, int maxSize) {
    map.remove(key);
    map.put(key, value);
    if (map.size() > maxSize) {
      map.remove(map.keySet().iterator().next());
    }
  }
}
