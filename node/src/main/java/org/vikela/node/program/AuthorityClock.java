package org.vikela.node.program;

import org.vikela.core.identity.ProgramAuthority;
import org.vikela.node.BootClock;

/** This machine's clocks, by which a device measures the time since a withdrawal was signed. */
final class AuthorityClock {
  private static final BootClock BOOT_CLOCK = new BootClock();

  private AuthorityClock() {}

  static ProgramAuthority setClocks(ProgramAuthority authority) {
    return authority
        .setWallClock(System::currentTimeMillis)
        .setBootClock(BOOT_CLOCK.getBootId(), BOOT_CLOCK::getMicros);
  }

  /** Returns the query of {@code PUT /v1/roster} that states the present readings. */
  static String formatQuery() {
    return "wall_ms=%s&boot_id=%s&uptime_us=%s"
        .formatted(System.currentTimeMillis(), BOOT_CLOCK.getBootId(), BOOT_CLOCK.getMicros());
  }
}
