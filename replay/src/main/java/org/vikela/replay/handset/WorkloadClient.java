package org.vikela.replay.handset;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.vikela.core.Services;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Roster;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.ReceivedNotes;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.platform.StoreFullException;
import org.vikela.history.HistoryRecord;
import org.vikela.scenario.FileRequest;
import org.vikela.scenario.Note;
import org.vikela.scenario.PlannedTrip;
import org.vikela.scenario.Publication;

/** Acts as a device's app: submits the scenario's traffic, and records what the app was told. */
final class WorkloadClient {
  private static final String ACCEPTED = "";
  private static final InboxFilter UNREAD =
      new InboxFilter(true, null, null, null, null, null, null);

  private static final InboxFilter URGENT =
      new InboxFilter(null, Priority.URGENT, null, null, null, null, null);

  /** The statuses that a user sets on an urgent note, in turn. */
  private static final List<StatusRequest> STATUSES =
      List.of(
          new StatusRequest(ReferralState.SEEN),
          new StatusRequest(ReferralState.ARRIVED),
          new StatusRequest(ReferralState.COMPLETED, "i".repeat(120), null, List.of(), null));

  /** A user looks for unfinished notes until she has passed this many finished ones. */
  private static final int MAX_FINISHED_COUNT = 16;

  private final Handset handset;
  private final RecordingStore store;
  private final WorkloadContent content;

  WorkloadClient(Handset handset, RecordingStore store, WorkloadContent content) {
    this.handset = handset;
    this.store = store;
    this.content = content;
  }

  void sendNote(int sequence, Note note) {
    NoteRequest request = content.createNoteRequest(note);
    int bodyDigest = (int) NoteEvent.computeBodyDigest(request.body());
    try {
      commitWithOutcome(
          sequence,
          services -> {
            OutboxEntry entry = services.messages().send(request);
            return describeNote(note, bodyDigest, entry.messageId(), ACCEPTED);
          });
    } catch (RequestRejectedException | StoreFullException e) {
      store.stageCompletion(sequence, describeNote(note, bodyDigest, 0, describeRefusal(e)));
    }
  }

  void requestFile(int sequence, FileRequest row) {
    FileId id = content.computeHash(row.fileId());
    Function<String, HistoryRecord> describe =
        refusal ->
            new HistoryRecord.RequestSubmitted(
                row.device(),
                row.timeMicros(),
                row.rowIndex(),
                id.word0(),
                row.ttlMicros(),
                refusal);
    try {
      commitWithOutcome(
          sequence,
          services -> {
            services.files().requestFile(id, row.ttlMicros());
            return describe.apply(ACCEPTED);
          });
    } catch (RequestRejectedException | StoreFullException e) {
      store.stageCompletion(sequence, describe.apply(describeRefusal(e)));
    }
  }

  void declareTrip(PlannedTrip trip, long timeMicros) {
    try {
      runTransaction(
          services ->
              services.trips().declareTrip(trip.village(), trip.departureMicros() - timeMicros));
    } catch (RequestRejectedException | StoreFullException e) {
      // The user travels without declaring it, as when the device was off until after the
      // departure.
    }
  }

  void readInbox() {
    try {
      long nextIndex = Long.MAX_VALUE;
      while (nextIndex > 0) {
        long beforeIndex = nextIndex;
        nextIndex =
            handset.callDevice(
                services -> readEntries(services.messages().getInbox(), beforeIndex));
      }
    } catch (StoreFullException e) {
      // The remaining entries stay unread until the next interval.
    }
  }

  /** Sets the next of the first {@code statusCount} {@link #STATUSES} on each urgent note. */
  void advanceStatuses(int statusCount) {
    if (statusCount > 0) {
      try {
        runTransaction(
            services ->
                advanceStatuses(services.messages().getInbox(), STATUSES.subList(0, statusCount)));
      } catch (StoreFullException e) {
        // The notes keep their statuses until the next interval.
      }
    }
  }

