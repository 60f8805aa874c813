package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.copyCatalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/**
 * One seed fixes what two publishers sign, and which entries of one the coordinator keeps. Another
 * varies the dates, reboots, pauses, cards and order of arrival. Every device must then list what a
 * device lists that got only the kept entries, and never heard of the revocation.
 */
class CatalogCutPropertyTest {
  private static final int HISTORY_COUNT = Integer.getInteger("cut.histories", 12);
  private static final int VARIATION_COUNT = 4;

  /** How the suspect handset loses its right to publish. */
  private enum Change {
    REVOKE,
    REPLACE_THEN_REVOKE,
    RETIRE,
    DEMOTE
  }

  private final FileFixture fixture = new FileFixture(7);
  private final TestNetwork network = fixture.network;
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice office = fixture.getDevice(0);
  private final TestDevice suspect = fixture.getDevice(1);
  private final TestDevice reference = fixture.getDevice(2);
  private final List<TestDevice> workers = List.copyOf(network.getDevices().subList(3, 7));
  private final List<TestFile> files = new ArrayList<>();
  private SplittableRandom history = new SplittableRandom(0);
  private SplittableRandom variation = new SplittableRandom(0);

  static Stream<Arguments> listSeeds() {
    return IntStream.range(0, HISTORY_COUNT * VARIATION_COUNT)
        .mapToObj(seed -> Arguments.of(seed / VARIATION_COUNT, seed));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void onlyTheCutDecidesWhichEntriesApply(int historySeed, int variationSeed) {
    history = new SplittableRandom(historySeed);
    variation = new SplittableRandom(variationSeed);
    for (int step = 0; step < 16; step++) {
      signRandomEntry(history.nextBoolean() ? office : suspect);
      copyCatalog(office, suspect);
      copyCatalog(suspect, office);
      disturbNetwork(suspect);
    }
    copyCatalog(office, reference);
    int signingStep = variation.nextInt(8);
    for (int step = 0; step < 8; step++) {
      if (step == signingStep) {
        endRight(Change.values()[historySeed % Change.values().length]);
      }
      signRandomEntry(suspect);
      disturbNetwork(suspect);
    }
    authority.signCut(suspect, office);
    authority.pushRoster(office);
    for (int step = 0; step < 8; step++) {
      disturbNetwork(office);
    }

    spreadEntries();
    assertEqualCatalogs();

    copyCatalog(suspect, reference);
    authority.signCut(suspect, office);
    authority.pushRoster(office);
    spreadEntries();
    assertEqualCatalogs();
  }

  private void endRight(Change change) {
    ProgramAuthority signer = authority.getAuthority();
    Enrolment enrolment = suspect.getIdentity().getMember().enrolment();
    String id = enrolment.deviceId();
    switch (change) {
      case REVOKE -> signer.revoke(id);
      case RETIRE -> signer.retire(id);
      case DEMOTE ->
          signer.editMember(new Enrolment(id, enrolment.name(), enrolment.village(), false));
      case REPLACE_THEN_REVOKE -> {
        authority.enrollReplacement(suspect);
        signer.revokeReplacedHandsets(id);
      }
    }
  }

  private void signRandomEntry(TestDevice signer) {
    int choice = files.isEmpty() ? 0 : history.nextInt(8);
    int pick = history.nextInt(1_000);
    String name = "title-" + history.nextInt(4);
    if (choice < 3) {
      files.add(fixture.publishFile(signer, 100, name));
      return;
    }
    TestFile file = files.get(pick % files.size());
    if (choice == 3) {
      fixture.reinstateFile(signer, file, name, null);
    } else if (choice == 4) {
      callFiles(signer, library -> library.withdrawFile(file.id(), null, "reason " + pick));
    } else if (choice == 5 && FileFixture.getState(signer, file).isLive()) {
      callFiles(signer, library -> library.assignFile(file.id(), Audience.EVERYONE));
    } else {
      callFiles(signer, library -> signAlert(library.getAlerts(), choice == 6, pick));
    }
  }

  private static void signAlert(Alerts alerts, boolean withdraws, int pick) {
    List<Alert> known =
        alerts.listAlerts().stream()
            .filter(alert -> alert.fileId() == null)
            .sorted(Comparator.comparing(Alert::text))
            .toList();
    if (withdraws && !known.isEmpty()) {
      alerts.withdrawAlert(known.get(pick % known.size()).id(), "");
    } else {
      alerts.sendAlert("alert " + pick, Audience.EVERYONE, PublishOptions.MAX_TTL_MICROS);
    }
  }

  /** Moves entries from {@code source} and among the workers, and faults the clocks. */
  private void disturbNetwork(TestDevice source) {
    TestDevice first = workers.get(variation.nextInt(workers.size()));
    TestDevice second = workers.get(variation.nextInt(workers.size()));
    long offsetMicros = variation.nextLong(-400, 400) * Micros.DAY;
    switch (variation.nextInt(6)) {
      case 0 -> first.setWallMillis(first.getWallMillis() + offsetMicros / Micros.MILLISECOND);
      case 1 -> source.setWallMillis(source.getWallMillis() + offsetMicros / Micros.MILLISECOND);
      case 2 -> authority.setWallOffset(offsetMicros);
      case 3 -> {
        first.setPaused(true);
        network.runFor(Micros.HOUR);
        first.resumeWithStoppedClock();
      }
      default -> {
        first.crash();
        network.runFor(Micros.MINUTE);
        first.boot();
      }
    }
    transferEntries(source, first);
    if (!first.equals(second)) {
      transferEntries(first, second);
    }
    network.runFor(Micros.MINUTE);
  }

  /** The publishers only send, so that what they sign does not vary. */
  private void transferEntries(TestDevice source, TestDevice target) {
    if (workers.contains(source) && variation.nextBoolean()) {
      network.runSessions(source, target);
    } else {
      copyCatalog(source, target);
    }
  }

  private void spreadEntries() {
    for (int round = 0; round < 3; round++) {
      workers.forEach(worker -> network.runSessions(office, worker));
    }
  }

  private void assertEqualCatalogs() {
    List<String> expected = describeCatalog(reference);
    assertThat(expected).isNotEmpty();
    for (TestDevice device : Stream.concat(Stream.of(office), workers.stream()).toList()) {
      assertThat(describeCatalog(device)).as("catalog of %s", device).isEqualTo(expected);
      device.boot();
      assertThat(describeCatalog(device)).as("reloaded catalog of %s", device).isEqualTo(expected);
    }
  }

  private static List<String> describeCatalog(TestDevice device) {
    FileLibrary library = device.read(services -> services.files());
    return Stream.concat(
            library.listPublications().stream().map(CatalogCutPropertyTest::describeTitle),
            library.listAssignedItems().stream().map(item -> "assigned " + item.label()))
        .sorted()
        .toList();
  }

  private static String describeTitle(FileInfo file) {
    FileInfo.Listing listing = Objects.requireNonNull(file.listing());
    FileState state = file.state() == FileState.OUTDATED ? FileState.REPLACED : file.state();
    return "%s %s of %s: %s, for %s"
        .formatted(
            listing.name(),
            file.id().toHex().substring(0, 8),
            listing.publisher(),
            state.isLive() ? "live" : state,
            listing.assignedTo());
  }
}
