package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.copyCatalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.Services;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.CatalogCut;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;

/**
 * Two publishers and a thief see each other's entries, and then a cut suspends all of the thief's.
 * The oracle is a map to which only the genuine publishers' confirmed requests were applied.
 */
class LibraryCutModelTest {
  private static final int SEED_COUNT = Integer.getInteger("library.seeds", 40);
  private static final int STEP_COUNT = 20;

  /** One content under one name, and what the genuine requests make of it. */
  private static final class Version {
    final TestFile file;
    final TestDevice publisher;
    final String name;

    /** The versions that the request for this one replaced, whoever made it. */
    final List<Version> predecessors = new ArrayList<>();

    boolean live;
    boolean endedByThief;
    @Nullable Audience statedAudience;

    Version(TestFile file, TestDevice publisher, String name) {
      this.file = file;
      this.publisher = publisher;
      this.name = name;
    }

    void recordEnd(boolean genuine) {
      live &= !genuine;
      endedByThief |= !genuine;
    }
  }

  private final FileFixture fixture = new FileFixture(4);
  private final TestDevice thief = fixture.getDevice(2);
  private final TestDevice worker = fixture.getDevice(3);
  private final List<TestDevice> signers = fixture.network.getDevices().subList(0, 3);
  private final List<Version> versions = new ArrayList<>();
  private final Map<Long, Boolean> isActiveByAlert = new LinkedHashMap<>();
  private final List<String> history = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void cutLeavesExactlyTheGenuineRequests(int seed) {
    random = new SplittableRandom(seed);
    for (int step = 0; step < STEP_COUNT; step++) {
      TestDevice signer = signers.get(random.nextInt(signers.size()));
      try {
        makeRequest(signer);
      } catch (RequestRejectedException refusal) {
        assertThat(refusal.getReason()).isEqualTo(RequestRejectedException.Reason.CONFLICT);
        history.add("refused");
      }
      signers.stream()
          .filter(other -> !other.equals(signer))
          .forEach(other -> copyCatalog(signer, other));
      // Only the thief hands content over, so the worker keeps the forged files as outdated.
      if (signer.equals(thief)) {
        fixture.network.runSessions(thief, worker);
      }
    }
    TestDevice clinic = signers.get(0);
    TestAuthority authority = new TestAuthority(fixture.network);
    authority.revokeDevice(thief);
    authority.signCut(thief, clinic, CatalogCut.State.SIGNED, change -> false);
    authority.pushRoster(clinic, signers.get(1), worker);
    copyCatalog(clinic, worker);

    List.of(clinic, signers.get(1), worker).forEach(this::assertGenuineLibrary);
  }

  private void makeRequest(TestDevice signer) {
    int choice = versions.isEmpty() ? 0 : random.nextInt(10);
    Version target = versions.isEmpty() ? null : versions.get(random.nextInt(versions.size()));
    boolean genuine = !signer.equals(thief);
    if (target == null || choice < 4) {
      publishVersion(signer, choice < 2 ? null : target);
    } else if (choice < 6) {
      String name = random.nextBoolean() ? target.name : null;
      history.add(signer + " withdraws " + versions.indexOf(target));
      callFiles(signer, files -> files.withdrawFile(target.file.id(), name, ""));
      target.recordEnd(genuine);
    } else if (choice < 8) {
      Audience audience = random.nextBoolean() ? Audience.EVERYONE : Audience.NOBODY;
      history.add(signer + " assigns " + versions.indexOf(target) + " to " + audience);
      callFiles(signer, files -> files.assignFile(target.file.id(), audience));
      target.statedAudience = genuine ? audience : target.statedAudience;
    } else if (isActiveByAlert.isEmpty()) {
      Alert alert =
          signer.call(
              services ->
                  services.files().getAlerts().sendAlert("Cholera", Audience.EVERYONE, Micros.DAY));
      isActiveByAlert.put(alert.id(), genuine);
    } else {
      long id = isActiveByAlert.keySet().iterator().next();
      history.add(signer + " withdraws the alert");
      callFiles(signer, files -> files.getAlerts().withdrawAlert(id, ""));
      isActiveByAlert.merge(id, !genuine, Boolean::logicalAnd);
    }
  }

  private void publishVersion(TestDevice signer, @Nullable Version replaced) {
    Version version = new Version(fixture.createFile(100), signer, "name-" + random.nextInt(3));
    Audience audience = random.nextBoolean() ? Audience.EVERYONE : null;
    boolean genuine = !signer.equals(thief);
    for (Version earlier : versions) {
      boolean named = earlier.publisher.equals(signer) && earlier.name.equals(version.name);
      // The thief's request says nothing new about a version that she has ended before.
      if ((named || earlier.equals(replaced)) && (genuine || !earlier.endedByThief)) {
        version.predecessors.add(earlier);
      }
    }
    history.add(
        "%s publishes %d as %s for %s, replacing %d"
            .formatted(
                signer, versions.size(), version.name, audience, versions.indexOf(replaced)));
    fixture.publishFile(
        signer,
        version.file,
        new PublishOptions(
            version.name,
            PublishOptions.NO_EXPIRY,
            version.file.sizeBytes(),
            replaced == null ? null : replaced.file.id(),
            false,
            List.of(),
            null,
            null,
            audience));
    versions.add(version);
    endAncestors(version, genuine);
    if (genuine) {
      version.live = true;
      version.statedAudience = audience;
    }
  }

  private static void endAncestors(Version version, boolean genuine) {
    for (Version predecessor : version.predecessors) {
      predecessor.recordEnd(genuine);
      endAncestors(predecessor, genuine);
    }
  }

  private void assertGenuineLibrary(TestDevice device) {
    FileLibrary library = device.read(Services::files);
    Map<FileId, FileInfo> filesById = new HashMap<>();
    library.listFiles().forEach(file -> filesById.put(file.id(), file));
    String context = device + " after\n" + String.join("\n", history);
    for (Version version : versions) {
      FileInfo file = filesById.get(version.file.id());
      String label = "version " + versions.indexOf(version) + " on " + context;
      assertThat(file != null && file.state().isLive())
          .as("live: %s", label)
          .isEqualTo(version.live);
      if (file != null && version.publisher.equals(thief)) {
        assertThat(file.state().isWhole()).as("readable: %s", label).isFalse();
      } else if (file != null && version.live) {
        assertThat(file.unconfirmed()).as("unconfirmed: %s", label).isFalse();
        if (version.statedAudience != null) {
          assertThat(Objects.requireNonNull(file.listing()).assignedTo())
              .as("audience: %s", label)
              .isEqualTo(version.statedAudience);
        }
      }
    }
    assertThat(
            library.getAlerts().listAlerts().stream()
                .anyMatch(alert -> alert.fileId() == null && alert.state() == Alert.State.ACTIVE))
        .as("active alert on %s", context)
        .isEqualTo(isActiveByAlert.containsValue(true));
  }
}
