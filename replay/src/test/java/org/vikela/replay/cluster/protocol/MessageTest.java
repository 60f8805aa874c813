package org.vikela.replay.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.Reading;
import org.vikela.core.wire.MalformedDataException;
import org.vikela.replay.cluster.transport.RecordCodec;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.state.DeviceState;

class MessageTest {
  private final RecordCodec<Message> codec = new RecordCodec<>(Message.class);

  @Test
  void sharedArrayIsEncodedOnceForAllItsReceivers() {
    byte[] frame = new byte[60_000];
    new Random(1).nextBytes(frame);
    List<HandsetRequest> requests = new ArrayList<>();
    for (int device = 0; device < 50; device++) {
      RadioEvent event = new RadioEvent.FramesReceived(7, List.of(frame));
      requests.add(
          new HandsetRequest(
              device, 5, new Reading(-1, 2, 0.1, 4), false, true, List.of(), List.of(event)));
    }
    Message step = new Message.Step(1, requests);

    byte[] encoded = codec.encode(step);

    assertThat(encoded.length).isLessThan(frame.length + 5_000);
    assertThat(codec.decode(encoded))
        .usingRecursiveComparison()
        .withEqualsForType(Arrays::equals, byte[].class)
        .isEqualTo(step);
  }

  @Test
  void truncatedMessageIsRejected() {
    byte[] encoded =
        codec.encode(new Message.Return(new Stay(1, 2, 3), DeviceState.createInitial(1)));
    for (int length = 0; length < encoded.length; length++) {
      byte[] prefix = Arrays.copyOf(encoded, length);
      assertThatThrownBy(() -> codec.decode(prefix)).isInstanceOf(MalformedDataException.class);
    }
  }
}
