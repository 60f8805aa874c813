package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.Objects;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

class AgeTest extends NoteFixture {
  private static final long TWO_DAYS_MICROS = 2 * Micros.DAY;
  private static final long YEAR_MILLIS = 365 * Micros.DAY / Micros.MILLISECOND;

  /** The ways in which a holder can miss two days. */
  enum Absence {
    SUSPEND(true),
    PROCESS_STOP(true),
    VIRTUAL_MACHINE_PAUSE(false),
    POWER_OFF(false);

    final boolean counted;

    Absence(boolean counted) {
      this.counted = counted;
    }
  }

  @ParameterizedTest
  @EnumSource
  void noteIsOverdueAndTwoDaysOldAfterTheSendersAbsence(Absence absence) {
    long sentWallMillis = sender.getWallMillis();
    long messageId = sendUrgentNote();

    stayAway(sender, absence, TWO_DAYS_MICROS);

    assertThat(TestApp.getOutboxEntry(sender, messageId).overdue()).isTrue();
    network.runSessions(sender, destination);
    InboxEntry.Message message = readMessage();
    assertThat(message.delay().estimateMicros())
        .isCloseTo(TWO_DAYS_MICROS, within(3 * Micros.MINUTE));
    assertThat(message.delay().isUncertain()).isEqualTo(!absence.counted);
    assertThat(message.sentWallMillis()).isEqualTo(sentWallMillis);
    assertThat(message.possiblyLate()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {-20, 0, 20})
  void carriersOutageCountsWhateverTheSendersDate(int offsetYears) {
    long sentWallMillis = destination.getWallMillis();
    sender.setWallMillis(sentWallMillis + offsetYears * YEAR_MILLIS);
    sendUrgentNote();
    network.runSessions(sender, carrier);

    stayAway(carrier, Absence.POWER_OFF, 4 * Micros.DAY);
    network.runSessions(carrier, secondCarrier, destination);

    assertThat(readMessage().possiblyLate()).isTrue();
    assertThat(readMessage().sentWallMillis()).isCloseTo(sentWallMillis, within(60_000L));
  }

  @Test
  void wrongWallClockDoesNotAgeANoteThatCrossedNoOutage() {
    sender.setWallMillis(sender.getWallMillis() - YEAR_MILLIS / 12);
    sendUrgentNote();

    network.runSessions(sender, carrier, destination);

    assertThat(readMessage().delay()).isEqualTo(Age.ZERO);
  }

  @Test
  void dateCorrectionOfARunningPhoneDoesNotAgeItsNotes() {
    carrier.markClockContinuous();
    carrier.setWallMillis(carrier.getWallMillis() - YEAR_MILLIS / 12);
    long ownId = TestApp.sendNote(carrier, secondCarrier, "own", Priority.URGENT);
    sendUrgentNote();
    network.runSessions(sender, carrier);

    carrier.setWallMillis(sender.getWallMillis());
    network.runSessions(carrier, destination);

    assertThat(TestApp.getOutboxEntry(carrier, ownId).overdue()).isFalse();
    assertThat(readMessage().delay().estimateMicros()).isLessThan(Micros.MINUTE);
  }

  @Test
  void pauseOfAVirtualMachineWhoseNodeIsStoppedMakesANoteOverdue() {
    long messageId = sendUrgentNote();
    sender.crash();
    sender.setWallMillis(sender.getWallMillis() + TWO_DAYS_MICROS / Micros.MILLISECOND);

    sender.restartProcess();

    assertThat(TestApp.getOutboxEntry(sender, messageId).overdue()).isTrue();
    assertThat(getMinimumAge(messageId)).isLessThan(Micros.MINUTE);
  }

  @Test
  void wallClockThatResetsInAnOutageMakesTheAgeUncertain() {
    long messageId = sendUrgentNote();
    sender.crash();
    network.runFor(TWO_DAYS_MICROS);
    sender.setWallMillis(0);
    sender.boot();

    assertThat(TestApp.getOutboxEntry(sender, messageId).age().isUncertain()).isTrue();
    network.runSessions(sender, destination);
    assertThat(readMessage().delay().isUncertain()).isTrue();
    assertThat(readMessage().delay().estimateMicros())
        .isCloseTo(TWO_DAYS_MICROS, within(Micros.MINUTE));
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "0, 47", "47, 0", "47, 46", "20, 30"})
  void dailyPeerBoundsTheExpiryUnderPowerCuts(int sendQuarter, int meetingQuarter) {
    assertThat(
            measureReportDays(
                sendQuarter,
                quarter -> {
                  if (quarter % 96 == 0) {
                    sender.setWallMillis(0);
                    sender.boot();
                  } else if (quarter % 96 == 48) {
                    sender.crash();
                  }
                  if (quarter % 96 == meetingQuarter) {
                    network.runSessions(sender, carrier);
                  }
                }))
        .isBetween(3.0, 4.2);
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 4, 1})
  void rebootsLoseLittleAge(int periodQuarters) {
    assertThat(
            measureReportDays(
                0,
                quarter -> {
                  if (quarter % periodQuarters == 0) {
                    stayAway(sender, Absence.POWER_OFF, 30 * Micros.SECOND);
                  }
                }))
        .isBetween(3.0, 3.6);
  }

  @Test
  void provenOutageReleasesAGap() {
    sendNoteWithoutSpareTokens("first", Micros.DAY);
    sendNote("second");
    network.runSessions(sender, carrier, destination, secondCarrier);
    stayAway(destination, Absence.POWER_OFF, TWO_DAYS_MICROS);
    assertThat(readTexts(destination)).isEmpty();

    network.runSessions(destination, secondCarrier);

    assertThat(readTexts(destination)).containsExactly(TestApp.GAP, "second");
  }

  @Test
  void senderWithOneTokenDeliversANoteWhosePredecessorAloneWasProvedOld() {
    sendNoteWithoutSpareTokens("first", Micros.DAY);
    network.runSessions(sender, carrier);
    network.runFor(Micros.MINUTE);
    sendNoteWithoutSpareTokens("second", 3 * Micros.DAY);
    stayAway(sender, Absence.POWER_OFF, TWO_DAYS_MICROS);

    network.runSessions(carrier, sender, destination);

    assertThat(readTexts(destination)).containsExactly(TestApp.GAP, "second");
  }

  @Test
  void outageCountsOnceAndOnlyForTheNotesThatExistedBeforeIt() {
    long oldId = sendUrgentNote();
    network.runSessions(carrier, sender, secondCarrier);
    stayAway(sender, Absence.POWER_OFF, Micros.DAY);
    long newId = sendUrgentNote();

    network.runSessions(carrier, sender, secondCarrier);
    sender.boot();

    assertThat(getMinimumAge(oldId))
        .isBetween(Micros.DAY - 2 * Micros.MINUTE, network.getNowMicros());
    assertThat(getMinimumAge(newId)).isLessThan(Micros.MINUTE);
  }

  @ParameterizedTest
  @CsvSource({"614400, false", "0, false", "0, true", "100000, true"})
  void eachRebootLosesAtMostThirtyMinutesWhateverTheFreeSpace(long freeBytes, boolean commitsFail) {
    long messageId = sendUrgentNote();
    sender.getStore().setMaxFreeBytes(freeBytes);
    sender.getStore().setFull(commitsFail, false);

    for (int dayCount = 1; dayCount <= 2; dayCount++) {
      network.runFor(20 * Micros.HOUR);
      stayAway(sender, Absence.POWER_OFF, 4 * Micros.HOUR);

      Age age = TestApp.getOutboxEntry(sender, messageId).age();
      long uptimeMicros = dayCount * 20 * Micros.HOUR;
      assertThat(age.minimumMicros())
          .isBetween(uptimeMicros - dayCount * 35 * Micros.MINUTE, uptimeMicros);
      assertThat(age.estimateMicros()).isCloseTo(dayCount * Micros.DAY, within(3 * Micros.MINUTE));
    }
  }

  @Test
  void readingFromAPeersOtherBranchProvesNothing() {
    network.runFor(10 * Micros.DAY);
    MemoryStore laterClock = carrier.getStore().takeSnapshot();
    restoreAndBoot(carrier, new MemoryStore());
    long messageId = sendUrgentNote();
    network.runSessions(sender, carrier);
    restoreAndBoot(carrier, laterClock);
    sender.boot();

    network.runSessions(sender, carrier);

    assertThat(getMinimumAge(messageId)).isLessThan(Micros.MINUTE);
  }

  @Test
  void hardwareClockOfAnotherBootProvesNothing() {
    long messageId = sendUrgentNote();

    for (int count = 0; count < 20; count++) {
      sender.boot();
      commitDeferredWrites();
    }

    assertThat(getMinimumAge(messageId)).isLessThan(Micros.SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void phonesDateCorrectionDoesNotMakeItsNoteLate(boolean stopped) {
    sender.markClockContinuous();
    sender.setWallMillis(sender.getWallMillis() - YEAR_MILLIS / 12);
    sender.boot();
    sendUrgentNote();
    if (stopped) {
      sender.crash();
    }
    sender.setWallMillis(destination.getWallMillis());
    if (stopped) {
      sender.restartProcess();
    }

    network.runSessions(sender, destination);

    assertThat(readMessage().possiblyLate()).isFalse();
    assertThat(readMessage().delay()).isEqualTo(Age.ZERO);
  }

  @Test
  void phonesDateCorrectionMakesTheOutageBeforeItUncertain() {
    sender.markClockContinuous();
    long messageId = sendUrgentNote();
    long savedWallMillis = sender.getWallMillis();
    sender.crash();
    network.runFor(4 * Micros.DAY);
    sender.setWallMillis(savedWallMillis);
    sender.boot();

    sender.setWallMillis(destination.getWallMillis());

    assertThat(TestApp.getOutboxEntry(sender, messageId).age().isUncertain()).isTrue();
    network.runSessions(sender, destination);
    assertThat(readMessage().possiblyLate()).isTrue();
  }

  @Test
  void sendersDateCorrectionDoesNotMakeANoteLate() {
    sender.setWallMillis(sender.getWallMillis() - YEAR_MILLIS / 12);
    sendUrgentNote();
    sender.setWallMillis(destination.getWallMillis());

    network.runSessions(sender, destination);

    assertThat(readMessage().late()).as("late after its sender's date correction").isFalse();
    assertThat(readMessage().possiblyLate()).isTrue();
  }

  @Test
  void answerThatWaitsThroughAPauseIsNotCountedTwice() {
    long messageId = sendNote("referral", 100 * Micros.DAY);
    for (long delayMillis = 0; delayMillis < 400; delayMillis += 10) {
      network.getRadio().openLink(sender, carrier);
      network.runFor(delayMillis * Micros.MILLISECOND);
      stayAway(sender, Absence.SUSPEND, Micros.HOUR);
      commitDeferredWrites();
      sender.boot();
      network.runSessions(sender, carrier);

      assertThat(getMinimumAge(messageId)).isLessThan(network.getNowMicros());
    }
  }

  /**
   * Runs {@code action} every quarter of an hour, and returns the age at which a note is reported.
   */
  private double measureReportDays(int sendQuarter, IntConsumer action) {
    long messageId = 0;
    long sentMicros = 0;
    for (int quarter = 0; quarter < 1_000; quarter++) {
      network.runFor(quarter * 15 * Micros.MINUTE - network.getNowMicros());
      action.accept(quarter);
      if (quarter == sendQuarter) {
        messageId = sendUrgentNote();
        sentMicros = network.getNowMicros();
      } else if (quarter > sendQuarter
          && sender.isRunning()
          && getState(sender, messageId) == OutboxState.EXPIRED_UNCONFIRMED) {
        break;
      }
    }
    return (double) (network.getNowMicros() - sentMicros) / Micros.DAY;
  }

  private void stayAway(TestDevice device, Absence absence, long durationMicros) {
    if (absence == Absence.SUSPEND || absence == Absence.VIRTUAL_MACHINE_PAUSE) {
      device.setPaused(true);
    } else {
      device.crash();
    }
    network.runFor(durationMicros);
    switch (absence) {
      case SUSPEND -> device.setPaused(false);
      case VIRTUAL_MACHINE_PAUSE -> device.resumeWithStoppedClock();
      case PROCESS_STOP -> device.restartProcess();
      case POWER_OFF -> device.boot();
    }
  }

  private long sendUrgentNote() {
    return TestApp.sendNote(sender, destination, "referral", Priority.URGENT);
  }

  private long getMinimumAge(long messageId) {
    return TestApp.getOutboxEntry(sender, messageId).age().minimumMicros();
  }

  private InboxEntry.Message readMessage() {
    return Objects.requireNonNull(TestApp.readInbox(destination).get(0).message());
  }
}
