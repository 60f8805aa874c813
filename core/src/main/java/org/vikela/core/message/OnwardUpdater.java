package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Timers;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.inbox.OnwardFacts;
import org.vikela.core.message.inbox.OnwardVersions;
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;

/**
 * Sends the destination of an onward note what has since happened to its referral: attachments, a
 * retraction or a correction. Each pass compares the referral's versions with the facts of what was
 * sent, so a repeat sends nothing, and any member acts for a colleague who is away. Only its sender
 * can retract an onward note or add to it, so the others send replies to it.
 */
public final class OnwardUpdater {
  /** The id of each referral whose pass is due or was rejected, or whose warning has no receipt. */
  public static final Table TABLE = new Table(1013, "onward_update");

  private static final long RETRY_MICROS = 10 * Micros.MINUTE;

  /** A colleague's warning with no receipt is then repeated, as it may be lost with her phone. */
  private static final long TAKEOVER_MICROS = Micros.DAY;

  /** Long enough for the sender of a disputed copy to report its repeat in the same session. */
  private static final long REPEAT_DELAY_MICROS = Micros.MINUTE;

  /**
   * The warnings of one kind that one member sends about one note, each after the last has failed.
   */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** Release 0.5.0 and records systems show only a note's body. A reason follows an empty line. */
  private static final Map<Onward.Kind, String> BODIES =
      Map.of(
          Onward.Kind.ATTACHMENTS,
              "Photos for this referral.\nPhotos pour cette référence.\nPicha za rufaa hii.",
          Onward.Kind.DISPUTED,
              """
              CHECK this referral with the clinic: it may be retracted or corrected.
              VÉRIFIEZ cette référence avec la clinique : elle est peut-être retirée ou corrigée.
              HAKIKISHA rufaa hii na kliniki: huenda imebatilishwa au imesahihishwa.""",
          Onward.Kind.CORRECTED,
              """
              This referral was CORRECTED. Use the new version.
              Cette référence a été CORRIGÉE. Utilisez la nouvelle version.
              Rufaa hii IMESAHIHISHWA. Tumia toleo jipya.""",
          Onward.Kind.RETRACTED,
              """
              This referral was RETRACTED. Do not act on it.
              Cette référence a été RETIRÉE. N’y donnez pas suite.
              Rufaa hii IMEBATILISHWA. Usiifanyie kazi.""");

  private final Transaction transaction;
  private final Membership membership;
  private final InboxLog inbox;
  private final OutboxLog outbox;
  private final OnwardFacts facts;
  private final Messages messages;
  private final Timers.Timer timer;
  private final Set<Long> dueIds = new TreeSet<>();

  OnwardUpdater(Kernel kernel, Membership membership, Relay relay, Messages messages) {
    transaction = kernel.getTransaction();
    this.membership = membership;
    inbox = relay.inbox().getLog();
    outbox = relay.outbox().getLog();
    facts = inbox.getOnward();
    this.messages = messages;
    timer = kernel.getTimers().createTimer(this::runPasses);
    transaction
        .getCommitted()
        .scan(TABLE, (key, row) -> dueIds.add(new ByteReader(key).readLong()));
    if (!dueIds.isEmpty()) {
      timer.scheduleAfter(0);
    }
    facts.setChangeListener(this::schedulePass);
    outbox.addStateListener(
        (messageId, state) -> {
          if (!dueIds.isEmpty()) {
            timer.scheduleAfter(0);
          }
        });
  }

  /** Call this after the sent note with {@code messageId} was cancelled or retracted. */
  void onNoteRecalled(long messageId) {
    Long referralId = outbox.findInReplyTo(messageId);
    if (referralId == null || facts.listNotes(referralId).isEmpty()) {
      return;
    }
    OutboxEntry comment = messages.getOnward().findComment(messageId);
    if (comment != null && messages.getRecalls().isCancellable(comment)) {
      messages.getRecalls().cancelNote(comment.messageId());
    }
    // A resend may precede the pass, and its round depends on this recall.
    recordRecalls(facts.listNotes(referralId));
    schedulePass(referralId);
  }

  /** A pass records its warning before it retracts a note, so any other recall is a person's. */
  private void recordRecalls(List<OnwardFacts.OnwardNote> notes) {
    for (OnwardFacts.OnwardNote note : notes) {
      OutboxEntry own = outbox.findEntry(note.messageId());
      if (own != null
          && own.isRecalled()
          && !note.recalled()
          && note.warningCode() != Onward.Kind.RETRACTED.getCode()) {
        facts.recordRecall(note);
      }
    }
  }

