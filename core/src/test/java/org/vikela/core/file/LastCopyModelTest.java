package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.CatalogCut;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/**
 * Devices with small caches, one of them a hub, exchange titles through wipes, expiries, updates
 * and cuts. At each commit, the oracle reads the other devices' stores: no eviction may take the
 * last copy of a title, or leave a device with no version of an assigned one.
 */
class LastCopyModelTest implements NetworkObserver {
  private static final int SEED_COUNT = Integer.getInteger("library.seeds", 25);
  private static final int STEP_COUNT = 80;
  private static final long LIFETIME_MICROS = Micros.DAY;

  private final FileFixture fixture =
      new FileFixture(5, FileFixture.createSettings(3 * CHUNK_BYTES));
  private final TestNetwork network = fixture.network;
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice clinic = fixture.getDevice(0);
  private final TestDevice office = fixture.getDevice(1);
  private final List<TestDevice> enrolled = new ArrayList<>(network.getDevices());
  private final List<TestFile> files = new ArrayList<>();
  private final Map<FileId, FileId> successorIds = new HashMap<>();
  private final Set<FileId> assignedIds = new HashSet<>();
  private final List<String> history = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();
  private final TestFile expiring = fixture.createFile(CHUNK_BYTES);
  private SplittableRandom random = new SplittableRandom(0);

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noEvictionTakesALastCopy(int seed) {
    random = new SplittableRandom(seed);
    network.addObserver(this);
    authority.setHubs(fixture.getDevice(4));
    files.add(expiring);
    for (int step = 0; step < STEP_COUNT; step++) {
      try {
        runStep();
      } catch (RequestRejectedException refusal) {
        assertThat(refusal.getReason()).isEqualTo(RequestRejectedException.Reason.NO_SPACE);
      }
      assertThat(violations).as(String.join("\n", history)).isEmpty();
    }
  }

  @Override
  public void onCommit(TestDevice device, WriteBatch batch) {
    for (Object event : batch.events()) {
      if (event instanceof FileEvent.CopyLost loss
          && loss.reason() == FileEvent.LossReason.EVICTED) {
        FileId id = loss.id();
        boolean isLast =
            enrolled.stream().noneMatch(other -> !other.equals(device) && hasCopy(other, id));
        if ((isLast && !successorIds.containsKey(id))
            || (assignedIds.contains(id) && !hasLaterVersion(device, id))) {
          violations.add(device + " evicted " + id);
        }
      }
    }
  }

  private boolean hasLaterVersion(TestDevice device, FileId id) {
    FileId successorId = successorIds.get(id);
    return successorId != null
        && (hasCopy(device, successorId) || hasLaterVersion(device, successorId));
  }

  private static boolean hasCopy(TestDevice device, FileId id) {
    return FileInspector.listFiles(device.getStore()).stream()
        .anyMatch(file -> file.complete() && file.id().equals(id));
  }

  private void runStep() {
    TestDevice device = enrolled.get(random.nextInt(enrolled.size()));
    TestDevice peer = enrolled.get(random.nextInt(enrolled.size()));
    TestFile file = files.get(random.nextInt(files.size()));
    int choice = random.nextInt(40);
    history.add("choice %d: %s, %s, %s".formatted(choice, device, peer, file.id()));
    if (choice < 4) {
      long sizeBytes = CHUNK_BYTES * (1 + random.nextInt(2));
      files.add(fixture.publishFile(device, sizeBytes));
    } else if (choice < 6) {
      publishAssignedVersion();
    } else if (choice < 8) {
      network.runFor(2 * LIFETIME_MICROS);
      fixture.publishFile(
          clinic, expiring, new PublishOptions("notice", LIFETIME_MICROS, CHUNK_BYTES, null));
    } else if (choice < 10 && !device.equals(office)) {
      wipeDevice(device);
    } else if (choice < 11) {
      signCut();
    } else if (choice < 20) {
      FileFixture.requestFile(device, file);
    } else if (!device.equals(peer)) {
      network.runSessions(device, peer);
    }
  }

  private void publishAssignedVersion() {
    TestFile file =
        fixture.createFile(random.nextBoolean() ? CHUNK_BYTES / 2 : 8 * CHUNK_BYTES / 5);
    TestDevice publisher = fixture.getDevice(2);
    FileId replacedId =
        assignedIds.stream().filter(id -> !successorIds.containsKey(id)).findAny().orElse(null);
    fixture.publishFile(
        publisher,
        file,
        new PublishOptions(
            "chart",
            PublishOptions.NO_EXPIRY,
            file.sizeBytes(),
            null,
            false,
            List.of(),
            null,
            null,
            Audience.EVERYONE));
    assignedIds.add(file.id());
    if (replacedId != null) {
      successorIds.put(replacedId, file.id());
    }
  }

  /** Nobody can act on a wipe before hearing of it, so contacts with no content announce it. */
  private void wipeDevice(TestDevice device) {
    device.restoreDisk(new MemoryStore());
    device.boot();
    authority.pushRoster(device);
    for (TestDevice peer : enrolled) {
      if (!peer.equals(device)) {
        long startBytes = fixture.payloadBytes;
        network.getRadio().openLink(device, peer);
        network.runUntil(() -> network.getRadio().getLinkCount() > 0, Micros.HOUR);
        network.runUntil(
            () -> fixture.payloadBytes > startBytes || network.getRadio().getLinkCount() == 0,
            Micros.HOUR);
        network.getRadio().endContact(device, peer);
        network.runUntilLinksClose();
      }
    }
  }

  /** The cuts keep all or none of the lost handset's entries, in any order. */
  private void signCut() {
    if (enrolled.remove(office)) {
      authority.revokeDevice(office);
    }
    boolean keepsAll = random.nextBoolean();
    authority.signCut(office, office, CatalogCut.State.SIGNED, change -> keepsAll);
    authority.pushRoster(enrolled.toArray(TestDevice[]::new));
  }
}
