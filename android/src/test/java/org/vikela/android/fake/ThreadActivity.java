package org.vikela.android.fake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells whether another thread has work. The JVM reports a thread as waiting until it has a core,
 * and does not tell a sync from a socket's read. Where Linux's task states exist, they add both.
 */
public final class ThreadActivity {
  /** For a wait that only ends a test that hangs. It is long enough for a saturated machine. */
  public static final Duration HANG_TIMEOUT = Duration.ofMinutes(10);

  private static final File TASK_DIRECTORY = new File("/proc/self/task");

  /** Covers a task's id, its name of at most 15 bytes, and its state. */
  private static final int STAT_PREFIX_BYTES = 40;

  /** Earlier tests leave many idle threads, whose states would be slow to read. */
  private final Set<String> earlierTaskIds = Set.copyOf(listTaskIds());

  public void waitUntilIdle() {
    await()
        .atMost(HANG_TIMEOUT)
        .dontCatchUncaughtExceptions()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(1))
        .until(() -> !isAnyBusy());
  }

  public boolean isAnyBusy() {
    Thread[] buffer = new Thread[2 * Thread.activeCount()];
    List<Thread> threads =
        Arrays.stream(buffer, 0, Thread.enumerate(buffer))
            .filter(thread -> !thread.equals(Thread.currentThread()))
            .toList();
    return isAnyComputing(threads)
        || listTaskIds().stream()
            .anyMatch(taskId -> !earlierTaskIds.contains(taskId) && isTaskBusy(taskId, threads));
  }

  private static boolean isAnyComputing(List<Thread> threads) {
    long[] ids = threads.stream().mapToLong(Thread::getId).toArray();
    return Stream.of(ManagementFactory.getThreadMXBean().getThreadInfo(ids))
        .anyMatch(
            info ->
                info != null
                    && info.getThreadState() == Thread.State.RUNNABLE
                    && !info.isInNative());
  }

  private static List<String> listTaskIds() {
    return List.of(Objects.requireNonNullElse(TASK_DIRECTORY.list(), new String[0]));
  }

  /**
   * Returns whether the task is runnable or waits for a disk, and is one of {@code threads}. That
   * excludes the JVM's compilers and collectors.
   */
  private static boolean isTaskBusy(String taskId, List<Thread> threads) {
    try (InputStream input = new FileInputStream(new File(TASK_DIRECTORY, taskId + "/stat"))) {
      String stat = new String(input.readNBytes(STAT_PREFIX_BYTES), ISO_8859_1);
      int nameEndIndex = stat.lastIndexOf(')');
      if (!stat.startsWith(") R", nameEndIndex) && !stat.startsWith(") D", nameEndIndex)) {
        return false;
      }
      String namePrefix = stat.substring(stat.indexOf('(') + 1, nameEndIndex);
      return threads.stream().anyMatch(thread -> thread.getName().startsWith(namePrefix));
    } catch (IOException e) {
      // The task has ended, and may have woken another.
      return true;
    }
  }
}
