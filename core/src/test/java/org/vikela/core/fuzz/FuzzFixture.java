package org.vikela.core.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestSettings;

/**
 * Two devices whose next session has notes, receipts, notices, roster entries and files to send.
 */
final class FuzzFixture {
  private static final byte[] FILE_CONTENT = "a form".repeat(20).getBytes(StandardCharsets.UTF_8);

  final TestNetwork network;
  final TestDevice hostile;
  final TestDevice victim;

  private final long unconfirmedId;
  private final FileId fileId;

  FuzzFixture(String routing) {
    this(routing, 5);
  }

  FuzzFixture(String routing, int deviceCount) {
    network = new TestNetwork(1, deviceCount, TestSettings.create(routing, 16));
    hostile = network.getDevice(0);
    victim = network.getDevice(1);
    TestDevice neighbor = network.getDevice(2);
    TestDevice remote = network.getDevice(3);
    unconfirmedId = TestApp.sendNote(victim, remote, "never delivered");
    TestApp.sendNote(victim, neighbor, "receipt pending");
    network.runSessions(victim, hostile, neighbor);
    neighbor.restoreDisk(new MemoryStore());
    neighbor.boot();
    network.runSessions(hostile, neighbor);
    new TestAuthority(network).revokeDevice(network.getDevice(4), hostile);
    TestApp.sendNote(hostile, victim, "first");
    TestApp.sendNote(hostile, victim, "second", Priority.URGENT);
    TestApp.sendNote(hostile, remote, "relayed");
    TestApp.sendNote(hostile, remote, "relayed", Priority.URGENT);
    TestApp.sendNote(victim, hostile, "reply");
    TestApp.sendNote(victim, remote, "relayed");
    fileId = publishFile(hostile, FILE_CONTENT);
    FileId victimFileId = publishFile(victim, new byte[100]);
    victim.call(services -> services.files().requestFile(fileId, Micros.DAY));
    hostile.call(services -> services.files().requestFile(victimFileId, Micros.DAY));
  }

  /** The victim must run on, restart from its store, and have shown or confirmed nothing false. */
  void assertVictimIntact() {
    network.runFor(2 * Micros.MINUTE);
    network.getRadio().endContact(hostile, victim);
    network.getRadio().setFrameFilter((sender, frame) -> frame);
    network.runFor(5 * Micros.HOUR);
    network.runSessions(victim, network.getDevice(2));
    victim.boot();
    assertThat(TestApp.readTexts(victim))
        .isIn(List.of(), List.of("first"), List.of("first", "second"));
    assertThat(TestApp.getState(victim, unconfirmedId)).isEqualTo(OutboxState.SAVED);
    FileInfo info =
        victim.read(services -> Objects.requireNonNull(services.files().findFile(fileId)));
    if (info.state() == FileState.COMPLETE) {
      byte[] content =
          victim.read(
              services ->
                  Objects.requireNonNull(
                      services.files().readContent(fileId, 0, Integer.MAX_VALUE)));
      assertThat(content).isEqualTo(FILE_CONTENT);
    }
  }

  private static FileId publishFile(TestDevice publisher, byte[] content) {
    return publisher.call(
        services -> TestApp.publishFile(services, content, PublishOptions.NO_EXPIRY));
  }
}
