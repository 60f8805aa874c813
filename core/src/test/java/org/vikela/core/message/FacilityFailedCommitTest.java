package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Internals;
import org.vikela.core.message.note.CancelledRanges;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.Table;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.wire.ByteReader;

/** A failed commit puts a cancelled facility note and its successor in different epochs. */
class FacilityFailedCommitTest extends FacilityFixture {
  @Test
  void colleagueGetsNoEntryForACancelledNoteOfAnEarlierEpoch() {
    sendNote("first");
    cancelNextNoteAfterFailedCommit();

    network.runSessions(worker, dayNurse, nightNurse);

    assertThat(readEntries(dayNurse)).containsExactly("first", "later");
    assertThat(readEntries(nightNurse)).containsExactly("first", "later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void colleagueGetsNoEntryIfTheSummariesOmitEarlierEpochs(boolean firstDelivered) {
    sendNote("first");
    if (firstDelivered) {
      network.runSessions(worker, dayNurse);
    }
    cancelNextNoteAfterFailedCommit();
    network.runSessions(worker, dayNurse);
    removeRangesOfEarlierEpochs(dayNurse);

    network.runSessions(dayNurse, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("first", "later");
  }

  @Test
  void restatedCancellationHidesNoNeighbouringNote() {
    long wrongId = sendNote("wrong");
    sendNote("second");
    failCommit();
    sendNote("third");
    failCommit();
    sendNote("fourth");
    TestApp.cancelNote(worker, wrongId);
    worker.boot();
    sendNote("fifth");

    network.runSessions(worker, dayNurse, nightNurse);

    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(readEntries(member)).containsExactly("second", "third", "fourth", "fifth");
    }
  }

  /** Makes the summaries of the sender's present epoch equal those of release 0.4.0. */
  private void removeRangesOfEarlierEpochs(TestDevice member) {
    long epoch = worker.read(services -> Internals.getKernel(services).getEpoch());
    Table table = MessageTables.CANCELLED_RANGES;
    MemoryStore snapshot = member.getStore().takeSnapshot();
    member.call(
        services -> {
          snapshot.scan(
              table,
              (key, row) -> {
                CancelledRanges ranges =
                    CancelledRanges.readFields(row, StreamId.read(new ByteReader(key)))
                        .filterRanges(range -> range.source().epoch() == epoch);
                Internals.getKernel(services)
                    .getTransaction()
                    .put(table, key, ranges.appendFields(new byte[0]));
              });
          return services;
        });
    member.boot();
  }

  private void cancelNextNoteAfterFailedCommit() {
    long wrongId = sendNote("wrong");
    failCommit();
    sendNote("later");
    TestApp.cancelNote(worker, wrongId);
  }

  private void failCommit() {
    worker.getStore().setFull(true, true);
    assertThatThrownBy(() -> sendNote("refused")).isInstanceOf(StoreFullException.class);
    worker.getStore().setFull(false, true);
  }
}
