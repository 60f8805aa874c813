package org.vikela.core.message.inbox;

import org.vikela.core.Internals;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.testing.TestDevice;

/** Rewrites tombstones as release 0.4.0 stored them. */
public final class TestTombstones {
  private TestTombstones() {}

  /** Removes the retracted id from the tombstone at {@code index}, and restarts {@code device}. */
  public static void removeRetractedId(TestDevice device, long index) {
    device.call(
        services -> {
          Kernel kernel = Internals.getKernel(services);
          InboxRows rows =
              new InboxRows(
                  kernel.getTransaction(), kernel.getClock(), device.getIndex(), row -> {});
          InboxRow row = rows.requireRow(index);
          return rows.updateRow(row, row.entry().toTombstone(), row.successorIndex());
        });
    device.boot();
  }
}
