package org.vikela.core.message;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteOrigin;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.inbox.OnwardFacts;
import org.vikela.core.message.inbox.OriginProof;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.message.status.OnwardGrant;

/**
 * Sends a received referral onward. The onward note is an ordinary reply to a third party, with the
 * referral's content and its {@link OriginProof}. {@link OnwardUpdater} sends what happens to the
 * referral later (journal/onward-referrals.md).
 */
final class OnwardReferrals {
  static final String TEXT_TYPE = "text/plain; charset=utf-8";

  private final Membership membership;
  private final InboxLog inbox;
  private final OutboxLog outbox;
  private final OnwardFacts facts;
  private final NoteAttachments attachments;
  private final Messages messages;

  OnwardReferrals(Membership membership, Relay relay, Messages messages) {
    this.membership = membership;
    inbox = relay.inbox().getLog();
    outbox = relay.outbox().getLog();
    facts = inbox.getOnward();
    attachments = new NoteAttachments(relay.attachments(), relay.outbox());
    this.messages = messages;
  }

  /**
   * Sends {@code referral} onward with the attachments that have arrived, and states {@code
   * SENT_ONWARD}. {@code request} gives the destination, priority, time to live and idempotency
   * key. Its body, unless empty, follows as a reply by its {@code author}.
   *
   * @throws RequestRejectedException unless the referral is readable and valid
   */
  OutboxEntry sendOnward(InboxEntry referral, NoteRequest request, long extensionMicros) {
    String key = request.idempotencyKey();
    OutboxEntry entry = key == null ? null : outbox.findFirstAnswer(key);
    if (entry == null) {
      entry = messages.send(createCopy(referral, request, false), extensionMicros);
      inbox.getEditor().markEntry(referral.index(), new InboxMarks.Update(true, null, null, null));
    } else {
      requireSameRequest(referral, request, entry);
    }
    if (request.body().length > 0) {
      sendComment(entry, request, extensionMicros);
    }
    return entry;
  }

  /** Returns the comment that was sent with the note {@code onwardId}. */
  @Nullable OutboxEntry findComment(long onwardId) {
    OutboxEntry first = outbox.findFirstAnswer(createCommentKey(onwardId));
    return first == null ? null : outbox.findEntry(first.messageId());
  }

  /** Repeats the comment of a resent onward note, unless its new destination has or will get it. */
  void resendComment(NoteRequest request, OutboxEntry resend, long extensionMicros) {
    OutboxEntry comment =
        request.resendOf() == null || request.onward() == null
            ? null
            : findComment(request.resendOf());
    NoteContent content = comment == null ? null : outbox.findContent(comment.messageId());
    if (comment == null || content == null || findComment(resend.messageId()) != null) {
      return;
    }
    OutboxEntry original = outbox.findEntry(Objects.requireNonNull(request.resendOf()));
    boolean needed =
        comment.isRecalled()
            ? original != null && original.isRecalled()
            : comment.destination().index() != resend.destination().index()
                || (comment.state() != OutboxState.SAVED
                    && comment.state() != OutboxState.DELIVERED);
    if (needed) {
      NoteRequest repeated =
          new NoteRequest(
              request.destination(),
              content.body(),
              request.priority(),
              request.ttlMicros(),
              "",
              null);
      sendComment(resend, repeated.withAuthor(content.author()), extensionMicros);
    }
  }

  private void sendComment(OutboxEntry onwardNote, NoteRequest comment, long extensionMicros) {
    messages.send(
        new NoteRequest(
                comment.destination(),
                comment.body(),
                comment.priority(),
                comment.ttlMicros(),
                TEXT_TYPE,
                createCommentKey(onwardNote.messageId()))
            .withReferences(onwardNote.messageId(), null)
            .withAuthor(comment.author()),
        extensionMicros);
  }

  private static String createCommentKey(long onwardId) {
    return "onward-comment:" + MessageIds.format(onwardId);
  }

