package org.vikela.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.RadioEvent;

class BulkGateTest {
  private final ReentrantLock deviceLock = new ReentrantLock(true);
  private final List<Long> handledLinkIds = new ArrayList<>();
  private final BulkGate gate = new BulkGate(this::handleEvents);
  private final List<Thread> readers = new ArrayList<>();

  @Test
  void smallDeliveryWaitsForOneOfManyLargeOnes() throws InterruptedException {
    deviceLock.lock();
    try {
      for (long linkId = 1; linkId <= 4; linkId++) {
        startDelivery(linkId, BulkGate.MAX_INTERACTIVE_BYTES + 1);
      }
      startDelivery(5, 3_000);
    } finally {
      deviceLock.unlock();
    }
    for (Thread reader : readers) {
      reader.join();
    }

    assertThat(handledLinkIds).containsExactly(1L, 5L, 2L, 3L, 4L);
  }

  /** Returns once the delivery is blocked. */
  private void startDelivery(long linkId, int byteCount) {
    RadioEvent event = new RadioEvent.FramesReceived(linkId, List.of(new byte[byteCount]));
    Thread reader = new Thread(() -> gate.accept(List.of(event)));
    readers.add(reader);
    reader.start();
    await().atMost(Duration.ofMinutes(1)).until(() -> reader.getState() == Thread.State.WAITING);
  }

  private void handleEvents(List<RadioEvent> events) {
    deviceLock.lock();
    try {
      handledLinkIds.add(((RadioEvent.FramesReceived) events.get(0)).linkId());
    } finally {
      deviceLock.unlock();
    }
  }
}
