package org.vikela.cli.lan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.vikela.core.message.api.Priority;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * Fourteen workers send notes to a clinic that they reach only through two carriers, while links
 * are cut or work one way and processes are killed. Times how long every saved note takes to be
 * confirmed once the faults stop. Each argument is a seed.
 */
public final class RecoveryBenchmark {
  private static final int WORKER_COUNT = 14;
  private static final int CARRIER_COUNT = 2;
  private static final int FAULT_SECONDS = 120;
  private static final int BYTES_PER_SECOND = 1_000_000;

  private RecoveryBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    for (String seed : arguments) {
      try (Fleet fleet = new Fleet(1 + CARRIER_COUNT + WORKER_COUNT)) {
        measureRecovery(fleet, Long.parseLong(seed));
      }
    }
  }

  private static void measureRecovery(Fleet fleet, long seed) throws Exception {
    NodeProcess clinic = fleet.getNodes().get(0);
    List<NodeProcess> workers =
        fleet.getNodes().subList(1 + CARRIER_COUNT, fleet.getNodes().size());
    for (NodeProcess carrier : fleet.getNodes().subList(1, 1 + CARRIER_COUNT)) {
      fleet.addRelay(carrier, clinic, BYTES_PER_SECOND);
      for (NodeProcess worker : workers) {
        fleet.addRelay(worker, carrier, BYTES_PER_SECOND);
      }
    }
    fleet.startNodes();
    fleet.getRelays().forEach(LinkRelay::startContact);
    ExecutorService threads = Executors.newCachedThreadPool(new DaemonThreads("sender"));
    Random random = new Random(seed);
    long startNanos = System.nanoTime();
    List<Future<List<String>>> notePaths = new ArrayList<>();
    for (NodeProcess worker : workers) {
      Random workerRandom = new Random(random.nextLong());
      notePaths.add(threads.submit(() -> sendNotes(worker, clinic, workerRandom, startNanos)));
    }
    while (Fleet.getSecondsSince(startNanos) < FAULT_SECONDS) {
      injectFault(fleet, random);
      Thread.sleep(random.nextInt(500));
    }
    fleet.getRelays().forEach(LinkRelay::startContact);
    long healedNanos = System.nanoTime();
    int noteCount = 0;
    for (NodeProcess worker : workers) {
      List<String> paths = notePaths.get(workers.indexOf(worker)).get();
      noteCount += paths.size();
      Fleet.waitUntil(
          () -> worker.getJson("/v1/status").requiredAt("/queues/pending_count").asInt() == 0);
    }
    double recoverySeconds = Fleet.getSecondsSince(healedNanos);
    for (NodeProcess worker : workers) {
      for (String path : notePaths.get(workers.indexOf(worker)).get()) {
        if (!worker.hasState(path, "delivered")) {
          throw new AssertionError("not delivered: " + worker.getJson(path));
        }
      }
    }
    Fleet.printFigure("recovery " + seed, "saved_notes", noteCount);
    Fleet.printFigure("recovery " + seed, "inbox_entries", clinic.getInboxCount());
    Fleet.printFigure("recovery " + seed, "all_confirmed_s", recoverySeconds);
  }

  private static List<String> sendNotes(
      NodeProcess worker, NodeProcess clinic, Random random, long startNanos)
      throws InterruptedException {
    List<String> paths = new ArrayList<>();
    while (Fleet.getSecondsSince(startNanos) < FAULT_SECONDS) {
      Priority priority = random.nextInt(10) == 0 ? Priority.URGENT : Priority.ROUTINE;
      try {
        paths.add(worker.sendNote(clinic, 1_000 + random.nextInt(4_000), priority));
        Thread.sleep(random.nextInt(450));
      } catch (IOException restarting) {
        Thread.sleep(500);
      }
    }
    return paths;
  }

  private static void injectFault(Fleet fleet, Random random) throws IOException {
    LinkRelay relay = fleet.getRelays().get(random.nextInt(fleet.getRelays().size()));
    int percentile = random.nextInt(100);
    if (percentile < 40) {
      relay.startContact();
    } else if (percentile < 60) {
      relay.endContact();
    } else if (percentile < 80) {
      relay.startOneWayPartition();
    } else if (percentile < 95) {
      fleet.getRelays().forEach(LinkRelay::cutConnections);
    } else {
      int candidateCount = random.nextBoolean() ? 1 + CARRIER_COUNT : fleet.getNodes().size();
      NodeProcess node = fleet.getNodes().get(random.nextInt(candidateCount));
      node.close();
      node.startProcess();
      node.waitUntilReady();
    }
  }
}
