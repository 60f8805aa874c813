package org.vikela.node.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bouncycastle.util.encoders.Hex;
import org.vikela.core.identity.Identity;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.ReceiptObserver;
import org.vikela.node.example.EmbeddedHandset;
import org.vikela.node.store.JdbcConnection;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.FileCommitCounter;
import org.vikela.runtime.store.FileKeyStorage;
import org.vikela.runtime.store.SqliteStore;
import org.vikela.runtime.store.port.KeyStorage;

/**
 * Fills the inbox of device {@code h1}, a member of facility {@code hospital}, faster than real
 * senders can, so that {@code vikela node} can then be measured on it. Arguments: a programme's
 * directory with workers {@code chw0} and up, the directories of the node's keys and counters, the
 * number of workers, and the notes of each. A note has 1 to 5 kB; half are ODK submissions.
 */
public final class HospitalBenchmark {
  private static final int SEALING_THREAD_COUNT = 4;
  private static final String[] SYLLABLES =
      "a ki no ma ri che we o ti e nyo ka mu si de la bu ge ha ja pe zo ndi mbe lu fa".split(" ");
  private static final int VOCABULARY_SIZE = 5_000;

  private HospitalBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path devices = Path.of(arguments[0], "devices");
    KeyStorage keys = new FileKeyStorage(Path.of(arguments[1]));
    int workerCount = Integer.parseInt(arguments[3]);
    int notesPerWorker = Integer.parseInt(arguments[4]);
    DataDirectory directory = new DataDirectory(devices.resolve("h1"));
    Identity identity = directory.readIdentity(keys);
    Path counterDirectory =
        Path.of(arguments[2], Hex.toHexString(identity.keys().getPublicKeys().signingKey()));
    DurableFiles.createDirectories(counterDirectory);
    ExecutorService sealers =
        Executors.newFixedThreadPool(SEALING_THREAD_COUNT, new DaemonThreads("sealer"));
    try (FileCommitCounter counter =
            FileCommitCounter.openWriteBack(counterDirectory.resolve("counter"));
        SqliteStore store =
            directory.openStore(JdbcConnection.PORTS, keys, identity.roster().getProgramKeys())) {
      EmbeddedHandset hospital =
          new EmbeddedHandset(
              identity,
              new Platform(
                  store,
                  counter,
                  new SecureRandom()::nextBytes,
                  ReceiptObserver.NONE,
                  tasks -> tasks.parallelStream().forEach(Runnable::run)));
      Deque<CompletableFuture<EmbeddedHandset>> workers = new ArrayDeque<>();
      long startNanos = System.nanoTime();
      for (int index = 0; index < workerCount || !workers.isEmpty(); index++) {
        if (index < workerCount) {
          DataDirectory worker = new DataDirectory(devices.resolve("chw" + index));
          workers.add(
              CompletableFuture.supplyAsync(
                  () -> startWorker(worker, keys, notesPerWorker), sealers));
        }
        if (workers.size() > 2 * SEALING_THREAD_COUNT || index >= workerCount) {
          workers.remove().join().meetPeer(hospital, 90 * Micros.DAY / workerCount);
        }
        if (index % 100 == 0) {
          System.out.println(
              (System.nanoTime() - startNanos) / 1_000_000_000
                  + " s: "
                  + hospital.callDevice(services -> services.messages().getStatistics()));
        }
      }
    }
  }

  private static EmbeddedHandset startWorker(
      DataDirectory directory, KeyStorage keys, int noteCount) {
    try {
      EmbeddedHandset worker =
          new EmbeddedHandset(directory.readIdentity(keys), new MemoryStore(), new MemoryCounter());
      Random random = new Random(directory.path().getFileName().toString().hashCode());
      worker.callDevice(
          services ->
              IntStream.range(0, noteCount)
                  .mapToObj(index -> services.messages().send(createNote(random, index % 2 == 1)))
                  .toList());
      return worker;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static NoteRequest createNote(Random random, boolean isForm) {
    int byteCount = 1_000 + random.nextInt(4_000);
    String name = createWord(random, 6);
    StringBuilder text =
        new StringBuilder(isForm ? "<data id='referral'><name>%s</name>".formatted(name) : name);
    for (int field = 1; text.length() < byteCount; field++) {
      String words =
          chooseWord(random) + " " + chooseWord(random) + " " + random.nextInt(200) + " ";
      text.append(
          isForm
              ? "<observation_" + field + ">" + words + "</observation_" + field + ">"
              : " " + words);
    }
    return new NoteRequest(
        "hospital",
        text.append(isForm ? "</data>" : "").toString().getBytes(UTF_8),
        Priority.ROUTINE,
        3 * Micros.DAY,
        isForm ? "text/xml" : "text/plain",
        null);
  }

  /** Words follow Zipf's law, as in real text. */
  private static String chooseWord(Random random) {
    int rank = (int) Math.pow(VOCABULARY_SIZE, random.nextDouble());
    return createWord(new Random(rank * 0x9e3779b97f4a7c15L), 2 + rank % 3);
  }

  private static String createWord(Random random, int syllableCount) {
    return random
        .ints(syllableCount, 0, SYLLABLES.length)
        .mapToObj(index -> SYLLABLES[index])
        .collect(Collectors.joining());
  }
}
