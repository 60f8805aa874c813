package org.vikela.core.burn;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.vikela.core.Internals;
import org.vikela.core.burn.FileWorkload.Title;
import org.vikela.core.file.model.AssignedItem;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.MessageInspector;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.StoredCopy;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestSettings;

/** After the faults stop: what can be delivered is, everything else is reported, nothing stays. */
record ProgressCheck(World world, NoteWorkload notes, FileWorkload files, FileChecker fileChecker) {
  /** Covers the age that the drift margin withholds, and the sweep interval. */
  private static final long SETTLE_MICROS = NoteWorkload.MAX_TTL_MICROS + Micros.DAY;

  void verifyProgress() {
    enlargeCaches();
    verifyNotesResolve(this::verifyRequestsComplete);
  }

  /** Keeps each heap and full cache as the faults left it, and starts with the carriers alone. */
  void verifyProgressWithoutReboot() {
    for (Submission note : listLiveNotes()) {
      world.listEnrolled().forEach(carrier -> verifyCarrierDelivers(carrier, note));
    }
    verifyNotesResolve(this::meetAllPairs);
    world.listEnrolled().forEach(this::verifyCacheYields);
  }

  /** Every live note arrives with its attachments, and is confirmed, although no devices meet. */
  void verifyProgressOverHubs(HubWorkload hubs) {
    List<Submission> live =
        listLiveNotes().stream()
            .filter(note -> hubs.outlivesProgress(note.getExpiryMicros()))
            .toList();
    hubs.verifyProgress(
        () -> {
          for (Submission note : live) {
            world.countEvent("note verified over hubs");
            world.assertTrue(
                !note.hasState(OutboxState.SAVED),
                "a live note was not confirmed over hubs",
                note,
                note.shown);
          }
          new AttachmentChecker(world, notes.getSubmissions()).verifyOutcomes(live);
        });
  }

  private List<Submission> listLiveNotes() {
    return notes.getSubmissions().stream()
        .filter(note -> note.hasState(OutboxState.SAVED) && isBetweenEnrolled(note))
        // The destination may have skipped the position of a revived note.
        .filter(
            note -> note.cancellation == null || !note.cancellation.mayBeUndone(world, note.sender))
        .filter(note -> note.getExpiryMicros() > world.network.getNowMicros() + Micros.HOUR)
        .toList();
  }

  private void verifyCarrierDelivers(TestDevice carrier, Submission note) {
    for (Submission.SealedForm form : List.copyOf(note.forms)) {
      if (note.shown
          || carrier.equals(note.sender)
          || carrier.equals(note.destination)
          || TestApp.getTokenCount(carrier, form.sealedId()) == 0) {
        continue;
      }
      long carrierIncarnation = getIncarnation(carrier);
      List<Long> epochs = List.of(getEpoch(carrier), getEpoch(note.destination));
      world.network.runSessions(carrier, note.destination);
      // News of a withdrawn publisher can make a device reload, which ends its session.
      if (!epochs.equals(List.of(getEpoch(carrier), getEpoch(note.destination)))) {
        world.network.runSessions(carrier, note.destination);
      }
      world.countEvent("carrier verified");
      world.assertTrue(
          note.shown
              || TestApp.getTokenCount(note.destination, form.sealedId()) > 0
              || getIncarnation(note.destination) > form.destinationIncarnation()
              // A restored image can predate the fence that the note addresses.
              || (getIncarnation(note.destination) < form.destinationIncarnation()
                  && world.disks.findStaleImage(note.destination) != null)
              || getIncarnation(carrier) > carrierIncarnation,
          "a carrier did not deliver a live note",
          carrier,
          note);
    }
  }

  private static long getEpoch(TestDevice device) {
    return device.read(services -> services.status().getEpoch());
  }

  private static long getIncarnation(TestDevice device) {
    return device.read(services -> Internals.getKernel(services).getIncarnation());
  }

