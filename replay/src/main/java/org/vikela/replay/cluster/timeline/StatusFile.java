package org.vikela.replay.cluster.timeline;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.vikela.core.wire.MalformedDataException;
import org.vikela.replay.cluster.transport.RecordCodec;
import org.vikela.replay.cluster.usage.ReplayerStatus;

/** The latest status of every replayer of a run, as one machine has heard it. It is not synced. */
public record StatusFile(int machineCount, List<ReplayerStatus> statuses) {
  /** Returns no status if {@code file} is absent, or a power loss has damaged it. */
  public static StatusFile read(Path file) throws IOException {
    try {
      return Files.exists(file)
          ? new RecordCodec<>(StatusFile.class).decode(Files.readAllBytes(file))
          : new StatusFile(0, List.of());
    } catch (MalformedDataException e) {
      return new StatusFile(0, List.of());
    }
  }

  public void write(Path file) throws IOException {
    Path temporaryFile = Path.of(file + ".tmp");
    Files.write(temporaryFile, new RecordCodec<>(StatusFile.class).encode(this));
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
