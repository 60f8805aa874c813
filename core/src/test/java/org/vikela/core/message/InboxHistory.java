package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.Internals;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.InboxChanges;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/**
 * A seeded history of three members and one worker, whose handset is revoked. It names a note by
 * its serial number, and the choice of an action never depends on a status, so that two histories
 * with one seed can be compared.
 */
final class InboxHistory extends FacilityFixture {
  private static final long TTL_MICROS = 20 * Micros.DAY;

  /**
   * What a member shows for a note. A serial number is -1 if there is none. In a tombstone, {@code
   * retractionSerial} is the note that it retracts.
   */
  record Status(
      InboxEntry.Kind kind,
      Standing senderStatus,
      boolean read,
      boolean rejected,
      int retractionSerial,
      int disputedSerial,
      int rejectedSerial,
      int correctionSerial,
      int disputedCorrectionSerial) {
    Status withoutCorrection() {
      return new Status(
          kind,
          senderStatus,
          read,
          rejected,
          retractionSerial,
          disputedSerial,
          rejectedSerial,
          -1,
          -1);
    }
  }

  /** Two programs on one member: one follows positions, and one follows changes. */
  private static final class Readers {
    final Set<Long> messageIds = new HashSet<>();
    final Map<Integer, Status> statuses = new TreeMap<>();
    long lastIndex;
    String cursor = InboxChanges.START_CURSOR;
  }

  final List<TestDevice> members = List.of(dayNurse, nightNurse, newNurse);
  final List<String> actions = new ArrayList<>();

  /** The notes that no action picks, and that {@link #readStatuses} omits. */
  final Set<Integer> ignoredSerials = new HashSet<>();

  private final Random random;
  private final boolean hasDiskFaults;
  private final List<Long> messageIds = new ArrayList<>();
  private final Map<Integer, Integer> retractedSerials = new HashMap<>();
  private final Set<Integer> correctionSerials = new HashSet<>();
  private final Map<Integer, Long> correctedIdsBySerial = new HashMap<>();
  private final Set<Integer> decidedSerials = new HashSet<>();
  private final Set<Integer> damagedSerials = new HashSet<>();
  private final Map<TestDevice, Readers> readers = new HashMap<>();
  private final Set<TestDevice> informedMembers = new HashSet<>();
  private boolean revoked;

  /** {@code hasDiskFaults} adds wipes, damage and deletions. */
  InboxHistory(long seed, boolean hasDiskFaults) {
    random = new Random(seed * 7_919 + 1);
    this.hasDiskFaults = hasDiskFaults;
    addMember(newNurse);
    authority.pushRoster(network.getDevices().toArray(TestDevice[]::new));
    sendReferral(null);
  }

  void runAction() {
    TestDevice member = members.get(random.nextInt(3));
    TestDevice colleague = members.get((members.indexOf(member) + 1 + random.nextInt(2)) % 3);
    int serial = random.nextInt(messageIds.size());
    int choice = random.nextInt(hasDiskFaults ? 32 : 27);
    actions.add(choice + " " + member + " " + colleague + " " + serial);
    switch (choice) {
      case 0, 1 -> sendReferral(null);
      case 2 -> sendReferral(isReferral(serial) ? messageIds.get(serial) : null);
      case 3, 4, 5 -> sendRetraction(serial);
      case 6, 7, 8, 9, 10 -> deliverNotes(member);
      case 11, 12, 13, 14 -> runMemberSession(member, colleague);
      case 15, 16 -> editNote(member, serial, (in, index) -> in.markEntry(index, TestInbox.READ));
      case 17 -> editNote(member, serial, (in, index) -> in.markEntry(index, TestInbox.FORWARDED));
      case 18, 19 -> decideNote(member, serial, ReceivedNotes::acceptEntry);
      case 20 -> decideNote(member, serial, ReceivedNotes::rejectEntry);
      case 21, 22 -> decideNote(member, serial, (in, index) -> in.decideDispute(index, false));
      case 23 -> decideNote(member, serial, (in, index) -> in.decideDispute(index, true));
      case 24, 25, 26 -> advanceRevocation(member);
      case 27, 28, 29 -> editNote(member, serial, this::deleteIntactNote);
      case 30 -> {
        damagedSerials.addAll(readStatuses(member).keySet());
        loseInboxContent(member);
      }
      default -> {
        wipeDevice(member);
        readers.remove(member);
      }
    }
    network.runFor(Micros.MINUTE);
  }

