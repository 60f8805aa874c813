package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.vikela.core.Services;
import org.vikela.core.burn.FileWorkload.Title;
import org.vikela.core.file.FileInspector;
import org.vikela.core.file.FileLibrary;
import org.vikela.core.file.model.CatalogChange;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.StoredFile;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestDevice;

/** Promises 1, 2, 4 and 5 for files. */
final class FileChecker {
  private final World world;
  private final List<Title> titles;
  private final Map<TestDevice, Set<FileId>> wholeFiles = new HashMap<>();
  private final Map<TestDevice, Map<FileId, FileState>> checkedStates = new HashMap<>();

  private final Map<TestDevice, Set<FileId>> custodyFiles = new HashMap<>();

  /** The devices whose custody of each title a disk fault has erased. */
  private final Map<FileId, Set<TestDevice>> lostCustodians = new HashMap<>();

  /** A title's last copy, on a disk that was swapped in at {@code swapMicros} and is not loaded. */
  private record UnloadedCopy(TestDevice device, FileId id, long swapMicros) {}

  private final Set<UnloadedCopy> unloadedLastCopies = new HashSet<>();

  FileChecker(World world, List<Title> titles) {
    this.world = world;
    this.titles = titles;
  }

  List<Title> getTitles() {
    return titles;
  }

  /** Returns the size of the copies in the custody of {@code device} that a cut has suspended. */
  long getSuspendedCustodyBytes(TestDevice device) {
    Set<FileId> ids = listCustodyFiles(device);
    FileLibrary files = device.read(Services::files);
    ids.retainAll(files.listSuspendedChanges().stream().map(CatalogChange::fileId).toList());
    files.listFiles().stream().filter(FileInfo::custody).map(FileInfo::id).forEach(ids::remove);
    return titles.stream()
        .filter(title -> ids.contains(title.id))
        .mapToLong(title -> title.content.length)
        .sum();
  }

  void onDiskSwapped(TestDevice device) {
    wholeFiles.put(device, listWholeFiles(device));
    checkedStates.remove(device);
    recordLostCustody(device);
    for (UnloadedCopy copy : List.copyOf(unloadedLastCopies)) {
      if (copy.device.equals(device)) {
        unloadedLastCopies.remove(copy);
        world.assertTrue(
            listWholeFiles(device).contains(copy.id)
                || world.hasLostDiskSince(device, copy.swapMicros + 1)
                || titles.stream().noneMatch(title -> title.id.equals(copy.id) && isLive(title)),
            "the load of a restored disk dropped the last copy",
            copy);
      }
    }
  }

  /** Returns whether a custodian's unloaded disk has {@code title}. Its load must then keep it. */
  private boolean recordUnloadedCopy(Title title) {
    for (TestDevice device : world.network.getDevices()) {
      if (world.unloaded.contains(device) && listCustodyFiles(device).contains(title.id)) {
        unloadedLastCopies.add(
            new UnloadedCopy(device, title.id, world.diskLossMicros.getOrDefault(device, 0L)));
        return true;
      }
    }
    return false;
  }

  private void recordLostCustody(TestDevice device) {
    Set<FileId> kept = listCustodyFiles(device);
    for (FileId id : Objects.requireNonNullElse(custodyFiles.put(device, kept), Set.<FileId>of())) {
      if (!kept.contains(id)) {
        lostCustodians.computeIfAbsent(id, key -> new HashSet<>()).add(device);
      }
    }
  }

  void checkCommit(TestDevice device, WriteBatch batch) {
    custodyFiles.put(device, listCustodyFiles(device));
    Set<FileId> whole = listWholeFiles(device);
    Set<FileId> previous = Objects.requireNonNullElse(wholeFiles.put(device, whole), Set.of());
    for (Title title : titles) {
      if (previous.contains(title.id) && !whole.contains(title.id) && !hasEnded(title)) {
        checkEviction(device, title, batch);
      }
    }
    for (AuditEvent event : batch.events()) {
      if (event instanceof FileEvent.CustodyChanged changed) {
        world.countEvent(changed.custody() ? "custody taken" : "custody released");
      } else if (event instanceof FileEvent.CopyLost lost
          && lost.reason() == FileEvent.LossReason.REPLACED) {
        titles.stream()
            .filter(title -> title.id.equals(lost.id()))
            .forEach(title -> checkReplacement(device, title));
      }
    }
  }