  private static void advanceStatuses(ReceivedNotes inbox, List<StatusRequest> statuses) {
    int finishedCount = 0;
    for (long beforeIndex = Long.MAX_VALUE;
        beforeIndex > 0 && finishedCount < MAX_FINISHED_COUNT; ) {
      InboxFilter.Batch batch = inbox.searchEntries(URGENT, beforeIndex, MAX_FINISHED_COUNT);
      for (InboxEntry entry : batch.entries()) {
        Optional<StatusRequest> next =
            statuses.stream()
                .filter(status -> !entry.status().hasReached(status.state()))
                .findFirst();
        if (next.isEmpty()) {
          finishedCount++;
        } else if (entry.kind() == InboxEntry.Kind.MESSAGE) {
          inbox.setStatus(entry.index(), next.get(), null);
        }
      }
      beforeIndex = batch.nextBeforeIndex();
    }
  }

  void importRoster(Roster roster) {
    try {
      runTransaction(services -> services.membership().importRoster(roster.getLog()));
    } catch (StoreFullException e) {
      // The next import, or a handset with a later roster, supplies the entries.
    }
  }

  void publishFile(int sequence, Publication row, int device, long timeMicros) {
    long title = content.computeHash(row.fileId()).word0();
    BiFunction<Long, String, HistoryRecord> describe =
        (key, refusal) ->
            new HistoryRecord.FileSubmitted(
                device, timeMicros, row.rowIndex(), row.fileId(), key, refusal);
    try {
      if (row.alert()) {
        commitWithOutcome(sequence, services -> describe.apply(sendAlert(services, row), ACCEPTED));
      } else {
        uploadFile(sequence, row, describe.apply(title, ACCEPTED));
      }
    } catch (RequestRejectedException | StoreFullException e) {
      store.stageCompletion(sequence, describe.apply(title, describeRefusal(e)));
    }
  }

  /** Reads one batch, and returns the next {@code beforeIndex}, or 0 if no entry is unread. */
  private static long readEntries(ReceivedNotes inbox, long beforeIndex) {
    InboxFilter.Batch batch = inbox.searchEntries(UNREAD, beforeIndex, Integer.MAX_VALUE);
    for (InboxEntry entry : batch.entries()) {
      if (entry.kind() == InboxEntry.Kind.QUARANTINED) {
        inbox.acceptEntry(entry.index());
      }
      inbox.markEntry(entry.index(), new InboxMarks.Update(true, null, null, null));
    }
    return batch.nextBeforeIndex();
  }

  private static long sendAlert(Services services, Publication row) {
    String text = "a".repeat((int) row.sizeBytes());
    long ttlMicros = row.ttlMicros().orElse(Alert.DEFAULT_TTL_MICROS);
    return services.files().getAlerts().sendAlert(text, toAudience(row), ttlMicros).id();
  }

  private static Audience toAudience(Publication row) {
    return row.isAssignedToEveryone()
        ? Audience.EVERYONE
        : Audience.ofVillages(row.assignedVillages());
  }

  private void uploadFile(int sequence, Publication row, HistoryRecord accepted) {
    PublishOptions options =
        new PublishOptions(
            row.fileId(),
            row.ttlMicros().orElse(PublishOptions.NO_EXPIRY),
            content.getNominalBytes(row.fileId()),
            null,
            false,
            List.of(),
            null,
            null,
            row.assignedVillages().isEmpty() ? null : toAudience(row));
    long uploadId = handset.callDevice(services -> services.files().beginPublish(options));
    try {
      content.forEachBlock(
          row.fileId(),
          block -> runTransaction(services -> services.files().appendPublish(uploadId, block)));
      commitWithOutcome(
          sequence,
          services -> {
            services.files().finishPublish(uploadId);
            return accepted;
          });
    } catch (RequestRejectedException e) {
      runTransaction(services -> services.files().abortPublish(uploadId));
      throw e;
    }
  }

  /** Makes {@code call} and the record of its outcome durable in one commit. */
  private void commitWithOutcome(int sequence, Function<Services, HistoryRecord> call) {
    runTransaction(services -> store.stageCompletion(sequence, call.apply(services)));
  }

  private void runTransaction(Consumer<Services> action) {
    handset.callDevice(
        services -> {
          action.accept(services);
          return services;
        });
  }

  private static HistoryRecord describeNote(
      Note note, int bodyDigest, long messageId, String refusal) {
    return new HistoryRecord.NoteSubmitted(
        note.sender(),
        note.timeMicros(),
        note.rowIndex(),
        note.destination(),
        note.urgent(),
        note.ttlMicros(),
        bodyDigest,
        messageId,
        refusal);
  }

  private static String describeRefusal(RuntimeException refusal) {
    return Objects.requireNonNullElse(refusal.getMessage(), refusal.toString());
  }
}