  private void schedulePass(long referralId) {
    if (dueIds.add(referralId)) {
      transaction.writeDeferred(TABLE, MessageTables.encodeKey(referralId), new byte[0]);
    }
    timer.scheduleAfter(0);
  }

  private void runPasses() {
    for (long referralId : new ArrayList<>(dueIds)) {
      recordRecalls(facts.listNotes(referralId));
      OnwardVersions versions = facts.readVersions(referralId);
      boolean finished = true;
      for (int destination : versions.listDestinations()) {
        finished &= updateDestination(versions, destination);
      }
      if (finished) {
        dueIds.remove(referralId);
        transaction.writeDeferred(TABLE, MessageTables.encodeKey(referralId), null);
      }
    }
    if (!dueIds.isEmpty() && !timer.isScheduled()) {
      timer.scheduleAfter(RETRY_MICROS);
    }
  }

  /** Returns false if a later pass may have more to do, although the referral does not change. */
  private boolean updateDestination(OnwardVersions versions, int destinationIndex) {
    Member destination = Correspondents.describeMember(membership, destinationIndex);
    OnwardVersions.Series series = versions.selectSeries(destinationIndex);
    List<OnwardFacts.OnwardNote> notes = new ArrayList<>(series.listNotes());
    notes.removeIf(note -> !mayUpdate(note));
    if (notes.isEmpty() || membership.isWithdrawn()) {
      return true;
    }
    boolean reachable = !destination.revoked() && destinationIndex != membership.getSelf().index();
    boolean finished = true;
    for (OnwardFacts.OnwardNote note : notes) {
      updateStatement(series, note);
      finished &= !reachable || runStep(() -> updateNote(versions.getLatestId(), series, note));
    }
    if (reachable && series.needsCopy()) {
      finished &=
          !deferToColleague(series) && runStep(() -> !sendCopy(versions.getLatestId(), series));
    }
    return finished;
  }

  /**
   * A session can end a dispute for both members at once, and only one is to send the version
   * again. Returns whether this device waits for the sender of the disputed copy.
   */
  private boolean deferToColleague(OnwardVersions.Series series) {
    OnwardFacts.OnwardNote copy = series.findDisputedCopy();
    boolean waiting =
        copy != null
            && outbox.findEntry(copy.messageId()) == null
            && facts.getUnchangedMicros(copy.referralId()) < REPEAT_DELAY_MICROS;
    if (waiting && !timer.isScheduled()) {
      timer.scheduleAfter(REPEAT_DELAY_MICROS);
    }
    return waiting;
  }

  private static boolean runStep(BooleanSupplier step) {
    try {
      return step.getAsBoolean();
    } catch (RequestRejectedException e) {
      // The outbox is full or busy, or the roster lacks the destination. Each ends by itself.
      return false;
    }
  }

  private boolean mayUpdate(OnwardFacts.OnwardNote note) {
    return outbox.findEntry(note.messageId()) != null
        || membership.isRecipient(
            membership.getSelf().index(), getReferral(note).destination().index());
  }

  /** A referral is not shown as sent onward by a note that its destination no longer acts on. */
  private void updateStatement(OnwardVersions.Series series, OnwardFacts.OnwardNote note) {
    facts.stateAutomaticNote(note, membership.getSelf().index());
    if (note.recalled()
        || series.isRecalled()
        || (note.warningCode() >= Onward.Kind.CORRECTED.getCode()
            && facts.findWarning(note.referralId()) == null)) {
      facts.undoStatement(note);
    }
  }

  private boolean updateNote(
      long latestId, OnwardVersions.Series series, OnwardFacts.OnwardNote note) {
    if (note.recalled()) {
      OutboxEntry comment = messages.getOnward().findComment(note.messageId());
      if (comment != null && !comment.isRecalled()) {
        messages.getRecalls().retractNote(comment.messageId(), "", "");
      }
      return true;
    }
    Onward.Kind warning = series.findWarning(note);
    boolean warned =
        warning == null || warnDestination(warning, note, findRetraction(series, note, latestId));
    if ((warning == null || warning == Onward.Kind.DISPUTED)
        && note.warningCode() < Onward.Kind.CORRECTED.getCode()
        && !series.isReplaced(note)) {
      sendAttachments(series, note);
    }
    return warned;
  }

