package org.vikela.node.benchmark;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.QueueStatistics;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.node.example.EmbeddedHandset;
import org.vikela.node.store.JdbcConnection;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.FileCommitCounter;
import org.vikela.runtime.store.SqliteStore;

/**
 * Measures a device that holds many notes, and prints CSV rows of note count, figure and value.
 * Arguments: a directory on the disk, and note counts.
 *
 * <p>The figures are send latency beside a bare fsync, load time, heap and session CPU. Run it with
 * {@code -Xmx64m -XX:+UseSerialGC}, and the distribution's jars and this module's test classes on
 * the class path.
 */
public final class DeviceBenchmark {
  private static final int DEVICE_COUNT = 3_000;
  private static final int VILLAGE_COUNT = 40;
  private static final int NOTE_BYTES = 2_000;
  private static final int FILL_BATCH_SIZE = 500;
  private static final int SAMPLE_COUNT = 2_000;
  private static final int PEER_COUNT = 3;
  private static final int MEETING_COUNT = 4;

  private final Roster roster = createRoster();
  private final Random random = new Random(1);
  private final int noteCount;

  private DeviceBenchmark(int noteCount) {
    this.noteCount = noteCount;
  }

  public static void main(String[] arguments) throws IOException {
    for (String noteCount : List.of(arguments).subList(1, arguments.length)) {
      Path directory = Files.createTempDirectory(Path.of(arguments[0]), "benchmark");
      try (FileCommitCounter counter =
          FileCommitCounter.open(directory.resolve("counter"), false)) {
        DeviceBenchmark benchmark = new DeviceBenchmark(Integer.parseInt(noteCount));
        benchmark.fillStore(directory, counter);
        benchmark.measureDevice(directory, counter);
      } finally {
        DurableFiles.deleteRecursively(directory);
      }
    }
  }

  private void fillStore(Path directory, CommitCounter counter) {
    try (SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, directory)) {
      EmbeddedHandset handset = new EmbeddedHandset(createIdentity(0), store, counter);
      for (int sentCount = 0; sentCount < noteCount; sentCount += FILL_BATCH_SIZE) {
        handset.callDevice(
            services ->
                Stream.generate(this::createNote)
                    .limit(FILL_BATCH_SIZE)
                    .map(services.messages()::send)
                    .toList());
      }
    }
  }

  private void measureDevice(Path directory, CommitCounter counter) throws IOException {
    long startNanos = System.nanoTime();
    try (SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, directory)) {
      EmbeddedHandset handset = new EmbeddedHandset(createIdentity(0), store, counter);
      handset.callDevice(services -> services.messages().getStatistics());
      printFigure("load_ms", (System.nanoTime() - startNanos) / 1e6);
      System.gc();
      printFigure(
          "heap_mb", ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1e6);
      measureSends(handset, directory.resolve("probe"));
      measureSessions(handset, directory);
    }
  }

  /** Alternates sends with bare syncs, so that both meet the same load on the disk. */
  private void measureSends(EmbeddedHandset handset, Path probeFile) throws IOException {
    long[] sendNanos = new long[SAMPLE_COUNT];
    long[] syncNanos = new long[SAMPLE_COUNT];
    try (SyncProbe probe = new SyncProbe(probeFile)) {
      for (int index = 0; index < SAMPLE_COUNT; index++) {
        sendNanos[index] =
            measureNanos(
                System::nanoTime,
                () -> handset.callDevice(services -> services.messages().send(createNote())));
        syncNanos[index] = measureNanos(System::nanoTime, probe::writeAndSync);
      }
    }
    printPercentiles("send", sendNanos);
    printPercentiles("fsync", syncNanos);
  }

  /** Meets each of some empty peers several times. The CPU time is that of both ends. */
  private void measureSessions(EmbeddedHandset handset, Path directory) {
    LongSupplier cpuClock = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
    long[][] cpuNanos = new long[MEETING_COUNT][PEER_COUNT];
    long[][] movedCounts = new long[MEETING_COUNT][PEER_COUNT];
    for (int index = 0; index < PEER_COUNT; index++) {
      try (SqliteStore store =
          SqliteStore.open(JdbcConnection.PORTS, directory.resolve("peer" + index))) {
        EmbeddedHandset peer =
            new EmbeddedHandset(createIdentity(1 + index), store, new MemoryCounter());
        for (int meeting = 0; meeting < MEETING_COUNT; meeting++) {
          long heldCount = countNotes(peer);
          cpuNanos[meeting][index] =
              measureNanos(cpuClock, () -> handset.meetPeer(peer, 15 * Micros.MINUTE));
          movedCounts[meeting][index] = countNotes(peer) - heldCount;
        }
      }
    }
    for (int meeting = 0; meeting < MEETING_COUNT; meeting++) {
      String prefix = "session_" + (meeting + 1);
      printFigure(prefix + "_cpu_ms", Arrays.stream(cpuNanos[meeting]).sum() / 1e6 / PEER_COUNT);
      printFigure(
          prefix + "_moved_notes", Arrays.stream(movedCounts[meeting]).average().orElseThrow());
    }
  }

  private static long countNotes(EmbeddedHandset handset) {
    QueueStatistics queues = handset.callDevice(services -> services.messages().getStatistics());
    return queues.relayedCount() + queues.inboxCount();
  }

  private NoteRequest createNote() {
    return NoteRequest.of(
        "d" + (1 + random.nextInt(DEVICE_COUNT - 1)),
        new byte[NOTE_BYTES],
        random.nextInt(10) == 0 ? Priority.URGENT : Priority.ROUTINE);
  }

  private static long measureNanos(LongSupplier clock, Runnable action) {
    long startNanos = clock.getAsLong();
    action.run();
    return clock.getAsLong() - startNanos;
  }

  private void printPercentiles(String name, long[] nanos) {
    Arrays.sort(nanos);
    printFigure(name + "_ms_p50", nanos[nanos.length / 2] / 1e6);
    printFigure(name + "_ms_p99", nanos[nanos.length * 99 / 100] / 1e6);
  }

  private void printFigure(String figure, double value) {
    System.out.printf(Locale.ROOT, "%d,%s,%.3f%n", noteCount, figure, value);
  }

  private Identity createIdentity(int index) {
    return new Identity(roster, index, createKeys(index));
  }

  private static Roster createRoster() {
    ProgramAuthority authority = new ProgramAuthority(createKeys(-1));
    for (int index = 0; index < DEVICE_COUNT; index++) {
      authority.enroll(
          new Enrolment("d" + index, "Worker", "v" + index % VILLAGE_COUNT, false),
          createKeys(index).getPublicKeys());
    }
    return authority.getRoster();
  }

  private static PrivateKeys createKeys(int index) {
    return new PrivateKeys(ByteBuffer.allocate(PrivateKeys.SEED_BYTES).putInt(index).array());
  }
}