  /**
   * Only custody and assignments may keep a request out of a cache, if no other request is open.
   */
  private void verifyCacheYields(TestDevice requester) {
    Title title =
        listAvailableTitles(requester).stream()
            .filter(each -> !fileChecker.isWhole(requester, each))
            .findFirst()
            .orElse(null);
    if (title == null) {
      return;
    }
    files.requestFile(requester, title, Micros.DAY);
    // A session may supply only the evidence that an eviction needs.
    for (int round = 0; round < 2; round++) {
      world.listEnrolled().stream()
          .filter(peer -> !peer.equals(requester))
          .forEach(peer -> world.network.runSessions(requester, peer));
    }
    boolean whole = fileChecker.isWhole(requester, title);
    world.countEvent(whole ? "request fitted a small cache" : "cache full of pinned copies");
    long pinnedBytes =
        requester.read(services -> services.files().listFiles()).stream()
                .filter(
                    file -> file.custody() || (file.listing() != null && file.listing().assigned()))
                .mapToLong(FileInfo::receivedBytes)
                .sum()
            + fileChecker.getSuspendedCustodyBytes(requester);
    world.assertTrue(
        whole || pinnedBytes + title.content.length > FileWorkload.CACHE_BYTES,
        "a request is stuck although the cache could hold it",
        requester,
        title);
  }

  /** Runs {@code secondRound}, in which all pairs must meet again, before any lifetime passes. */
  private void verifyNotesResolve(Runnable secondRound) {
    List<Submission> live = listLiveNotes();
    meetAllPairs();
    secondRound.run();
    AttachmentChecker attachments = new AttachmentChecker(world, notes.getSubmissions());
    attachments.verifyOutcomes(live);
    notes.getSubmissions().stream()
        .filter(this::isBetweenEnrolled)
        .forEach(attachments::verifyArrival);
    world.network.runFor(SETTLE_MICROS);
    // Only a status, such as a restatement, has a longer lifetime than the workload's notes.
    world
        .network
        .getDevices()
        .forEach(
            device ->
                verifyNothingPending(
                    device, copy -> StatusWorkload.isUnexpiredStatus(device, copy)));
    boolean hasStatusCopies =
        world.network.getDevices().stream()
            .anyMatch(device -> !MessageInspector.listCopies(device.getStore()).isEmpty());
    meetAllPairs();
    for (Submission note : live) {
      world.assertTrue(
          note.hasState(OutboxState.DELIVERED) || note.hasState(OutboxState.UNDELIVERABLE),
          "a live note was not confirmed after its sender met its destination",
          note);
    }
    notes
        .getSubmissions()
        .forEach(
            note ->
                world.assertTrue(!note.hasState(OutboxState.SAVED), "a note has no outcome", note));

    attachments.verifyOutcomes(notes.getSubmissions());
    verifyStreamsWork();
    // This comes last, so that the weeks of repeats extend no deadline of the checks above.
    if (hasStatusCopies) {
      world.network.runFor(SETTLE_MICROS);
      StatusWorkload.runUntilRepeatsEnd(world);
      world.network.getDevices().forEach(device -> verifyNothingPending(device, copy -> false));
    }
  }

  private void enlargeCaches() {
    DeviceSettings settings = world.settings;
    for (TestDevice device : world.network.getDevices()) {
      device.setSettings(
          TestSettings.create(settings.policies().routing(), settings.urgentCopyLimit()));
      device.boot();
    }
  }

  private static String getDistrict(TestDevice device) {
    return device.read(services -> services.membership().getSelf().enrolment().district());
  }

  private List<Title> listAvailableTitles(TestDevice requester) {
    String district = getDistrict(requester);
    return files.getTitles().stream()
        .filter(title -> district.isEmpty() || title.isListedIn(district))
        .filter(title -> fileChecker.isLive(title) && title.endMicros == Long.MAX_VALUE)
        .filter(
            title ->
                world.listEnrolled().stream()
                    .anyMatch(holder -> fileChecker.isWhole(holder, title)))
        .toList();
  }

