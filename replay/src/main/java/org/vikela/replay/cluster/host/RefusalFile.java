package org.vikela.replay.cluster.host;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import org.vikela.history.HistoryRecord.FaultInjected;
import org.vikela.scenario.FaultKind;

/**
 * Stores the interval in which a full disk has refused a device's commits, so that it survives a
 * kill. The file is allocated at the start and overwritten in place, which needs no free space.
 */
final class RefusalFile {
  /** The interval's start and exclusive end. Both are 0 if there is no interval. */
  private static final int SIZE_BYTES = 2 * Long.BYTES;

  private final Path file;

  RefusalFile(Path file) {
    this.file = file;
  }

  /** Returns the stored interval, and allocates the file if it is missing or incomplete. */
  @Nullable FaultInjected loadInterval(int device) throws IOException {
    if (!Files.exists(file) || Files.size(file) < SIZE_BYTES) {
      writeBytes(new byte[SIZE_BYTES], StandardOpenOption.WRITE);
      return null;
    }
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    long startMicros = content.getLong();
    long durationMicros = content.getLong() - 1 - startMicros;
    return durationMicros < 0
        ? null
        : new FaultInjected(device, startMicros, FaultKind.DISK_FULL.toString(), durationMicros, 0);
  }

  void writeInterval(@Nullable FaultInjected interval) {
    ByteBuffer content = ByteBuffer.allocate(SIZE_BYTES);
    if (interval != null) {
      content.putLong(interval.timeMicros());
      content.putLong(interval.timeMicros() + interval.durationMicros() + 1);
    }
    writeBytes(content.array(), StandardOpenOption.DSYNC);
  }

  private void writeBytes(byte[] content, StandardOpenOption option) {
    try {
      Files.write(file, content, StandardOpenOption.CREATE, option);
    } catch (IOException ignored) {
      // A full copy-on-write file system refuses even this. The next commit records the interval.
    }
  }
}
