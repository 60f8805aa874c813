package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.vikela.core.Services;
import org.vikela.core.file.FileLibrary;
import org.vikela.core.file.model.CatalogChange;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.identity.CatalogCut;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;

/**
 * Signs short, whole and shrinking cuts of revoked publishers while the faults last. Afterwards,
 * every device must apply exactly the last cut, and a cut of all entries must restore their titles.
 */
final class CutWorkload {
  private final World world;
  private final TestAuthority authority;
  private final ProgramAuthority signer;
  private final FileChecker fileChecker;
  private final List<FileWorkload.Title> titles;

  /** By device index and generation. */
  private final Map<List<Integer>, List<CatalogChange>> keptChanges = new HashMap<>();

  CutWorkload(World world, TestAuthority authority, FileChecker fileChecker) {
    this.world = world;
    this.authority = authority;
    signer = authority.getAuthority();
    this.fileChecker = fileChecker;
    titles = fileChecker.getTitles();
  }

  void runRandomCall() {
    if (world.revoked.isEmpty()) {
      TestDevice stolen = titles.isEmpty() ? world.pickDevice() : world.pickFrom(titles).publisher;
      world.revoked.add(stolen);
      world.revokedGenerations.put(stolen, World.getGeneration(stolen));
      authority.revokeDevice(stolen);
    }
    Member handset = world.pickFrom(signer.getCuts().listFormerPublishers());
    TestDevice source = world.pickFrom(world.listEnrolled());
    world
        .tryCall(source, services -> listChanges(services, handset))
        .ifPresent(
            changes -> {
              boolean keepsAll = world.random.nextBoolean();
              signCut(
                  handset,
                  keepsAll
                      ? changes
                      : changes.subList(0, world.random.nextInt(changes.size() + 1)));
              Roster roster = signer.getRoster();
              world.tryCall(source, services -> TestAuthority.importRoster(services, roster));
            });
  }

  void verifyCuts() {
    List<Member> handsets = signer.getCuts().listFormerPublishers();
    spreadCatalogs();
    handsets.forEach(this::verifyListedTitles);
    TestDevice source = world.listEnrolled().get(0);
    handsets.forEach(
        handset -> signCut(handset, source.read(services -> listChanges(services, handset))));
    spreadCatalogs();
    handsets.forEach(this::verifyListedTitles);
    for (TestDevice device : world.listEnrolled()) {
      for (FileWorkload.Title title : titles) {
        FileInfo file = device.read(Services::files).findFile(title.id);
        world.assertTrue(
            file == null
                || !file.state().isLive()
                || file.state().isWhole() == fileChecker.isWhole(device, title),
            "a stored copy is not served after the cut was extended",
            device,
            title);
      }
    }
  }

  private void verifyListedTitles(Member handset) {
    List<CatalogChange> kept = keptChanges.getOrDefault(identifyHandset(handset), List.of());
    Set<String> expected = describeCatalog(world.listEnrolled().get(0));
    for (TestDevice device : world.listEnrolled()) {
      world.assertTrue(
          describeCatalog(device).equals(expected), "catalogs differ", device, expected);
      List<CatalogChange> stored = device.read(services -> listChanges(services, handset));
      for (FileWorkload.Title title : titles) {
        if (title.publisher.getIndex() == handset.index()
            && title.publisherGeneration == handset.generation()) {
          boolean isKept =
              kept.stream()
                  .filter(change -> isAboutTitle(change, title))
                  .anyMatch(
                      change -> stored.stream().anyMatch(other -> other.hash() == change.hash()));
          FileInfo file = device.read(Services::files).findFile(title.id);
          boolean isListed = file != null && file.listing() != null;
          world.countEvent(isKept ? "title within a cut" : "title beyond a cut");
          // A successor handset may have withdrawn or replaced a title, which lists it as ended.
          world.assertTrue(
              isKept ? isListed : !isListed || !file.state().isLive(),
              "a device does not apply the cut",
              device,
              title);
        }
      }
    }
  }

  private static boolean isAboutTitle(CatalogChange change, FileWorkload.Title title) {
    return change.kind() == CatalogChange.Kind.PUBLISH && title.id.equals(change.fileId());
  }

  private void signCut(Member handset, List<CatalogChange> kept) {
    Set<Long> hashes = kept.stream().map(CatalogChange::hash).collect(Collectors.toSet());
    signer.signCut(handset, new CatalogCut(CatalogCut.State.SIGNED, hashes));
    keptChanges.put(identifyHandset(handset), kept);
    world.countEvent("cut signed");
  }

  /** The first device collects every entry in one round, and hands them out in the next. */
  private void spreadCatalogs() {
    List<TestDevice> devices = world.listEnrolled();
    authority.pushRoster(devices.toArray(TestDevice[]::new));
    for (int round = 0; round < 2; round++) {
      devices.stream().skip(1).forEach(peer -> world.network.runSessions(devices.get(0), peer));
    }
  }

  /** Omits the states, since the clocks of devices end a lifetime at different times. */
  private static Set<String> describeCatalog(TestDevice device) {
    FileLibrary files = device.read(Services::files);
    Set<String> items = new TreeSet<>();
    files.listFiles().stream()
        .filter(file -> file.listing() != null)
        .forEach(file -> items.add(file.id().toHex()));
    files.listSuspendedChanges().forEach(change -> items.add("!" + change.hash()));
    return items;
  }

  private static List<CatalogChange> listChanges(Services services, Member handset) {
    List<CatalogChange> changes =
        new ArrayList<>(services.files().listChanges(handset.enrolment().deviceId()));
    changes.removeIf(change -> change.generation() != handset.generation());
    return changes;
  }

  private static List<Integer> identifyHandset(Member handset) {
    return List.of(handset.index(), handset.generation());
  }
}