  /** Returns the onward note for {@code referral}, with the addressing of {@code request}. */
  NoteRequest createCopy(InboxEntry referral, NoteRequest request, boolean automatic) {
    NoteContent content = requireValidReferral(referral, request.destination());
    long referralId = Objects.requireNonNull(referral.messageId());
    NoteOrigin earlier = OriginProof.findOrigin(membership, content);
    byte[] origin =
        earlier == null
            ? facts.encodeOrigin(referralId)
            : Objects.requireNonNull(content.onward()).origin();
    List<AttachmentList.Item> items = listArrived(referral);
    List<Attachment> files = readAttachments(items);
    List<Long> positions =
        items.stream()
            .filter(item -> hasName(files.stream().map(Attachment::getDescriptor), item))
            .map(item -> (long) item.id().position())
            .collect(Collectors.toList());
    Onward onward =
        new Onward(Onward.Kind.REFERRAL, referralId, referral.destination().index(), origin);
    return new NoteRequest(
            request.destination(),
            content.body(),
            request.priority(),
            request.ttlMicros(),
            content.contentType(),
            request.idempotencyKey())
        .withReferences(referralId, request.resendOf())
        .withAttachments(files)
        .withAuthor(earlier == null ? describeWriter(referral, content) : content.author())
        .withOnward(addressCopy(onward, request.destination(), positions, automatic));
  }

  /** Returns {@code onward} with the version and the grant for {@code destinationId}. */
  private Onward addressCopy(
      Onward onward, String destinationId, List<Long> positions, boolean automatic) {
    Member destination = membership.findDestination(destinationId);
    if (destination == null) {
      return onward;
    }
    Onward.Version version =
        facts
            .readVersions(onward.referralId())
            .selectSeries(destination.index())
            .createVersion(automatic);
    return new Onward(
        onward.kind(),
        onward.referralId(),
        onward.referralDestination(),
        onward.origin(),
        membership.findFacility(onward.referralDestination()) == null
            ? new byte[0]
            : OnwardGrant.signGrant(
                membership, onward.referralId(), destination.index(), version.round(), positions),
        version);
  }

  /** Gives a resend that has the body of an onward note, or of its update, that note's field. */
  NoteRequest completeResend(NoteRequest request) {
    NoteContent content =
        request.resendOf() == null ? null : outbox.findContent(request.resendOf());
    Onward onward = content == null ? null : content.onward();
    if (content == null
        || onward == null
        || request.inReplyTo() != null
        || !Arrays.equals(content.body(), request.body())) {
      return request;
    }
    InboxEntry referral = inbox.findEntryOrTombstone(onward.referralId());
    if (onward.kind() != Onward.Kind.REFERRAL || referral == null) {
      return request.withOnward(onward);
    }
    String key = request.idempotencyKey();
    OutboxEntry first = key == null ? null : outbox.findFirstAnswer(key);
    NoteContent saved = first == null ? null : outbox.findContent(first.messageId());
    if (first == null) {
      requireUnchanged(onward.referralId());
    }
    OnwardGrant grant = OnwardGrant.decode(onward.grant());
    // The first request has changed the series, so a repeat would compute another round.
    Onward addressed =
        saved != null && saved.onward() != null
            ? saved.onward()
            : addressCopy(
                onward,
                request.destination(),
                grant == null ? List.of() : grant.positions(),
                false);
    return request.withOnward(addressed).withReferences(onward.referralId(), request.resendOf());
  }

  /** Call this after the note {@code entry} was saved with {@code content}. */
  void recordNote(OutboxEntry entry, NoteContent content) {
    Onward onward = content.onward();
    InboxEntry referral =
        onward == null || onward.kind() != Onward.Kind.REFERRAL
            ? null
            : inbox.findEntryOrTombstone(onward.referralId());
    if (onward != null && referral != null) {
      facts.recordNote(
          onward.referralId(),
          entry.messageId(),
          entry.destination().index(),
          onward.version().round(),
          membership.getSelf().index());
      for (AttachmentList.Item item : listArrived(referral)) {
        if (hasName(content.attachments().stream(), item)) {
          facts.recordAttachment(onward.referralId(), entry.messageId(), item.id().position());
        }
      }
    }
  }

