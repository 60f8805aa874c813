package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

/** Members that get the notes of one request in different orders mark the same ones as repeats. */
class FacilityRepeatTest extends FacilityFixture {
  @Test
  void membersAgreeOnTheOriginalOfAResend() {
    long firstId = sendReferral(null);
    network.runSessions(worker, dayNurse);
    network.runFor(3 * Micros.DAY);
    long secondId = sendReferral(firstId);
    network.runSessions(worker, nightNurse);
    assertThat(getMessage(nightNurse, secondId).repeatedMessageId()).isNull();

    network.runSessions(dayNurse, nightNurse);
    nightNurse.boot();

    assertOnlySecondIsRepeat(firstId, secondId);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Micros.MINUTE})
  void membersAgreeOnTheOriginalOfARetryWithTheSameSequence(long delayMicros) {
    Runnable restoreWorker = NoteFixture.backUpWithCounter(worker);
    long firstId = sendReferral(null);
    network.runSessions(worker, dayNurse);
    restoreWorker.run();
    network.runFor(delayMicros);
    long secondId = sendReferral(null);
    network.runSessions(worker, nightNurse);

    network.runSessions(dayNurse, nightNurse);

    if (delayMicros > 0) {
      assertOnlySecondIsRepeat(firstId, secondId);
    } else {
      assertOnlySecondIsRepeat(Math.min(firstId, secondId), Math.max(firstId, secondId));
    }
  }

  private void assertOnlySecondIsRepeat(long firstId, long secondId) {
    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(getMessage(member, firstId).repeatedMessageId()).isNull();
      assertThat(getMessage(member, secondId).repeatedMessageId()).isEqualTo(firstId);
    }
  }

  private long sendReferral(@Nullable Long resendOf) {
    NoteRequest request =
        new NoteRequest(CLINIC, new byte[1], Priority.URGENT, Micros.DAY, "", "key-" + resendOf)
            .withReferences(null, resendOf);
    return worker.call(services -> services.messages().send(request)).messageId();
  }

  private static InboxEntry.Message getMessage(TestDevice member, long messageId) {
    return TestApp.readInbox(member).stream()
        .map(InboxEntry::message)
        .filter(Objects::nonNull)
        .filter(message -> message.messageId() == messageId)
        .findFirst()
        .orElseThrow();
  }
}
