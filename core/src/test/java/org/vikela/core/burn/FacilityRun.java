package org.vikela.core.burn;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.Services;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.identity.Roster;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.MessageInspector;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.api.StoredCopy;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.session.LaterRelease;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/**
 * One seed's run in which every device writes to one facility, through the faults of a {@link
 * BurnRun}, changes of its members and key, marks and deletions. Some notes have attachments. A
 * progress check follows.
 */
final class FacilityRun {
  private static final String FACILITY = "clinic";
  private static final int ACTION_COUNT = 200;
  private static final int MAX_BODY_BYTES = 20_000;
  private static final long RETENTION_SECONDS = 12 * 3_600;
  private static final int SENT_DELETION_INTERVAL = 11;

  final World world;
  final FaultInjector faults;
  final FacilityChecker checker;
  private final TestNetwork network;
  private final ProgramAuthority authority;
  private final int facilityIndex;
  private final List<FacilityNote> notes = new ArrayList<>();
  private final Set<TestDevice> pastMembers = new HashSet<>();
  private final FacilityAttachmentChecker attachments;
  private final HandoverCutter cutter;
  private boolean cancelsNotes;
  private @Nullable DisputeWorkload disputes;
  private @Nullable CorrectionWorkload corrections;
  private boolean hasRetention;
  private final ManualWorkload manual;

  FacilityRun(long seed) {
    world = new World(seed);
    network = world.network;
    faults = new FaultInjector(world);
    authority = faults.getAuthority().getAuthority();
    List<TestDevice> members = network.getDevices().subList(0, world.random.nextInt(2, 4));
    facilityIndex =
        faults.getAuthority().createFacility(FACILITY, members.toArray(TestDevice[]::new)).index();
    pastMembers.addAll(members);
    attachments = new FacilityAttachmentChecker(world);
    checker = new FacilityChecker(world, notes, pastMembers, attachments, authority);
    cutter = new HandoverCutter(world);
    network.addObserver(checker);
    network.addObserver(cutter);
    manual = new ManualWorkload(world, seed);
    network.addObserver(manual);
    if (seed % 4 == 0) {
      network.addObserver(new LaterRelease(network));
    }
  }

  /** Returns the run's event counts. */
  static Map<String, Long> runSeed(long seed) {
    return runSeed(seed, false);
  }

  static Map<String, Long> runSeed(long seed, boolean cancelsNotes) {
    return runConfigured(seed, run -> run.cancelsNotes = cancelsNotes);
  }

  static Map<String, Long> runSeedWithDisputes(long seed) {
    return runConfigured(
        seed,
        run -> {
          run.disputes = new DisputeWorkload(run, seed);
          run.network.addObserver(run.disputes);
        });
  }

  /** Every other seed has a retention period. */
  static Map<String, Long> runSeedWithCorrections(long seed) {
    return runConfigured(
        seed,
        run -> {
          run.cancelsNotes = true;
          run.corrections = new CorrectionWorkload(run.world, seed, true);
          run.hasRetention = seed % 2 == 0;
          if (run.hasRetention) {
            run.authority.setSettings(new ProgramSettings(RETENTION_SECONDS));
            run.faults
                .getAuthority()
                .pushRoster(run.network.getDevices().toArray(TestDevice[]::new));
          }
        });
  }

  private static Map<String, Long> runConfigured(long seed, Consumer<FacilityRun> configurer) {
    try {
      FacilityRun run = new FacilityRun(seed);
      configurer.accept(run);
      run.runActions();
      run.verifyProgress();
      run.verifyGracePeriodEnds();
      return run.world.eventCounts;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("rerun with -Dburn.facility_seeds=" + seed + ": " + e, e);
    }
  }

