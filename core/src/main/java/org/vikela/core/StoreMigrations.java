package org.vikela.core;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.file.local.Requests;
import org.vikela.core.file.storage.CopyMigration;
import org.vikela.core.file.storage.Upload;
import org.vikela.core.identity.RosterMigrations;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.MessageMigrations;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.routing.Routing;

/** The conversions that a host applies when it copies a format 1 store to format 2. */
public final class StoreMigrations {
  private StoreMigrations() {}

  /** Returns each feature's conversion. They are independent of each other. */
  public static List<TableMigration> listMigrations() {
    List<TableMigration> migrations = new ArrayList<>(MessageMigrations.listMigrations());
    migrations.add(Kernel.createMigration());
    migrations.add(RosterMigrations.createMigration());
    migrations.add(TableMigration.dropTables(new Table(3, "peer")));
    migrations.add(new CopyMigration());
    migrations.add(Requests.createMigration());
    migrations.add(Upload.createMigration());
    migrations.add(Discovery.createMigration());
    migrations.add(Routing.MIGRATION);
    return migrations;
  }
}
