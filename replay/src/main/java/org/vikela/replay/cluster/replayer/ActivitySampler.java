package org.vikela.replay.cluster.replayer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.vikela.replay.cluster.usage.Activity;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Gathering;

/** Samples what this replayer's devices are doing. It runs on the executor of {@link Peers}. */
final class ActivitySampler {
  private final Components components;
  private final int[] devices;
  private final long[] lastStepMicros;
  private final Map<Integer, List<Attendance>> attendancesByDevice = new HashMap<>();

  ActivitySampler(Components components) {
    this.components = components;
    devices = components.devices().getDevices().stream().mapToInt(Integer::intValue).toArray();
    lastStepMicros = new long[devices.length];
    Arrays.fill(lastStepMicros, -1);
    for (Gathering gathering : components.gatherings()) {
      for (Attendance attendance : gathering.attendances()) {
        attendancesByDevice
            .computeIfAbsent(attendance.device(), device -> new ArrayList<>())
            .add(attendance);
      }
    }
  }

  /** Returns the activity since the previous call. */
  Activity sampleActivity() {
    long[] timesMicros = new long[devices.length];
    boolean stepped = false;
    boolean gathered = false;
    for (int index = 0; index < devices.length; index++) {
      long stepMicros = components.devices().getStepMicros(devices[index]);
      if (stepMicros != lastStepMicros[index]) {
        lastStepMicros[index] = stepMicros;
        stepped = true;
        gathered |= isGathered(devices[index], stepMicros);
      }
      timesMicros[index] =
          Math.max(stepMicros, components.scheduler().getCheckpoint(devices[index]).timeMicros());
    }
    Arrays.sort(timesMicros);
    int awaitedMachine = findAwaitedMachine();
    Activity.Kind running = gathered ? Activity.Kind.GATHERING : Activity.Kind.CONTACTS;
    Activity.Kind waiting =
        awaitedMachine == Activity.NO_MACHINE ? Activity.Kind.IDLE : Activity.Kind.BLOCKED;
    return new Activity(
        stepped ? running : waiting,
        awaitedMachine,
        timesMicros[0],
        timesMicros[timesMicros.length / 2]);
  }

  private boolean isGathered(int device, long timeMicros) {
    return attendancesByDevice.getOrDefault(device, List.of()).stream()
        .anyMatch(row -> row.startMicros() <= timeMicros && timeMicros < row.endMicros());
  }

  private int findAwaitedMachine() {
    int awaitedMachine = Activity.NO_MACHINE;
    long earliestMicros = Long.MAX_VALUE;
    for (Map.Entry<Integer, Peer> entry : components.peers().getPeersByReplayer().entrySet()) {
      long dependencyMicros = entry.getValue().findDependencyMicros();
      if (dependencyMicros < earliestMicros
          && !components.config().topology().isLocal(entry.getKey())) {
        earliestMicros = dependencyMicros;
        awaitedMachine = components.config().topology().getMachine(entry.getKey());
      }
    }
    return awaitedMachine;
  }
}
