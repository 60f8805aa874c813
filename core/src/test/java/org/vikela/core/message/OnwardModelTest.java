package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/**
 * A referral passes from a clinic to a hospital and to a specialist, whose members meet in any
 * order. The oracle is what the worker and the nurses did: each destination that was asked ends
 * with exactly the worker's latest version, unless that or the request was retracted.
 */
class OnwardModelTest extends OnwardFixture {
  private static final int SEED_COUNT = Integer.getInteger("onward.seed_count", 20);
  private static final int ACTION_COUNT = 40;
  private static final String FORGED = "forged";

  private final List<TestDevice> nurses = List.of(nurse, colleague);
  private final List<TestDevice> doctors = List.of(doctor, intern);
  private final List<String> history = new ArrayList<>();
  private final List<TestDevice> devices = new ArrayList<>(network.getDevices());
  private Random random = new Random(0);
  private boolean isForm;
  private int versionCount;
  private long latestId;
  private @Nullable String validText;
  private boolean hospitalAsked;
  private boolean specialistAsked;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachDestinationEndsWithTheLatestValidVersion(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    isForm = random.nextBoolean();
    validText = sendVersion("genuine");
    network.runSessions(worker, pickFrom(nurses));
    for (int step = 0; step < ACTION_COUNT; step++) {
      switch (random.nextInt(24)) {
        case 0, 1, 2 -> validText = sendVersion("genuine");
        case 3 -> {
          retractLatest("genuine");
          validText = null;
        }
        case 4, 5 -> hospitalAsked |= sendValidOnward(pickFrom(nurses), HOSPITAL);
        case 6, 7 ->
            specialistAsked |= sendValidOnward(pickFrom(doctors), specialist.getDeviceId());
        case 8 -> recallRequests();
        default -> meetNeighbours();
      }
    }
    verifyDestinations();
    stealHandset();
    verifyDestinations();
  }

  private String sendVersion(String label) {
    int number = ++versionCount;
    String deprecated = number == 1 ? "" : "<deprecatedID>v" + (number - 1) + "</deprecatedID>";
    String text =
        "<data id=\"f\"><a>%s</a><meta><instanceID>v%d</instanceID>%s</meta></data>"
            .formatted(label, number, deprecated);
    NoteRequest request =
        new NoteRequest(
            CLINIC,
            text.getBytes(UTF_8),
            Priority.URGENT,
            Priority.URGENT.getDefaultTtlMicros(),
            isForm ? "text/xml" : "",
            null);
    latestId = send(worker, number == 1 ? request : request.withCorrectedIds(List.of(latestId)));
    history.add(label + " v" + number);
    return text;
  }

  private void retractLatest(String label) {
    TestApp.retractNote(worker, latestId, label);
    history.add(label + " retraction");
  }

  private boolean sendValidOnward(TestDevice member, String destination) {
    List<InboxEntry> valid = listValid(member);
    if (!valid.isEmpty()) {
      sendOnward(member, pickFrom(valid).messageId(), destination, null);
      history.add(member.getDeviceId() + " sends onward");
    }
    return !valid.isEmpty();
  }

  /** The senders of a destination's current version retract it, and no earlier one. */
  private void recallRequests() {
    verifyDestinations();
    boolean atHospital = random.nextBoolean();
    TestDevice reader = atHospital ? doctor : specialist;
    for (InboxEntry copy : listVersions(reader)) {
      if (isCurrent(reader, copy)) {
        TestApp.retractNote(network.getDevice(copy.sender().index()), copy.messageId(), "");
        hospitalAsked &= !atHospital;
        specialistAsked &= atHospital;
        history.add(copy.sender().enrolment().deviceId() + " recalls");
      }
    }
    verifyDestinations();
  }

