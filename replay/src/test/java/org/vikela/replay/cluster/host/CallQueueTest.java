package org.vikela.replay.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.runtime.driver.DeviceUnavailableException;

class CallQueueTest {
  private static final long PRESENT_MICROS = 1_000;

  private final List<Boolean> expeditedFlags = new ArrayList<>();
  private final List<Boolean> writeFlags = new ArrayList<>();
  private final CallQueue queue = new CallQueue(0, this::runStep, 200);
  private OptionalLong stepMicros = OptionalLong.empty();

  @Test
  void onlyTheFirstCallOfAnOverloadWaitsForThePresent() {
    assertThat(callAt(PRESENT_MICROS)).containsExactly(false);
    assertThat(callAt(PRESENT_MICROS - 1)).containsExactly(false, false, false, false, true);
    assertThat(callAt(PRESENT_MICROS - 1)).containsExactly(false, true);
    assertThat(queue.getLagMicros()).isEqualTo(1);
    assertThat(callAt(PRESENT_MICROS)).containsExactly(false);
    assertThat(callAt(PRESENT_MICROS - 1)).hasSize(5);
  }

  @Test
  void queryIsNotAnnouncedAsAWriteEvenWhenItIsRepeated() {
    stepMicros = OptionalLong.of(PRESENT_MICROS - 1);

    assertThat(queue.<String>awaitQuery(() -> "status")).isEqualTo("status");
    assertThat(writeFlags).hasSize(5).containsOnly(false);

    writeFlags.clear();
    callAt(PRESENT_MICROS - 1);
    assertThat(writeFlags).containsExactly(true, true);
  }

  @Test
  void refusedCallNeverRuns() {
    assertThatThrownBy(() -> queue.awaitCall(() -> "saved"))
        .isInstanceOf(DeviceUnavailableException.class);
    assertThat(queue.takeDueCalls(PRESENT_MICROS)).isEmpty();
  }

  private List<Boolean> callAt(long timeMicros) {
    stepMicros = OptionalLong.of(timeMicros);
    expeditedFlags.clear();
    assertThat(queue.<String>awaitCall(() -> "saved")).isEqualTo("saved");
    return expeditedFlags;
  }

  private void runStep(Message message) {
    Message.CallsQueued queued = (Message.CallsQueued) message;
    expeditedFlags.add(queued.expedited());
    writeFlags.add(queued.mayWrite());
    queue.scheduleCalls(queued.ticket(), PRESENT_MICROS, 0);
    stepMicros.ifPresent(timeMicros -> queue.takeDueCalls(timeMicros).forEach(Runnable::run));
  }
}
