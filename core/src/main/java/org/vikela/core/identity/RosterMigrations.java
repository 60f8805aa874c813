package org.vikela.core.identity;

import org.vikela.core.platform.TableMigration;

/** The migration of the stored roster entries, whose encoding is that of format 1. */
public final class RosterMigrations {
  private RosterMigrations() {}

  public static TableMigration createMigration() {
    return TableMigration.copyDecodableRows(
        StoredRosterLog.ENTRIES, (key, row) -> RosterEntry.decode(row));
  }
}
