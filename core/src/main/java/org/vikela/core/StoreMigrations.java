package org.vikela.core;

import java.util.List;
import org.vikela.core.migration.Format1Migration;
import org.vikela.core.platform.TableMigration;

/**
 * The conversions that a host applies when it copies a format 1 store to format 2. The device
 * itself converts format 2.
 */
public final class StoreMigrations {
  private StoreMigrations() {}

  /** Returns the conversions, which are independent of each other. */
  public static List<TableMigration> listMigrations() {
    return Format1Migration.listMigrations();
  }
}
