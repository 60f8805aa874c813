package org.vikela.node.benchmark;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.vikela.core.platform.Entropy;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.store.JdbcConnection;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.SqliteStore;

/**
 * Measures commits beside bare syncs. Arguments: a directory, the store count, the thread count.
 */
public final class StoreBenchmark {
  private static final int ROUND_COUNT = 3;
  private static final int SECONDS_PER_ROUND = 2;

  private StoreBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "benchmark");
    int threadCount = Integer.parseInt(arguments[2]);
    List<Runnable> commits = new ArrayList<>();
    List<Runnable> syncs = new ArrayList<>();
    try {
      for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
        SqliteStore store =
            SqliteStore.open(JdbcConnection.PORTS, directory.resolve("store" + index));
        Entropy entropy = new Random(index)::nextBytes;
        commits.add(() -> store.commit(createBatch(entropy)));
        syncs.add(new SyncProbe(directory.resolve("probe" + index))::writeAndSync);
      }
      for (int round = 0; round < ROUND_COUNT; round++) {
        System.out.printf(
            "%d commits/s, %d bare syncs/s%n",
            measureRate(commits, threadCount), measureRate(syncs, threadCount));
      }
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  /** Returns the writes of one relayed note: the commit header, the body and its tokens. */
  private static WriteBatch createBatch(Entropy entropy) {
    byte[] messageId = entropy.nextBytes(Long.BYTES);
    return new WriteBatch(
        List.of(
            new WriteBatch.Write(new Table(100, "header"), new byte[1], entropy.nextBytes(16)),
            new WriteBatch.Write(new Table(101, "body"), messageId, new byte[2_000]),
            new WriteBatch.Write(new Table(102, "tokens"), messageId, new byte[60])),
        List.of());
  }

  /** Each thread cycles through its own share of {@code operations}. */
  private static long measureRate(List<Runnable> operations, int threadCount) throws Exception {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(SECONDS_PER_ROUND);
    int shareSize = operations.size() / threadCount;
    ExecutorService executor =
        Executors.newFixedThreadPool(threadCount, new DaemonThreads("benchmark"));
    List<Callable<Integer>> workers =
        IntStream.range(0, threadCount)
            .<Callable<Integer>>mapToObj(
                threadIndex ->
                    () -> {
                      int count = 0;
                      while (System.nanoTime() < deadlineNanos) {
                        operations.get(threadIndex * shareSize + count++ % shareSize).run();
                      }
                      return count;
                    })
            .toList();
    long total = 0;
    for (var result : executor.invokeAll(workers)) {
      total += result.get();
    }
    executor.shutdown();
    return total / SECONDS_PER_ROUND;
  }
}
