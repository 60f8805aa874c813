package org.vikela.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Reading;

class BootClockTest {
  private final AtomicLong processMicros = new AtomicLong(-5);

  @TempDir Path procDirectory;

  @Test
  void countsASuspendThatTheProcessClockMisses() throws IOException {
    writeBootFiles();
    BootClock clock = new BootClock(procDirectory, processMicros::get);
    assertThat(clock.getMicros()).isEqualTo(100_250_000);

    processMicros.addAndGet(Micros.MINUTE);
    Files.writeString(procDirectory.resolve("uptime"), "172960.25 600.00\n");

    assertThat(clock.getMicros()).isEqualTo(100_250_000 + Micros.MINUTE + 2 * Micros.DAY);
    assertThat(clock.getBootId()).isNotEqualTo(Reading.UNKNOWN_BOOT_ID);
  }

  @Test
  void hasNoBootIdWithoutAnUptime() {
    BootClock clock = new BootClock(procDirectory, processMicros::get);
    processMicros.addAndGet(Micros.MINUTE);

    assertThat(clock.getMicros()).isEqualTo(Micros.MINUTE);
    assertThat(clock.getBootId()).isEqualTo(Reading.UNKNOWN_BOOT_ID);
  }

  @ParameterizedTest
  @CsvSource({"flags : fpu vmx, true", "flags : fpu hypervisor vmx, false", "Features : fp, false"})
  void isContinuousOnlyOnAPhysicalMachine(String cpuInfo, boolean expected) throws IOException {
    Files.writeString(procDirectory.resolve("cpuinfo"), "processor : 0\n" + cpuInfo + "\n");
    assertThat(new BootClock(procDirectory, processMicros::get).isContinuous()).isFalse();

    writeBootFiles();

    assertThat(new BootClock(procDirectory, processMicros::get).isContinuous()).isEqualTo(expected);
  }

  private void writeBootFiles() throws IOException {
    Path bootIdFile =
        Files.createDirectories(procDirectory.resolve("sys/kernel/random")).resolve("boot_id");
    Files.writeString(bootIdFile, "3f1c9a52-7b0e-4d11-9c55-0a6b2e8d4f70\n");
    Files.writeString(procDirectory.resolve("uptime"), "100.25 380.00\n");
  }
}