  /** Returns whether {@code warning} is delivered, or this device has given up. */
  private boolean warnDestination(
      Onward.Kind warning, OnwardFacts.OnwardNote note, @Nullable InboxEntry retraction) {
    long referralId = note.referralId();
    OutboxEntry own = outbox.findEntry(note.messageId());
    // A colleague's warning only marks the note. Its sender's retraction also stops a forwarder.
    OutboxState state =
        warning == Onward.Kind.RETRACTED && own != null
            ? retractOwnNote(note, own, retraction)
            : null;
    if (note.warningCode() > warning.getCode()
        || (note.warningCode() == warning.getCode() && note.warningDelivered())) {
      return true;
    }
    for (int attempt = 0; state != OutboxState.SAVED && state != OutboxState.DELIVERED; attempt++) {
      String key =
          "onward-warning:"
              + MessageIds.format(note.messageId())
              + ":"
              + warning.getCode()
              + ":"
              + attempt;
      OutboxEntry sent = outbox.findFirstAnswer(key);
      if (attempt == MAX_ATTEMPT_COUNT || state == OutboxState.CANCELLED) {
        return true;
      } else if (sent == null
          && state == null
          && note.warningCode() == warning.getCode()
          && facts.getUnchangedMicros(referralId) < TAKEOVER_MICROS) {
        return false;
      } else if (sent == null) {
        String reason = warning == Onward.Kind.RETRACTED ? readReason(retraction) : "";
        sent = messages.sendOnwardUpdate(createUpdate(warning, note, reason, key), referralId);
      }
      state = Objects.requireNonNull(outbox.findEntry(sent.messageId())).state();
    }
    facts.recordWarning(referralId, note.messageId(), warning, state == OutboxState.DELIVERED);
    return state == OutboxState.DELIVERED;
  }

  /** Returns the state of its retraction, or null if this device's index has changed since. */
  private @Nullable OutboxState retractOwnNote(
      OnwardFacts.OnwardNote note, OutboxEntry own, @Nullable InboxEntry retraction) {
    if (own.state() == OutboxState.CANCELLED) {
      return OutboxState.CANCELLED;
    }
    OutboxEntry retracted = own;
    if (!own.isRecalled() && outbox.hasPresentSenderIndex(own.messageId())) {
      facts.recordWarning(note.referralId(), note.messageId(), Onward.Kind.RETRACTED, false);
      retracted =
          messages
              .getRecalls()
              .retractVersion(
                  own.messageId(),
                  readReason(retraction),
                  retraction == null
                      ? ""
                      : OnwardReferrals.describeWriter(
                          retraction, Objects.requireNonNull(retraction.message()).content()));
    }
    return messages.getRecalls().findRetractionState(retracted);
  }

