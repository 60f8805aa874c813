package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Fenced;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.HeaderExtension;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.Predecessors;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

/** Stores that are restored together with their counter, lose it, or run twice. */
class ForkTest extends NoteFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void senderRestoredWithItsCounterDeliversEveryNoteInOrder(boolean stoppedForBackup) {
    List<String> expected = new ArrayList<>(sendNotes(sender, "before", 1));
    Runnable restore = backUpWithCounter(sender);
    if (stoppedForBackup) {
      sender.boot();
    }
    expected.addAll(sendNotes(sender, "erased", 3));
    network.runSessions(sender, destination);

    restore.run();
    expected.addAll(sendNotes(sender, "offline", 20));
    List<Fenced> fences = recordEvents(Fenced.class);
    network.runSessions(sender, destination);
    TestApp.sendNote(sender, destination, "after the fence", Priority.URGENT);
    expected.add("after the fence");
    network.runSessions(sender, destination);

    assertThat(fences).hasSize(1);
    assertThat(readTexts(destination)).isEqualTo(expected);
    assertThat(TestApp.getStatistics(sender).pendingCount()).isZero();
  }

  @Test
  void noteWaitsForEveryEarlierEpochAndShowsItsGaps() {
    sendNoteWithoutSpareTokens("first", 2 * Micros.DAY);
    sender.boot();
    sendNoteWithoutSpareTokens("second", Micros.HOUR);
    sender.boot();
    sendNote("third");
    network.runSessions(sender, carrier, destination);

    network.runFor(2 * Micros.DAY - Micros.MINUTE);
    assertThat(readTexts(destination)).isEmpty();
    network.runFor(Micros.HOUR);
    assertThat(readTexts(destination)).containsExactly(TestApp.GAP, TestApp.GAP, "third");
  }

  @Test
  void headerListsOnlyTheEpochsSinceTheLastReceipt() {
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < HeaderExtension.MAX_EARLIER_EPOCHS + 10; index++) {
      expected.addAll(sendNotes(sender, "epoch " + index, 1));
      sender.boot();
    }
    network.runSessions(sender, destination);

    assertThat(readTexts(destination)).isEqualTo(expected);
    NoteHeader next =
        SealedNote.decode(ScriptedPeer.readSealedNote(sender, sendNote("next"))).header();
    assertThat(next.listStatedRanges())
        .extracting(Predecessors::source)
        .containsExactly(next.getSource());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void expiredNotesOfEpochsThatAFullHeaderOmitsGetAGap(int deliveredCount) {
    sendNotes(sender, "delivered", deliveredCount);
    network.runSessions(sender, destination);
    for (int index = 0; index < HeaderExtension.MAX_EARLIER_EPOCHS + 10; index++) {
      sendNote("expired", Micros.HOUR);
      sender.boot();
    }
    network.runFor(Micros.DAY);
    sendNote("last");

    network.runSessions(sender, destination);

    long nextSequence = 1;
    for (InboxEntry entry : destination.call(services -> services.messages().readInbox(0, 1_000))) {
      assertThat(entry.sequence()).isEqualTo(nextSequence);
      nextSequence = entry.lastSequence() + 1;
    }
    assertThat(readTexts(destination)).endsWith(TestApp.GAP, "last");
  }

  @Test
  void witnessKnowsTheCommitsOfItsLastSession() {
    commitDeferredWrites();
    Runnable restore = backUpWithCounter(destination);
    sendNote("shown once");
    network.runSessions(secondCarrier, sender, carrier, destination);

    restore.run();
    network.runSessions(carrier, destination, secondCarrier);

    assertThat(readTexts(destination)).isEmpty();
  }

  @Test
  void oneRestoreCausesOneFenceAndNoCloneWarning() {
    Runnable restore = backUpWithCounter(sender);
    sendNote("first");
    network.runSessions(carrier, sender, secondCarrier);
    restore.run();
    List<Fenced> fences = recordEvents(Fenced.class);

    for (int round = 0; round < 3; round++) {
      network.runSessions(carrier, sender, secondCarrier);
    }

    assertThat(fences).hasSize(1);
    assertThat(isCloneDetected(sender)).isFalse();
  }

  @Test
  void rewoundCounterDoesNotRepeatAnIncarnation() {
    commitDeferredWrites();
    Runnable restore = backUpWithCounter(destination);
    List<Fenced> fences = recordEvents(Fenced.class);

    for (int count = 0; count < 2; count++) {
      network.runFor(Micros.MINUTE);
      restore.run();
      restoreAndBoot(destination, new MemoryStore());
    }

    assertThat(fences)
        .extracting(Fenced::incarnation)
        .hasSize(2)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void twoRunningClonesDeliverAllTheirNotesAndAreTold() {
    TestDevice clone = network.addDevice(sender.getIdentity(), SETTINGS, 7);
    List<String> originalTexts = sendNotes(sender, "original", 6);
    List<String> cloneTexts = sendNotes(clone, "clone", 6);

    for (int round = 0; round < 2; round++) {
      for (TestDevice device : List.of(sender, clone)) {
        network.runSessions(device, destination, device);
      }
    }

    assertThat(readTexts(destination))
        .hasSize(12)
        .containsSubsequence(originalTexts)
        .containsSubsequence(cloneTexts);
    assertThat(List.of(sender, clone)).allMatch(ForkTest::isCloneDetected);
  }

  @ParameterizedTest
  @ValueSource(longs = {CommitCounter.LOST, 0, 1L << 40, 1L << 62, Long.MIN_VALUE})
  void senderWithALostOrDamagedCounterFencesAndDelivers(long counter) {
    List<String> expected = new ArrayList<>(sendNotes(sender, "before", 2));
    List<Fenced> fences = recordEvents(Fenced.class);
    sender.getCounter().write(counter);
    sender.boot();
    expected.addAll(sendNotes(sender, "after", 2));

    network.runSessions(sender, destination);

    assertThat(fences).hasSize(1);
    assertThat(readTexts(destination)).isEqualTo(expected);
  }

  @Test
  void destinationThatLostEverythingMovesAboveAnIncarnationThatItsSenderKnows() {
    loseStoreAndCounter(destination);

    network.runSessions(destination, sender);
    sendNote("for the lost incarnation");
    destination.setWallMillis(0);
    loseStoreAndCounter(destination);

    network.runSessions(sender, carrier, destination, carrier, sender);
    sendNote("arrives");
    network.runSessions(sender, carrier, destination);

    assertThat(readTexts(destination)).containsExactly("arrives");
  }

  private static void loseStoreAndCounter(TestDevice device) {
    device.getCounter().write(CommitCounter.LOST);
    restoreAndBoot(device, new MemoryStore());
  }

  private static boolean isCloneDetected(TestDevice device) {
    return device.read(services -> services.status().isCloneDetected());
  }

  private List<String> sendNotes(TestDevice device, String prefix, int count) {
    List<String> texts = IntStream.range(0, count).mapToObj(index -> prefix + " " + index).toList();
    texts.forEach(text -> TestApp.sendNote(device, destination, text));
    return texts;
  }

  @Test
  void restoredImageShowsACarriedCopyAgainAndFencesItselfAtItsWitness() {
    commitDeferredWrites();
    Runnable restore = backUpWithCounter(destination);
    sendNote("referral");
    network.runSessions(carrier, sender, destination);
    assertThat(TestApp.readTexts(destination)).containsExactly("referral");
    restore.run();

    network.runSessions(carrier, destination);

    assertInboxAndFenceAtWitness("referral");
  }

  @Test
  void restoredImageFencesOnANoteThatNamesAnEarlierEpochsReceipt() {
    commitDeferredWrites();
    Runnable restore = backUpWithCounter(destination);
    sendNote("first");
    network.runSessions(carrier, sender, destination);
    sender.boot();
    sendNote("second");
    restore.run();

    network.runSessions(sender, secondCarrier, destination, carrier);

    assertFencedWithEmptyInbox();
  }

  @Test
  void restoredImageFencesOnANoteThatNamesAForgottenReceipt() {
    commitDeferredWrites();
    Runnable restore = backUpWithCounter(destination);
    sendNote("first");
    network.runSessions(sender, destination);
    sendNote("second");
    restore.run();

    network.runSessions(sender, carrier, destination);

    assertFencedWithEmptyInbox();
  }

  private void assertFencedWithEmptyInbox() {
    assertThat(TestApp.readTexts(destination)).isEmpty();
    assertThat(destination.<Long>read(services -> services.status().getIncarnation()))
        .isGreaterThan(1);
  }

  /** Only the sender has seen the destination's later state. */
  private void assertInboxAndFenceAtWitness(String... expectedTexts) {
    assertThat(TestApp.readTexts(destination)).containsExactly(expectedTexts);
    long incarnation = destination.read(services -> services.status().getIncarnation());

    network.runSessions(sender, destination);

    assertThat(destination.<Long>read(services -> services.status().getIncarnation()))
        .isGreaterThan(incarnation);
    assertThat(TestApp.readTexts(destination)).containsExactly(expectedTexts);
  }
}
