package org.vikela.replay.state;

import java.util.List;

/** A device at the start of a stay in an encounter, with its workload until the end of the stay. */
public record Handover(DeviceState state, List<WorkloadItem> workload) {}
