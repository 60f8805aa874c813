package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.InboxChanges;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestInbox;

class ChangeFeedTest extends NoteFixture {
  private final TestInbox inbox = new TestInbox(destination);
  private String cursor = InboxChanges.START_CURSOR;
  private boolean restarted;
  private long firstId;

  @BeforeEach
  void deliverThreeNotes() {
    firstId = sendNote("first");
    sendNote("second");
    sendNote("third");
    network.runSessions(sender, destination);
  }

  @Test
  void newReaderGetsEachNoteOnceAndThenOnlyChanges() {
    inbox.markEntries(TestInbox.READ, 1);
    assertThat(readChangedIndexes()).containsExactly(1L, 2L, 3L);
    assertThat(readChangedIndexes()).isEmpty();

    inbox.markEntries(TestInbox.READ, 3);
    inbox.markEntries(TestInbox.FORWARDED, 3);
    destination.boot();
    inbox.deleteEntry(2);

    assertThat(readChangedIndexes()).containsExactly(3L, 2L);
    assertThat(restarted).isFalse();
  }

  @Test
  void cursorOfStoreFormat3RestartsTheReader() {
    cursor = "1-0-7-3-0";

    assertThat(readChangedIndexes()).containsExactly(1L, 2L, 3L);
    assertThat(restarted).isTrue();
  }

  @Test
  void retractionChangesItsNote() {
    readChangedIndexes();
    TestApp.retractNote(sender, firstId, "wrong clinic");
    network.runSessions(sender, destination);

    assertThat(readChangedIndexes()).containsOnly(1L, 4L);
  }

  @Test
  void restoreRestartsTheReader() {
    MemoryStore backup = destination.getStore().takeSnapshot();
    readChangedIndexes();
    inbox.markEntries(TestInbox.READ, 1);
    readChangedIndexes();
    restoreAndBoot(destination, backup);
    inbox.markEntries(TestInbox.READ, 2);

    assertThat(readChangedIndexes()).containsExactly(1L, 2L, 3L);
    assertThat(restarted).isTrue();
  }

  @Test
  void imageThatPrecedesTheLogRestartsTheReaderOfALaterOne() {
    Runnable restoreEarlierImage = takeImageWithoutLog();
    inbox.markEntries(TestInbox.READ, 2);
    takeImageWithoutLog().run();
    readChangedIndexes();

    restoreEarlierImage.run();

    assertThat(readChangedIndexes()).containsExactly(1L, 2L, 3L);
    assertThat(restarted).isTrue();
  }

  @Test
  void imageThatLacksAStateWhichTheReaderSawAheadOfItsCursorRestartsIt() {
    readChangedIndexes();
    inbox.markEntries(TestInbox.READ, 1);
    Runnable restoreImage = takeImage(destination.getStore().takeSnapshot());
    inbox.markEntries(TestInbox.FORWARDED, 1);
    InboxChanges firstChange =
        destination.read(services -> services.messages().getInbox().listChanges(cursor, 1));
    assertThat(firstChange.entries().get(0).marks().forwarded()).isTrue();
    cursor = firstChange.nextCursor();

    restoreImage.run();

    assertThat(readChangedIndexes()).containsExactly(1L, 2L, 3L);
    assertThat(restarted).isTrue();
  }

  @Test
  void endOfTheRostersRecoveryRestartsTheReader() {
    destination.getCounter().write(CommitCounter.LOST);
    destination.boot();
    readChangedIndexes();
    assertThat(TestApp.readInbox(destination).get(0).senderStatus()).isEqualTo(Standing.UNVERIFIED);

    new TestAuthority(network).pushRoster(destination);

    assertThat(readChangedIndexes()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void damagedLogRestartsTheReader() {
    readChangedIndexes();
    inbox.markEntries(TestInbox.READ, 1);
    List<byte[]> keys = new ArrayList<>();
    destination.getStore().scan(MessageTables.FACILITY_CHANGE, (key, row) -> keys.add(key));
    destination.getStore().loseRow(MessageTables.FACILITY_CHANGE, keys.get(keys.size() - 1));
    destination.boot();

    assertThat(readChangedIndexes()).containsExactly(1L, 2L, 3L);
    assertThat(restarted).isTrue();
  }

  @Test
  void malformedCursorIsRejected() {
    cursor = "17";

    assertThatThrownBy(this::readChangedIndexes).isInstanceOf(RequestRejectedException.class);
  }

  /** Release 0.5.0 logged no changes, so an upgraded store has entries and an empty log. */
  private Runnable takeImageWithoutLog() {
    MemoryStore image = destination.getStore().takeSnapshot();
    List<WriteBatch.Write> deletions = new ArrayList<>();
    image.scan(
        MessageTables.FACILITY_CHANGE,
        (key, row) ->
            deletions.add(new WriteBatch.Write(MessageTables.FACILITY_CHANGE, key, null)));
    image.commit(new WriteBatch(deletions, List.of()));
    return takeImage(image);
  }

  /** Returns what restores {@code store} with the present counter, which causes no fence. */
  private Runnable takeImage(MemoryStore store) {
    long commitNumber = destination.getCounter().read();
    return () -> {
      destination.restoreDisk(store);
      destination.getCounter().write(commitNumber);
      destination.boot();
    };
  }

  private List<Long> readChangedIndexes() {
    List<Long> indexes = new ArrayList<>();
    InboxChanges batch;
    do {
      batch = destination.read(services -> services.messages().getInbox().listChanges(cursor, 2));
      batch.entries().forEach(entry -> indexes.add(entry.index()));
      cursor = batch.nextCursor();
      restarted |= batch.restarted();
    } while (batch.hasMore());
    return indexes;
  }
}
