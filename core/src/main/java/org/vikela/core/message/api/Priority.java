package org.vikela.core.message.api;

import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;

/** How soon a note is needed. It selects the copy limit and the default time to live. */
public enum Priority {
  URGENT(3 * Micros.DAY),
  ROUTINE(7 * Micros.DAY);

  private final long defaultTtlMicros;

  Priority(long defaultTtlMicros) {
    this.defaultTtlMicros = defaultTtlMicros;
  }

  public long getDefaultTtlMicros() {
    return defaultTtlMicros;
  }

  public int getCopyLimit(DeviceSettings settings) {
    return this == URGENT ? settings.urgentCopyLimit() : settings.routineCopyLimit();
  }
}
