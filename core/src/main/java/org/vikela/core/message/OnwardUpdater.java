package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;

/**
 * Sends the destination of an onward note what has since happened to its referral: attachments, a
 * retraction or a correction. Each pass compares the referral with the facts of what was sent, so a
 * repeat sends nothing, and any member acts for a colleague who is away. Only its sender can
 * retract an onward note or add to it, so the others send replies to it.
 */
public final class OnwardUpdater {
  /** The id of each referral whose pass is due or was rejected, or whose warning has no receipt. */
  public static final Table TABLE = new Table(1013, "onward_update");

  private static final long RETRY_MICROS = 10 * Micros.MINUTE;

  /** A colleague's warning with no receipt is then repeated, as it may be lost with her phone. */
  private static final long TAKEOVER_MICROS = Micros.DAY;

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
    if (referralId != null && !facts.listNotes(referralId).isEmpty()) {
      schedulePass(referralId);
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
      boolean finished = true;
      for (OnwardFacts.OnwardNote note : facts.listNotes(referralId)) {
        try {
          finished &= updateNote(referralId, note);
        } catch (RequestRejectedException e) {
          // The outbox is full or busy, or the roster lacks the destination. Each ends by itself.
          finished = false;
        }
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
  private boolean updateNote(long referralId, OnwardFacts.OnwardNote note) {
    InboxEntry referral = Objects.requireNonNull(inbox.findEntryOrTombstone(referralId));
    OutboxEntry own = outbox.findEntry(note.messageId());
    Member destination = Correspondents.describeMember(membership, note.destination());
    if (note.recalled()
        || destination.revoked()
        || membership.isWithdrawn()
        || destination.index() == membership.getSelf().index()
        || (own == null
            && !membership.isRecipient(
                membership.getSelf().index(), referral.destination().index()))) {
      return true;
    }
    Onward.Kind warning = facts.findWarning(referralId);
    if (own != null && own.isRecalled() && warning != Onward.Kind.RETRACTED) {
      facts.recordRecall(referralId, note);
      return true;
    }
    boolean warned = warning == null || warnDestination(warning, referral, note, own);
    if (warning == Onward.Kind.CORRECTED) {
      sendCorrection(referralId, note, own);
    } else if (warning != Onward.Kind.RETRACTED) {
      sendAttachments(referral, note, own);
    }
    return warned;
  }

  /** Returns whether {@code warning} is delivered, or this device has given up. */
  private boolean warnDestination(
      Onward.Kind warning,
      InboxEntry referral,
      OnwardFacts.OnwardNote note,
      @Nullable OutboxEntry own) {
    long referralId = Objects.requireNonNull(referral.messageId());
    // A colleague's warning only marks the note. Its sender's retraction also stops a forwarder.
    OutboxState state =
        warning == Onward.Kind.RETRACTED && own != null ? retractOwnNote(referralId, own) : null;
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
        sent = messages.sendOnwardUpdate(createUpdate(warning, referral, note, key), referralId);
      }
      state = Objects.requireNonNull(outbox.findEntry(sent.messageId())).state();
    }
    facts.recordWarning(referralId, note.messageId(), warning, state == OutboxState.DELIVERED);
    return state == OutboxState.DELIVERED;
  }

  /** Returns the state of its retraction, or null if this device's index has changed since. */
  private @Nullable OutboxState retractOwnNote(long referralId, OutboxEntry own) {
    if (own.state() == OutboxState.CANCELLED) {
      return OutboxState.CANCELLED;
    }
    OutboxEntry retracted = own;
    if (!own.isRecalled() && outbox.hasPresentSenderIndex(own.messageId())) {
      InboxEntry retraction = findRetraction(referralId);
      retracted =
          messages
              .getRecalls()
              .retractNote(
                  own.messageId(),
                  readReason(retraction),
                  retraction == null
                      ? ""
                      : OnwardReferrals.describeWriter(
                          retraction, Objects.requireNonNull(retraction.message()).content()));
    }
    return messages.getRecalls().findRetractionState(retracted);
  }

  private void sendCorrection(
      long referralId, OnwardFacts.OnwardNote note, @Nullable OutboxEntry own) {
    Long correctionId = facts.findCorrectionId(referralId);
    InboxEntry correction = correctionId == null ? null : inbox.findEntryById(correctionId);
    if (correctionId == null
        || correction == null
        || correction.kind() != InboxEntry.Kind.MESSAGE
        || facts.findWarning(correctionId) != null
        || facts.listNotes(correctionId).stream()
            .anyMatch(sent -> sent.destination() == note.destination())) {
      return;
    }
    boolean urgent =
        Objects.requireNonNull(correction.message()).priority() == Priority.URGENT
            || own == null
            || own.priority() == Priority.URGENT;
    NoteRequest request =
        messages
            .getOnward()
            .createCopy(
                correction,
                NoteRequest.of(
                    getDestinationId(note),
                    new byte[0],
                    urgent ? Priority.URGENT : Priority.ROUTINE));
    messages.send(
        own != null && outbox.hasPresentSenderIndex(own.messageId())
            ? request.withCorrectedIds(List.of(own.messageId()))
            : request);
  }

  /**
   * An attachment expires with its note, so one that is added needs half of that note's lifetime.
   */
  private void sendAttachments(
      InboxEntry referral, OnwardFacts.OnwardNote note, @Nullable OutboxEntry own) {
    long referralId = Objects.requireNonNull(referral.messageId());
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
                : facts.isAttachmentSent(referralId, note.messageId(), item.id().position()));
    List<Attachment> files = messages.getOnward().readAttachments(items);
    if (files.isEmpty()) {
      return;
    } else if (addable) {
      messages.getAttachments().addAttachments(note.messageId(), files);
    } else {
      messages.sendOnwardUpdate(
          createUpdate(Onward.Kind.ATTACHMENTS, referral, note, null).withAttachments(files),
          referralId);
    }
    items.stream()
        .filter(
            item -> OnwardReferrals.hasName(files.stream().map(Attachment::getDescriptor), item))
        .forEach(
            item -> facts.recordAttachment(referralId, note.messageId(), item.id().position()));
  }

  /** A warning is urgent, and outlives an onward note with a default time to live. */
  private NoteRequest createUpdate(
      Onward.Kind kind,
      InboxEntry referral,
      OnwardFacts.OnwardNote note,
      @Nullable String idempotencyKey) {
    long referralId = Objects.requireNonNull(referral.messageId());
    String reason = kind == Onward.Kind.RETRACTED ? readReason(findRetraction(referralId)) : "";
    return new NoteRequest(
            getDestinationId(note),
            (BODIES.get(kind) + (reason.isEmpty() ? "" : "\n\n" + reason)).getBytes(UTF_8),
            kind.isWarning() ? Priority.URGENT : Priority.ROUTINE,
            Priority.ROUTINE.getDefaultTtlMicros(),
            OnwardReferrals.TEXT_TYPE,
            idempotencyKey)
        .withReferences(note.messageId(), null)
        .withOnward(new Onward(kind, referralId, referral.destination().index(), new byte[0]));
  }

  private @Nullable InboxEntry findRetraction(long referralId) {
    Long retractionId = facts.findRetractionId(referralId);
    InboxEntry retraction = retractionId == null ? null : inbox.findEntryById(retractionId);
    return retraction == null || retraction.message() == null ? null : retraction;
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
    return Correspondents.describeMember(membership, note.destination()).enrolment().deviceId();
  }
}
