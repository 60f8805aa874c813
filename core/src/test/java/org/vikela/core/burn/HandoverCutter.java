package org.vikela.core.burn;

import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestRadio;

/**
 * Cuts some links just before or after debited tokens arrive, which random cuts seldom do, and lets
 * the pair meet again, possibly after other faults.
 */
final class HandoverCutter implements NetworkObserver {
  private static final int DEBITS_PER_CUT = 8;

  private final World world;
  private boolean enabled;

  HandoverCutter(World world) {
    this.world = world;
  }

  void setEnabled(boolean enabled) {
    this.enabled = enabled;
  }

  @Override
  public void onCommit(TestDevice device, WriteBatch batch) {
    for (AuditEvent event : batch.events()) {
      if (enabled
          && event instanceof NoteEvent.CopyHeld held
          && held.cause() == NoteEvent.CopyHeld.Cause.GIVEN
          && world.random.nextInt(DEBITS_PER_CUT) == 0) {
        TestDevice taker = world.network.getDevice(held.peer());
        TestRadio radio = world.network.getRadio();
        scheduleIfEnabled(
            world.random.nextLong(40 * Micros.MILLISECOND), () -> radio.endContact(device, taker));
        scheduleIfEnabled(
            world.pickLogUniform(Micros.SECOND / 10, Micros.MINUTE),
            () -> radio.openLink(device, taker));
      }
    }
  }

  private void scheduleIfEnabled(long delayMicros, Runnable action) {
    world
        .network
        .getQueue()
        .scheduleAfter(
            delayMicros,
            () -> {
              if (enabled) {
                action.run();
              }
            });
  }
}
