package org.vikela.scenario.generate;

import java.util.List;
import org.vikela.scenario.DeviceSpec;

/** Adds devices to a scenario. A position is a device or facility index from before that. */
interface Renumbering {
  /** Returns all devices, in order of enrolment. */
  List<DeviceSpec> getDevices();

  /**
   * Returns the device that has {@code position} at {@code timeMicros}, or a facility's new index.
   */
  int findIndex(int position, long timeMicros);
}
