package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.vikela.core.Internals;
import org.vikela.core.Services;
import org.vikela.core.identity.Member;
import org.vikela.core.message.MessageInspector;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.message.api.StoredCopy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.status.StatusSender;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

/**
 * Adds statements and corrections to a {@link FacilityRun}. After every commit, on members and
 * senders, no status is shown that nobody set, and a status has changed back only by a correction.
 * Once the faults end, members agree, and a sender learns what they state.
 */
final class StatusWorkload implements NetworkObserver {
  private record Call(TestDevice author, StatusRequest request) {}

  /** A note in the inbox or outbox of {@code device}. */
  private record View(TestDevice device, boolean sent, long messageId) {}

  private record Shown(NoteStatus status, long checkedMicros) {}

  private final FacilityRun run;
  private final World world;
  private final SplittableRandom random;
  private final Set<TestDevice> changed = new HashSet<>();
  private final Map<Long, List<Call>> callsByMessageId = new HashMap<>();
  private final Map<View, Shown> lastShown = new HashMap<>();
  private int callCount;

  StatusWorkload(FacilityRun run, long seed) {
    this.run = run;
    world = run.world;
    random = new SplittableRandom(31 * seed);
  }

  /** A status outlives the notes of a run, so only the run's last check expects it to be gone. */
  static boolean isUnexpiredStatus(TestDevice device, StoredCopy copy) {
    long ageMicros =
        device.read(services -> Internals.getKernel(services).getClock().getAgeMicros());
    return CopyBuffer.readCopies(device.getStore()).stream()
        .anyMatch(
            stored ->
                stored.getMessageId() == copy.messageId()
                    && stored.isStatus()
                    && ageMicros < stored.getExpiryMicros() + FacilityChecker.CLEANUP_MICROS);
  }

  void runRandomCall() {
    List<TestDevice> members = run.listMembers();
    if (random.nextInt(3) > 0 || members.isEmpty()) {
      return;
    }
    TestDevice member = members.get(random.nextInt(members.size()));
    ReferralState state = ReferralState.values()[random.nextInt(1, ReferralState.values().length)];
    world.tryCall(
        member,
        services -> {
          List<InboxEntry> notes = listNotes(services);
          return !notes.isEmpty()
              && setStatus(
                  member,
                  services,
                  notes.get(notes.size() - 1 - random.nextInt(Math.min(4, notes.size()))),
                  state,
                  random.nextBoolean());
        });
  }

  /** Call this once the faults have ended and the members have met. */
  void verifyProgress() {
    TestDevice author = run.listMembers().get(0);
    Set<Long> completedIds = new HashSet<>();
    world.tryCall(
        author,
        services -> {
          for (InboxEntry entry : listNotes(services)) {
            setStatus(author, services, entry, ReferralState.COMPLETED, true);
            completedIds.add(entry.messageId());
          }
          return true;
        });
    for (TestDevice device : world.listEnrolled()) {
      if (!device.equals(author)) {
        world.network.runSessions(author, device);
      }
    }
    for (long messageId : world.revoked.contains(author) ? Set.<Long>of() : completedIds) {
      NoteStatus expected = readReceived(author, messageId);
      FacilityNote note = run.checker.getNote(messageId);
      for (TestDevice member : run.listMembers()) {
        world.assertTrue(
            world.revoked.contains(member)
                || note.localDeleters.contains(member)
                || omitDetails(readReceived(member, messageId)).equals(omitDetails(expected)),
            "the members' statuses differ",
            note,
            member);
      }
      NoteStatus sent = readSentStatuses(note.sender).get(messageId);
      if (sent != null
          && !world.isWithdrawn(note.sender, Member.getGenerationOf(note.incarnation))) {
        world.assertTrue(
            omitDetails(sent).containsAll(omitDetails(expected)),
            "a sender lacks a statement",
            note,
            sent,
            expected);
        world.countEvent("status verified at the sender");
      }
    }
  }

  @Override
  public void onCommit(TestDevice device, WriteBatch batch) {
    changed.add(device);
  }

  @Override
  public void onStepCompleted(TestDevice device) {
    if (world.disks.canLoad(device) && changed.remove(device)) {
      for (InboxEntry entry : TestApp.readInbox(device)) {
        if (entry.messageId() != null) {
          checkStatus(new View(device, false, entry.messageId()), entry.status());
        }
      }
      readSentStatuses(device)
          .forEach((id, status) -> checkStatus(new View(device, true, id), status));
    }
  }

