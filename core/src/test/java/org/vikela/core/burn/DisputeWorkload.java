package org.vikela.core.burn;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.vikela.core.Services;
import org.vikela.core.identity.Standing;
import org.vikela.core.message.ReceivedNotes;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

/**
 * Adds retractions, a revocation and people's decisions to a {@link FacilityRun}, and checks after
 * every commit that no retraction is dropped, and that no revoked handset is trusted unasked.
 */
final class DisputeWorkload implements NetworkObserver {
  private final FacilityRun run;
  private final World world;
  private final SplittableRandom random;
  private final Map<FacilityNote, FacilityNote> retractions = new HashMap<>();
  private final Set<TestDevice> changed = new HashSet<>();

  /** The ids of the notes and retractions for which a call may have committed a rejection. */
  private final Set<Long> rejectedIds = new HashSet<>();

  DisputeWorkload(FacilityRun run, long seed) {
    this.run = run;
    world = run.world;
    random = new SplittableRandom(~seed);
  }

  /** {@code progress} is the fraction of the run's actions that has passed. */
  void runRandomCall(List<FacilityNote> notes, double progress) {
    if (notes.isEmpty()) {
      return;
    }
    FacilityNote note = notes.get(notes.size() - 1 - random.nextInt(Math.min(8, notes.size())));
    int choice = random.nextInt(10);
    if (choice == 0 && note.messageId != 0 && !retractions.containsValue(note)) {
      retractions.computeIfAbsent(note, run::sendRetraction);
    } else if (choice == 1 && progress > 0.4 && retractions.containsKey(note)) {
      run.faults.revokeDevice(note.sender);
    } else if (choice > 5 && !run.listMembers().isEmpty()) {
      List<TestDevice> members = run.listMembers();
      TestDevice member = members.get(random.nextInt(members.size()));
      world.tryCall(member, services -> decideRandomEntry(member, services));
    }
  }

  @Override
  public void onCommit(TestDevice device, WriteBatch batch) {
    changed.add(device);
  }

  @Override
  public void onStepCompleted(TestDevice device) {
    if (world.disks.canLoad(device) && changed.remove(device)) {
      Map<Long, InboxEntry> latestEntries = new HashMap<>();
      TestApp.readInbox(device).forEach(entry -> latestEntries.put(entry.messageId(), entry));
      latestEntries.values().forEach(entry -> checkEntry(device, entry, latestEntries.keySet()));
    }
  }

  private boolean decideRandomEntry(TestDevice member, Services services) {
    ReceivedNotes inbox = services.messages().getInbox();
    InboxFilter filter = new InboxFilter(null, null, null, null, null, null, null, true);
    List<InboxEntry> undecided = inbox.searchEntries(filter, Long.MAX_VALUE, 64).entries();
    if (undecided.isEmpty()) {
      return false;
    }
    InboxEntry entry = undecided.get(random.nextInt(undecided.size()));
    InboxEntry.Message message = Objects.requireNonNull(entry.message());
    boolean accepted = random.nextBoolean();
    Long disputedId = message.disputedRetractionId();
    long decidedId = disputedId == null ? message.messageId() : disputedId;
    if (accepted) {
      run.checker.getNote(decidedId).acceptedByMember = true;
    } else {
      rejectedIds.add(decidedId);
    }
    if (random.nextBoolean()) {
      run.checker.restoredNotes.recordWithheldListing(member, entry);
      inbox.recordWithheldListing(entry.index());
    }
    if (disputedId != null) {
      inbox.decideDispute(entry.index(), accepted);
    } else if (accepted) {
      inbox.acceptEntry(entry.index());
    } else {
      inbox.rejectEntry(entry.index());
    }
    return true;
  }

  private void checkEntry(TestDevice device, InboxEntry entry, Set<Long> presentIds) {
    InboxEntry.Message message = entry.message();
    if (message == null) {
      return;
    }
    FacilityNote note = run.checker.getNote(message.messageId());
    boolean revoked = entry.senderStatus() == Standing.REVOKED;
    if (revoked && entry.kind() == InboxEntry.Kind.MESSAGE) {
      world.assertTrue(
          note.acceptedByMember || (note.readByMember && !message.content().retraction()),
          "a revoked handset's note is shown, although nobody read or accepted it",
          device,
          note);
      world.countEvent("revoked note trusted");
    }
    FacilityNote retraction = retractions.get(note);
    long expectedId = retraction == null ? 0 : retraction.messageId;
    boolean applied = Objects.equals(message.retractionId(), expectedId);
    boolean disputed = Objects.equals(message.disputedRetractionId(), expectedId);
    boolean rejected = Objects.equals(message.rejectedRetractionId(), expectedId);
    world.assertTrue(
        applied || disputed || rejected || !presentIds.contains(expectedId),
        "a retraction is dropped",
        device,
        note);
    world.assertTrue(
        !(applied && revoked) || (retraction != null && retraction.acceptedByMember),
        "a revoked handset's retraction applies, although nobody accepted it",
        device,
        note);
    world.assertTrue(
        (!rejected || rejectedIds.contains(expectedId))
            && (!disputed || world.mayBeSuspect(device, note.sender, note.incarnation)),
        "a retraction is rejected or disputed without cause",
        device,
        note);
    if (applied || disputed || rejected) {
      world.countEvent(
          "retraction "
              + (disputed ? "disputed" : rejected ? "rejected" : revoked ? "accepted" : "applied"));
    }
  }
}
