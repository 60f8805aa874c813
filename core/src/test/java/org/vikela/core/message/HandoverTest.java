package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getTokenCount;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Frame;

class HandoverTest extends NoteFixture {
  private static final int NOTE_COUNT = 40;

  @Test
  void cutAtAnyFrameDestroysNoTokenOnceThePairMeetsAgain() {
    int frameIndex = 0;
    int doubtCount = 0;
    for (boolean cut = true; cut; frameIndex++) {
      HandoverTest run = new HandoverTest();
      List<Long> messageIds = run.sendBacklog();
      run.network.getRadio().scheduleCut(frameIndex);
      run.network.runSessions(run.sender, run.carrier);
      cut = !run.network.getRadio().isCutPending();
      doubtCount += messageIds.stream().anyMatch(id -> run.countTokens(id) < COPY_LIMIT) ? 1 : 0;
      run.network.getRadio().scheduleCut(-1);
      run.network.runSessions(run.carrier, run.sender);
      assertThat(messageIds)
          .as("cut at frame %d", frameIndex)
          .allMatch(id -> run.countTokens(id) == COPY_LIMIT && getTokenCount(run.carrier, id) > 0);
    }
    assertThat(doubtCount).isPositive();
  }

  @Test
  void cutWhileBodiesAreOnTheAirDebitsNothing() {
    List<Long> messageIds = sendBacklog();
    List<Frame> frames = recordFramesTo(carrier);
    for (int contact = 0; contact < 6; contact++) {
      frames.clear();
      network.getRadio().openLink(sender, carrier);
      network.runUntil(
          () -> frames.stream().anyMatch(frame -> frame.payloadBytes() > 0), Micros.MINUTE);
      network.getRadio().endContact(sender, carrier);
      network.runFor(Micros.HOUR);
      sender.boot();
    }
    assertThat(messageIds).allMatch(id -> getTokenCount(sender, id) == COPY_LIMIT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void receivedTokensAreNotRefundedAfterTheirResultIsLost(boolean takerRestarts) {
    long messageId = sendNote("referral");
    network.getRadio().openLink(sender, carrier);
    network.runUntil(() -> getTokenCount(carrier, messageId) > 0, Micros.MINUTE);
    network.getRadio().endContact(sender, carrier);
    network.runFor(Micros.HOUR);
    if (takerRestarts) {
      carrier.boot();
    }

    network.runSessions(sender, carrier);

    assertThat(countTokens(messageId)).isEqualTo(COPY_LIMIT);
  }

  private List<Long> sendBacklog() {
    return IntStream.range(0, NOTE_COUNT).mapToObj(index -> sendNote("x".repeat(2_000))).toList();
  }
}
