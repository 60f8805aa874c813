package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.message.inbox.InboxRecord;
import org.vikela.core.message.inbox.Release050Records;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/**
 * Members who have met show equal statements, with equal authors and times, after any history of
 * marks, skewed clocks, restores, and records that have passed through release 0.5.0. {@code
 * -Dinbox.seed_count} sets how many histories.
 */
class StatusAgreementTest extends FacilityFixture {
  private static final int ACTION_COUNT = 50;

  private final List<TestDevice> members = List.of(dayNurse, nightNurse, newNurse);
  private final Map<TestDevice, Runnable> restores = new HashMap<>();
  private final List<String> actions = new ArrayList<>();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("inbox.seed_count", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void membersWhoHaveMetShowEqualAuthors(long seed) {
    Random random = new Random(seed * 7_919 + 1);
    addMember(newNurse);
    authority.pushRoster(network.getDevices().toArray(TestDevice[]::new));
    deliverReferral(dayNurse, Micros.DAY);
    for (int count = 0; count < ACTION_COUNT; count++) {
      runAction(random);
      network.runFor(random.nextInt(8) == 0 ? Micros.DAY : Micros.SECOND);
    }
    // A restored member's first session may only fence her.
    network.runSessions(worker, nightNurse);
    deliverReferral(nightNurse, Micros.DAY);
    new TestInbox(nightNurse).markEntries(TestInbox.READ, TestApp.readInbox(nightNurse).size());

    network.runSessions(dayNurse, nightNurse, newNurse, dayNurse, nightNurse);

    assertThat(readStatuses(dayNurse).values()).anyMatch(status -> status.findState() != null);
    assertThat(readStatuses(dayNurse))
        .as("%s", actions)
        .isEqualTo(readStatuses(nightNurse))
        .isEqualTo(readStatuses(newNurse));
  }

  private void runAction(Random random) {
    TestDevice member = members.get(random.nextInt(3));
    TestDevice colleague = members.get((members.indexOf(member) + 1 + random.nextInt(2)) % 3);
    List<InboxEntry> notes =
        TestApp.readInbox(member).stream()
            .filter(entry -> entry.kind() == InboxEntry.Kind.MESSAGE)
            .toList();
    int choice = notes.isEmpty() ? random.nextInt(13) : random.nextInt(18);
    long index = notes.isEmpty() ? 0 : notes.get(random.nextInt(notes.size())).index();
    actions.add(choice + " " + member + " " + colleague + " " + index);
    TestInbox inbox = new TestInbox(member);
    switch (choice) {
      case 0, 1 -> deliverReferral(member, random.nextBoolean() ? Micros.HOUR : 9 * Micros.DAY);
      case 2 -> network.runSessions(worker, member);
      case 3, 4, 5 -> network.runSessions(member, colleague);
      case 6 -> member.setWallMillis(member.getWallMillis() + random.nextInt(-9_000, 9_000));
      case 7 -> {
        MemoryStore snapshot = member.getStore().takeSnapshot();
        restores.put(
            member,
            random.nextBoolean()
                ? NoteFixture.backUpWithCounter(member)
                : () -> NoteFixture.restoreAndBoot(member, snapshot));
      }
      case 8 -> restores.getOrDefault(member, () -> wipeDevice(member)).run();
      case 9, 10 -> upgradeMember(member);
      case 11, 12 -> copyAsRelease050(colleague, member);
      case 13, 14 -> inbox.markEntries(TestInbox.READ, index);
      case 15 -> inbox.markEntries(TestInbox.FORWARDED, index);
      case 16 -> inbox.deleteEntry(index);
      default ->
          inbox.runAction(
              received -> received.setStatus(index, new StatusRequest(ReferralState.SEEN), null));
    }
  }

  private void deliverReferral(TestDevice member, long ttlMicros) {
    NoteRequest request =
        new NoteRequest(CLINIC, new byte[1], Priority.URGENT, ttlMicros, "", null);
    worker.call(services -> services.messages().send(request));
    network.runSessions(worker, member);
  }

  /** Leaves {@code member} what release 0.5.0 would have stored, as the migration converts it. */
  private void upgradeMember(TestDevice member) {
    member.call(
        services -> {
          Transaction transaction = Internals.getKernel(services).getTransaction();
          Release050Records.dropLaterFacts(
              transaction, services.messages().getInboxLog(), services.membership());
          return services;
        });
    member.boot();
    // A checkpoint that release 0.5.0 has issued has no version, so its reader starts again.
    for (TestDevice colleague : members) {
      colleague.call(
          services -> {
            Release050Records.dropCheckpoint(
                Internals.getKernel(services), clinic.index(), member.getIndex());
            return services;
          });
    }
  }

  /** Gives {@code reader} the summaries that {@code source} would send on release 0.5.0. */
  private void copyAsRelease050(TestDevice source, TestDevice reader) {
    List<InboxRecord> summaries =
        source.read(services -> Release050Records.listSummaries(services.messages().getInboxLog()));
    reader.call(
        services -> {
          Release050Records.mergeSummaries(services.messages().getInboxLog(), summaries);
          return services;
        });
  }

  private static Map<Long, NoteStatus> readStatuses(TestDevice member) {
    Map<Long, NoteStatus> statuses = new TreeMap<>();
    TestApp.readInbox(member).stream()
        .filter(entry -> entry.messageId() != null)
        .forEach(entry -> statuses.put(entry.messageId(), entry.status()));
    return statuses;
  }
}
