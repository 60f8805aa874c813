package org.vikela.core.message.inbox;

import java.util.List;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.testing.TestDevice;

/** Rewrites an inbox as a release without {@link FormIds} stored it. */
public final class LegacyFormRows {
  private static final List<Table> NEW_TABLES =
      List.of(new Table(1059, "form_instance"), new Table(1060, "form_id_backfill"));

  private LegacyFormRows() {}

  public static void removeFormIds(TestDevice device) {
    device.call(
        services -> {
          Transaction transaction = Internals.getKernel(services).getTransaction();
          RecordTable records = new RecordTable(transaction, 0);
          records.scanRecords(
              stored -> {
                stored.record =
                    stored.record.withNote(stored.record.requireNote().withFormIds(FormIds.NONE));
                records.saveRecord(stored);
              });
          for (Table table : NEW_TABLES) {
            device.getStore().scan(table, (key, row) -> transaction.delete(table, key));
          }
          return services;
        });
    device.boot();
  }
}
