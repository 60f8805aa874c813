package org.vikela.cli.lan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.message.api.Priority;
import org.vikela.runtime.store.DurableFiles;

/** Real processes, of which each resolves the hub's name to an address of its own. */
class HubIT {
  private static final int SIGNAL_SECONDS = 30;
  private static final int SIGNAL_BYTES_PER_SECOND = 2_000;
  private static final int CONTACT_BYTES_PER_SECOND = 50_000;

  /** A phone's mobile data, which starts with no signal. */
  private record Signal(LinkRelay proxy, Path presenceFile) {
    void startSignal() throws IOException {
      proxy.startContact();
      Files.createFile(presenceFile);
    }

    void endSignal() throws IOException {
      proxy.endContact();
      Files.delete(presenceFile);
    }
  }

  private Fleet fleet;
  private NodeProcess clinic;
  private NodeProcess hub;
  private NodeProcess worker;
  private NodeProcess carrier;
  private NodeProcess neighbor;

  @BeforeEach
  void createProgram() throws Exception {
    fleet = new Fleet();
    fleet.runCommand("program init program clinic --village town --publisher clinic");
    fleet.runCommand("program facility create program maternity clinic");
    fleet.runCommand("program enroll program hub --village server");
    hub = fleet.addNode("hub");
    fleet.runCommand("program hub add program hub hub.test:" + hub.getPeerPort());
    fleet.runCommand("program enroll program worker carrier neighbor --village village");
    clinic = fleet.addNode("clinic");
    worker = fleet.addNode("worker");
    carrier = fleet.addNode("carrier");
    neighbor = fleet.addNode("neighbor");
    for (NodeProcess node : fleet.getNodes()) {
      node.setHosts("127.0.0.1 hub.test");
    }
  }

  @AfterEach
  void stopNodes() throws IOException {
    fleet.close();
  }

  @Test
  void referralLeavesInACarriersSignalAndItsReceiptReturnsByAnotherPhone() throws Exception {
    addSignal(worker, 2);
    Signal carrierSignal = addSignal(carrier, 3);
    Signal neighborSignal = addSignal(neighbor, 4);
    LinkRelay carrierContact = fleet.addRelay(worker, carrier, CONTACT_BYTES_PER_SECOND);
    LinkRelay neighborContact = fleet.addRelay(worker, neighbor, CONTACT_BYTES_PER_SECOND);
    startNodes();
    String path = worker.sendNote("maternity", Fleet.NOTE_BYTES, Priority.URGENT);
    carrierContact.startContact();
    Fleet.waitUntil(() -> carrier.getStatusValue("relayed_count") == 1);
    carrierContact.endContact();
    assertThat(clinic.getInboxCount()).isZero();

    carrierSignal.startSignal();
    boolean shown = !clinic.getJson("/v1/inbox?wait_s=" + SIGNAL_SECONDS).path("entries").isEmpty();
    carrierSignal.endSignal();
    carrier.close();

    assertThat(shown).as("shown within the signal").isTrue();
    assertThat(worker.hasState(path, "delivered")).isFalse();
    Fleet.waitUntil(() -> hub.getStatusValue("receipt_count") > 0);
    neighborSignal.startSignal();
    Fleet.waitUntil(() -> neighbor.getStatusValue("receipt_count") > 0);
    neighborSignal.endSignal();
    neighborContact.startContact();
    Fleet.waitUntil(() -> worker.hasState(path, "delivered"));
    assertThat(clinic.getInboxCount()).isEqualTo(1);
  }

  @Test
  void hubThatLosesItsDiskCostsOnlyTime() throws Exception {
    startNodes();
    worker.timeUrgentNote(clinic);
    clinic.close();
    String path = worker.sendNote("maternity", Fleet.NOTE_BYTES, Priority.URGENT);
    Fleet.waitUntil(() -> hub.getStatusValue("relayed_count") == 1);

    hub.close();
    DurableFiles.deleteRecursively(hub.getDataDirectory().getStoreDirectory());
    Fleet.restartNodes(hub, clinic);

    Fleet.waitUntil(() -> worker.hasState(path, "delivered"));
    assertThat(clinic.getInboxCount()).isEqualTo(2);
  }

  /** The clinic and the hub were enrolled first, so their directories lack the later entries. */
  private void startNodes() throws Exception {
    fleet.startNodes();
    for (String deviceId : List.of("hub", "clinic")) {
      fleet.runCommand("program push program -d program/devices/" + deviceId);
    }
  }

  /** Makes {@code phone} a handset whose proxy is at 127.0.0.{@code addressIndex}. */
  private Signal addSignal(NodeProcess phone, int addressIndex) throws IOException {
    InetAddress address = InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) addressIndex});
    LinkRelay proxy =
        new LinkRelay(
            new InetSocketAddress(address, hub.getPeerPort()), hub, SIGNAL_BYTES_PER_SECOND);
    fleet.getRelays().add(proxy);
    proxy.emulateMobileNetwork();
    Path presenceFile = fleet.getDirectory().resolve("signal-" + addressIndex);
    phone.setHosts(address.getHostAddress() + " hub.test");
    phone.addOption("--energy-budget=6000 --billed-network --network-file=" + presenceFile);
    return new Signal(proxy, presenceFile);
  }
}
