package org.vikela.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Reading;

/**
 * The monotonic clock of a real node. On Linux it is the time since boot, which counts suspend and
 * continues across processes. Elsewhere it is the JVM's clock, with no boot id. Thread-safe.
 */
public final class BootClock {
  /** A wall clock that departs from the JVM's by this much may have counted a suspend. */
  private static final long RESYNC_SKEW_MICROS = 100 * Micros.MILLISECOND;

  private static final long RESYNC_INTERVAL_MICROS = 10 * Micros.SECOND;

  private final Path uptimeFile;
  private final LongSupplier processMicros;
  private final long bootId;
  private final boolean continuous;

  /** The clock minus {@link #processMicros}. It never decreases. */
  private long offsetMicros;

  private long syncedProcessMicros;
  private long syncedWallOffsetMicros;

  public BootClock() {
    this(Path.of("/proc"), () -> TimeUnit.NANOSECONDS.toMicros(System.nanoTime()));
  }

  /** {@code processMicros} is a monotonic clock that may stop during a suspend. */
  BootClock(Path procDirectory, LongSupplier processMicros) {
    this.processMicros = processMicros;
    uptimeFile = procDirectory.resolve("uptime");
    OptionalLong uptimeMicros = readUptimeMicros();
    syncedProcessMicros = processMicros.getAsLong();
    offsetMicros = uptimeMicros.orElse(0) - syncedProcessMicros;
    bootId =
        uptimeMicros.isPresent()
            ? readBootId(procDirectory.resolve("sys/kernel/random/boot_id"))
            : Reading.UNKNOWN_BOOT_ID;
    continuous =
        bootId != Reading.UNKNOWN_BOOT_ID && isPhysicalMachine(procDirectory.resolve("cpuinfo"));
  }

  /** Returns whether the clock counts all time, which that of a paused virtual machine may not. */
  boolean isContinuous() {
    return continuous;
  }

  public long getBootId() {
    return bootId;
  }

  public synchronized long getMicros() {
    long nowMicros = processMicros.getAsLong();
    long wallOffsetMicros = System.currentTimeMillis() * Micros.MILLISECOND - nowMicros;
    if (bootId != Reading.UNKNOWN_BOOT_ID
        && (Math.abs(wallOffsetMicros - syncedWallOffsetMicros) > RESYNC_SKEW_MICROS
            || nowMicros - syncedProcessMicros > RESYNC_INTERVAL_MICROS)) {
      long uptimeMicros = readUptimeMicros().orElse(0);
      // The uptime is rounded down and read first, so the offset is never too high.
      nowMicros = processMicros.getAsLong();
      offsetMicros = Math.max(offsetMicros, uptimeMicros - nowMicros);
      syncedProcessMicros = nowMicros;
      syncedWallOffsetMicros = wallOffsetMicros;
    }
    return nowMicros + offsetMicros;
  }

  private OptionalLong readUptimeMicros() {
    try {
      double seconds = Double.parseDouble(Files.readString(uptimeFile).split(" ", 2)[0]);
      return OptionalLong.of((long) (seconds * Micros.SECOND));
    } catch (IOException | NumberFormatException e) {
      return OptionalLong.empty();
    }
  }

  /** Only x86 has the {@code flags} line, so other processors count as virtual. */
  private static boolean isPhysicalMachine(Path cpuInfoFile) {
    try (Stream<String> lines = Files.lines(cpuInfoFile)) {
      return lines
          .filter(line -> line.startsWith("flags"))
          .limit(1)
          .anyMatch(line -> !line.contains("hypervisor"));
    } catch (IOException | UncheckedIOException e) {
      return false;
    }
  }

  private static long readBootId(Path file) {
    try {
      UUID id = UUID.fromString(Files.readString(file).strip());
      return id.getMostSignificantBits() ^ id.getLeastSignificantBits();
    } catch (IOException | IllegalArgumentException e) {
      return Reading.UNKNOWN_BOOT_ID;
    }
  }
}
