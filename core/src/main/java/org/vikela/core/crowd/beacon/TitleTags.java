package org.vikela.core.crowd.beacon;

/** Beacons name a title by the first 24 bits of its key. A collision can only waste airtime. */
public final class TitleTags {
  static final int BYTES = 3;
  private static final int SHIFT = Long.SIZE - BYTES * Byte.SIZE;

  private TitleTags() {}

  public static int toTag(long key) {
    return (int) (key >>> SHIFT);
  }

  public static long toLowestKey(int tag) {
    return (long) tag << SHIFT;
  }
}
