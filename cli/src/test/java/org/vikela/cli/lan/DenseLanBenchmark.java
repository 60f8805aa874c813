package org.vikela.cli.lan;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Times a video to 30 nodes, and urgent notes from them to the clinic during and after that. Each
 * argument is {@code star}, in which workers hear only the clinic, or {@code mesh}.
 */
public final class DenseLanBenchmark {
  private static final int DEVICE_COUNT = 30;
  private static final int FILE_BYTES = 20_000_000;
  private static final int URGENT_NOTE_COUNT = 100;

  private DenseLanBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    for (String topology : arguments) {
      try (Fleet fleet = new Fleet(DEVICE_COUNT)) {
        measureTopology(fleet, topology);
      }
    }
  }

  private static void measureTopology(Fleet fleet, String topology) throws Exception {
    List<NodeProcess> nodes = fleet.getNodes();
    NodeProcess clinic = nodes.get(0);
    List<NodeProcess> workers = nodes.subList(1, DEVICE_COUNT);
    for (NodeProcess worker : workers) {
      nodes
          .subList(0, topology.equals("mesh") ? nodes.indexOf(worker) : 1)
          .forEach(peer -> worker.addPeer(peer.getPeerPort()));
    }
    fleet.startNodes();
    String filePath = clinic.publishFile(FILE_BYTES);
    long startNanos = System.nanoTime();
    for (NodeProcess worker : workers) {
      worker.requestFile(filePath);
    }
    Thread downloads =
        new Thread(
            () -> {
              workers.forEach(
                  worker -> Fleet.waitUntil(() -> worker.hasState(filePath, "complete")));
              Fleet.printFigure(topology, "file_to_all_s", Fleet.getSecondsSince(startNanos));
            });
    downloads.start();
    Random random = new Random(1);
    List<Double> waits = new ArrayList<>();
    for (int index = 0; index < URGENT_NOTE_COUNT; index++) {
      Thread.sleep(random.nextInt(500));
      waits.add(workers.get(random.nextInt(workers.size())).timeUrgentNote(clinic));
    }
    downloads.join();
    Fleet.printPercentiles(topology, "urgent_wait_s", waits);
  }
}