  /** Changes a date, or reboots or pauses a device, by amounts that expire no note. */
  void disturbClocks(Random clockRandom) {
    TestDevice device = clockRandom.nextInt(4) == 0 ? worker : members.get(clockRandom.nextInt(3));
    long offsetMicros = clockRandom.nextLong(-2 * Micros.DAY, 2 * Micros.DAY);
    long pauseMicros = clockRandom.nextLong(Micros.HOUR);
    switch (clockRandom.nextInt(5)) {
      case 0 -> device.setWallMillis(device.getWallMillis() + offsetMicros / Micros.MILLISECOND);
      case 1 -> authority.setWallOffset(offsetMicros);
      case 2 -> {
        // A crash may forget a receipt, which changes what is delivered and not how it is judged.
        device.call(
            services -> {
              Internals.getKernel(services).getTransaction().requireCommit();
              return services;
            });
        device.crash();
        network.runFor(pauseMicros);
        device.boot();
      }
      case 3 -> {
        device.setPaused(true);
        network.runFor(pauseMicros);
        device.resumeWithStoppedClock();
      }
      default -> network.runFor(pauseMicros);
    }
  }

  /** Deletes about half of one member's notes, and returns their serial numbers. */
  List<Integer> deleteRandomNotes(Random deletionRandom) {
    TestDevice member = members.get(deletionRandom.nextInt(3));
    List<Integer> serials = new ArrayList<>(readStatuses(member).keySet());
    serials.removeIf(serial -> deletionRandom.nextBoolean());
    serials.forEach(serial -> editNote(member, serial, this::deleteIntactNote));
    return serials;
  }

  void synchronizeMembers() {
    for (int round = 0; round < 3; round++) {
      runMemberSession(dayNurse, nightNurse);
      runMemberSession(nightNurse, newNurse);
      runMemberSession(newNurse, dayNurse);
    }
  }

  Map<Integer, Status> readStatuses(TestDevice member) {
    Map<Integer, Status> statuses = new TreeMap<>();
    TestApp.readInbox(member).forEach(entry -> putStatus(statuses, entry));
    statuses.keySet().removeAll(ignoredSerials);
    return statuses;
  }

  /** A note whose every copy was damaged is not copied, so a member may lack it. */
  void checkAgreement() {
    List<Map<Integer, Status>> inboxes = members.stream().map(this::readStatuses).toList();
    for (int serial = 0; serial < messageIds.size(); serial++) {
      Set<@Nullable Status> statuses = new HashSet<>();
      for (Map<Integer, Status> inbox : inboxes) {
        Status status = inbox.get(serial);
        // Only the member that has a damaged correction knows what it corrects.
        statuses.add(
            status == null || Collections.disjoint(damagedSerials, correctionSerials)
                ? status
                : status.withoutCorrection());
      }
      if (damagedSerials.contains(serial)
          && statuses.stream()
              .allMatch(status -> status == null || status.kind == InboxEntry.Kind.DAMAGED)) {
        continue;
      }
      assertThat(statuses).as("note %d after %s", serial, actions).hasSize(1);
    }
  }

  /** A retraction that a member has is never ignored, nor applied for a thief, unless decided. */
  void checkRetractions() {
    for (TestDevice member : members) {
      Map<Integer, Status> statuses = readStatuses(member);
      retractedSerials.forEach(
          (serial, targetSerial) -> {
            Status target = statuses.get(targetSerial);
            if (statuses.containsKey(serial)
                && target != null
                && target.kind != InboxEntry.Kind.DELETED
                && target.kind != InboxEntry.Kind.DAMAGED) {
              List<Integer> serials =
                  List.of(target.retractionSerial, target.disputedSerial, target.rejectedSerial);
              assertThat(serials).as("%s after %s", member, actions).containsOnlyOnce(serial);
              if (!decidedSerials.contains(serial) && !decidedSerials.contains(targetSerial)) {
                assertThat(serials.indexOf(serial))
                    .as("%s after %s", member, actions)
                    .isEqualTo(informedMembers.contains(member) ? 1 : 0);
              }
            }
          });
    }
  }

  /**
   * Each reader gets every valid note, and the reader of changes ends with the present statuses.
   */
  void checkReaders() {
    for (TestDevice member : members) {
      Readers state = readers.computeIfAbsent(member, key -> new Readers());
      for (InboxEntry entry : TestApp.readInbox(member)) {
        boolean isMessage = entry.kind() == InboxEntry.Kind.MESSAGE;
        if (entry.index() > state.lastIndex) {
          state.lastIndex = entry.index();
          if (isMessage) {
            assertThat(state.messageIds.add(entry.messageId()))
                .as("entry %d of %s is a repeat after %s", entry.index(), member, actions)
                .isTrue();
          } else if (entry.kind() != InboxEntry.Kind.DELETED) {
            new TestInbox(member).runAction(inbox -> inbox.recordWithheldListing(entry.index()));
          }
        } else if (isMessage) {
          assertThat(state.messageIds)
              .as("%s after %s", member, actions)
              .contains(entry.messageId());
        }
      }
      InboxChanges batch;
      do {
        batch =
            member.read(services -> services.messages().getInbox().listChanges(state.cursor, 5));
        batch.entries().forEach(entry -> putStatus(state.statuses, entry));
        state.cursor = batch.nextCursor();
      } while (batch.hasMore());
      assertThat(state.statuses).as("%s after %s", member, actions).isEqualTo(readStatuses(member));
    }
  }

