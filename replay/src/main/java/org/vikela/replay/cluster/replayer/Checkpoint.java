package org.vikela.replay.cluster.replayer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.vikela.replay.cluster.transport.RecordCodec;
import org.vikela.replay.state.DeviceState;
import org.vikela.runtime.store.DurableFiles;

/**
 * What a replayer needs after a restart. After a full disk it may be old: hosts refuse requests
 * from before their last commit, and arbiters refuse a stay twice.
 *
 * @param counterFloor what commit counters were raised to when this machine joined with empty disks
 * @param sharedMicros {@link Peer#getSharedMicros} by replayer
 * @param outageStartMicros by device, the start of an outage that is not yet in the history
 * @param initialDiskIds the disk ids of the peers with which this replayer began the run
 * @param donePeers the replayers whose devices have reached the end, and which may have exited
 */
record Checkpoint(
    long presentMicros,
    long counterFloor,
    List<DeviceState> states,
    Map<Integer, Long> sharedMicros,
    Map<Integer, Long> outageStartMicros,
    List<String> initialDiskIds,
    List<Integer> donePeers) {
  private static final RecordCodec<Checkpoint> CODEC = new RecordCodec<>(Checkpoint.class);

  /** Returns the checkpoint in {@code file}, advanced by its {@link CheckpointLog}. */
  static Optional<Checkpoint> read(Path file) throws IOException {
    return Files.exists(file)
        ? Optional.of(
            CODEC.decode(Files.readAllBytes(file)).applyEntries(CheckpointLog.readEntries(file)))
        : Optional.empty();
  }

  /**
   * Returns the checkpoint of devices that join at {@code presentMicros} with empty disks. They
   * skip the earlier workload. No device commits once a virtual millisecond, so the counter floor
   * exceeds every commit number of the lost disks, and the devices fence themselves.
   */
  static Checkpoint createEmpty(
      Collection<Integer> devices, long presentMicros, List<String> initialDiskIds) {
    List<DeviceState> states = new ArrayList<>();
    for (int device : devices) {
      DeviceState initial = DeviceState.createInitial(device);
      states.add(
          new DeviceState(
              device, presentMicros, initial.process(), initial.radio(), initial.ledger()));
    }
    return new Checkpoint(
        presentMicros,
        TimeUnit.MICROSECONDS.toMillis(presentMicros),
        states,
        Map.of(),
        Map.of(),
        initialDiskIds,
        List.of());
  }

  void write(Path file) throws IOException {
    DurableFiles.writeAtomically(file, CODEC.encode(this));
  }

  private Checkpoint applyEntries(List<CheckpointLog.Entry> entries) {
    Map<Integer, DeviceState> statesByDevice = new LinkedHashMap<>();
    states.forEach(state -> statesByDevice.put(state.device(), state));
    Map<Integer, Long> outageStarts = new HashMap<>(outageStartMicros);
    for (CheckpointLog.Entry entry : entries) {
      int device = entry.state().device();
      DeviceState known = Objects.requireNonNull(statesByDevice.get(device));
      if (CheckpointLog.STATE_ORDER.compare(entry.state(), known) > 0) {
        statesByDevice.put(device, entry.state());
        outageStarts.put(device, entry.outageStartMicros());
      }
    }
    outageStarts.values().removeIf(startMicros -> startMicros < 0);
    return new Checkpoint(
        presentMicros,
        counterFloor,
        List.copyOf(statesByDevice.values()),
        sharedMicros,
        outageStarts,
        initialDiskIds,
        donePeers);
  }
}
