package org.vikela.core.crowd.beacon;

/** The length-prefixed fields of the section, in wire order. A list has fixed-width entries. */
public enum Field {
  /** The {@link CrowdHeader}, then the sender's {@link Status}. */
  CONTROL(1),
  /** The coordinator's {@link Schedule}; empty in other beacons. */
  SCHEDULE(1),
  /** The destinations of urgent notes that the sender holds and has no address for. */
  PAGES(Field.INDEX_BYTES),
  /** A destination's index, followed by one byte of the sender's cost of reaching it. */
  REACH(Field.INDEX_BYTES + 1),
  /** The low 16 bits of the ids of the last notes in the sender's inbox. */
  RECEIVED(Short.BYTES),
  /** Packed {@link Interest}s: the sender's requests and partial copies. */
  INTERESTS(Interest.BYTES),
  /** {@link InventoryPage}s. */
  INVENTORY(1);

  private static final int INDEX_BYTES = 3;

  private final int entryBytes;

  Field(int entryBytes) {
    this.entryBytes = entryBytes;
  }

  int getEntryBytes() {
    return entryBytes;
  }
}
