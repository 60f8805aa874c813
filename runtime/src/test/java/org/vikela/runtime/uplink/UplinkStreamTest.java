package org.vikela.runtime.uplink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;

class UplinkStreamTest {
  private static final long LINK_ID = 7;

  private final UplinkStream sender = new UplinkStream(LINK_ID, false);
  private final UplinkStream receiver = new UplinkStream(LINK_ID, true);

  @RepeatedTest(30)
  void framesArriveWholeAndEachReportedSendCompletesOnce(RepetitionInfo repetition)
      throws ProtocolException {
    Random random = new Random(repetition.getCurrentRepetition());
    List<byte[]> sentFrames = new ArrayList<>();
    int reportedCount = 0;
    for (int count = 0; count < 20; count++) {
      byte[] frame = new byte[1 + random.nextInt(1 << random.nextInt(18))];
      random.nextBytes(frame);
      boolean reported = random.nextBoolean();
      reportedCount += reported ? 1 : 0;
      sentFrames.add(frame);
      sender.queueFrames(createSend(frame, reported), 0);
    }
    ByteBuffer wire = ByteBuffer.wrap(sender.takeOutput());
    List<byte[]> receivedFrames = new ArrayList<>();
    List<RadioEvent> senderEvents = new ArrayList<>();

    for (long nowMicros = 0; wire.hasRemaining(); nowMicros += random.nextInt(50_000)) {
      byte[] segment = new byte[Math.min(wire.remaining(), 1 + random.nextInt(3_000))];
      wire.get(segment);
      for (RadioEvent event : receiver.readInput(ByteBuffer.wrap(segment), nowMicros)) {
        if (event instanceof RadioEvent.FramesReceived received) {
          receivedFrames.addAll(received.frames());
        }
      }
      for (byte answer : receiver.takeOutput()) {
        senderEvents.addAll(sender.readInput(ByteBuffer.wrap(new byte[] {answer}), nowMicros));
      }
    }

    assertThat(receivedFrames).containsExactlyElementsOf(sentFrames);
    assertThat(senderEvents)
        .filteredOn(RadioEvent.SendCompleted.class::isInstance)
        .hasSize(reportedCount);
  }

  @Test
  void shortFrameCostsTwoBytesAndNoAnswer() throws ProtocolException {
    sender.queueFrames(createSend(new byte[300], false), 0);
    byte[] wire = sender.takeOutput();

    receiver.readInput(ByteBuffer.wrap(wire), 0);

    assertThat(wire).hasSize(302);
    assertThat(receiver.takeOutput()).isEmpty();
  }

  @Test
  void bothEndsSeeTheProgressOfALongFrame() throws ProtocolException {
    sender.queueFrames(createSend(new byte[Frame.MAX_UNICAST_BYTES], false), 0);
    byte[] wire = sender.takeOutput();
    receiver.readInput(ByteBuffer.wrap(wire, 0, 100), 0);
    List<RadioEvent> expected = List.of(new RadioEvent.LinkProgressed(LINK_ID));

    for (int count = 1; count <= 3; count++) {
      long nowMicros = count * 6 * Micros.SECOND;
      assertThat(receiver.readInput(ByteBuffer.wrap(wire, 100 * count, 100), nowMicros))
          .isEqualTo(expected);
      assertThat(sender.readInput(ByteBuffer.wrap(receiver.takeOutput()), nowMicros))
          .isEqualTo(expected);
    }
    assertThat(receiver.getPartialFrameBytes()).isLessThan(1_000);
  }

  /** An empty and an oversized frame, an endless header, and acknowledgements of 0 and 1 byte. */
  @ParameterizedTest
  @ValueSource(strings = {"01", "89808008", "ffffffffff", "00", "02"})
  void invalidRecordIsRejected(String hex) {
    assertThatThrownBy(() -> receiver.readInput(ByteBuffer.wrap(HexFormat.of().parseHex(hex)), 0))
        .isInstanceOf(ProtocolException.class);
  }

  private static RadioCommand.Send createSend(byte[] frame, boolean reportCompletion) {
    return new RadioCommand.Send(LINK_ID, List.of(new Frame(frame, 0, 0)), reportCompletion);
  }
}