  private void verifyRequestsComplete() {
    TestDevice requester = world.pickFrom(world.listEnrolled());
    List<Title> available = listAvailableTitles(requester);
    available.forEach(title -> files.requestFile(requester, title, Micros.DAY));
    meetAllPairs();
    for (Title title : available) {
      world.assertTrue(
          fileChecker.isWhole(requester, title), "a transfer is stuck", requester, title);
    }
    verifyAssignmentsArrive(available);
  }

  private void verifyAssignmentsArrive(List<Title> available) {
    Map<TestDevice, List<AssignedItem>> itemsByDevice = new LinkedHashMap<>();
    world
        .listEnrolled()
        .forEach(
            device ->
                itemsByDevice.put(
                    device, device.read(services -> services.files().listAssignedItems())));
    for (AssignedItem item : itemsByDevice.values().stream().flatMap(List::stream).toList()) {
      if (item.fileId() == null
          || available.stream().anyMatch(title -> title.id.equals(item.fileId()))) {
        world.countEvent(item.fileId() == null ? "alert verified" : "assignment verified");
        itemsByDevice.forEach(
            (device, items) ->
                world.assertTrue(
                    items.stream().anyMatch(other -> other.key() == item.key() && other.received())
                        || available.stream()
                            .anyMatch(
                                title ->
                                    title.id.equals(item.fileId())
                                        && !title.isListedIn(getDistrict(device)))
                        || isSuspendedByLostRevocation(device, item),
                    "an assigned item has not arrived",
                    device,
                    item));
      }
    }
  }

  /**
   * Returns whether {@code device} suspends {@code item} for a revocation of its publisher that
   * only its counter has, and whose entry no peer could supply. That lasts until the next push.
   */
  private boolean isSuspendedByLostRevocation(TestDevice device, AssignedItem item) {
    return device.read(
        services ->
            world.revoked.stream()
                .map(revoked -> services.membership().findMember(revoked.getIndex()))
                .filter(
                    member ->
                        member != null
                            && !member.revoked()
                            && services
                                    .membership()
                                    .getStanding(member.index(), member.getFirstIncarnation())
                                == Standing.REVOKED)
                .flatMap(
                    member -> services.files().listChanges(member.enrolment().deviceId()).stream())
                .anyMatch(change -> change.suspended() && change.label().equals(item.label())));
  }

  private void verifyNothingPending(TestDevice device, Predicate<StoredCopy> isUnexpired) {
    List<StoredCopy> copies = MessageInspector.listCopies(device.getStore());
    world.assertTrue(
        copies.stream().allMatch(isUnexpired), "copies outlived every expiry", device, copies);
    for (FileInfo info : device.read(services -> services.files().listFiles())) {
      world.assertTrue(
          info.requestState() != RequestState.OPEN, "a request has no outcome", device, info);
    }
  }

  private void verifyStreamsWork() {
    Set<List<TestDevice>> streams = new HashSet<>();
    for (Submission note : List.copyOf(notes.getSubmissions())) {
      if (isBetweenEnrolled(note) && streams.add(List.of(note.sender, note.destination))) {
        Submission probe = notes.sendNote(note.sender, note.destination, Micros.DAY);
        world.network.runSessions(note.sender, note.destination);
        world.assertTrue(probe.hasState(OutboxState.DELIVERED), "a stream is stuck", probe);
      }
    }
  }

  private boolean isBetweenEnrolled(Submission note) {
    return !world.revoked.contains(note.sender) && !world.revoked.contains(note.destination);
  }

  private void meetAllPairs() {
    List<TestDevice> devices = world.listEnrolled();
    for (int first = 0; first < devices.size(); first++) {
      for (int second = 0; second < first; second++) {
        world.network.runSessions(devices.get(first), devices.get(second));
      }
    }
  }
}