  private void putStatus(Map<Integer, Status> statuses, InboxEntry entry) {
    InboxEntry.Message message = entry.message();
    if (entry.messageId() != null) {
      statuses.put(
          findSerial(entry.messageId()),
          message == null
              ? new Status(
                  entry.kind(),
                  entry.senderStatus(),
                  false,
                  false,
                  findSerial(entry.retractedId()),
                  -1,
                  -1,
                  -1,
                  -1)
              : new Status(
                  entry.kind(),
                  entry.senderStatus(),
                  entry.marks().read(),
                  message.rejected(),
                  findSerial(message.retractionId()),
                  findSerial(message.disputedRetractionId()),
                  findSerial(message.rejectedRetractionId()),
                  findSerial(message.correctionId()),
                  findSerial(message.disputedCorrectionId())));
    }
  }

  private int findSerial(@Nullable Long messageId) {
    return messageIds.indexOf(messageId);
  }

  private boolean isReferral(int serial) {
    return !retractedSerials.containsKey(serial);
  }

  private void sendReferral(@Nullable Long correctedId) {
    byte[] body = ("note " + messageIds.size()).getBytes(UTF_8);
    NoteRequest request = new NoteRequest(CLINIC, body, Priority.ROUTINE, TTL_MICROS, "", null);
    if (correctedId != null) {
      correctionSerials.add(messageIds.size());
    }
    try {
      messageIds.add(
          worker
              .call(
                  services ->
                      services
                          .messages()
                          .send(
                              correctedId == null
                                  ? request
                                  : request.withCorrectedIds(List.of(correctedId))))
              .messageId());
      correctedIdsBySerial.put(messageIds.size() - 1, correctedId);
    } catch (RequestRejectedException e) {
      actions.add(Objects.requireNonNull(e.getMessage()).replaceAll("[0-9a-f]{16}", "ID"));
    }
  }

  private void sendRetraction(int serial) {
    if (isReferral(serial) && !retractedSerials.containsValue(serial)) {
      retractedSerials.put(messageIds.size(), serial);
      messageIds.add(TestApp.retractNote(worker, messageIds.get(serial), "wrong patient"));
      recordVersionRetractions(serial);
    }
  }

  /** Retracting an undelivered correction also retracts other versions of its referral. */
  private void recordVersionRetractions(int retractedSerial) {
    for (int serial = 0, count = messageIds.size(); serial < count; serial++) {
      Long retractionId = TestApp.getOutboxEntry(worker, messageIds.get(serial)).retractionId();
      if (retractionId != null && !messageIds.contains(retractionId)) {
        assertThat(findFirstVersion(messageIds.get(serial)))
            .as("the referral of note %d after %s", serial, actions)
            .isEqualTo(findFirstVersion(messageIds.get(retractedSerial)));
        retractedSerials.put(messageIds.size(), serial);
        messageIds.add(retractionId);
      }
    }
  }

  private long findFirstVersion(long messageId) {
    Long correctedId = correctedIdsBySerial.get(findSerial(messageId));
    return correctedId == null ? messageId : findFirstVersion(correctedId);
  }

  /** The worker, or her thief, avoids the members that would refuse the handset. */
  private void deliverNotes(TestDevice member) {
    if (!informedMembers.contains(member)) {
      network.runSessions(worker, member);
    }
  }

  private void runMemberSession(TestDevice first, TestDevice second) {
    network.runSessions(first, second);
    if (informedMembers.contains(first) || informedMembers.contains(second)) {
      informedMembers.addAll(List.of(first, second));
    }
  }

  /** Signs the revocation or, once that is done, pushes it to {@code member}. */
  private void advanceRevocation(TestDevice member) {
    if (revoked) {
      authority.pushRoster(member);
      informedMembers.add(member);
    } else if (messageIds.size() > 3) {
      authority.revokeDevice(worker);
      revoked = true;
    }
  }

  private void deleteIntactNote(ReceivedNotes inbox, long index) {
    InboxEntry entry = inbox.getEntry(index);
    if (entry.message() != null) {
      inbox.deleteEntry(index, entry.messageId());
    }
  }

  private void decideNote(TestDevice member, int serial, BiConsumer<ReceivedNotes, Long> action) {
    if (editNote(member, serial, action)) {
      decidedSerials.add(serial);
    }
  }

  /** Returns whether {@code member} has the note, and did not refuse {@code action}. */
  private boolean editNote(TestDevice member, int serial, BiConsumer<ReceivedNotes, Long> action) {
    long index =
        TestApp.readInbox(member).stream()
            .filter(entry -> messageIds.get(serial).equals(entry.messageId()))
            .mapToLong(InboxEntry::index)
            .max()
            .orElse(0);
    if (index == 0 || ignoredSerials.contains(serial)) {
      return false;
    }
    try {
      new TestInbox(member).runAction(inbox -> action.accept(inbox, index));
      return true;
    } catch (RequestRejectedException e) {
      assertThat(e.getReason()).isEqualTo(RequestRejectedException.Reason.CONFLICT);
      return false;
    }
  }
}
