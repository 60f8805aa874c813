package org.vikela.core.file.model;

/** What a device has of a title. */
public enum FileState {
  /** The title was requested by hash, and no catalog entry has arrived. */
  UNKNOWN,
  /** The title is in the catalog, and none of it is stored here. */
  AVAILABLE,
  PARTIAL,
  /** The file is whole and its hash was verified. */
  COMPLETE,
  /** The file is whole, and this device publishes it. */
  SAVED,
  EXPIRED,
  WITHDRAWN,
  REPLACED
}
