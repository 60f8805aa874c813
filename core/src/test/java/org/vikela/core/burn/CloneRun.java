package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/**
 * One seed's run in which the data of a sender or its destination is copied to a second handset,
 * and both go on through crashes and cuts. See {@link CloneChecker} for the checks during the run.
 */
final class CloneRun {
  /** The device that is copied. */
  enum Role {
    SENDER,
    DESTINATION
  }

  private static final int ACTION_COUNT = 60;

  private final World world;
  private final TestNetwork network;
  private final TestDevice original;
  private final TestDevice destination;
  private final Map<TestDevice, List<String>> textsBySender = new LinkedHashMap<>();
  private final List<TestDevice> destinations = new ArrayList<>();
  private final CloneChecker checker;
  private final Role role;

  CloneRun(long seed, Role role) {
    this.role = role;
    world = new World(seed);
    network = world.network;
    original = network.getDevice(0);
    destination = network.getDevice(1);
    textsBySender.put(original, new ArrayList<>());
    destinations.add(destination);
    checker = new CloneChecker(world);
    network.addObserver(checker);
  }

  void runAndVerify() {
    int cloneIndex = world.random.nextInt(ACTION_COUNT / 2);
    for (int index = 0; index < ACTION_COUNT; index++) {
      if (index == cloneIndex) {
        startClone();
      }
      TestDevice sender = world.pickFrom(List.copyOf(textsBySender.keySet()));
      switch (world.random.nextInt(6)) {
        case 0, 1 -> {
          TestApp.sendNote(
              sender, destination, "note " + index, world.pickFrom(List.of(Priority.values())));
          getTexts(sender).add("note " + index);
        }
        case 2 -> openLink(sender);
        case 3 -> openLink(world.pickDevice());
        case 4 -> network.getRadio().scheduleCut(world.random.nextInt(16));
        default -> world.pickDevice().boot();
      }
      network.runFor(world.pickLogUniform(Micros.MILLISECOND, Micros.HOUR));
    }
    network.getRadio().scheduleCut(-1);
    network.runUntilLinksClose();
    if (role == Role.SENDER) {
      verifyInbox();
    } else {
      verifyClonedInboxes();
    }
  }

  private void startClone() {
    TestDevice source = role == Role.SENDER ? original : destination;
    TestDevice clone =
        network.addDevice(source.getIdentity(), world.settings, world.random.nextLong());
    clone
        .getCounter()
        .write(world.random.nextBoolean() ? source.getCounter().read() : CommitCounter.LOST);
    checker.copyDisk(source, clone);
    clone.boot();
    if (role == Role.SENDER) {
      textsBySender.put(clone, new ArrayList<>(getTexts(original)));
    } else {
      destinations.add(clone);
    }
  }

  private void openLink(TestDevice device) {
    TestDevice peer = world.pickDevice();
    if (!peer.equals(device)) {
      network.getRadio().openLink(device, peer);
    }
  }

  /** Each copy shows notes in send order, and each note ends with an outcome. */
  private void verifyClonedInboxes() {
    destinations.forEach(copy -> network.runSessions(original, copy, original));
    List<String> texts = getTexts(original);
    for (TestDevice copy : destinations) {
      List<String> shown =
          // A fence quarantines the held-back notes, which shows none of them.
          TestApp.readInbox(copy).stream()
              .filter(entry -> entry.kind() == InboxEntry.Kind.MESSAGE)
              .map(
                  entry ->
                      new String(
                          Objects.requireNonNull(entry.message()).content().body(),
                          StandardCharsets.UTF_8))
              .toList();
      assertThat(texts).filteredOn(shown::contains).isEqualTo(shown);
      assertThat(TestApp.readInbox(copy))
          .filteredOn(entry -> entry.message() != null && entry.successorIndex() == 0)
          .extracting(InboxEntry::messageId)
          .doesNotHaveDuplicates();
    }
    List<OutboxEntry> sent =
        original.read(services -> services.messages().listOutbox(0, Integer.MAX_VALUE));
    assertThat(sent)
        .hasSameSizeAs(texts)
        .allMatch(
            entry ->
                entry.state() == OutboxState.DELIVERED
                    || entry.reason() == UndeliverableReason.DESTINATION_RESET);
  }

  /** Every note must arrive once, after those before it in its own outbox. */
  private void verifyInbox() {
    // The first session may end in a fence.
    textsBySender.keySet().forEach(sender -> network.runSessions(sender, destination, sender));
    List<String> shown = TestApp.readTexts(destination);
    assertThat(shown)
        .containsExactlyInAnyOrderElementsOf(
            textsBySender.values().stream().flatMap(List::stream).distinct().toList());
    textsBySender
        .values()
        .forEach(texts -> assertThat(shown).filteredOn(texts::contains).isEqualTo(texts));
  }

  private List<String> getTexts(TestDevice sender) {
    return Objects.requireNonNull(textsBySender.get(sender));
  }
}
