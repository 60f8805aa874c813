package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

/** A scripted form of facility seed 2242, under the same checker. */
class ReusedSequenceTest {
  private final FacilityRun run = new FacilityRun(3);
  private final World world = run.world;
  private final TestDevice member = world.network.getDevice(0);
  private final TestDevice colleague = world.network.getDevice(1);
  private final TestDevice sender = world.network.getDevice(3);

  @Test
  void noteWithTheSequenceOfACancelledOneGetsAnEntry() {
    MemoryStore image = world.disks.takeSnapshot(sender);
    long counter = sender.getCounter().read();
    TestApp.cancelNote(sender, run.sendNote(sender, Micros.DAY).messageId);
    deliverNote(member);
    sender.boot();
    deliverNote(member);
    sender.boot();
    deliverNote(colleague);
    sender.getCounter().write(counter);
    world.rewoundCounters.add(sender);
    world.restoreDisk(sender, image);
    sender.boot();
    FacilityNote reused = deliverNote(member);

    deliverNote(colleague);

    assertThat(TestApp.readInbox(colleague)).anyMatch(reused::isCoveredBy);
  }

  private FacilityNote deliverNote(TestDevice receiver) {
    FacilityNote note = run.sendNote(sender, Micros.DAY);
    world.network.runSessions(sender, receiver, sender);
    // Its copy must end, so that no other member gets it from the sender.
    world.network.runFor(3 * Micros.DAY);
    return note;
  }
}
