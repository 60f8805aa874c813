package org.vikela.core.burn;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.vikela.core.Services;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteOrigin;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/**
 * One seed's run in which workers refer to a clinic, which sends referrals on to a hospital,
 * through the faults of a {@link BurnRun}, retractions, corrections and deletions. After every
 * commit, no origin, warning or relayed statement is shown that nobody made. Once the faults end,
 * the hospital has the warnings and photos that the clinic has, and its outcomes reach the workers.
 */
final class OnwardRun implements NetworkObserver {
  private static final String CLINIC = "clinic";
  private static final String HOSPITAL = "hospital";
  private static final int MIN_DEVICE_COUNT = 6;
  private static final int ACTION_COUNT = 160;
  private static final long TTL_MICROS = 300 * Micros.DAY;

  /**
   * A note of {@code worker}, and the calls that were made about it. Any call may have been saved.
   */
  private static final class Referral {
    final TestDevice worker;
    final Set<String> instructions = new HashSet<>(List.of(""));
    boolean retracted;
    boolean corrected;

    /** A correction replaces every earlier version, whichever it names. */
    final List<Referral> versions;

    Referral(TestDevice worker, List<Referral> versions) {
      this.worker = worker;
      this.versions = versions;
      versions.forEach(earlier -> earlier.corrected = true);
      versions.add(this);
    }
  }

  private final World world;
  private final TestNetwork network;
  private final FaultInjector faults;
  private final List<TestDevice> nurses;
  private final List<TestDevice> doctors;
  private final List<TestDevice> workers;
  private final Member hospital;
  private final Map<String, Referral> referralsByText = new HashMap<>();
  private final Set<TestDevice> changed = new HashSet<>();

  /** A note's content never changes, so its signature is verified once. */
  private final Set<Long> verifiedIds = new HashSet<>();

  private OnwardRun(long seed) {
    world = new World(seed);
    network = world.network;
    faults = new FaultInjector(world);
    while (network.getDevices().size() < MIN_DEVICE_COUNT) {
      faults.getAuthority().enrollDevice(world.settings);
    }
    List<TestDevice> devices = List.copyOf(network.getDevices());
    doctors = devices.subList(0, 2);
    nurses = devices.subList(2, 4);
    workers = devices.subList(4, MIN_DEVICE_COUNT);
    hospital = faults.getAuthority().createFacility(HOSPITAL, doctors.toArray(TestDevice[]::new));
    faults.getAuthority().createFacility(CLINIC, nurses.toArray(TestDevice[]::new));
    network.addObserver(this);
  }

  static Map<String, Long> runSeed(long seed) {
    try {
      OnwardRun run = new OnwardRun(seed);
      run.runActions();
      new OnwardProgressCheck(run, run.world, run.faults, run.nurses, run.doctors, run.hospital)
          .verifyProgress();
      return run.world.eventCounts;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("rerun with -Dburn.onward_seeds=" + seed + ": " + e, e);
    }
  }

  @Override
  public void onCommit(TestDevice device, WriteBatch batch) {
    changed.add(device);
  }

  @Override
  public void onStepCompleted(TestDevice device) {
    if (!world.disks.canLoad(device) || !changed.remove(device)) {
      return;
    }
    device.read(
        services -> {
          if (doctors.contains(device)) {
            listOnwardNotes(services).forEach(entry -> checkOnwardNote(services.messages(), entry));
          } else if (workers.contains(device)) {
            services
                .messages()
                .listOutbox(0, Integer.MAX_VALUE)
                .forEach(entry -> checkStatus(services.messages(), entry));
          }
          return services;
        });
  }

