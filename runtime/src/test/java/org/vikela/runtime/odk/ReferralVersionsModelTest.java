package org.vikela.runtime.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.vikela.core.Services;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestSettings;

/**
 * A worker submits, edits, resubmits, retracts and redirects forms to two facilities that share a
 * nurse. The oracle is her own history. {@code -Dmodel.seed_count=2000} runs more seeds.
 */
class ReferralVersionsModelTest {
  private static final int SEED_COUNT = Integer.getInteger("model.seed_count", 25);
  private static final int ACTION_COUNT = 50;
  private static final List<String> FACILITIES = List.of("clinic", "hospital");

  /** {@code field} is the form's own destination, or null if it has no such field. */
  private record Version(int referral, int number, @Nullable String field) {
    byte[] encodeDocument() {
      return "<data id='f'>%s<meta><instanceID>%d-%d</instanceID>%s</meta></data>"
          .formatted(
              field == null ? "" : "<vikela_destination>" + field + "</vikela_destination>",
              referral,
              number,
              number == 0
                  ? ""
                  : "<deprecatedID>%d-%d</deprecatedID>".formatted(referral, number - 1))
          .getBytes(UTF_8);
    }
  }

  @Test
  void onlyTheLatestVersionIsValidAnywhere() {
    LongStream.range(0, SEED_COUNT).forEach(seed -> new Run(seed, false).verifyHistory());
  }

  @Test
  void eachDestinationOrdersItsVersionsAfterRestoresAndInAnyOrderOfSubmission() {
    LongStream.range(0, SEED_COUNT).forEach(seed -> new Run(seed, true).verifyHistory());
  }

  private static final class Run {
    private final SplittableRandom random;

    /** Whether the handset is restored, and gets edits before their originals. */
    private final boolean hasFaults;

    private final TestNetwork network;
    private final TestDevice worker;
    private final List<TestDevice> members;
    private final List<String> history = new ArrayList<>();
    private final List<List<Version>> referrals = new ArrayList<>();
    private final Map<Long, Version> versionsById = new HashMap<>();
    private final Map<Integer, OutboxEntry> latestNotes = new HashMap<>();
    private String setting = FACILITIES.get(0);
    private MemoryStore backup = new MemoryStore();

    Run(long seed, boolean hasFaults) {
      this.hasFaults = hasFaults;
      random = new SplittableRandom(seed);
      history.add("seed " + seed);
      network = new TestNetwork(seed, 4, TestSettings.create(TestSettings.SPRAY_AND_WAIT, 8));
      worker = network.getDevice(0);
      members = network.getDevices().subList(1, 4);
      TestAuthority authority = new TestAuthority(network);
      authority.createFacility(FACILITIES.get(0), members.get(0), members.get(1));
      authority.createFacility(FACILITIES.get(1), members.get(1), members.get(2));
    }

    void verifyHistory() {
      for (int count = 0; count < ACTION_COUNT; count++) {
        runAction();
      }
      meetMembers();
      meetMembers();
      for (TestDevice member : members) {
        List<InboxEntry> entries =
            TestApp.readInbox(member).stream()
                .filter(entry -> versionsById.containsKey(entry.messageId()))
                .toList();
        entries.stream()
            .filter(entry -> entry.kind() == InboxEntry.Kind.MESSAGE)
            .forEach(entry -> verifyEntry(entry, entries));
      }
    }

    private void verifyEntry(InboxEntry entry, List<InboxEntry> entries) {
      Version version = getVersion(entry);
      InboxEntry.Message message = Objects.requireNonNull(entry.message());
      List<InboxEntry> laterEntries =
          entries.stream()
              .filter(other -> other.destination().index() == entry.destination().index())
              .filter(other -> getVersion(other).referral == version.referral)
              .filter(other -> getVersion(other).number > version.number)
              .toList();
      String description = version + " at " + entry.destination().enrolment() + " in " + history;
      assertThat(message.missingCorrectionId()).as(description).isNull();
      if (message.correctionId() != null) {
        assertThat(laterEntries)
            .as("a later version replaces " + description)
            .anyMatch(
                later ->
                    message.correctionId().equals(later.messageId())
                        && later.replacedIds().contains(message.messageId()));
      } else if (hasFaults) {
        // Nobody can link two versions if the destination lacks the one between them.
        assertThat(laterEntries)
            .as("no edit follows the current " + description)
            .noneMatch(later -> getVersion(later).number == version.number + 1);
      } else if (message.retractionId() == null) {
        assertThat(version.number)
            .as("the worker's last edit is the valid " + description)
            .isEqualTo(referrals.get(version.referral).size() - 1);
      }
    }

