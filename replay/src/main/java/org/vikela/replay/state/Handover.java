package org.vikela.replay.state;

import java.util.List;

/**
 * A device at the start of a stay in an encounter, with its workload until the end of the stay.
 *
 * @param signals those that overlap the stay, and the next one, sorted by time
 * @param gateway with the links that overlap the stay
 */
public record Handover(
    DeviceState state, List<WorkloadItem> workload, List<Signal> signals, Gateway gateway) {
  /** Creates the handover of a device with no narrowband modem. */
  public Handover(DeviceState state, List<WorkloadItem> workload, List<Signal> signals) {
    this(state, workload, signals, Gateway.NONE);
  }
}
