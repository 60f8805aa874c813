package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.testing.TestDevice;

/**
 * After a run's faults, the devices form a fixed tree in which one relay alone hears a destination,
 * and they open every session themselves. The other senders never meet that destination, yet each
 * of their live notes must be shown and confirmed within two minutes. {@code
 * -Dburn.liveness.seeds=COUNT} runs more seeds.
 */
class RelayLivenessTest {
  private static final int ACTION_COUNT = 100;
  private static final int SCATTERED_NOTE_COUNT = 10;
  private static final long TIMEOUT_MICROS = 2 * Micros.MINUTE;

  @Test
  void notesReachADestinationThatTheirSendersNeverMeet() {
    int checkedCount =
        IntStream.rangeClosed(1, Integer.getInteger("burn.liveness.seeds", 60))
            .parallel()
            .map(RelayLivenessTest::checkSeed)
            .sum();
    System.out.println("liveness was checked for " + checkedCount + " notes");
    assertThat(checkedCount).isGreaterThan(60);
  }

  /** Returns the number of notes that the rule applied to. */
  private static int checkSeed(int seed) {
    BurnRun run = new BurnRun(seed);
    run.runActions(ACTION_COUNT, true);
    NoteWorkload workload = run.stopFaults();
    World world = run.getWorld();
    // The workload's last contacts end within a minute, and its gathering within ten.
    world.network.runFor(15 * Micros.MINUTE);
    List<TestDevice> devices = new ArrayList<>(world.listEnrolled());
    if (devices.size() < 3) {
      return 0;
    }
    Collections.shuffle(devices, new Random(seed));
    TestDevice destination = devices.remove(0);
    scatterNotes(world, workload, devices, destination);
    List<Submission> notes = workload.getSubmissions();
    world.network.getRadio().startContact(destination, devices.get(0));
    for (int index = 1; index < devices.size(); index++) {
      world.network.getRadio().startContact(devices.get(index), devices.get((index - 1) / 3));
    }
    List<Submission> expected =
        notes.stream()
            .filter(note -> canBeShown(world, note, notes))
            .filter(
                note -> note.destination.equals(destination) && !note.sender.equals(devices.get(0)))
            .toList();
    world.network.runFor(TIMEOUT_MICROS);
    assertThat(expected)
        .as("seed %d", seed)
        .allMatch(note -> note.shown && note.hasState(OutboxState.DELIVERED));
    return expected.size();
  }

  /** Leaves the tokens of new notes at random carriers, through cuts and restarts. */
  private static void scatterNotes(
      World world, NoteWorkload workload, List<TestDevice> carriers, TestDevice destination) {
    for (int index = 0; index < SCATTERED_NOTE_COUNT; index++) {
      workload.sendNote(world.pickFrom(carriers), destination, Micros.DAY);
      for (TestDevice device : carriers) {
        TestDevice peer = world.pickFrom(carriers);
        if (!peer.equals(device)) {
          world.network.getRadio().scheduleCut(world.random.nextInt(40));
          world.network.runSessions(device, peer);
        }
      }
      world.pickFrom(carriers).boot();
    }
    world.network.getRadio().scheduleCut(-1);
  }

  /** Excludes notes that must wait for an expiry, and streams that a lost disk has ended. */
  private static boolean canBeShown(World world, Submission note, List<Submission> notes) {
    return !note.shown
        && note.hasState(OutboxState.SAVED)
        && !world.revoked.contains(note.sender)
        && isAddressedToPresentDisk(world, note)
        && notes.subList(0, note.serial + 1).stream()
            .filter(
                other ->
                    other.sender.equals(note.sender) && other.destination.equals(note.destination))
            .allMatch(other -> other.shown || other.entry == null || isLive(world, other));
  }

  private static boolean isAddressedToPresentDisk(World world, Submission note) {
    long incarnation =
        note.destination.read(services -> Internals.getKernel(services).getIncarnation());
    return world.disks.findStaleImage(note.destination) == null
        && note.forms.get(0).destinationIncarnation() == incarnation;
  }

  private static boolean isLive(World world, Submission note) {
    return note.hasState(OutboxState.SAVED)
        && note.getExpiryMicros() > world.network.getNowMicros() + TIMEOUT_MICROS;
  }
}