  private void runActions() {
    cutter.setEnabled(true);
    boolean hadSingleMember = false;
    for (int index = 0; index < ACTION_COUNT; index++) {
      switch (world.random.nextInt(20)) {
        case 0, 1, 2, 3, 4 -> sendRandomNote();
        case 5, 6, 7, 8, 9, 10, 11, 12 -> startContact(world.pickDevice());
        case 13 -> editEntry();
        case 14 -> changeMembers();
        default -> faults.injectFault();
      }
      manual.runRandomCall();
      if (disputes != null) {
        disputes.runRandomCall(notes, (double) index / ACTION_COUNT);
      }
      if (corrections != null) {
        corrections.overtakeRandomNote(
            listMembers(), sender -> sendNote(sender, NoteWorkload.MAX_TTL_MICROS));
      }
      if (index % SENT_DELETION_INTERVAL == 0 && !notes.isEmpty()) {
        deleteSentNote(notes.get(index / 2 % notes.size()));
      }
      if (!hadSingleMember && listMembers().size() < 2) {
        hadSingleMember = true;
        if (world.eventCounts.containsKey("replication " + Replication.SINGLE_MEMBER)) {
          world.countEvent("sole receipt in the step of a removal");
        }
      }

      network.runFor(
          world.random.nextInt(3) == 0
              ? world.pickLogUniform(Micros.SECOND, Micros.DAY)
              : world.random.nextLong(1, 150 * Micros.MILLISECOND));
      faults.bootStoppedDevices(0.4);
    }
    cutter.setEnabled(false);
    faults.stopFaults();
  }

  private void sendRandomNote() {
    TestDevice sender =
        notes.isEmpty() || world.random.nextInt(4) == 0
            ? world.pickDevice()
            : world.pickFrom(notes).sender;
    sendNote(
        sender,
        world.random.nextBoolean()
            ? NoteWorkload.MAX_TTL_MICROS
            : world.pickLogUniform(Micros.SECOND, NoteWorkload.MAX_TTL_MICROS));
    if (cancelsNotes && world.random.nextBoolean()) {
      Cancellation.scheduleCall(world, sender, notes.get(notes.size() - 1).messageId);
      if (world.random.nextBoolean()) {
        sendNote(sender, NoteWorkload.MAX_TTL_MICROS);
      }
    }
    // Half of the carriers are delayed, so that later notes overtake this one.
    TestDevice carrier = world.pickPeer(sender);
    TestDevice next = world.pickOtherDevice(carrier);
    network.getRadio().scheduleCut(world.random.nextInt(30));
    network.getRadio().openLink(sender, carrier);
    if (world.random.nextBoolean()) {
      network
          .getQueue()
          .scheduleAfter(Micros.SECOND / 4, () -> network.getRadio().openLink(carrier, next));
    }
  }

  FacilityNote sendNote(TestDevice sender, long ttlMicros) {
    byte[] body = new byte[(int) world.pickLogUniform(Long.BYTES, MAX_BODY_BYTES)];
    world.random.nextBytes(body);
    NoteRequest request =
        new NoteRequest(
                FACILITY, body, world.pickFrom(List.of(Priority.values())), ttlMicros, "", null)
            .withAttachments(AttachmentChecker.createAttachments(notes.size()));
    return sendRequest(sender, world.requestEditor.apply(sender, request));
  }

  /** A retraction is a note like any other to every checker but {@link DisputeWorkload}. */
  FacilityNote sendRetraction(FacilityNote retracted) {
    byte[] reason = ("reason " + notes.size()).getBytes(StandardCharsets.UTF_8);
    NoteRequest request =
        new NoteRequest(
            FACILITY, reason, retracted.request.priority(), NoteWorkload.MAX_TTL_MICROS, "", null);
    return sendRequest(retracted.sender, request.toRetraction(retracted.messageId));
  }

  private FacilityNote sendRequest(TestDevice sender, NoteRequest request) {
    FacilityNote note = new FacilityNote(notes.size(), sender, request, network.getNowMicros());
    notes.add(note);
    world.tryCall(
        sender,
        services -> {
          note.rosterVersion = services.membership().getVersion();
          note.parent =
              services.messages().listOutbox(0, Integer.MAX_VALUE).stream()
                  .filter(
                      entry ->
                          Member.getGenerationOf(entry.incarnation())
                              == services.membership().getSelf().generation())
                  .reduce((first, second) -> second)
                  .map(entry -> checker.getNote(entry.messageId()))
                  .orElse(null);
          return services.messages().send(request);
        });
    return note;
  }

  private void startContact(TestDevice first) {
    TestDevice second = world.pickPeer(first);
    network.getRadio().openLink(first, second);
    network.getRadio().startContact(first, second);
    network
        .getQueue()
        .scheduleAfter(
            world.pickLogUniform(50 * Micros.MILLISECOND, Micros.MINUTE),
            () -> network.getRadio().endContact(first, second));
  }

