package org.vikela.replay.handset;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.Reading;
import org.vikela.history.CommitEvent;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Lifecycle;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.ScenarioHeader;

class HandsetTest {
  private final List<HistoryRecord> history = new ArrayList<>();
  private final ScenarioHeader header =
      new ScenarioHeader(Micros.PER_DAY, 0, ScriptedRun.createDevices(2));
  private final HandsetFactory factory =
      new HandsetFactory(header.devices(), Map.of(), RunSettings.resolve(header, Map.of(), 1));
  private final MemoryStorage storage = new MemoryStorage(history::add, new ValueInterner());
  private Handset handset = factory.createHandset(0, storage);
  private long timeMicros;

  @Test
  void overdueOperationsRunOnTheHandsetThatAwaitsItsReplacement() {
    List<DeviceSpec> devices = new ArrayList<>(header.devices());
    devices.set(
        0, devices.get(0).withLifecycle(new Lifecycle(0, 2 * Micros.PER_SECOND, Lifecycle.NEVER)));
    HandsetFactory replacingFactory =
        new HandsetFactory(devices, Map.of(), RunSettings.resolve(header, Map.of(), 1));
    handset = replacingFactory.createHandset(0, storage);
    runOperations(false, createSend(0));
    handset = replacingFactory.createHandset(0, storage);

    runOperations(
        false,
        new NumberedOperation(1, new Operation.ImportRoster()),
        createSend(2),
        new NumberedOperation(3, new Operation.ReplaceHandset()),
        createSend(4));

    assertThat(listRefusals()).containsExactly("", "", "");
    assertThat(listFences())
        .extracting(CommitEvent.Fenced::incarnation)
        .containsExactly(SeededProgram.REPLACEMENT_INCARNATION);
  }

  @Test
  void repeatedOperationRunsOnceEvenAfterARestartAndAWipe() {
    NumberedOperation wipe = new NumberedOperation(1, new Operation.WipeDisk());
    runOperations(false, createSend(0), wipe, createSend(2));
    handset = factory.createHandset(0, storage);

    runOperations(false, createSend(0), wipe, createSend(2));

    assertThat(listRefusals()).containsExactly("", "");
    assertThat(countOutboxEntries()).isEqualTo(1);
    assertThat(listFences()).extracting(CommitEvent.Fenced::emptyDisk).containsExactly(true);
  }

  @Test
  void fullDiskRefusesANoteAndSavesNothing() {
    runOperations(true, createSend(0));
    runOperations(false, createSend(1));

    assertThat(listRefusals()).extracting(String::isEmpty).containsExactly(false, true);
    assertThat(countOutboxEntries()).isEqualTo(1);
    assertThat(listCommits()).extracting(HistoryRecord.Commit::ordinal).containsExactly(1L);
  }

  @Test
  void rollbackRestoresTheSnapshotAndTheDeviceFencesItself() {
    runOperations(false, createSend(0), new NumberedOperation(1, new Operation.TakeSnapshot(9)));
    runOperations(false, createSend(2));
    long fullStateBytes = storage.getStateBytes();

    runOperations(false, new NumberedOperation(3, new Operation.RestoreSnapshot(9)));

    assertThat(countOutboxEntries()).isEqualTo(1);
    assertThat(listFences()).extracting(CommitEvent.Fenced::emptyDisk).containsExactly(false);
    assertThat(storage.getStateBytes()).isBetween(10_000L, fullStateBytes - 9_000);
  }

  @Test
  void requestFromThePastIsUnavailable() {
    runOperations(false);
    runOperations(false);
    timeMicros = 0;

    assertThat(runOperations(false, createSend(0))).isInstanceOf(HandsetReply.Unavailable.class);
    assertThat(listRefusals()).isEmpty();
  }

  private static NumberedOperation createSend(int sequence) {
    return new NumberedOperation(
        sequence,
        new Operation.SendNote(new Note(sequence, 0, 0, 1, 10_000, true, Micros.PER_DAY)));
  }

  private HandsetReply runOperations(boolean diskFull, NumberedOperation... operations) {
    timeMicros += Micros.PER_SECOND;
    Reading reading = new Reading(timeMicros, 0, 6_000, Micros.PER_DAY);
    return handset.handleRequest(
        new HandsetRequest(
            0, timeMicros, reading, false, diskFull, List.of(operations), List.of()));
  }

  private int countOutboxEntries() {
    return handset.callDevice(services -> services.messages().listOutbox(0, 10).size());
  }

  private List<String> listRefusals() {
    return history.stream()
        .filter(HistoryRecord.NoteSubmitted.class::isInstance)
        .map(record -> ((HistoryRecord.NoteSubmitted) record).refusal())
        .toList();
  }

  private List<HistoryRecord.Commit> listCommits() {
    return history.stream()
        .filter(HistoryRecord.Commit.class::isInstance)
        .map(HistoryRecord.Commit.class::cast)
        .toList();
  }

  private List<CommitEvent.Fenced> listFences() {
    return listCommits().stream()
        .flatMap(commit -> commit.decodeEvents().stream())
        .filter(CommitEvent.Fenced.class::isInstance)
        .map(CommitEvent.Fenced.class::cast)
        .toList();
  }
}
