package org.vikela.cli.hub;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.vikela.core.identity.Identity;
import org.vikela.core.message.api.Priority;

/**
 * Sends notes at random times, however slowly they are delivered. Both senders and hospitals follow
 * Zipf's law. A tenth of the notes are urgent, and a tenth are replies from a hospital.
 */
final class LoadGenerator {
  private static final double ZIPF_EXPONENT = 0.8;
  private static final double URGENT_SHARE = 0.1;
  private static final double REPLY_SHARE = 0.1;

  private record Site(LoadSite site, LoadThread thread, String deviceId) {}

  private final SplittableRandom random = new SplittableRandom();
  private final List<Site> hospitals;
  private final List<Site> workers;

  /** Sends only backlogs, and has its own thread, so that it delays no other site. */
  private final List<Site> flooders;

  private final double[] cumulativeWorkerWeights;
  private final int[] hospitalIndexByWorker;
  private final AtomicLong nextSerial = new AtomicLong();

  private final boolean segregated;

  /** If {@code segregated}, every tenth worker has only urgent notes, and the others have none. */
  LoadGenerator(LoadProgram program, NoteLedger ledger, int threadCount, boolean segregated)
      throws IOException {
    this.segregated = segregated;
    List<LoadThread> threads = new ArrayList<>();
    while (threads.size() < threadCount) {
      threads.add(new LoadThread());
    }
    hospitals = createSites(program.listHospitals(), threads, ledger);
    List<Identity> identities = program.listWorkers();
    workers = createSites(identities.subList(1, identities.size()), threads, ledger);
    flooders = createSites(identities.subList(0, 1), List.of(new LoadThread()), ledger);
    cumulativeWorkerWeights = computeCumulativeWeights(workers.size());
    double[] hospitalWeights = computeCumulativeWeights(hospitals.size());
    hospitalIndexByWorker = workers.stream().mapToInt(site -> drawIndex(hospitalWeights)).toArray();
  }

  /** Makes every site lose its uplinks and dial, all at once. */
  void restartNetworks() {
    for (List<Site> sites : List.of(hospitals, workers, flooders)) {
      setNetworks(sites, false);
      setNetworks(sites, true);
    }
  }

  void setHospitalNetworks(boolean available) {
    setNetworks(hospitals, available);
  }

  /** Has one worker save {@code noteCount} routine notes for the busiest hospital. */
  void sendBacklog(int noteCount) {
    for (int count = 0; count < noteCount; count++) {
      sendNote(flooders.get(0), hospitals.get(0), Priority.ROUTINE, Long.MIN_VALUE);
    }
  }

  /** Returns after {@code duration}. */
  void sendNotes(double notesPerSecond, Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    for (long dueNanos = System.nanoTime();
        dueNanos < endNanos;
        dueNanos += (long) (random.nextExponential() * 1e9 / notesPerSecond)) {
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      int workerIndex = drawIndex(cumulativeWorkerWeights);
      Site worker = workers.get(workerIndex);
      Site hospital = hospitals.get(hospitalIndexByWorker[workerIndex]);
      boolean isReply = random.nextDouble() < REPLY_SHARE;
      boolean urgent = segregated ? workerIndex % 10 == 9 : random.nextDouble() < URGENT_SHARE;
      Priority priority = urgent ? Priority.URGENT : Priority.ROUTINE;
      sendNote(isReply ? hospital : worker, isReply ? worker : hospital, priority, dueNanos);
    }
  }

  private static void setNetworks(List<Site> sites, boolean available) {
    sites.forEach(site -> site.thread().execute(() -> site.site().setNetwork(available)));
  }

  private void sendNote(Site sender, Site destination, Priority priority, long dueNanos) {
    NoteLedger.Note note =
        new NoteLedger.Note(
            nextSerial.getAndIncrement(),
            sender.site().getIndex(),
            destination.site().getIndex(),
            priority,
            dueNanos);
    sender.thread().execute(() -> sender.site().sendNote(note, destination.deviceId()));
  }

  private static List<Site> createSites(
      List<Identity> identities, List<LoadThread> threads, NoteLedger ledger) {
    List<CompletableFuture<Site>> sites = new ArrayList<>();
    for (Identity identity : identities) {
      LoadThread thread = threads.get(sites.size() % threads.size());
      String deviceId = identity.getMember().enrolment().deviceId();
      sites.add(
          CompletableFuture.supplyAsync(
              () -> new Site(new LoadSite(identity, thread, ledger), thread, deviceId), thread));
    }
    return sites.stream().map(CompletableFuture::join).toList();
  }

  private static double[] computeCumulativeWeights(int count) {
    double[] weights = new double[count];
    Arrays.setAll(weights, index -> Math.pow(index + 1, -ZIPF_EXPONENT));
    Arrays.parallelPrefix(weights, Double::sum);
    return weights;
  }

  private int drawIndex(double[] cumulativeWeights) {
    double target = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, target);
    return index >= 0 ? index : -index - 1;
  }
}
