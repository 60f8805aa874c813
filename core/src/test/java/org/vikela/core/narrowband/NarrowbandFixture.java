package org.vikela.core.narrowband;

import java.util.List;
import java.util.SplittableRandom;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestChannel;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/**
 * Five villages of three devices, whose first is on mains power, and one channel with no modem yet.
 */
class NarrowbandFixture {
  static final long SETUP_MICROS = 30 * Micros.MINUTE;

  final long seed;
  final TestNetwork network;
  final TestAuthority authority;
  final TestChannel channel;
  final TestDevice clinic;
  final TestDevice nurse;
  final TestDevice post;
  final TestDevice worker;
  final TestDevice neighbor;
  final TestDevice farPost;
  final TestDevice farWorker;
  final TestDevice hospital;
  final List<TestDevice> posts;
  final SplittableRandom random;

  NarrowbandFixture() {
    this(1);
  }

  NarrowbandFixture(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new TestNetwork(seed, 15, DeviceSettings.DEFAULT);
    authority = new TestAuthority(network);
    channel = network.getRadio().addChannel(TestChannel.SF9, seed);
    clinic = network.getDevice(0);
    nurse = network.getDevice(1);
    post = network.getDevice(3);
    worker = network.getDevice(4);
    neighbor = network.getDevice(5);
    farPost = network.getDevice(6);
    farWorker = network.getDevice(7);
    hospital = network.getDevice(9);
    posts = List.of(post, farPost, hospital, network.getDevice(12));
    clinic.connectToMains();
    posts.forEach(TestDevice::connectToMains);
  }

  /** Links each consecutive pair of {@code path}, and waits until routes have spread. */
  void connectPath(double lossRate, TestDevice... path) {
    for (int index = 1; index < path.length; index++) {
      channel.connectPair(path[index - 1], path[index], lossRate);
    }
    network.runFor(SETUP_MICROS);
  }

  /** Sends {@code byteCount} random bytes, and returns the note's id. */
  long sendBytes(TestDevice sender, String destination, int byteCount, Priority priority) {
    byte[] body = new byte[byteCount];
    random.nextBytes(body);
    NoteRequest request = NoteRequest.of(destination, body, priority);
    return sender.call(services -> services.messages().send(request)).messageId();
  }

  long sendReferral(TestDevice sender, TestDevice destination, int byteCount) {
    return sendBytes(sender, destination.getDeviceId(), byteCount, Priority.URGENT);
  }

  void waitUntilDelivered(TestDevice sender, long messageId, long timeoutMicros) {
    network.runUntil(
        () -> TestApp.getState(sender, messageId) == OutboxState.DELIVERED, timeoutMicros);
  }
}
