package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/**
 * One seed's run in which a sender's data is copied to a second handset, and both go on sending
 * through crashes and cuts. Every note must arrive once, after those before it in its own outbox.
 */
final class CloneRun {
  private static final int ACTION_COUNT = 60;

  private final World world;
  private final TestNetwork network;
  private final TestDevice original;
  private final TestDevice destination;
  private final Map<TestDevice, List<String>> textsBySender = new LinkedHashMap<>();

  CloneRun(long seed) {
    world = new World(seed);
    network = world.network;
    original = network.getDevice(0);
    destination = network.getDevice(1);
    textsBySender.put(original, new ArrayList<>());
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
    verifyInbox();
  }

  private void startClone() {
    TestDevice clone =
        network.addDevice(original.getIdentity(), world.settings, world.random.nextLong());
    clone.restoreDisk(original.getStore().takeSnapshot());
    clone
        .getCounter()
        .write(world.random.nextBoolean() ? original.getCounter().read() : CommitCounter.LOST);
    clone.boot();
    textsBySender.put(clone, new ArrayList<>(getTexts(original)));
  }

  private void openLink(TestDevice device) {
    TestDevice peer = world.pickDevice();
    if (!peer.equals(device)) {
      network.getRadio().openLink(device, peer);
    }
  }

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