  /** Returns whether the version with {@code referralId} was readable, and so is sent. */
  private boolean sendCopy(long referralId, OnwardVersions.Series series) {
    InboxEntry referral = inbox.findEntryById(referralId);
    InboxEntry.Message message = referral == null ? null : referral.message();
    if (referral == null || message == null || referral.kind() != InboxEntry.Kind.MESSAGE) {
      return false;
    }
    OutboxEntry own =
        series.listNotes().stream()
            .map(note -> outbox.findEntry(note.messageId()))
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(OutboxEntry::index))
            .orElse(null);
    boolean urgent =
        message.priority() == Priority.URGENT || own == null || own.priority() == Priority.URGENT;
    NoteRequest request =
        messages
            .getOnward()
            .createCopy(
                referral,
                NoteRequest.of(
                    getDestinationId(series.listNotes().get(0)),
                    new byte[0],
                    urgent ? Priority.URGENT : Priority.ROUTINE),
                true);
    // The destination needs no correctedIds. They mark the earlier note in this device's outbox.
    boolean correctsOwn =
        own != null
            && series.needsCopy()
            && !own.isRecalled()
            && own.state() != OutboxState.UNDELIVERABLE
            && !own.destination().revoked()
            && outbox.hasPresentSenderIndex(own.messageId());
    messages.send(
        own != null && correctsOwn ? request.withCorrectedIds(List.of(own.messageId())) : request);
    return true;
  }

  /**
   * An attachment expires with its note, so one that is added needs half of that note's lifetime.
   * Otherwise it travels in a reply, or in a repeat of its form, without which an OpenRosa server
   * takes no file.
   */
  private void sendAttachments(OnwardVersions.Series series, OnwardFacts.OnwardNote note) {
    long referralId = note.referralId();
    InboxEntry referral = getReferral(note);
    InboxEntry.Message message = referral.message();
    boolean isForm =
        message != null && NoteContent.isSubmissionType(message.content().contentType());
    OutboxEntry own = outbox.findEntry(note.messageId());
    NoteContent content = own == null ? null : outbox.findContent(own.messageId());
    boolean addable =
        own != null
            && content != null
            && (own.state() == OutboxState.SAVED || own.state() == OutboxState.DELIVERED)
            && 2 * own.age().estimateMicros() < own.ttlMicros();
    List<AttachmentList.Item> sent =
        content == null
            ? List.of()
            : messages.getAttachments().listSent(note.messageId(), content).items();
    List<AttachmentList.Item> items = new ArrayList<>(messages.getOnward().listArrived(referral));
    items.removeIf(
        item ->
            addable
                ? OnwardReferrals.hasName(sent.stream().map(AttachmentList.Item::descriptor), item)
                : facts.listNotes(referralId).stream()
                    .filter(
                        other ->
                            isForm
                                ? isEquivalent(note, other)
                                : other.messageId() == note.messageId())
                    .anyMatch(
                        other ->
                            facts.isAttachmentSent(
                                referralId, other.messageId(), item.id().position())));
    List<Attachment> files = messages.getOnward().readAttachments(items);
    if (files.isEmpty()) {
      return;
    } else if (addable) {
      messages.getAttachments().addAttachments(note.messageId(), files);
    } else if (isForm) {
      // A copy that the series needs anyway has these files too.
      if (series.needsCopy() || !sendCopy(referralId, series)) {
        return;
      }
    } else {
      messages.sendOnwardUpdate(
          createUpdate(Onward.Kind.ATTACHMENTS, note, "", null).withAttachments(files), referralId);
    }
    items.stream()
        .filter(
            item -> OnwardReferrals.hasName(files.stream().map(Attachment::getDescriptor), item))
        .forEach(
            item -> facts.recordAttachment(referralId, note.messageId(), item.id().position()));
  }

  private static boolean isEquivalent(OnwardFacts.OnwardNote note, OnwardFacts.OnwardNote other) {
    return !other.recalled()
        && other.destination() == note.destination()
        && other.round().number() >= note.round().number();
  }

  /** A warning is urgent, and outlives an onward note with a default time to live. */
  private NoteRequest createUpdate(
      Onward.Kind kind,
      OnwardFacts.OnwardNote note,
      String reason,
      @Nullable String idempotencyKey) {
    return new NoteRequest(
            getDestinationId(note),
            (BODIES.get(kind) + (reason.isEmpty() ? "" : "\n\n" + reason)).getBytes(UTF_8),
            kind.isWarning() ? Priority.URGENT : Priority.ROUTINE,
            Priority.ROUTINE.getDefaultTtlMicros(),
            OnwardReferrals.TEXT_TYPE,
            idempotencyKey)
        .withReferences(note.messageId(), null)
        .withOnward(
            new Onward(
                kind, note.referralId(), getReferral(note).destination().index(), new byte[0]));
  }

  private InboxEntry getReferral(OnwardFacts.OnwardNote note) {
    return Objects.requireNonNull(inbox.findEntryOrTombstone(note.referralId()));
  }

  /** A destination whose notes a nurse has recalled does not get the worker's reason. */
  private @Nullable InboxEntry findRetraction(
      OnwardVersions.Series series, OnwardFacts.OnwardNote note, long latestId) {
    return Stream.of(note.referralId(), latestId)
        .filter(id -> !series.isRecalled())
        .map(facts::findRetractionId)
        .filter(Objects::nonNull)
        .map(inbox::findEntryById)
        .filter(retraction -> retraction != null && retraction.message() != null)
        .findFirst()
        .orElse(null);
  }

  /** Bounds the result, so that it fits a note after any other text. */
  private static String readReason(@Nullable InboxEntry retraction) {
    byte[] body =
        retraction == null
            ? new byte[0]
            : Objects.requireNonNull(retraction.message()).content().body();
    return new String(body, 0, Math.min(body.length, NoteRequest.MAX_BODY_BYTES / 4), UTF_8);
  }

  private String getDestinationId(OnwardFacts.OnwardNote note) {
    Member destination = Correspondents.describeMember(membership, note.destination());
    membership.getIdClaims().requireSameOwner(destination);
    return destination.enrolment().deviceId();
  }
}