  private boolean setStatus(
      TestDevice member,
      Services services,
      InboxEntry entry,
      ReferralState state,
      boolean corrects) {
    long messageId = Objects.requireNonNull(entry.messageId());
    int serial = ++callCount;
    StatusRequest request =
        new StatusRequest(
            state,
            state.isOutcome() ? "instructions " + serial : "",
            state == ReferralState.COMPLETED ? 20_000L + serial : null,
            entry.status().listValid().stream()
                .filter(
                    other ->
                        corrects
                            && other.state().isOutcome()
                            && other.state().compareTo(state) >= 0)
                .map(NoteStatus.Statement::id)
                .toList(),
            null);
    services.messages().getInbox().setStatus(entry.index(), request, messageId);
    callsByMessageId
        .computeIfAbsent(messageId, id -> new ArrayList<>())
        .add(new Call(member, request));
    run.checker.getNote(messageId).readByMember = true;
    return true;
  }

  private void checkStatus(View view, NoteStatus status) {
    List<Call> calls = callsByMessageId.getOrDefault(view.messageId, List.of());
    Shown previous = lastShown.put(view, new Shown(status, world.network.getNowMicros()));
    if (previous != null && previous.status.equals(status)) {
      return;
    }
    for (NoteStatus.Statement statement : status.statements()) {
      world.assertTrue(
          wasSet(view.messageId, statement, calls),
          "a status is shown that nobody set",
          view,
          statement);
      world.assertTrue(
          statement.replacedById() == null
              || calls.stream()
                  .anyMatch(call -> call.request.replacedIds().contains(statement.id())),
          "a status is replaced that nobody corrected",
          view,
          statement);
      world.countEvent((view.sent ? "sender shows " : "member shows ") + statement.state());
    }
    if (previous == null || world.hasLostDiskSince(view.device, previous.checkedMicros)) {
      return;
    }
    world.assertTrue(
        listIds(status).containsAll(listIds(previous.status)),
        "a statement is lost",
        view,
        status,
        previous);
    ReferralState earlier = previous.status.findState();
    if (earlier != null && !status.hasReached(earlier)) {
      world.assertTrue(
          status.hasReached(ReferralState.SEEN),
          "a correction has made a note unseen",
          view,
          status);
      world.countEvent(view.sent ? "sender's status corrected" : "member's status corrected");
    }
  }

  private boolean wasSet(long messageId, NoteStatus.Statement statement, List<Call> calls) {
    if (statement.state() == ReferralState.HANDLED) {
      FacilityNote note = run.checker.getNote(messageId);
      return note.readByMember || note.deletedByMember;
    }
    return calls.stream()
        .filter(call -> call.author.getIndex() == statement.authorIndex())
        .map(Call::request)
        .anyMatch(
            request ->
                statement.state() == ReferralState.SEEN
                    || (request.state() == statement.state()
                        && Objects.equals(request.followUpDay(), statement.followUpDay())
                        && (statement.instructionsErased()
                            || statement.replacedById() != null
                            || request.instructions().equals(statement.instructions()))));
  }

  private static List<Long> listIds(NoteStatus status) {
    return status.statements().stream().map(NoteStatus.Statement::id).toList();
  }

  /** Erasure removes instructions, and a sender may know a correction that a lost disk made. */
  private static List<String> omitDetails(NoteStatus status) {
    return status.statements().stream()
        .map(statement -> statement.id() + " " + statement.state() + " " + statement.followUpDay())
        .sorted()
        .toList();
  }

  private static List<InboxEntry> listNotes(Services services) {
    return services.messages().readInbox(0, Integer.MAX_VALUE).stream()
        .filter(entry -> entry.message() != null && entry.successorIndex() == 0)
        .toList();
  }

  private static NoteStatus readReceived(TestDevice member, long messageId) {
    return member.read(
        services ->
            Optional.ofNullable(services.messages().getInbox().findEntryOrTombstone(messageId))
                .map(InboxEntry::status)
                .orElse(NoteStatus.NONE));
  }

  private static Map<Long, NoteStatus> readSentStatuses(TestDevice sender) {
    return sender.read(
        services ->
            services.messages().listOutbox(0, Integer.MAX_VALUE).stream()
                .collect(
                    Collectors.toMap(
                        OutboxEntry::messageId, services.messages().getStatuses()::getStatus)));
  }

  /** Lets every status and its repeats expire. Does nothing and returns false if no copy exists. */
  static boolean runUntilRepeatsEnd(World world) {
    if (world.network.getDevices().stream()
        .allMatch(device -> MessageInspector.listCopies(device.getStore()).isEmpty())) {
      return false;
    }
    world.countEvent("status repeated");
    // Pausing the devices for most of each lifetime saves the steps of four idle weeks.
    for (long count = 0;
        count < StatusSender.MAX_TRAVEL_MICROS / StatusSender.TTL_MICROS;
        count++) {
      world.network.getDevices().forEach(device -> device.setPaused(true));
      world.network.runFor(StatusSender.TTL_MICROS - FacilityChecker.CLEANUP_MICROS);
      world.network.getDevices().forEach(device -> device.setPaused(false));
      world.network.runFor(FacilityChecker.CLEANUP_MICROS);
    }
    return true;
  }
}