  private void runActions() {
    for (int index = 0; index < ACTION_COUNT; index++) {
      switch (world.random.nextInt(20)) {
        case 0, 1 -> sendReferral(world.pickFrom(workers), List.of(), new ArrayList<>());
        case 2, 3 -> changeReferral(world.pickFrom(workers));
        case 4, 5, 6 -> sendOnward(world.pickFrom(nurses));
        case 7 ->
            callOnRecentNote(
                world.pickFrom(nurses),
                (services, entry) -> services.messages().getInbox().deleteEntry(entry.index()));
        case 8 ->
            callOnRecentNote(
                world.pickFrom(doctors), (services, entry) -> completeNote(services, entry));
        case 9, 10, 11 -> faults.injectFault();
        case 12, 13, 14 -> openLink(world.pickFrom(workers), world.pickFrom(nurses));
        default -> {
          TestDevice device = world.pickDevice();
          openLink(device, world.pickPeer(device));
        }
      }
      network.runFor(
          world.random.nextInt(3) == 0
              ? world.pickLogUniform(Micros.SECOND, Micros.DAY)
              : world.random.nextLong(1, 150 * Micros.MILLISECOND));
      faults.bootStoppedDevices(0.4);
    }
    faults.stopFaults();
  }

  private void openLink(TestDevice first, TestDevice second) {
    if (world.random.nextInt(3) == 0) {
      network.getRadio().scheduleCut(world.random.nextInt(30));
    }
    network.getRadio().openLink(first, second);
  }

  private void sendReferral(TestDevice worker, List<Long> correctedIds, List<Referral> versions) {
    String text = "referral " + referralsByText.size();
    referralsByText.put(text, new Referral(worker, versions));
    NoteRequest request =
        new NoteRequest(
                CLINIC,
                text.getBytes(UTF_8),
                world.pickFrom(List.of(Priority.values())),
                TTL_MICROS,
                "",
                null)
            .withCorrectedIds(correctedIds)
            .withAttachments(world.random.nextBoolean() ? List.of(createPhoto()) : List.of());
    world.tryCall(worker, services -> services.messages().send(request));
  }

  private Attachment createPhoto() {
    return TestAttachments.createPhoto(
        world.random.nextLong() + ".jpg", world.random.nextInt(1, 20_000));
  }

  /** Retracts or corrects a recent referral, or adds a photo to it. */
  private void changeReferral(TestDevice worker) {
    Map<Long, Referral> referrals =
        world
            .tryCall(
                worker,
                services -> {
                  Map<Long, Referral> found = new LinkedHashMap<>();
                  for (OutboxEntry entry : services.messages().listOutbox(0, Integer.MAX_VALUE)) {
                    Optional.ofNullable(
                            findReferral(services.messages().findOutboxContent(entry.messageId())))
                        .ifPresent(referral -> found.put(entry.messageId(), referral));
                  }
                  return found;
                })
            .orElse(Map.of());
    if (referrals.isEmpty()) {
      return;
    }
    long messageId = pickRecent(List.copyOf(referrals.keySet()));
    switch (world.random.nextInt(4)) {
      case 0 -> {
        referrals.get(messageId).retracted = true;
        world.tryCall(
            worker,
            services -> services.messages().getRecalls().retractNote(messageId, "reason", ""));
      }
      case 1 -> sendReferral(worker, List.of(messageId), referrals.get(messageId).versions);
      default ->
          world.tryCall(
              worker,
              services -> {
                services
                    .messages()
                    .getAttachments()
                    .addAttachments(messageId, List.of(createPhoto()));
                return messageId;
              });
    }
  }

  private void sendOnward(TestDevice nurse) {
    NoteRequest request =
        new NoteRequest(HOSPITAL, new byte[0], Priority.URGENT, TTL_MICROS, "", null);
    callOnRecentNote(
        nurse,
        (services, entry) ->
            services.messages().getInbox().sendOnward(entry.index(), request, 0, null));
  }

  private void callOnRecentNote(TestDevice member, BiFunction<Services, InboxEntry, Object> call) {
    world.tryCall(
        member,
        services -> {
          List<InboxEntry> notes = listReferrals(services);
          return notes.isEmpty() ? notes : call.apply(services, pickRecent(notes));
        });
  }

