package org.vikela.android.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class GattOperationsTest {
  private final GattOperations operations = new GattOperations();
  private final AtomicInteger startCount = new AtomicInteger();

  /** An interrupt ends the wait for the callback as its timeout does, but at once. */
  @Test
  void noOperationStartsAfterOneWhoseCallbackDidNotArrive() {
    for (int index = 0; index < 2; index++) {
      Thread.currentThread().interrupt();
      try {
        assertThatIOException()
            .isThrownBy(
                () ->
                    operations.runOperation(
                        GattOperations.Kind.SEND, () -> startCount.incrementAndGet() > 0));
      } finally {
        Thread.interrupted();
      }
    }

    assertThat(startCount).hasValue(1);
  }
}
