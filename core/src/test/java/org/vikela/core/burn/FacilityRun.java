package org.vikela.core.burn;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.Services;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.identity.Roster;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;
import org.vikela.core.session.LaterRelease;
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
  @Nullable GatewayWorkload gateways;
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
  private @Nullable HubWorkload hubs;
  private @Nullable StatusWorkload statuses;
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

  /** Has cancellations, and in every other seed corrections and a retention period. */
  static Map<String, Long> runSeedWithHubs(long seed) {
    return runConfigured(
        seed,
        run -> {
          run.cancelsNotes = true;
          if (seed % 2 == 0) {
            run.corrections = new CorrectionWorkload(run.world, seed, true);
            run.hasRetention = true;
            run.authority.setSettings(new ProgramSettings(RETENTION_SECONDS));
          }
          run.hubs = new HubWorkload(run.world, run.faults.getAuthority(), seed);
        });
  }

  /** The seeds have disputed retractions, corrections with retention, and hubs in turn. */
  static Map<String, Long> runSeedWithStatuses(long seed) {
    return runConfigured(
        seed,
        run -> {
          if (seed % 3 == 0) {
            run.disputes = new DisputeWorkload(run, seed);
            run.network.addObserver(run.disputes);
          } else if (seed % 3 == 1) {
            run.corrections = new CorrectionWorkload(run.world, seed, true);
            run.hasRetention = true;
            run.authority.setSettings(new ProgramSettings(RETENTION_SECONDS));
            run.faults
                .getAuthority()
                .pushRoster(run.network.getDevices().toArray(TestDevice[]::new));
          } else {
            run.hubs = new HubWorkload(run.world, run.faults.getAuthority(), seed);
          }
          run.statuses = new StatusWorkload(run, seed);
          run.network.addObserver(run.statuses);
        });
  }

  /** Has cancellations, and in every other seed corrections. */
  static Map<String, Long> runSeedWithGateways(long seed) {
    return runConfigured(
        seed,
        run -> {
          run.cancelsNotes = true;
          run.corrections = seed % 2 == 0 ? new CorrectionWorkload(run.world, seed, true) : null;
          run.gateways = new GatewayWorkload(run.world, seed);
        });
  }

  /** Starts with one roster import that makes the sender of a waiting note the only member. */
  static Map<String, Long> runSeedWithSoleReceipt(long seed) {
    return runConfigured(seed, FacilityRun::replaceMembersByASender);
  }

  private void replaceMembersByASender() {
    TestDevice sender = faults.getAuthority().enrollDevice(world.settings);
    List<TestDevice> formerMembers = listMembers();
    sendNote(sender, NoteWorkload.MAX_TTL_MICROS);
    addMember(sender);
    String soleReceipt = "replication " + Replication.SINGLE_MEMBER;
    boolean hadSoleReceipt = world.eventCounts.containsKey(soleReceipt);
    for (TestDevice colleague : formerMembers) {
      authority.removeFacilityMembers(FACILITY, List.of(colleague.getDeviceId()));
      checker.warnings.recordRemoval(colleague);
    }
    faults.getAuthority().pushRoster(sender);
    if (!hadSoleReceipt && world.eventCounts.containsKey(soleReceipt)) {
      world.countEvent("sole receipt in the step of a removal");
    }
  }

  private static Map<String, Long> runConfigured(long seed, Consumer<FacilityRun> configurer) {
    try {
      FacilityRun run = new FacilityRun(seed);
      configurer.accept(run);
      run.runActions();
      run.verifyProgress();
      run.createProgressCheck().verifyGracePeriodEnds();
      if (run.statuses != null) {
        run.statuses.verifyProgress();
      }
      return run.world.eventCounts;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("rerun with -Dburn.facility_seeds=" + seed + ": " + e, e);
    }
  }

  private void runActions() {
    cutter.setEnabled(true);
    for (int index = 0; index < ACTION_COUNT; index++) {
      switch (world.random.nextInt(20)) {
        case 0, 1, 2, 3, 4 -> sendRandomNote();
        case 5, 6, 7, 8, 9, 10, 11, 12 -> startContact(world.pickDevice());
        case 13 -> editEntry();
        case 14 -> changeMembers();
        default -> faults.injectFault();
      }
      manual.runRandomCall();
      if (hubs != null) {
        hubs.runRandomAction();
      }
      if (statuses != null) {
        statuses.runRandomCall();
      }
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
      network.runFor(
          world.random.nextInt(3) == 0
              ? world.pickLogUniform(Micros.SECOND, Micros.DAY)
              : world.random.nextLong(1, 150 * Micros.MILLISECOND));
      faults.bootStoppedDevices(0.4);
    }
    cutter.setEnabled(false);
    if (hubs != null) {
      hubs.stopFaults();
    }
    if (gateways != null) {
      gateways.stopFaults();
    }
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

  void addMember(TestDevice device) {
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
    createProgressCheck().verifyProgress();
  }

  private FacilityProgressCheck createProgressCheck() {
    return new FacilityProgressCheck(
        this, world, notes, checker, attachments, corrections, hubs, hasRetention);
  }
}
