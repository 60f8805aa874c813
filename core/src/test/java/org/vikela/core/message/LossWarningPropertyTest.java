package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/**
 * Seeded histories of a facility with one member, whose disk is lost in every way, under wrong
 * dates, reboots, pauses and late news. The expected warnings follow from true time and the disks.
 */
class LossWarningPropertyTest extends FacilityFixture {

  private static final int STEP_COUNT = 14;

  /**
   * A delivered note.
   *
   * @param disk the number of disks that the facility had lost before it showed the note
   */
  private record Delivery(long messageId, int disk) {}

  private final List<Delivery> deliveries = new ArrayList<>();

  private TestDevice member = dayNurse;
  private TestDevice spare = nightNurse;
  private SplittableRandom random = new SplittableRandom(0);
  private int disk;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("loss_warning.seed_count", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void warnsOfEveryLostNoteAndOfNoOther(long seed) {
    random = new SplittableRandom(seed);
    removeMember(nightNurse, network.getDevices().toArray(TestDevice[]::new));
    deliverNote();
    for (int step = 0; step < STEP_COUNT; step++) {
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> deliverNote();
        case 3 -> loseDisk();
        case 4 -> addAndRemoveWipedDevice();
        case 5 -> changeDates();
        default -> stopDevice(random.nextBoolean() ? worker : member);
      }
      network.runFor(random.nextLong(Micros.MINUTE, random.nextInt(1, 9) * Micros.DAY));
    }

    authority.pushRoster(member, spare, newNurse);
    for (TestDevice informant : List.of(member, spare, newNurse, member)) {
      network.runSessions(worker, informant);
    }

    deliveries.forEach(this::verifyWarning);
  }

  private void verifyWarning(Delivery note) {
    OutboxEntry entry = TestApp.getOutboxEntry(worker, note.messageId);
    boolean warned = worker.read(services -> services.messages().isLossSuspected(entry));
    assertThat(warned).as("warning of %s", note).isEqualTo(note.disk != disk && !isAtMember(note));
    List<OutboxEntry> listed =
        worker.read(services -> services.messages().listOverdue(entry.index() - 1, 1));
    assertThat(listed).as("listed warning of %s", note).hasSize(warned ? 1 : 0);
  }

  private boolean isAtMember(Delivery note) {
    return TestApp.readInbox(member).stream()
        .filter(entry -> !entry.deleted())
        .map(InboxEntry::messageId)
        .toList()
        .contains(note.messageId);
  }

  /** A carrier may bring the receipt of a new disk without the news of the old one's loss. */
  private void deliverNote() {

    long messageId = sendNote(worker, "referral", Priority.URGENT, 3 * Micros.DAY);
    if (random.nextBoolean()) {
      network.runSessions(member, carrier, worker, carrier, member, carrier, worker);
    }
    if (TestApp.getState(worker, messageId) != OutboxState.DELIVERED) {
      network.runSessions(worker, member, worker);
    }
    assertThat(TestApp.getState(worker, messageId)).isEqualTo(OutboxState.DELIVERED);
    deliveries.add(new Delivery(messageId, disk));
    // Listing caches the notes that have no warning.
    worker.read(services -> services.messages().listOverdue(0, Integer.MAX_VALUE));
  }

  private void loseDisk() {

    disk++;
    switch (random.nextInt(5)) {
      case 0 -> wipeDevice(member);
      case 1 -> authority.replaceHandset(member);
      case 2 -> {
        authority.revokeDevice(member);
        authority.replaceHandset(member);
      }
      case 3 -> deleteNotesAndRejoin();
      default -> {
        TestDevice removed = member;
        member = spare;
        spare = removed;
        wipeDevice(member);
        addMember(member);
        removeMember(removed, member, removed);
      }
    }
  }

  /** What a former member deletes is lost to the facility, although she keeps her disk. */
  private void deleteNotesAndRejoin() {
    addMember(newNurse);
    removeMember(member, member);
    TestApp.readInbox(member).stream()
        .filter(entry -> entry.message() != null)
        .forEach(entry -> new TestInbox(member).deleteEntry(entry.index()));
    addMember(member);
    removeMember(newNurse, newNurse, member);
  }

  /** The device never meets the member, so it has no note. */
  private void addAndRemoveWipedDevice() {
    wipeDevice(newNurse);
    addMember(newNurse);
    network.runSessions(newNurse, worker);
    removeMember(newNurse, newNurse, member);
  }

  private void changeDates() {
    authority.setWallOffset(random.nextLong(-400, 400) * Micros.DAY);
    for (TestDevice device : List.of(worker, member)) {
      device.setWallMillis(
          device.getWallMillis() + random.nextLong(-400, 400) * Micros.DAY / Micros.MILLISECOND);
    }
  }

  private void stopDevice(TestDevice device) {
    long durationMicros = random.nextLong(Micros.MINUTE, 12 * Micros.DAY);

    if (random.nextBoolean()) {
      device.crash();
      network.runFor(durationMicros);
      device.boot();
    } else {
      device.setPaused(true);
      network.runFor(durationMicros);
      device.resumeWithStoppedClock();
    }
  }
}
