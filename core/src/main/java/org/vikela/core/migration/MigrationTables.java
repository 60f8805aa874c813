package org.vikela.core.migration;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.vikela.core.platform.Table;

/** The tables in which a migration keeps its own state. */
public final class MigrationTables {
  /** The id and key of a format 2 table: a converter's write, which has not been applied yet. */
  public static final Table STAGED_WRITE = new Table(1091, "staged_write");

  /** One row: the phase of the migration to format 3, which a new store has finished. */
  static final Table PHASE = new Table(1090, "migration_phase");

  private MigrationTables() {}

  /** Returns every table that a feature may have added in format 3. */
  static List<Table> listNewTables() {
    return IntStream.range(Table.FIRST_FORMAT_3_ID, PHASE.id())
        .mapToObj(Table::ofId)
        .collect(Collectors.toList());
  }
}