  private void editEntry() {
    boolean deletes = world.random.nextBoolean();
    double position = world.random.nextDouble();
    List<TestDevice> members = listMembers();
    world.tryCall(
        members.isEmpty() ? world.pickDevice() : world.pickFrom(members),
        services -> {
          long index = 1 + (long) (position * services.messages().getStatistics().inboxCount());
          if (deletes) {
            recordDeletion(services, services.messages().getInbox().deleteEntry(index));
          } else {
            Long messageId = services.messages().getInbox().getEntry(index).messageId();
            if (messageId != null) {
              checker.getNote(messageId).readByMember = true;
            }
            services
                .messages()
                .getInbox()
                .markEntry(index, new InboxMarks.Update(true, null, null, null));
          }
          return index;
        });
  }

  private void recordDeletion(Services services, InboxEntry entry) {
    if (entry.messageId() == null) {
      return;
    }
    FacilityNote note = checker.getNote(entry.messageId());
    int deviceIndex = services.membership().getSelf().index();
    if (services.membership().isRecipient(deviceIndex, facilityIndex)) {
      note.deletedByMember = true;
    } else {
      note.localDeleters.add(network.getDevice(deviceIndex));
    }
  }

  private void deleteSentNote(FacilityNote note) {
    world.tryCall(
        note.sender,
        services -> {
          services.messages().deleteSentNote(note.messageId);
          world.countEvent("sent note deleted");
          return note;
        });
  }

  /** A removal rotates the key. One device hears of the change. */
  private void changeMembers() {
    TestDevice device = world.pickFrom(world.listEnrolled());
    if (!listMembers().contains(device)) {
      addMember(device);
    }
    if (listMembers().size() > world.random.nextInt(1, 5)) {
      TestDevice removed = world.pickFrom(listMembers());
      authority.removeFacilityMembers(FACILITY, List.of(removed.getDeviceId()));
      checker.warnings.recordRemoval(removed);
      world.countEvent("key rotated");
    }
    Roster roster = authority.getRoster();
    world.tryCall(world.pickDevice(), services -> TestAuthority.importRoster(services, roster));
  }

  private void addMember(TestDevice device) {
    authority.addFacilityMembers(FACILITY, List.of(device.getDeviceId()));
    pastMembers.add(device);
  }

  List<TestDevice> listMembers() {
    Member facility = Objects.requireNonNull(authority.getRoster().findFacility(facilityIndex));
    return Objects.requireNonNull(facility.facility()).memberIndexes().stream()
        .map(network::getDevice)
        .toList();
  }

  void verifyProgress() {
    for (TestDevice device : world.listEnrolled()) {
      if (listMembers().size() < 2 && !listMembers().contains(device)) {
        addMember(device);
      }
    }
    faults.getAuthority().pushRoster(network.getDevices().toArray(TestDevice[]::new));
    if (corrections != null) {
      corrections.stopEditing();
      meetMembers(listMembers());
      corrections.verifyNoticesAgree(listMembers());
    }
    List<FacilityNote> live = notes.stream().filter(this::isLiveAtSender).toList();
    List<FacilityNote> deliverable = notes.stream().filter(this::isDeliverable).toList();
    meetMembers();
    live.forEach(this::verifyConfirmed);

    long idleMicros = NoteWorkload.MAX_TTL_MICROS + Micros.DAY;
    network.runFor(idleMicros);
    verifyNoCopies((device, copy) -> checker.isInGracePeriod(device, copy, idleMicros));
    List<FacilityNote> probes =
        world.listEnrolled().stream().map(sender -> sendNote(sender, Micros.DAY)).toList();
    meetMembers();
    probes.forEach(this::verifyConfirmed);
    deliverable.forEach(this::verifyShown);
    Map<TestDevice, Map<Long, String>> inboxes = new LinkedHashMap<>();
    listMembers().forEach(member -> inboxes.put(member, NoteStates.readStates(member)));
    for (FacilityNote note : notes) {
      Map<TestDevice, String> sharedStates = new LinkedHashMap<>();
      inboxes.forEach(
          (member, inbox) ->
              sharedStates.put(member, inbox.getOrDefault(note.messageId, "absent")));
      note.localDeleters.forEach(member -> sharedStates.remove(member, "deleted"));
      // Retention spares unread notes, and each member applies it by herself.
      if (hasRetention && note.readByMember && sharedStates.values().removeIf("deleted"::equals)) {
        world.countEvent(note.deletedByMember ? "note deleted" : "note erased by retention");
      }
      Collection<String> states = sharedStates.values();
      world.assertTrue(
          note.deletedByMember || !states.contains("deleted"),
          "a note that no member deleted is erased",
          note);
      world.assertTrue(
          new HashSet<>(states).size() <= 1,
          "the members' inboxes differ",
          note,
          listMembers(),
          states);
      if (states.contains("absent") && !world.revoked.contains(note.sender)) {
        checker.warnings.verifyLostNote(note, notes, states.size() < inboxes.size());
      }
      if (!states.contains("absent")) {
        // A sender has its own attachments, whether or not they reached the facility.
        attachments.verifyConvergence(
            note,
            sharedStates.keySet().stream().filter(member -> !member.equals(note.sender)).toList());
      }
    }
  }

