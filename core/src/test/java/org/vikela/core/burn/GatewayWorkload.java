package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestChannel;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/**
 * Gives most devices of a run a modem, on two lossy channels with hidden stations. Between frames
 * it restarts gateways, cuts links, unplugs modems, and repeats, truncates and alters earlier
 * frames. The channels check the duty cycle.
 */
final class GatewayWorkload {
  private static final int FRAMES_PER_FAULT = 60;
  private static final int MAX_RECORDED_FRAMES = 512;
  private static final int BITS_PER_SECOND = 19_200;
  private static final long PROGRESS_MICROS = 12 * Micros.HOUR;

  private record Link(TestChannel channel, TestDevice first, TestDevice second, double lossRate) {}

  private final World world;
  private final TestNetwork network;
  private final SplittableRandom random;
  private final List<TestChannel> channels = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();
  private final List<byte[]> recordedFrames = new ArrayList<>();
  private boolean faultsEnabled = true;

  GatewayWorkload(World world, long seed) {
    this.world = world;
    network = world.network;
    random = new SplittableRandom(~seed - 1);
    for (int bitsPerSecond : List.of(BITS_PER_SECOND, 1_760)) {
      TestChannel channel =
          network
              .getRadio()
              .addChannel(TestChannel.createProfile(bitsPerSecond, 0.1), random.nextLong());
      channel.setListener((sender, frame) -> onFrame(channel, sender, frame));
      channels.add(channel);
    }
    List<TestDevice> devices = network.getDevices();
    for (int index = 1; index < devices.size(); index++) {
      // One link each makes a tree; a second makes loops, and pairs that share both channels.
      for (int count = index == 1 ? 1 : random.nextInt(7) / 3 + random.nextInt(2);
          count > 0;
          count--) {
        Link link =
            new Link(
                channels.get(random.nextInt(channels.size())),
                devices.get(index),
                devices.get(random.nextInt(index)),
                random.nextDouble(0.25));
        links.add(link);
        link.channel().connectPair(link.first(), link.second(), link.lossRate());
      }
    }
  }

  void stopFaults() {
    faultsEnabled = false;
  }

  /**
   * Adds an urgent note to each stream of {@code notes}, and verifies that every live urgent note
   * is confirmed over narrowband links alone. Then it removes the modems.
   */
  void verifyProgress(NoteWorkload notes) {
    Set<List<TestDevice>> streams = new HashSet<>();
    world.requestEditor = (sender, request) -> makeUrgent(request);
    for (Submission note : List.copyOf(notes.getSubmissions())) {
      if (isBetweenEnrolled(note) && streams.add(List.of(note.sender, note.destination))) {
        notes.sendNote(note.sender, note.destination, NoteWorkload.MAX_TTL_MICROS);
      }
    }
    world.requestEditor = (sender, request) -> request;
    List<Submission> live =
        notes.getSubmissions().stream()
            .filter(note -> note.request.priority() == Priority.URGENT && isBetweenEnrolled(note))
            .filter(note -> note.hasState(OutboxState.SAVED))
            // The destination may have skipped the position of a revived note.
            .filter(
                note ->
                    note.cancellation == null || !note.cancellation.mayBeUndone(world, note.sender))
            .filter(note -> note.getExpiryMicros() > network.getNowMicros() + 2 * PROGRESS_MICROS)
            .toList();
    connectAllPairs();
    for (Submission note : live) {
      world.countEvent("note verified over gateways");
      world.assertTrue(
          !note.hasState(OutboxState.SAVED),
          "a live note was not confirmed over gateways",
          note,
          note.shown);
    }
    removeModems();
  }

  static NoteRequest makeUrgent(NoteRequest request) {
    return new NoteRequest(
            request.destination(),
            request.body(),
            Priority.URGENT,
            request.ttlMicros(),
            "",
            request.idempotencyKey())
        .withAttachments(request.attachments());
  }

  private boolean isBetweenEnrolled(Submission note) {
    return !world.revoked.contains(note.sender) && !world.revoked.contains(note.destination);
  }

  void connectAllPairs() {
    List<TestDevice> devices = world.listEnrolled();
    for (int first = 0; first < devices.size(); first++) {
      for (int second = 0; second < first; second++) {
        channels.get(0).connectPair(devices.get(first), devices.get(second), 0.1);
      }
    }
    network.runFor(PROGRESS_MICROS);
  }

  void removeModems() {
    channels.forEach(TestChannel::removeModems);
  }

  private void onFrame(TestChannel channel, TestDevice sender, byte[] frame) {
    if (recordedFrames.size() < MAX_RECORDED_FRAMES) {
      recordedFrames.add(frame);
    } else {
      recordedFrames.set(random.nextInt(MAX_RECORDED_FRAMES), frame);
    }
    // Beacons are most of the frames, and faults among them would only keep the links down.
    if (faultsEnabled && frame.length > 16 && random.nextInt(FRAMES_PER_FAULT) == 0) {
      network
          .getQueue()
          .scheduleAfter(random.nextLong(3 * Micros.SECOND), () -> injectFault(channel, sender));
    }
  }

  private void injectFault(TestChannel channel, TestDevice sender) {
    List<Link> ownLinks =
        links.stream()
            .filter(link -> link.channel().equals(channel))
            .filter(link -> link.first().equals(sender) || link.second().equals(sender))
            .toList();
    if (!faultsEnabled || ownLinks.isEmpty()) {
      return;
    }
    Link link = ownLinks.get(random.nextInt(ownLinks.size()));
    TestDevice device = random.nextBoolean() ? link.first() : link.second();
    long outageMicros = Micros.SECOND << random.nextInt(16);
    switch (random.nextInt(6)) {
      case 0 -> {
        if (device.isRunning() && !device.isPaused()) {
          device.restartProcess();
          world.countEvent("gateway restarted between frames");
        }
      }
      case 1 -> {
        channel.disconnectPair(link.first(), link.second());
        network
            .getQueue()
            .scheduleAfter(
                outageMicros,
                () -> channel.connectPair(link.first(), link.second(), link.lossRate()));
        world.countEvent("narrowband link cut");
      }
      case 2 -> channel.replugModem(device, Math.min(outageMicros, Micros.HOUR));
      default -> injectFrames(channel, device);
    }
  }

  private void injectFrames(TestChannel channel, TestDevice receiver) {
    for (int count = 0; count < 8; count++) {
      byte[] frame = recordedFrames.get(random.nextInt(recordedFrames.size())).clone();
      switch (random.nextInt(4)) {
        case 0 -> frame = Arrays.copyOf(frame, random.nextInt(frame.length));
        case 1 -> frame[random.nextInt(frame.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        default -> world.countEvent("narrowband frame repeated");
      }
      channel.injectFrame(receiver, frame);
    }
  }
}
