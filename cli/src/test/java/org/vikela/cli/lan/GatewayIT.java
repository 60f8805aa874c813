package org.vikela.cli.lan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.vikela.cli.run.Paced;
import org.vikela.core.message.api.Priority;
import org.vikela.node.kiss.MockChannel;
import org.vikela.node.kiss.MockModem;
import org.vikela.node.testing.TestFiles;
import org.vikela.runtime.store.DurableFiles;

/**
 * Five nodes share one lossy channel, at the default duty cycle. Three posts hear the clinic, but
 * not each other, and a distant post hears only the first of them.
 */
@Paced
class GatewayIT {
  private static final int BITS_PER_SECOND = 115_200;
  private static final double LOSS_RATE = 0.1;
  private static final double DUTY_CYCLE = 0.1;
  private static final int NOTE_BYTES = 600;

  private final MockChannel channel = new MockChannel(BITS_PER_SECOND, LOSS_RATE);
  private final Fleet fleet = new Fleet(5);
  private final List<MockModem> modems = new ArrayList<>();
  private final NodeProcess clinic = fleet.getNodes().get(0);
  private final NodeProcess relayingPost = fleet.getNodes().get(1);
  private final List<NodeProcess> senders = fleet.getNodes().subList(2, 5);

  GatewayIT() throws IOException, InterruptedException {
    for (NodeProcess node : fleet.getNodes()) {
      MockModem modem = channel.addModem(false);
      modems.add(modem);
      node.addOption(
          "--kiss=%s,bit-rate=%d,tx-delay-ms=0".formatted(modem.getAddress(), BITS_PER_SECOND));
    }
    modems.subList(1, 4).forEach(modem -> channel.addLink(modems.get(0), modem));
    channel.addLink(modems.get(1), modems.get(4));
  }

  @AfterEach
  void stopNodes() throws IOException {
    fleet.close();
    channel.close();
  }

  @Test
  void referralsArriveOnceAndInOrderWhileGatewaysAreKilledAndRestored() throws Exception {
    long startNanos = System.nanoTime();
    fleet.startNodes();
    Path relayDirectory = relayingPost.getDataDirectory().path();
    Path backup = fleet.getDirectory().resolve("backup");
    relayingPost.close();
    TestFiles.copyDirectory(relayDirectory, backup);
    Fleet.restartNodes(relayingPost);
    List<List<String>> pathsBySender = new ArrayList<>();
    for (NodeProcess sender : senders) {
      pathsBySender.add(new ArrayList<>(sendReferral(sender)));
    }

    Fleet.waitUntil(() -> clinic.getInboxCount() > 0);
    Fleet.restartNodes(clinic, senders.get(0));
    waitForReceipts(pathsBySender.subList(2, 3), senders.subList(2, 3));
    for (int index = 0; index < senders.size(); index++) {
      pathsBySender.get(index).addAll(sendReferral(senders.get(index)));
    }
    relayingPost.close();
    DurableFiles.deleteRecursively(relayDirectory);
    Files.move(backup, relayDirectory);
    modems.get(3).disconnectHost();
    injectStaleFrames();
    Fleet.restartNodes(relayingPost, senders.get(2));
    waitForReceipts(pathsBySender, senders);

    List<String> shownPaths = clinic.listInboxPaths();
    assertThat(shownPaths).hasSize(pathsBySender.stream().mapToInt(List::size).sum());
    pathsBySender.forEach(paths -> assertThat(shownPaths).containsSubsequence(paths));
    assertThat(fleet.runCommand("fleet -d program/devices/device-0"))
        .containsPattern("device-0 +1 +\\d+% +device-2 +(working|DOWN)");
    modems.forEach(modem -> assertPaced(modem, startNanos));
  }

  private List<String> sendReferral(NodeProcess sender) throws IOException {
    return List.of(
        sender.sendNote(clinic, NOTE_BYTES, Priority.ROUTINE),
        sender.sendNote(clinic, NOTE_BYTES, Priority.URGENT));
  }

  /** Waits for the receipt of each node's last note, which is a referral. */
  private static void waitForReceipts(List<List<String>> pathsByNode, List<NodeProcess> nodes) {
    for (int index = 0; index < nodes.size(); index++) {
      NodeProcess node = nodes.get(index);
      List<String> paths = pathsByNode.get(index);
      Fleet.waitUntil(() -> node.hasState(paths.get(paths.size() - 1), "delivered"));
    }
  }

  /** Gives the clinic every earlier frame again: whole, truncated and with one bit changed. */
  private void injectStaleFrames() {
    Random random = new Random(1);
    for (MockChannel.Transmission frame : channel.listTransmissions()) {
      byte[] bytes = frame.bytes().clone();
      modems.get(0).reportFrame(bytes);
      modems.get(0).reportFrame(Arrays.copyOf(bytes, random.nextInt(bytes.length)));
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      modems.get(0).reportFrame(bytes);
    }
  }

  /** A restart must grant no airtime, so the limit holds for every part of the first hour. */
  private void assertPaced(MockModem modem, long startNanos) {
    double airNanos = 0;
    for (MockChannel.Transmission frame : channel.listTransmissions()) {
      if (frame.sender().equals(modem)) {
        airNanos += (double) (frame.endNanos() - frame.startNanos());
        assertThat(airNanos).isLessThan(DUTY_CYCLE * (double) (frame.endNanos() - startNanos));
      }
    }
    assertThat(airNanos).isPositive();
  }
}
