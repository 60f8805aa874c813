package org.vikela.core;

import java.util.List;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.file.storage.CopyMigration;
import org.vikela.core.message.inbox.InboxMigration;
import org.vikela.core.message.outbox.OutboxMigration;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.routing.Routing;

/** The conversions that a host applies when it copies a format 1 store to format 2. */
public final class StoreMigrations {
  private StoreMigrations() {}

  /** Returns each feature's conversion. They are independent of each other. */
  public static List<TableMigration> listMigrations() {
    return List.of(
        new InboxMigration(),
        new OutboxMigration(),
        TableMigration.dropTables(new Table(3, "peer")),
        new CopyMigration(),
        Discovery.createMigration(),
        Routing.MIGRATION);
  }
}