  /**
   * Returns whether a member holds {@code note} back, or its sender has a live copy of any kind.
   */
  private boolean isDeliverable(FacilityNote note) {
    return hasLiveCopy(note)
        || listMembers().stream()
            .anyMatch(member -> Inbox.readHeldBackIds(member.getStore()).contains(note.messageId));
  }

  private boolean hasLiveCopy(FacilityNote note) {
    return !world.revoked.contains(note.sender)
        && note.cancellation == null
        && note.expiryMicros > network.getNowMicros() + Micros.HOUR
        && TestApp.getTokenCount(note.sender, note.messageId) > 0;
  }

  /** Only time ends the copies of a delivered note whose second receipt a device never gets. */
  private void verifyGracePeriodEnds() {
    network.runFor(3 * Micros.DAY);
    verifyNoCopies((device, copy) -> false);
    checker.warnings.verifyLocallyDeletedNotes(notes);
  }

  private void verifyNoCopies(BiPredicate<TestDevice, StoredCopy> hasGracePeriod) {
    for (TestDevice device : network.getDevices()) {
      List<StoredCopy> copies = MessageInspector.listCopies(device.getStore());
      world.assertTrue(
          copies.stream().allMatch(copy -> hasGracePeriod.test(device, copy)),
          "copies outlived every expiry",
          device,
          copies);
      copies.forEach(copy -> world.countEvent("copy in its grace period"));
    }
  }

  private boolean isLiveAtSender(FacilityNote note) {
    return hasLiveCopy(note)
        // A restored member can hold back a note that it wrote on the lost disk, which is no own
        // copy.
        && !Inbox.readHeldBackIds(note.sender.getStore()).contains(note.messageId)
        && !TestApp.getOutboxEntry(note.sender, note.messageId).deleted();
  }

  private void verifyConfirmed(FacilityNote note) {
    OutboxEntry entry = TestApp.getOutboxEntry(note.sender, note.messageId);
    if (listMembers().stream().filter(member -> !NoteStates.hasDeletedLocally(member, note)).count()
            < 2
        && !hasReplication(note.sender, entry, Replication.CONFIRMED)) {
      // Her tombstone refuses the note and is no copy, so the sender must be told of one holder.
      world.assertTrue(
          hasReplication(note.sender, entry, Replication.PENDING),
          "a note with one holder is not pending",
          note,
          entry);
      world.countEvent("note deleted by a readmitted member");
    } else if (!hasReplication(note.sender, entry, Replication.CONFIRMED)) {
      world.assertTrue(
          hasReplication(note.sender, entry, Replication.PENDING)
              && checker.awaitsDeletedAttachment(note, listMembers()),
          "a live note got no second receipt",
          note,
          entry);
      world.countEvent("note awaits a deleted attachment");
    }
    verifyShown(note);
  }

  private static boolean hasReplication(
      TestDevice sender, OutboxEntry entry, Replication expected) {
    return sender.read(services -> services.messages().findReplication(entry) == expected);
  }

  /** A second receipt from before the faults ended may stand for two disks that were then lost. */
  private void verifyShown(FacilityNote note) {
    boolean everyHolderLost =
        note.holders.stream()
            .allMatch(
                holder ->
                    !checker.hasAppendCommit(holder, note)
                        || !listMembers().contains(holder)
                        || note.localDeleters.contains(holder));
    world.assertTrue(
        listMembers().stream()
                .allMatch(member -> NoteStates.readStates(member).containsKey(note.messageId))
            || (everyHolderLost && note.replicated),
        "a member lacks a confirmed or deliverable note",
        note);
  }

  /** Every device meets every member three times, as the first session may end in a fence. */
  private void meetMembers() {
    meetMembers(world.listEnrolled());
  }

  private void meetMembers(List<TestDevice> visitors) {
    for (int round = 0; round < 3; round++) {
      for (TestDevice member : listMembers()) {
        visitors.stream()
            .filter(device -> !device.equals(member))
            .forEach(device -> network.runSessions(device, member));
      }
    }
  }
}
