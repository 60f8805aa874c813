package org.vikela.replay.cluster.usage;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Figures from Linux's {@code /proc}. Each is 0 on another system, or once its thread has ended.
 */
public final class ProcFiles {
  private static final String THREAD_DIRECTORY = "/proc/self/task/";
  private static final long NANOS_PER_CLOCK_TICK = 10_000_000;

  /** The fields utime and stime follow the parenthesized name and 11 others. */
  private static final Pattern THREAD_TICKS = Pattern.compile("\\) (?:\\S+ ){11}(\\d+) (\\d+) ");

  private static final Pattern STEAL_TICKS = Pattern.compile("^cpu +(?:\\d+ ){7}(\\d+)");
  private static final Pattern CORE_LINE = Pattern.compile("\ncpu\\d");
  private static final Pattern RESIDENT_KIBIBYTES = Pattern.compile("VmRSS:\\s+(\\d+)");

  private ProcFiles() {}

  public static long readCpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().map(Duration::toNanos).orElse(0L);
  }

  /** Returns the mean time that the hypervisor has taken from a core since the boot. */
  public static long readStealNanosPerCore() {
    String text = readText("/proc/stat");
    long coreCount = Math.max(1, CORE_LINE.matcher(text).results().count());
    return sumGroups(STEAL_TICKS, text) * NANOS_PER_CLOCK_TICK / coreCount;
  }

  public static long readResidentBytes() {
    return sumGroups(RESIDENT_KIBIBYTES, readText("/proc/self/status")) << 10;
  }

  static List<String> listThreads() {
    String[] names = new File(THREAD_DIRECTORY).list();
    return names == null ? List.of() : List.of(names);
  }

  static String readThreadName(String thread) {
    return readText(THREAD_DIRECTORY + thread + "/comm");
  }

  static long readThreadCpuNanos(String thread) {
    return sumGroups(THREAD_TICKS, readText(THREAD_DIRECTORY + thread + "/stat"))
        * NANOS_PER_CLOCK_TICK;
  }

  private static long sumGroups(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    long sum = 0;
    for (int group = matcher.find() ? matcher.groupCount() : 0; group > 0; group--) {
      sum += Long.parseLong(matcher.group(group));
    }
    return sum;
  }

  private static String readText(String path) {
    try {
      return Files.readString(Path.of(path));
    } catch (IOException e) {
      return "";
    }
  }
}
