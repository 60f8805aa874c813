package org.vikela.core.platform;

import java.util.stream.IntStream;

/**
 * A key space of the store. Ids are part of the storage format: 0 is the store's own, 1 to 99 and
 * 1000 to 1099 are the core's, and the others the host's.
 */
public record Table(int id, String name) {
  /** The start of the core's second range of ids, which no earlier format uses. */
  public static final int FIRST_FORMAT_3_ID = 1000;

  private static final int CORE_RANGE_SIZE = 100;

  /** Returns the table with {@code id}, for code that handles rows without knowing them. */
  public static Table ofId(int id) {
    return new Table(id, "table_" + id);
  }

  /** Returns the ids that the core may use, in ascending order. */
  public static int[] listCoreIds() {
    return IntStream.concat(
            IntStream.range(1, CORE_RANGE_SIZE),
            IntStream.range(FIRST_FORMAT_3_ID, FIRST_FORMAT_3_ID + CORE_RANGE_SIZE))
        .toArray();
  }
}
