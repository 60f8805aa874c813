package org.vikela.core.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

class SessionTest {
  private final TestNetwork network = new TestNetwork(2);
  private final Recorder initiator = new Recorder(network.getDevice(0));
  private final Recorder responder = new Recorder(network.getDevice(1));

  @Test
  void bulkBatchesArriveInOrderAndBothEndsLearnTheOutcome() {
    initiator.remainingBatchCount = 3;
    responder.remainingBatchCount = 1;

    network.runSessions(network.getDevice(0), network.getDevice(1));

    assertThat(responder.received).containsExactly(3, 2, 1);
    assertThat(initiator.received).containsExactly(1);
    assertThat(initiator.outcomes).containsExactly(true);
    assertThat(responder.outcomes).containsExactly(true);
  }

  @Test
  void crossedDialsLeaveOneSessionThatCompletes() {
    initiator.remainingBatchCount = 3;

    network.getRadio().openCrossedLinks(network.getDevice(0), network.getDevice(1));
    network.runUntilLinksClose();

    assertThat(responder.received).containsExactly(3, 2, 1);
    assertThat(initiator.outcomes).containsExactly(true);
  }

  @Test
  void cutAtAnyFrameNeverReportsAnUnreadMessageAsAcknowledged() {
    for (int frameCount = 0; !network.getRadio().isCutPending(); frameCount++) {
      initiator.remainingBatchCount = 2;
      initiator.outcomes.clear();
      responder.received.clear();
      network.getRadio().scheduleCut(frameCount);

      network.runSessions(network.getDevice(0), network.getDevice(1));

      boolean allReceived = responder.received.size() == 2 - initiator.remainingBatchCount;
      assertThat(allReceived || !initiator.outcomes.contains(true))
          .as("cut after %d frames", frameCount)
          .isTrue();
    }
  }

  @Test
  void silentLinkClosesAfterTheInactivityTimeout() {
    initiator.busy = true;

    network.runSessions(network.getDevice(0), network.getDevice(1));

    assertThat(network.getNowMicros()).isBetween(29 * Micros.SECOND, 40 * Micros.SECOND);
  }

  /** Takes over the file channel of a device. */
  private static final class Recorder implements Conversation {
    private final List<Integer> received = new ArrayList<>();
    private final List<Boolean> outcomes = new ArrayList<>();
    private Session session;
    private int remainingBatchCount;
    private boolean busy;

    Recorder(TestDevice device) {
      device
          .read(Internals::getSessions)
          .register(
              Channel.FILE,
              opened -> {
                session = opened;
                return this;
              });
    }

    @Override
    public void onMessage(ByteReader message) {
      received.add(message.readByte());
    }

    @Override
    public boolean sendBulk() {
      if (remainingBatchCount == 0) {
        return false;
      }
      session.send(Channel.FILE, new ByteWriter().writeByte(remainingBatchCount--));
      return true;
    }

    @Override
    public boolean isBusy() {
      return busy;
    }

    @Override
    public void onClosed(boolean acknowledged) {
      outcomes.add(acknowledged);
    }
  }
}