  /** Rejects the deletion of a referral whose attachments have yet to follow its onward note. */
  void requireDeletable(InboxEntry referral) {
    Long referralId = referral.messageId();
    if (referralId != null
        && facts.listNotes(referralId).stream()
            .anyMatch(
                note -> !note.recalled() && note.warningCode() < Onward.Kind.CORRECTED.getCode())
        && attachments.listReceived(referral).pending()) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "onward_incomplete",
          "inbox entry "
              + referral.index()
              + " was sent onward, and an attachment has yet to arrive and follow it; it can be deleted after that, or once the attachment has expired");
    }
  }

  /** Returns the attachments that are whole, or that only their descriptors stand for. */
  List<AttachmentList.Item> listArrived(InboxEntry referral) {
    return attachments.listReceived(referral).items().stream()
        .filter(item -> item.readable() || item.state() == AttachmentState.TOO_LARGE)
        .collect(Collectors.toList());
  }

  /** Leaves out an attachment that no longer has its hash. */
  List<Attachment> readAttachments(List<AttachmentList.Item> items) {
    return items.stream()
        .map(
            item ->
                item.readable()
                    ? attachments.readAttachment(item.id())
                    : Attachment.ofOmitted(
                        item.descriptor().name(),
                        item.descriptor().contentType(),
                        item.descriptor().sizeBytes()))
        .filter(Objects::nonNull)
        .collect(Collectors.toList());
  }

  static boolean hasName(Stream<AttachmentDescriptor> descriptors, AttachmentList.Item item) {
    return descriptors.anyMatch(descriptor -> descriptor.name().equals(item.descriptor().name()));
  }

  /** Returns a value for {@code author}, which is all that release 0.5.0 shows of the origin. */
  static String describeWriter(InboxEntry note, NoteContent content) {
    Enrolment sender = note.sender().enrolment();
    String text =
        (content.author().isEmpty() ? "" : content.author() + " / ")
            + sender.name()
            + ", "
            + sender.village();
    StringBuilder author = new StringBuilder();
    for (int codePoint :
        text.codePoints().filter(value -> !Character.isISOControl(value)).toArray()) {
      if (author.length() + Character.charCount(codePoint) > NoteContent.MAX_AUTHOR_LENGTH) {
        break;
      }
      author.appendCodePoint(codePoint);
    }
    return author.toString();
  }

  private NoteContent requireValidReferral(InboxEntry referral, String destinationId) {
    InboxEntry.Message message = referral.message();
    if (message == null
        || referral.kind() != InboxEntry.Kind.MESSAGE
        || message.content().retraction()) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "inbox entry " + referral.index() + " is unreadable, quarantined or a retraction");
    }
    requireUnchanged(message.messageId());
    Member destination = membership.findDestination(destinationId);
    if (destination != null
        && (destination.index() == referral.destination().index()
            || destination.index() == referral.sender().index())) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.INVALID,
          "onward_destination_invalid",
          "destination '"
              + destinationId
              + "' is the sender or the destination of inbox entry "
              + referral.index());
    }
    return message.content();
  }

  private void requireUnchanged(long referralId) {
    Onward.Kind warning = facts.findWarning(referralId);
    if (warning != null && warning != Onward.Kind.DISPUTED) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "referral_changed",
          "referral "
              + MessageIds.format(referralId)
              + " was retracted or corrected, so it cannot be sent onward");
    }
  }

  /** More attachments may have arrived since the first request, so contents are not compared. */
  private void requireSameRequest(InboxEntry referral, NoteRequest request, OutboxEntry first) {
    if (referral.messageId() == null
        || facts.listNotes(referral.messageId()).stream()
            .noneMatch(note -> note.messageId() == first.messageId())
        || first.priority() != request.priority()
        || !Objects.equals(
            membership.findDestination(request.destination()),
            membership.findDestination(first.destination().enrolment().deviceId()))) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "idempotency_conflict",
          "Idempotency-Key was used for message "
              + MessageIds.format(first.messageId())
              + ", which has another referral, destination or priority; this request saved nothing");
    }
  }
}
