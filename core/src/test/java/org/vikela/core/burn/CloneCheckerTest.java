package org.vikela.core.burn;

import static org.vikela.core.burn.DoctoredRuns.assertViolation;
import static org.vikela.core.burn.DoctoredRuns.createBatch;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Age;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** Each run has a clone, and then a doctored result that the clone does not explain. */
class CloneCheckerTest {
  private final World world = new World(1);
  private final TestNetwork network = world.network;
  private final CloneChecker checker = new CloneChecker(world);
  private final TestDevice sender = network.getDevice(0);
  private final TestDevice destination = network.getDevice(1);
  private long messageId;

  @BeforeEach
  void sendNote() {
    network.addObserver(checker);
    messageId = TestApp.sendNote(sender, destination, "Fever");
  }

  @Test
  void fencedCloneMayNotKeepEveryToken() {
    TestDevice clone = createCloneWithoutCounter(sender);

    assertViolation("the copy limit is exceeded", () -> checker.onStepCompleted(clone));
  }

  @Test
  void fencedCloneMayNotRepeatTheOriginalsShowing() {
    TestDevice clone = createCloneWithoutCounter(destination);
    clone.boot();
    network.runSessions(sender, destination);
    Age delay = TestApp.getMessage(destination, messageId).delay();
    WriteBatch batch = createBatch(new NoteEvent.MessageAppended(1, messageId, 0, 1, 1, 0, delay));

    assertViolation("a message was shown twice", () -> checker.onCommit(clone, batch));
  }

  @Test
  void noteThatNoCopyShowedIsNeitherDeliveredNorAGap() {
    createCloneWithoutCounter(destination).boot();
    WriteBatch delivery =
        createBatch(new NoteEvent.OutboxStateChanged(messageId, OutboxState.DELIVERED, null));
    WriteBatch gap = createBatch(new NoteEvent.GapAppended(1, 0, 1, 1, 1));

    assertViolation("the outbox state is wrong", () -> checker.onCommit(sender, delivery));
    assertViolation("a gap stands for a live note", () -> checker.onCommit(destination, gap));
  }

  private TestDevice createCloneWithoutCounter(TestDevice source) {
    TestDevice clone = network.addDevice(source.getIdentity(), world.settings, 1);
    clone.getCounter().write(CommitCounter.LOST);
    checker.copyDisk(source, clone);
    return clone;
  }
}