  /** The nurses accept what the worker wrote, and reject what the thief wrote. */
  private void stealHandset() {
    for (int step = 0; step < 3; step++) {
      if (random.nextBoolean()) {
        sendVersion(FORGED);
      } else {
        retractLatest(FORGED);
      }
      for (int count = random.nextInt(6); count > 0; count--) {
        meetNeighbours();
      }
    }
    devices.remove(worker);
    authority.revokeDevice(worker);
    authority.pushRoster(devices.toArray(TestDevice[]::new));
    history.add("revocation");
    for (int round = 0; round < 2; round++) {
      for (int count = random.nextInt(6); count > 0; count--) {
        meetNeighbours();
      }
      decideDisputes(pickFrom(nurses));
      meetEverybody();
    }
  }

  private void decideDisputes(TestDevice member) {
    history.add(member.getDeviceId() + " decides");
    for (InboxEntry entry : TestApp.readInbox(member)) {
      if (entry.kind() == InboxEntry.Kind.QUARANTINED && entry.successorIndex() == 0) {
        new TestInbox(member)
            .runAction(
                inbox -> {
                  if (readText(entry).contains(FORGED)) {
                    inbox.rejectEntry(entry.index());
                  } else {
                    inbox.acceptEntry(entry.index());
                  }
                });
      }
    }
  }

  private void meetNeighbours() {
    List<List<TestDevice>> sites = List.of(List.of(worker), nurses, doctors, List.of(specialist));
    int site = random.nextInt(sites.size() - 1);
    boolean colleagues = site > 0 && random.nextInt(4) == 0;
    TestDevice first = colleagues ? sites.get(site).get(0) : pickFrom(sites.get(site));
    TestDevice second = colleagues ? sites.get(site).get(1) : pickFrom(sites.get(site + 1));
    if (devices.contains(first)) {
      network.runSessions(first, second);
      history.add(first.getDeviceId() + "-" + second.getDeviceId());
    }
  }

  private void meetEverybody() {
    for (int round = 0; round < 2; round++) {
      for (int first = 0; first < devices.size(); first++) {
        for (TestDevice second : devices.subList(first + 1, devices.size())) {
          network.runSessions(devices.get(first), second);
        }
      }
    }
    history.add("all meet");
  }

  private void verifyDestinations() {
    meetEverybody();
    for (TestDevice reader : List.of(nurse, colleague, doctor, intern, specialist)) {
      boolean asked =
          nurses.contains(reader) || (hospitalAsked && (reader != specialist || specialistAsked));
      List<InboxEntry> valid = listValid(reader);
      assertThat(valid.stream().map(OnwardModelTest::readText).toList())
          .as("valid at %s after %s", reader.getDeviceId(), history)
          .isEqualTo(asked && validText != null ? List.of(validText) : List.of());
      if (!valid.isEmpty() && doctors.contains(reader)) {
        assertThat(listVersions(reader))
            .as("unlinked at %s after %s", reader.getDeviceId(), history)
            .allMatch(
                copy ->
                    isCurrent(reader, copy)
                        || copy.message().correctionId() != null
                        || copy.message().retractionId() != null
                        || findWarning(reader, copy) == Onward.Kind.RETRACTED);
      }
    }
  }

  private static List<InboxEntry> listVersions(TestDevice reader) {
    return TestApp.readInbox(reader).stream()
        .filter(entry -> entry.kind() == InboxEntry.Kind.MESSAGE && entry.successorIndex() == 0)
        .filter(entry -> readText(entry).startsWith("<data"))
        .toList();
  }

  private static List<InboxEntry> listValid(TestDevice reader) {
    return listVersions(reader).stream()
        .filter(entry -> isCurrent(reader, entry) && entry.repeatedMessageId() == null)
        .toList();
  }

  private static boolean isCurrent(TestDevice reader, InboxEntry entry) {
    InboxEntry.Message message = entry.message();
    return message.retractionId() == null
        && message.correctionId() == null
        && message.missingCorrectionId() == null
        && findWarning(reader, entry) == null;
  }

  private static Onward.@Nullable Kind findWarning(TestDevice reader, InboxEntry entry) {
    return findWarning(reader, entry.messageId()).orElse(null);
  }

  private static String readText(InboxEntry entry) {
    return new String(entry.message().content().body(), UTF_8);
  }

  private <T> T pickFrom(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