  /** Reads each title whose state changed: the app gets the published bytes or a refusal. */
  void checkContent(TestDevice device, FileLibrary files) {
    Map<FileId, FileState> states = checkedStates.computeIfAbsent(device, key -> new HashMap<>());
    for (Title title : titles) {
      FileInfo info = files.findFile(title.id);
      if (info == null || states.put(title.id, info.state()) == info.state()) {
        continue;
      }
      world.countEvent("file " + info.state());
      switch (info.state()) {
        case COMPLETE, SAVED, OUTDATED ->
            world.assertTrue(
                Arrays.equals(readFile(files, title), title.content),
                "the content differs",
                device,
                title);
        case UNKNOWN, AVAILABLE, PARTIAL ->
            assertThatThrownBy(() -> files.readContent(title.id, 0, 1))
                .isInstanceOf(RequestRejectedException.class);
        case EXPIRED, WITHDRAWN, REPLACED ->
            world.assertTrue(!isLive(title), "a live title has ended", device, title, info);
      }
    }
  }

  /** A title that a cut may suspend has not ended, so its last copy must stay. */
  private boolean hasEnded(Title title) {
    return world.network.getNowMicros() >= title.endMicros;
  }

  /** Returns false too if the publisher's handset is revoked or replaced. */
  boolean isLive(Title title) {
    return !hasEnded(title) && !world.isWithdrawn(title.publisher, title.publisherGeneration);
  }

  boolean isWhole(TestDevice device, Title title) {
    return !world.unloaded.contains(device)
        && wholeFiles.getOrDefault(device, Set.of()).contains(title.id);
  }

  private void checkReplacement(TestDevice device, Title replaced) {
    boolean servesSuccessor = false;
    Title latest = replaced;
    while (latest.successor != null) {
      latest = latest.successor;
      servesSuccessor |=
          latest.mayHaveEnded || wholeFiles.getOrDefault(device, Set.of()).contains(latest.id);
    }
    world.assertTrue(
        servesSuccessor, "an old version was deleted before a new one was whole", device, replaced);
  }

  private void checkEviction(TestDevice device, Title title, WriteBatch batch) {
    world.countEvent("file evicted");
    world.unloaded.forEach(this::recordLostCustody);
    List<TestDevice> devices = world.network.getDevices();
    world.assertTrue(
        !device.equals(title.publisher) || !world.disks.hasCommit(device, title.commit),
        "the publisher dropped a saved file",
        title);
    world.assertTrue(
        devices.stream().anyMatch(other -> isWhole(other, title))
            || lostCustodians.getOrDefault(title.id, Set.of()).size() >= 2
            || recordUnloadedCopy(title),
        "the last copy was dropped although at most one custodian was lost",
        device,
        title);
    world.assertTrue(
        batch.events().stream()
            .anyMatch(
                event ->
                    event instanceof FileEvent.CopyLost lost
                        && lost.id().equals(title.id)
                        && lost.freeBytes() < lost.requiredBytes()),
        "a copy was dropped although there was free space",
        device,
        title);
  }

  private static byte[] readFile(FileLibrary files, Title title) {
    ByteBuffer content = ByteBuffer.allocate(title.content.length);
    byte[] part;
    do {
      part =
          Objects.requireNonNull(
              files.readContent(title.id, content.position(), content.capacity()));
      content.put(part);
    } while (part.length > 0);
    return content.array();
  }

  private static Set<FileId> listWholeFiles(TestDevice device) {
    return listFiles(device, StoredFile::complete);
  }

  private static Set<FileId> listCustodyFiles(TestDevice device) {
    return listFiles(device, file -> file.complete() && file.custody());
  }

  private static Set<FileId> listFiles(TestDevice device, Predicate<StoredFile> filter) {
    return FileInspector.listFiles(device.getStore()).stream()
        .filter(filter)
        .map(StoredFile::id)
        .collect(Collectors.toSet());
  }
}
