package org.vikela.core.identity;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The time after this handset has learnt of its withdrawal in which members may copy its notes. It
 * is closed if its start is not stored, or if the time since then is unknown.
 */
public final class RecoveryWindow {
  public static final long DURATION_MICROS = 7 * Micros.DAY;

  private static final byte[] ROW = {9};

  private RecoveryWindow() {}

  static void recordStart(Kernel kernel) {
    byte[] row = new ByteWriter().writeVarint(kernel.getClock().getAgeMicros()).toByteArray();
    kernel.getTransaction().put(StoredRosterLog.STATE, ROW, row);
  }

  public static boolean isOpen(Kernel kernel) {
    byte[] row = kernel.getTransaction().get(StoredRosterLog.STATE, ROW);
    if (row == null) {
      return false;
    }
    long startMicros = new ByteReader(row).readVarint();
    DeviceClock clock = kernel.getClock();
    return startMicros <= clock.getAgeMicros()
        && !clock.hasDateLossSince(startMicros)
        && clock.getAgeSince(startMicros).estimateMicros() < DURATION_MICROS;
  }
}
