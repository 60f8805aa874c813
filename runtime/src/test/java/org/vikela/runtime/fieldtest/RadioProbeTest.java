package org.vikela.runtime.fieldtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.Transport;

class RadioProbeTest {
  @Test
  void lateReplyCountsAsNoLostAdvert() throws Exception {
    LosslessResponder responder = new LosslessResponder();
    Samples samples = new Samples();

    new RadioProbe(
            new BlockingRadio(responder, responder::readMicros, () -> false), samples, stage -> {})
        .runPlan(new RadioProbe.Plan(0, 4, 0, 0));

    assertThat(samples.getEstimate(Quantity.ADVERT_LOSS)).isZero();
  }

  /** Advertises each second. A second passes whenever the probe has polled its clock ten times. */
  private static final class LosslessResponder implements Transport {
    private static final int LATE_REPLY_SEQUENCE = 2;

    private Consumer<List<RadioEvent>> listener;
    private long nowMicros;
    private int readCount;
    private int sequence;

    @Override
    public void startReporting(Consumer<List<RadioEvent>> newListener) {
      listener = newListener;
    }

    @Override
    public void executeCommand(RadioCommand command) {
      readCount = 0;
      if (command instanceof RadioCommand.Connect) {
        listener.accept(List.of(new RadioEvent.LinkOpened(1, 1, true)));
      } else if (command instanceof RadioCommand.Send send) {
        sequence = ProbeMessage.decodeBytes(send.frames().get(0).bytes()).orElseThrow().sequence();
        if (sequence == LATE_REPLY_SEQUENCE) {
          sendNextAdvert();
        }
        listener.accept(List.of(new RadioEvent.FramesReceived(1, List.of())));
      }
    }

    long readMicros() {
      if (++readCount % 10 == 0) {
        sendNextAdvert();
      }
      return nowMicros;
    }

    private void sendNextAdvert() {
      nowMicros += Micros.SECOND;
      listener.accept(
          List.of(new RadioEvent.AdvertHeard(1, new ProbeMessage(1, sequence).encodeBytes(12))));
    }
  }
}
