package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.Internals;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteEvent.CopyHeld;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestStatuses;

/** A worker, two carriers, a clinic with two members, and a device that can join it. */
abstract class FacilityFixture {
  static final String CLINIC = "clinic";

  final TestNetwork network = new TestNetwork(1, 6, NoteFixture.SETTINGS);
  final TestAuthority authority = new TestAuthority(network);
  final TestDevice worker = network.getDevice(0);
  final TestDevice carrier = network.getDevice(1);
  final TestDevice secondCarrier = network.getDevice(2);
  final TestDevice dayNurse = network.getDevice(3);
  final TestDevice nightNurse = network.getDevice(4);
  final TestDevice newNurse = network.getDevice(5);
  final Member clinic = authority.createFacility(CLINIC, dayNurse, nightNurse);

  long sendNote(String text) {
    return sendNote(worker, text, Priority.ROUTINE, 7 * Micros.DAY);
  }

  /** Only a missing receipt or a loss can raise a warning of this note. */
  static long sendNote(TestDevice sender, String text, Priority priority, long ttlMicros) {
    NoteRequest request =
        new NoteRequest(CLINIC, text.getBytes(UTF_8), priority, ttlMicros, "", null);
    return sender.call(services -> TestStatuses.sendSeenNote(services, request));
  }

  /** Returns each entry's text, with a plus sign if it is recovered, or its kind and range. */
  static List<String> readEntries(TestDevice member) {
    return TestApp.readInbox(member).stream()
        .map(
            entry ->
                entry.message() == null
                    ? entry.kind() + " " + entry.sequence() + "-" + entry.lastSequence()
                    : new String(entry.message().content().body(), UTF_8)
                        + (entry.outOfOrder() ? "+" : ""))
        .toList();
  }

  static @Nullable Replication findReplication(TestDevice sender, long messageId) {
    OutboxEntry entry = TestApp.getOutboxEntry(sender, messageId);
    return sender
        .read(services -> Optional.ofNullable(services.messages().findReplication(entry)))
        .orElse(null);
  }

  /**
   * Leaves one token of the worker's first copy that satisfies {@code filter}, and restarts the
   * worker.
   */
  void discardSpareTokens(Predicate<Copy> filter) {
    worker.call(
        services -> {
          CopyBuffer buffer =
              new CopyBuffer(
                  Internals.getKernel(services),
                  services.membership().getOwnIndexes(),
                  true,
                  new ChangeQueue());
          buffer.setTokenCount(
              buffer.listCopies(filter).get(0), 1, CopyHeld.Cause.DROPPED, CopyHeld.NO_PEER);
          return services;
        });
    worker.boot();
  }

  static void loseInboxContent(TestDevice member) {
    List<byte[]> keys = new ArrayList<>();
    member.getStore().scan(MessageTables.INBOX_CONTENT, (key, row) -> keys.add(key));
    keys.forEach(key -> member.getStore().loseRow(MessageTables.INBOX_CONTENT, key));
    member.boot();
  }

  static void wipeDevice(TestDevice device) {
    NoteFixture.restoreAndBoot(device, new MemoryStore());
  }

  void addMember(TestDevice device) {
    authority.getAuthority().addFacilityMembers(CLINIC, List.of(device.getDeviceId()));
    authority.pushRoster(device);
  }

  void removeMember(TestDevice device, TestDevice... informed) {
    authority.getAuthority().removeFacilityMembers(CLINIC, List.of(device.getDeviceId()));
    authority.pushRoster(informed);
  }
}
