package org.vikela.cli.lan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.Priority;

/** Checks the order of events on slow links; {@link SlowLinkBenchmark} measures their times. */
class SlowLinkIT {
  @Test
  void backlogIsShownWhileMostOfItIsStillQueued() throws Exception {
    try (Fleet fleet = new Fleet(2)) {
      NodeProcess sender = fleet.getNodes().get(0);
      NodeProcess receiver = fleet.getNodes().get(1);
      LinkRelay relay = fleet.addRelay(sender, receiver, 12_000);
      fleet.startNodes();
      for (int index = 0; index < 200; index++) {
        sender.sendNote(receiver, Fleet.NOTE_BYTES, Priority.ROUTINE);
      }

      relay.startContact();

      assertThat(receiver.getJson("/v1/inbox?wait_s=100").path("entries").size()).isBetween(1, 20);
    }
  }

  @Test
  void fileResumesAfterASilentCutBehindAFirewallAndAnUrgentNoteOvertakesIt() throws Exception {
    try (Fleet fleet = new Fleet(2)) {
      NodeProcess sender = fleet.getNodes().get(0);
      NodeProcess receiver = fleet.getNodes().get(1);
      LinkRelay relay = fleet.addRelay(sender, receiver, 60_000);
      relay.refuseConnectionsFromSecond();
      fleet.startNodes();
      String path = sender.publishFile(20_000_000);
      receiver.requestFile(path);
      relay.startContact();
      Fleet.waitUntil(() -> getStoredBytes(receiver, path) > 0);

      relay.cutConnections();
      long bytesAtCut = getStoredBytes(receiver, path);
      Fleet.waitUntil(() -> getStoredBytes(receiver, path) > bytesAtCut + 200_000);
      long bytesAtSend = getStoredBytes(receiver, path);

      assertThat(sender.timeUrgentNote(receiver)).isFinite();
      assertThat(getStoredBytes(receiver, path)).isLessThan(bytesAtSend + 600_000);
    }
  }

  @Test
  void everyWorkerOfAStarGetsItsFileAndItsReceipt() throws Exception {
    try (Fleet fleet = new Fleet(20)) {
      NodeProcess clinic = fleet.getNodes().get(0);
      List<NodeProcess> workers = fleet.getNodes().subList(1, 20);
      workers.forEach(worker -> worker.addPeer(clinic.getPeerPort()));
      fleet.startNodes();
      String filePath = clinic.publishFile(20_000_000);
      for (NodeProcess worker : workers) {
        worker.requestFile(filePath);
      }

      for (NodeProcess worker : workers) {
        String notePath = worker.sendNote(clinic, Fleet.NOTE_BYTES, Priority.ROUTINE);
        Fleet.waitUntil(
            () -> worker.hasState(filePath, "complete") && worker.hasState(notePath, "delivered"));
      }

      assertThat(clinic.getInboxCount()).isEqualTo(workers.size());
    }
  }

  private static long getStoredBytes(NodeProcess node, String path) throws Exception {
    return node.getJson(path).path("received_bytes").asLong();
  }
}