    private void runAction() {
      if (referrals.isEmpty() || (referrals.size() < 3 && random.nextInt(8) == 0)) {
        Version first =
            new Version(referrals.size(), 0, random.nextBoolean() ? pick(FACILITIES) : null);
        referrals.add(new ArrayList<>(List.of(first)));
        submitVersion(first);
      }
      List<Version> versions = pick(referrals);
      Version last = versions.get(versions.size() - 1);
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> {
          String field =
              last.field != null && random.nextInt(4) == 0 ? pick(FACILITIES) : last.field;
          versions.add(new Version(last.referral, last.number + 1, field));
          if (!hasFaults || random.nextInt(3) > 0) {
            submitVersion(versions.get(versions.size() - 1));
          }
        }
        case 3, 4, 5 -> submitVersion(pick(versions));
        case 6 -> setting = pick(FACILITIES);
        case 7 -> retractReferral(last.referral);
        case 8 -> deleteNote();
        case 9 -> restoreWorker();
        default ->
            network.runSessions(
                pick(network.getDevices().subList(0, 2)), pick(members.subList(1, 3)));
      }
    }

    private void submitVersion(Version version) {
      Submission submission =
          Submission.parseParts(
              SubmissionParts.fromParts(version.encodeDocument(), List.of(), false),
              (formId, formVersion) -> false);
      String destination = Objects.requireNonNullElse(version.field, setting);
      saveNote("submit", version, services -> submission.sendTo(services, destination));
    }

    /** Retracts the last note of a referral, or sends it to the other facility, or both. */
    private void retractReferral(int referral) {
      OutboxEntry note = latestNotes.get(referral);
      if (note == null) {
        return;
      }
      if (random.nextInt(4) > 0) {
        history.add("retract " + referral);
        TestApp.retractNote(worker, note.messageId(), "");
      }
      Version version = Objects.requireNonNull(versionsById.get(note.messageId()));
      String other =
          FACILITIES.get(1 - FACILITIES.indexOf(note.destination().enrolment().deviceId()));
      NoteRequest resend =
          new NoteRequest(
                  other,
                  version.encodeDocument(),
                  Priority.ROUTINE,
                  note.ttlMicros(),
                  "text/xml",
                  null)
              .withReferences(null, note.messageId());
      if (random.nextInt(4) > 0) {
        saveNote("redirect", version, services -> services.messages().send(resend));
      }
    }

    private void saveNote(String action, Version version, Function<Services, OutboxEntry> call) {
      try {
        OutboxEntry note = worker.call(call);
        history.add(action + " " + version + " to " + note.destination().enrolment().deviceId());
        if (versionsById.put(note.messageId(), version) == null) {
          latestNotes.put(version.referral, note);
          // An edit has a note for each destination that has its form.
          worker.read(services -> services.messages().listOutbox(0, Integer.MAX_VALUE)).stream()
              .filter(other -> Objects.equals(other.resentAs(), note.messageId()))
              .forEach(other -> versionsById.put(other.messageId(), version));
        }
      } catch (RequestRejectedException e) {
        assertThat(hasFaults || versionsById.containsValue(version))
            .as("a new version is accepted: " + e + " in " + history)
            .isTrue();
      }
    }

    private void deleteNote() {
      TestDevice member = pick(members);
      List<InboxEntry> entries = TestApp.readInbox(member);
      if (!entries.isEmpty() && random.nextBoolean()) {
        new TestInbox(member).deleteEntry(pick(entries).index());
      } else if (!latestNotes.isEmpty()) {
        meetMembers();
        long messageId = pick(List.copyOf(latestNotes.values())).messageId();
        history.add("delete " + versionsById.get(messageId));
        try {
          worker.call(
              services -> {
                services.messages().deleteSentNote(messageId);
                return services;
              });
        } catch (RequestRejectedException e) {
          assertThat(e).hasMessageContaining("can be deleted once");
        }
      }
    }

    private void restoreWorker() {
      if (hasFaults && random.nextBoolean()) {
        backup = worker.getStore().takeSnapshot();
      } else if (hasFaults) {
        history.add("restore");
        worker.restoreDisk(backup);
        worker.boot();
        backup = new MemoryStore();
        latestNotes.clear();
        meetMembers();
      }
    }

    private void meetMembers() {
      network.runSessions(
          members.get(0), worker, members.get(2), members.get(1), members.get(0), worker);
    }

    private Version getVersion(InboxEntry entry) {
      return Objects.requireNonNull(versionsById.get(entry.messageId()));
    }

    private <T> T pick(List<T> values) {
      return values.get(random.nextInt(values.size()));
    }
  }
}