  private <T> T pickRecent(List<T> items) {
    return world.pickFrom(items.subList(Math.max(0, items.size() - 3), items.size()));
  }

  String completeNote(Services services, InboxEntry entry) {
    Referral referral = findReferral(entry.message().content());
    String instructions = "instructions " + world.random.nextLong();
    referral.instructions.add(instructions);
    List<Long> replacedIds =
        entry.status().listValid().stream()
            .filter(statement -> statement.state().isOutcome())
            .map(NoteStatus.Statement::id)
            .toList();
    services
        .messages()
        .getInbox()
        .setStatus(
            entry.index(),
            new StatusRequest(ReferralState.COMPLETED, instructions, null, replacedIds, null),
            null);
    return instructions;
  }

  private void checkOnwardNote(Messages messages, InboxEntry entry) {
    InboxEntry.Message message = entry.message();
    Referral referral = findReferral(message.content());
    if (!verifiedIds.contains(message.messageId())) {
      NoteOrigin origin = messages.findOrigin(message.content());
      world.assertTrue(
          origin != null
              && origin.sender().index() == referral.worker.getIndex()
              && (origin.verified() || origin.senderStatus() == Standing.UNVERIFIED),
          "an onward note lacks its true origin",
          entry,
          origin);
      if (origin.verified()) {
        verifiedIds.add(message.messageId());
        world.countEvent("origin verified");
      }
    }
    Onward.Kind warning = messages.findOriginWarning(message.messageId());
    // The retraction of a later version also ends one whose correction was never sent onward.
    boolean retracted =
        referral.versions.stream()
            .skip(referral.versions.indexOf(referral))
            .anyMatch(version -> version.retracted);
    // A revocation disputes a correction that has followed unread.
    boolean disputable =
        referral.versions.indexOf(referral) > 0 && world.isWithdrawn(referral.worker, 0);
    world.assertTrue(
        retracted || (warning != Onward.Kind.RETRACTED && message.retractionId() == null),
        "nobody retracted the referral",
        entry);
    world.assertTrue(
        referral.corrected || (warning != Onward.Kind.CORRECTED && message.correctionId() == null),
        "nobody corrected the referral",
        entry);
    world.assertTrue(
        referral.retracted
            || referral.corrected
            || warning == null
            || (disputable && warning == Onward.Kind.DISPUTED),
        "nobody changed the referral",
        entry);
  }

  private void checkStatus(Messages messages, OutboxEntry entry) {
    Referral referral = findReferral(messages.findOutboxContent(entry.messageId()));
    for (NoteStatus.Statement statement : messages.getStatuses().getStatus(entry).statements()) {
      boolean byDoctor =
          doctors.stream().anyMatch(doctor -> doctor.getIndex() == statement.authorIndex());
      world.assertTrue(
          Objects.equals(statement.statedAtIndex(), byDoctor ? hospital.index() : null),
          "a statement names the wrong address",
          entry,
          statement);
      world.assertTrue(
          referral == null
              || statement.state() != ReferralState.COMPLETED
              || (byDoctor
                  && referral.instructions.size() > 1
                  && referral.instructions.contains(statement.instructions())),
          "an outcome is shown that nobody set",
          entry,
          statement);
    }
  }

  List<InboxEntry> listOnwardNotes(Services services) {
    return listReferrals(services).stream()
        .filter(entry -> entry.destination().index() == hospital.index())
        .toList();
  }

  private List<InboxEntry> listReferrals(Services services) {
    return services.messages().readInbox(0, Integer.MAX_VALUE).stream()
        .filter(
            entry ->
                entry.message() != null
                    && entry.successorIndex() == 0
                    && findReferral(entry.message().content()) != null)
        .toList();
  }

  private @Nullable Referral findReferral(@Nullable NoteContent content) {
    return content == null ? null : referralsByText.get(new String(content.body(), UTF_8));
  }
}
