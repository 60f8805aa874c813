package org.vikela.replay.cluster.replayer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.vikela.replay.cluster.transport.RecordCodec;
import org.vikela.replay.state.DeviceState;
import org.vikela.runtime.store.DurableFiles;

/**
 * What a replayer needs after a restart. It may be a second old: hosts refuse requests from before
 * their last commit, and arbiters refuse a stay twice.
 *
 * @param counterFloor what commit counters were raised to when this machine joined with empty disks
 * @param sharedMicros {@link Peer#getSharedMicros} by replayer
 */
record Checkpoint(
    long presentMicros,
    long counterFloor,
    List<DeviceState> states,
    Map<Integer, Long> sharedMicros) {
  private static final RecordCodec<Checkpoint> CODEC = new RecordCodec<>(Checkpoint.class);

  static Optional<Checkpoint> read(Path file) throws IOException {
    return Files.exists(file)
        ? Optional.of(CODEC.decode(Files.readAllBytes(file)))
        : Optional.empty();
  }

  /**
   * Returns the checkpoint of devices that join at {@code presentMicros} with empty disks. They
   * skip the earlier workload. No device commits once a virtual millisecond, so the counter floor
   * exceeds every commit number of the lost disks, and the devices fence themselves.
   */
  static Checkpoint createEmpty(Collection<Integer> devices, long presentMicros) {
    List<DeviceState> states = new ArrayList<>();
    for (int device : devices) {
      DeviceState initial = DeviceState.createInitial(device);
      states.add(
          new DeviceState(
              device, presentMicros, initial.process(), initial.radio(), initial.ledger()));
    }
    return new Checkpoint(
        presentMicros, TimeUnit.MICROSECONDS.toMillis(presentMicros), states, Map.of());
  }

  void write(Path file) throws IOException {
    DurableFiles.writeAtomically(file, CODEC.encode(this));
  }
}
