package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.HeaderExtension;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** Every note that a member skips has a true entry, also across a restore of its sender. */
class SkippedNoteEntryTest extends FacilityFixture {
  @Test
  void earlierIncarnationsGetEntriesAfterAReceiptOfALaterOne() {
    sendNote("first");
    TestApp.cancelNote(worker, sendNote("wrong"));
    for (String text : List.of("third", "second incarnation")) {
      sendNote(text);
      confirmNotes();
      worker.getCounter().write(CommitCounter.LOST);
      worker.boot();
    }
    sendNote("last");

    deliverToNewMember();

    assertThat(readEntries(newNurse))
        .containsExactly("ELSEWHERE 1-1", "ELSEWHERE 3-3", "ELSEWHERE 1-1", "last");
  }

  /** The replacement has the old handset's last receipt, but does not state its cancellations. */
  @Test
  void noEntryCoversANoteThatAReplacedHandsetCancelled() {
    sendNote("first");
    TestApp.cancelNote(worker, sendNote("wrong"));
    sendNote("third");
    confirmNotes();
    MemoryStore snapshot = worker.getStore().takeSnapshot();
    authority.replaceHandset(worker);
    NoteFixture.restoreAndBoot(worker, snapshot);
    authority.pushRoster(worker);
    sendNote("last");

    deliverToNewMember();

    assertThat(readEntries(newNurse)).containsExactly("last");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reusedSequencesDoNotHideSkippedNotes(boolean senderRestarts) {
    Runnable restore = NoteFixture.backUpWithCounter(worker);
    sendNote("1");
    sendNote("2");
    confirmNotes();
    if (senderRestarts) {
      worker.boot();
    }
    sendNote("3");
    network.runSessions(worker, carrier);
    restore.run();
    sendNote("4");
    sendNote("5");

    deliverToNewMember();
    network.runSessions(carrier, newNurse);

    assertThat(readEntries(newNurse))
        .containsExactly("4", "5", "ELSEWHERE 1-1", "ELSEWHERE 2-2", "3");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void elsewhereEntryOfAnotherBranchDoesNotHideALostNote(int epochCount) {
    Runnable restore = NoteFixture.backUpWithCounter(worker);
    sendExpiredNote();
    sendNote("carried");
    network.runSessions(worker, carrier);
    restore.run();
    confirmNotesInEpochs(epochCount);
    sendNote("last");
    deliverToNewMember();

    network.runSessions(carrier, newNurse);

    assertThat(readEntries(newNurse)).containsOnlyOnce("GAP 1-1");
  }

  @Test
  @ExpectedToFail(message = "entries for both notes with sequence 1")
  void sequenceThatIsReusedUnderAnEntryOfAnUnknownEpochGetsASecondEntry() {
    reuseSequenceOfAnUnknownEpoch();

    assertThat(readEntries(newNurse))
        .filteredOn("ELSEWHERE 1-1"::equals)
        .as("entries for both notes with sequence 1")
        .hasSize(2);
  }

  @Test
  void noteThatReusesASequenceOfAnUnknownEpochIsShownOnce() {
    reuseSequenceOfAnUnknownEpoch();
    assertThat(readEntries(newNurse)).contains("ELSEWHERE 1-1").doesNotContain("reused");

    network.runSessions(newNurse, dayNurse);

    assertThat(readEntries(newNurse)).containsOnlyOnce("epoch 0+", "reused+", "last", "after+");
  }

  @Test
  void fullHeaderGivesNoGapToAConfirmedNote() {
    confirmNotesInEpochs(1);
    for (int index = 0; index <= HeaderExtension.MAX_EARLIER_EPOCHS; index++) {
      sendExpiredNote();
      worker.boot();
    }
    sendNote("last");

    deliverToNewMember();

    assertThat(readEntries(newNurse))
        .startsWith("ELSEWHERE 1-1", "GAP 2-2", "GAP 3-3")
        .endsWith("last");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void elsewhereEntriesOfOmittedEpochsAreReplaced(int epochCount) {
    confirmNotesInEpochs(epochCount);
    sendNote("last");
    deliverToNewMember();

    network.runSessions(newNurse, dayNurse);

    assertThat(TestApp.readInbox(newNurse).subList(0, epochCount))
        .allSatisfy(
            entry -> assertThat(entry.successorIndex()).isEqualTo(entry.index() + epochCount + 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void colleaguesGapReplacesAnElsewhereEntryOnce(int epochCount) {
    sendExpiredNote();
    sendNote("second");
    confirmNotes();
    confirmNotesInEpochs(epochCount);
    sendNote("last");
    deliverToNewMember();
    new TestInbox(dayNurse).markEntries(TestInbox.READ, 1);

    network.runSessions(dayNurse, newNurse, nightNurse, dayNurse, newNurse);

    for (TestDevice member : List.of(dayNurse, nightNurse, newNurse)) {
      assertThat(readEntries(member))
          .filteredOn(text -> text.startsWith("GAP"))
          .containsExactly("GAP 1-1");
    }
    InboxFilter allEntries = new InboxFilter(null, null, null, null, null, null, null);
    List<InboxEntry> listed =
        newNurse
            .read(
                services ->
                    services.messages().getInbox().searchEntries(allEntries, Long.MAX_VALUE, 50))
            .entries();
    assertThat(listed)
        .filteredOn(entry -> entry.sequence() == 1)
        .extracting(InboxEntry::kind, entry -> entry.marks().read())
        .containsExactly(tuple(InboxEntry.Kind.GAP, true));
  }

  @Test
  void gapThatReplacedAnElsewhereEntryReachesAThirdMember() {
    sendExpiredNote();
    sendNote("second");
    sendNote(carrier, "other sender", Priority.URGENT, Micros.DAY);
    confirmNotes();
    network.runSessions(carrier, dayNurse);
    sendNote("last");
    deliverToNewMember();
    network.runSessions(dayNurse, newNurse);

    addMember(secondCarrier);
    network.runSessions(secondCarrier, newNurse);

    assertThat(readEntries(secondCarrier))
        .filteredOn(text -> text.startsWith("GAP"))
        .containsExactly("GAP 1-1");
  }

  private void reuseSequenceOfAnUnknownEpoch() {
    Runnable restore = NoteFixture.backUpWithCounter(worker);
    confirmNotesInEpochs(3);
    sendNote("last");
    deliverToNewMember();
    assertThat(TestApp.readInbox(newNurse).get(0).epoch()).isZero();
    // A device that has met the lost branch would fence the worker, so carriers bring its notes.
    restore.run();
    sendNote("reused");
    network.runSessions(worker, carrier, dayNurse, nightNurse, carrier, worker);
    sendNote("after");
    network.runSessions(worker, secondCarrier, newNurse);
    assertThat(readEntries(newNurse)).contains("after+");
  }

  private void sendExpiredNote() {
    sendNote(worker, "expired", Priority.ROUTINE, Micros.SECOND);
    network.runFor(Micros.MINUTE);
  }

  private void confirmNotesInEpochs(int epochCount) {
    for (int index = 0; index < epochCount; index++) {
      sendNote("epoch " + index);
      confirmNotes();
      worker.boot();
    }
  }

  private void confirmNotes() {
    network.runSessions(worker, dayNurse, nightNurse, worker);
  }

  private void deliverToNewMember() {
    addMember(newNurse);
    network.runSessions(worker, newNurse);
  }
}
