package org.vikela.core.message.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.exchange.TransitBuffer.Body;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class TransitBufferTest {
  private final TestNetwork network = new TestNetwork(6);
  private final TestDevice destination = network.getDevice(5);
  private final Kernel kernel = destination.call(Internals::getKernel);
  private final TransitBuffer buffer = new TransitBuffer(kernel.getClock(), kernel.getTimers());

  @Test
  void forwardedBodyIsRejectedWhenItReturns() {
    Body body = createBody(network.getDevice(0), false);
    assertThat(addBody(body)).isTrue();
    assertThat(buffer.takeBodies(candidate -> true, 1)).containsExactly(body);

    assertThat(addBody(body)).isFalse();
  }

  @Test
  void byteLimitsApplyUntilTheDeadline() {
    List<TestDevice> senders = network.getDevices().subList(0, 5);
    assertThat(senders.stream().map(sender -> fillBuffer(sender, true)))
        .containsExactly(8L, 8L, 8L, 8L, 2L);

    network.runFor(2 * Micros.MINUTE);

    assertThat(buffer.hasBody(body -> true)).isFalse();
    assertThat(fillBuffer(senders.get(4), true)).isEqualTo(8);
  }

  @Test
  void routineBodiesLeaveSpaceForUrgentOnes() {
    network.getDevices().subList(0, 4).forEach(sender -> fillBuffer(sender, false));

    assertThat(fillBuffer(network.getDevice(4), false)).isZero();
    assertThat(fillBuffer(network.getDevice(4), true)).isEqualTo(8);
  }

  /** Returns how many of ten bodies from {@code sender} the buffer admits. */
  private long fillBuffer(TestDevice sender, boolean urgent) {
    return Stream.generate(() -> createBody(sender, urgent))
        .limit(10)
        .filter(this::addBody)
        .count();
  }

  private boolean addBody(Body body) {
    return destination.call(services -> buffer.addBody(body));
  }

  private Body createBody(TestDevice sender, boolean urgent) {
    long messageId = TestApp.sendNote(sender, destination, "x".repeat(60_000));
    byte[] row =
        sender.getStore().get(MessageTables.SEALED_NOTE, MessageTables.encodeKey(messageId));
    return new Body(
        new StagedBody(SealedNote.decode(Objects.requireNonNull(row)), Age.ZERO, 0, urgent),
        sender.getIndex(),
        destination.getMonotonicMicros() + Micros.MINUTE);
  }
}
