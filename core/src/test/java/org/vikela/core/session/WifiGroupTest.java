package org.vikela.core.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestGroups;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

class WifiGroupTest {
  private static final int BATCH_BYTES = 50_000;

  private final TestNetwork network = new TestNetwork(3);
  private final TestGroups groups = network.getRadio().getGroups();
  private final TestDevice first = network.getDevice(0);
  private final TestDevice second = network.getDevice(1);
  private final TestDevice third = network.getDevice(2);
  private int receivedBatchCount;

  WifiGroupTest() {
    network.getRadio().setBaseBytesPerSecond(RadioProfile.ANDROID.link().bytesPerSecond());
    network.getDevices().forEach(device -> setBacklog(device, 0));
  }

  @Test
  void backlogThatDrainsDuringAJoinStaysOnTheBaseBearer() {
    setBacklog(first, 9);
    network.getRadio().openLink(first, second);
    network.runUntil(() -> groups.getMemberCount() > 0 || receivedBatchCount == 9, Micros.MINUTE);
    assertThat(groups.getMemberCount()).isZero();
  }

  @Test
  void largeBacklogKeepsMovingDuringTheJoin() {
    setBacklog(first, 200);
    network.getRadio().openLink(first, second);
    network.runUntil(() -> groups.getWifiLinkCount() == 1, 13 * Micros.SECOND);
    assertThat(receivedBatchCount).isGreaterThanOrEqualTo(9);
    assertDrained(200, 7 * Micros.SECOND);
  }

  @Test
  void offersThatCrossEndInOneGroup() {
    setBacklog(first, 200);
    setBacklog(second, 200);
    network.getRadio().openLink(first, second);
    assertDrained(400, 20 * Micros.SECOND);
  }

  @Test
  void ownerServesTwoClientsInOneGroup() {
    setBacklog(first, 200);
    network.getRadio().openLink(first, second);
    network.getRadio().openLink(third, first);
    network.runUntil(() -> groups.getWifiLinkCount() == 2, 13 * Micros.SECOND);
    assertDrained(400, 7 * Micros.SECOND);
  }

  @Test
  void clientOfOneGroupJoinsAnotherOnlyAfterwards() {
    setBacklog(first, 200);
    setBacklog(third, 200);
    network.getRadio().openLink(first, second);
    network.getRadio().openLink(third, second);
    network.runFor(14 * Micros.SECOND);
    assertThat(groups.getWifiLinkCount()).isEqualTo(1);
    assertDrained(400, 40 * Micros.SECOND);
  }

  @Test
  void cutDuringTheJoinTurnsWifiOffAtBothEnds() {
    setBacklog(first, 200);
    network.getRadio().openLink(first, second);
    network.runUntil(() -> groups.getMemberCount() == 2, 5 * Micros.SECOND);
    network.getRadio().endContactSilently(first, second);
    network.runFor(6 * Micros.SECOND);
    assertThat(groups.getMemberCount()).isZero();
  }

  @Test
  void peerWithoutSpareEnergyDeclinesTheGroup() {
    setBacklog(first, 30);
    second.setRemainingJoules(100);
    network.getRadio().openLink(first, second);
    network.runUntil(
        () -> groups.getWifiLinkCount() > 0 || receivedBatchCount == 30, Micros.MINUTE);
    assertThat(groups.getWifiLinkCount()).isZero();
  }

  private void assertDrained(int expectedBatchCount, long timeoutMicros) {
    network.runFor(timeoutMicros);
    assertThat(receivedBatchCount).isEqualTo(expectedBatchCount);
    assertThat(groups.getMemberCount()).isZero();
  }

  /** Replaces the file channel of {@code device} with one that sends batches in each session. */
  private void setBacklog(TestDevice device, int batchCount) {
    device
        .read(Internals::getSessions)
        .register(Channel.FILE, session -> new BulkSender(session, batchCount));
  }

  private final class BulkSender implements Conversation {
    private final Session session;
    private long remainingBatchCount;

    BulkSender(Session session, int batchCount) {
      this.session = session;
      remainingBatchCount = batchCount;
    }

    @Override
    public void onMessage(ByteReader message) {
      receivedBatchCount++;
    }

    @Override
    public boolean sendBulk() {
      if (remainingBatchCount == 0) {
        return false;
      }
      remainingBatchCount--;
      session.send(Channel.FILE, new ByteWriter().writeRaw(new byte[BATCH_BYTES]));
      return true;
    }

    @Override
    public long getBacklogBytes() {
      return remainingBatchCount * BATCH_BYTES;
    }
  }
}
