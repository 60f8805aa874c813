package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Facility;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.NameStamps;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.ContentMatch;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.attachment.AttachmentRequest;
import org.vikela.core.message.attachment.SentAttachments;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.Holding;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteWriter;

/** Saves notes, seals them again where that is needed and safe, and reports their outcomes. */
public final class Outbox {

  private final Kernel kernel;
  private final Transaction transaction;
  private final Membership membership;
  private final CopyBuffer buffer;
  private final NoteCipher cipher;
  private final OutboxLog log;
  private final PendingNotes pending;
  private final SentAttachments sentAttachments;
  private final AttachmentSender attachmentSender;
  private final AttachmentReaddresser attachmentReaddresser;
  private final NoteResealer resealer;
  private final FacilityOutbox facilities;
  private final StatusSupport statusSupport;
  private final RevisedNotes revisedNotes;

  public Outbox(
      Kernel kernel,
      Membership membership,
      CopyBuffer buffer,
      Incarnations incarnations,
      NoteCipher cipher,
      SentAttachments sentAttachments) {
    this.kernel = kernel;
    this.membership = membership;
    this.buffer = buffer;
    this.cipher = cipher;
    transaction = kernel.getTransaction();
    log = new OutboxLog(kernel, membership, sentAttachments);
    pending = new PendingNotes(kernel, buffer, log);
    statusSupport = new StatusSupport(kernel, log, pending);
    this.sentAttachments = sentAttachments;
    FragmentSealer sealer = new FragmentSealer(kernel, membership, log, pending, sentAttachments);
    attachmentReaddresser =
        new AttachmentReaddresser(kernel, incarnations, pending, log, sentAttachments, sealer);
    attachmentSender = new AttachmentSender(kernel, buffer, pending, sentAttachments, sealer);
    attachmentSender.repairDamage();
    facilities =
        new FacilityOutbox(
            transaction, membership, incarnations, buffer, log, pending, sentAttachments);
    revisedNotes = new RevisedNotes(transaction, log, facilities);
    pending.setExpiryListener(
        new ExpiryNotices(kernel, membership, buffer, facilities, cipher)::announceExpiries);
    resealer =
        new NoteResealer(
            kernel,
            membership,
            buffer,
            incarnations,
            cipher,
            log,
            pending,
            facilities,
            attachmentReaddresser);
    new OutboxRepair(kernel, buffer, log, pending).repairDamage(resealer::resealInPlace);
    OutboundStream.deleteFormerStreams(transaction, membership.getOwnIndexes());
  }

  public OutboxLog getLog() {
    return log;
  }

  public NoteCanceller getCanceller() {
    return new NoteCanceller(kernel, buffer, log, pending, attachmentSender, facilities, cipher);
  }

  public StatusSupport getStatusSupport() {
    return statusSupport;
  }

  public RevisedNotes getRevisedNotes() {
    return revisedNotes;
  }

  public FacilityOutbox getFacilities() {
    return facilities;
  }

  /**
   * Saves a note with its attachments, unless {@code request} is a repeat.
   *
   * @param rootFinder maps the id of an answered note to that of its conversation's first note
   * @param isCorrespondent tests whether a destination is the other party of the note with an id
   */
  public OutboxEntry send(
      NoteRequest request,
      long extensionMicros,
      LongUnaryOperator rootFinder,
      BiPredicate<Long, Member> isCorrespondent) {
    RequestValidator.requireWithinLimits(request);
    String key = request.idempotencyKey();
    SentNote earlier = key == null ? null : log.findByIdempotencyKey(key);
    if (earlier != null) {
      return repeatAnswer(request, earlier);
    }
    RequestValidator.requireSameSenderIndex(request, log);
    Long inReplyTo = request.inReplyTo();
    Long rootId = inReplyTo == null ? null : rootFinder.applyAsLong(inReplyTo);
    Long resendOf = request.resendOf();
    return resendOf == null
        ? saveNote(request, request, rootId, extensionMicros)
        : resendNote(resendOf, request, rootId, extensionMicros, isCorrespondent);
  }

  /**
   * Adds {@code attachments} to the sent note with {@code messageId}. Fails if it is deleted or
   * cancelled.
   */
  public void addAttachments(long messageId, List<Attachment> attachments) {
    SentNote note = requireNote("message_id", messageId);
    if (note.submission().erased() || note.state() == OutboxState.CANCELLED) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "message " + MessageIds.format(messageId) + " is deleted or cancelled");
    }
    List<AttachmentDescriptor> descriptors =
        new ArrayList<>(sentAttachments.listDescriptors(note.getMessageId()));
    attachments.forEach(attachment -> descriptors.add(attachment.getDescriptor()));
    RequestValidator.requireValidAttachments(descriptors);
    attachmentSender.requireSpace(attachments);
    resealer.requireNoBacklog(note.header().stream().destination());
    attachmentSender.sendAttachments(note, attachments);
    if (!attachmentReaddresser.isDeliverable(note)) {
      attachmentSender.discardFragments(note);
    }
  }

  /**
   * Discards the sealed forms of the note with {@code messageId}, which is being erased. One that
   * has no content, such as a placeholder, stays.
   */
  public void discardCopies(long messageId) {
    SentNote note = requireNote("message_id", messageId);
    attachmentSender.discardFragments(note);
    if (note.state() == OutboxState.DELIVERED || note.state() == OutboxState.EXPIRED_UNCONFIRMED) {
      pending.discardCopy(note.hash());
    }
  }

  private OutboxEntry resendNote(
      long originalId,
      NoteRequest request,
      @Nullable Long rootId,
      long extensionMicros,
      BiPredicate<Long, Member> isCorrespondent) {
    SentNote original = requireNote("resend_of", originalId);
    for (OutboxEntry resend : log.listResends(log.toEntry(original))) {
      if (resend.state() != OutboxState.CANCELLED) {
        throw new RequestRejectedException(
            RequestRejectedException.Reason.CONFLICT,
            "resend_of "
                + MessageIds.format(originalId)
                + " was already sent again as "
                + MessageIds.format(resend.messageId()));
      }
    }
    // A resend follows all earlier ones, so the chain of a note's resends stays linear.
    SentNote last = original;
    for (Long id = last.marks().resentAs(); id != null; id = last.marks().resentAs()) {
      last = requireNote("resend_of", id);
    }
    int missingFieldMask =
        original.submission().erasedFieldMask() & ~InheritedField.computeMask(request.getContent());
    if (missingFieldMask != 0) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "resend_of "
              + MessageIds.format(originalId)
              + " is deleted, so the resend cannot inherit its "
              + InheritedField.formatNames(missingFieldMask)
              + "; send a new note");
    }
    NoteRequest completed =
        request.attachments().isEmpty()
            ? request.withAttachments(sentAttachments.readAttachments(original.getMessageId()))
            : request;
    NoteContent content = log.readContent(original);
    if (content != null && request.author().isEmpty()) {
      completed = completed.withAuthor(content.author());
    }
    if (content != null && content.retraction()) {
      RequestValidator.requireSameRetraction(
          request, log.toEntry(original).destination(), membership);
      completed = completed.toRetraction(Objects.requireNonNull(content.inReplyTo()));
    }
    OutboxEntry entry =
        content == null
                || request.inReplyTo() != null
                || wasMisaddressed(original, completed, isCorrespondent)
            ? saveNote(request, completed, rootId, extensionMicros)
            : saveNote(
                request,
                completed.withReferences(content.inReplyTo(), originalId),
                content.rootId(),
                extensionMicros);
    log.saveMarks(
        last,
        new SentNote.Marks(
            last.marks().dismissed(), entry.messageId(), last.marks().retractionId()));
    return entry;
  }

  /**
   * Returns whether {@code resend} takes the recalled {@code original} to other recipients. The
   * original's {@code in_reply_to} then names a note of the wrong correspondent, unless the new
   * destination is that note's other party.
   */
  private boolean wasMisaddressed(
      SentNote original, NoteRequest resend, BiPredicate<Long, Member> isCorrespondent) {
    OutboxEntry entry = log.toEntry(original);
    Member present = membership.findDestination(entry.destination().enrolment().deviceId());
    Member destination = resolveDestination(resend);
    Long answeredId = log.findInReplyTo(original.getMessageId());
    return entry.isRecalled()
        && (answeredId == null || !isCorrespondent.test(answeredId, destination))
        && !destination.equals(present)
        && Collections.disjoint(
            listKnownRecipients(entry.destination()), listKnownRecipients(destination));
  }

  private SentNote requireNote(String field, long messageId) {
    SentNote note = log.findById(messageId);
    if (note == null) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.INVALID,
          field + " " + MessageIds.format(messageId) + " is not in this device's outbox");
    }
    return note;
  }

  /** {@code completed} adds what a resend inherits. A repeat is compared with {@code request}. */
  private OutboxEntry saveNote(
      NoteRequest request, NoteRequest completed, @Nullable Long rootId, long extensionMicros) {
    attachmentSender.requireSpace(completed.attachments());
    Member destination = resolveDestination(completed);
    resealer.requireNoBacklog(destination.index());
    if (buffer.getOwnCount() >= CopyBuffer.MAX_COPIES) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.NO_SPACE,
          "the outbox has reached its limit of " + CopyBuffer.MAX_COPIES + " unconfirmed notes");
    }
    DeviceClock clock = kernel.getClock();
    long nowMicros = clock.getAgeMicros();
    OutboundStream stream = OutboundStream.load(transaction, destination.index());
    int ttlSeconds = (int) Micros.roundUpToSeconds(request.extendTtl(extensionMicros).ttlMicros());
    NoteHeader header =
        stream.createHeader(
            resealer.getSource(stream, destination),
            stream.getNextSequence(kernel.getIncarnation()),
            request.priority(),
            ttlSeconds,
            nowMicros);
    stream.appendNote(header, nowMicros);
    stream.save(transaction::put);
    byte[] envelope =
        new NoteEnvelope(
                completed.createContent(rootId),
                clock.getReading().wallMillis(),
                null,
                chooseRequestDigest(request, completed.inReplyTo(), destination),
                new NameStamps(membership.getRoster()).createStamp(membership.getSelf()))
            .encode();
    SealedNote sealed =
        cipher.seal(
            facilities
                .getProofs()
                .addProofs(
                    stream.addEarlierEpochs(header, nowMicros, clock::getProvenOutageSeconds)),
            destination,
            envelope);
    facilities.getProofs().recordNote(sealed);
    SentNote note = log.append(request, sealed, envelope);
    pending.addCopy(sealed, nowMicros, request.priority().getCopyLimit(kernel.getSettings()));
    attachmentSender.sendAttachments(note, completed.attachments());
    return revisedNotes.recordCorrection(log.toEntry(note), completed.correctedIds());
  }

  /** A retraction goes where its note went, whatever alias that address has had since. */
  private Member resolveDestination(NoteRequest request) {
    OutboxEntry retracted =
        request.retraction() ? log.findEntry(Objects.requireNonNull(request.inReplyTo())) : null;
    return retracted == null
        ? RequestValidator.resolveDestination(
            request.destination(), membership::findDestination, membership)
        : RequestValidator.resolveDestination(
            retracted.destination().enrolment().deviceId(), membership::findMember, membership);
  }

  /** Reports delivery if {@code hash} is that of the receipt for a note of this outbox. */
  public void reportDelivered(ReceiptHash hash, @Nullable Holding holding) {
    facilities.recordHolding(hash, holding);
    statusSupport.notifyReceiptListeners(hash, holding == null ? null : holding.holder());
    sentAttachments.reportDelivered(hash, facilities.isFragmentOfConfirmedNote(hash));
    SentNote note = log.findByHash(hash);
    // A destination that lacks cancellation issues a receipt for a placeholder.
    if (note != null
        && note.state() != OutboxState.DELIVERED
        && (note.state() != OutboxState.CANCELLED || hash.messageId() == note.getMessageId())) {
      log.setState(note, OutboxState.DELIVERED, null);
      facilities.getProofs().recordPersonalReceipt(note, hash);
      if (!mayBeOfEarlierAddress(hash, note)) {
        facilities.recordDelivery(note);
        OutboundStream stream =
            OutboundStream.load(transaction, note.header().stream().destination());
        if (stream.confirmNote(note.header())) {
          stream.save(transaction::put);
        }
      }
    }
    if (!facilities.isCopyKept(hash)) {
      pending.discardCopy(hash);
    }
  }

  /**
   * The receipt of the form before a readdressing proves nothing about the new position. The
   * present form must still fill that, or its successors would release a gap for it.
   */
  private boolean mayBeOfEarlierAddress(ReceiptHash hash, SentNote note) {
    StreamId stream = note.header().stream();
    Member destination =
        membership.findHandset(stream.destination(), stream.destinationIncarnation());
    return !hash.equals(note.hash())
        && note.state() == OutboxState.SAVED
        && destination != null
        && stream.destinationIncarnation() > destination.getFirstIncarnation();
  }

  /** Returns whether {@code copy} is an own one that a later commit replaces. */
  public boolean isReaddressingScheduled(Copy copy) {
    return resealer.isScheduled(copy);
  }

  public void reportUndeliverable(Copy ownCopy, UndeliverableReason reason) {
    if (ownCopy.isFragment()) {
      attachmentReaddresser.recordDiscardedTokens(ownCopy);
      attachmentSender.reportUndeliverable(ownCopy, reason);
    }
    pending.reportFailure(ownCopy, reason, ownCopy.mayHaveLeft());
  }

  /** Seals the notes that a reset {@code destination} cannot have shown for its new incarnation. */
  public void readdressNotes(Member destination) {
    resealer.readdressNotes(destination);
  }

  /**
   * Seals the attachments of a verified {@code request} for the incarnation of {@code
   * announcement}.
   */
  public void resumeAttachments(AttachmentRequest request, Announcement announcement) {
    attachmentReaddresser.resumeAttachments(request, announcement);
  }

  /** An unchanged resend keeps its original's digest, as that note may only lack its receipt. */
  private @Nullable Long chooseRequestDigest(
      NoteRequest request, @Nullable Long inReplyTo, Member destination) {
    Long resendOf = request.resendOf();
    SentNote note = resendOf == null ? null : requireNote("resend_of", resendOf);
    SentNote source = note == null ? null : findDigestSource(note, destination);
    Long originalDigest = note == null ? null : log.readRequestDigest(note);
    if (note != null
        && source != null
        && originalDigest != null
        && note.isRepeatedBy(
            request.withReferences(inReplyTo, resendOf).getContent(), log.readContent(note))) {
      return Objects.requireNonNullElse(log.readRequestDigest(source), originalDigest);
    }
    String key = request.idempotencyKey();
    return key == null
        ? null
        : request.getContent().computeDigest(new ByteWriter().writeString(key));
  }

  /**
   * Returns the last note to {@code destination} in the resend chain if {@code note} repeats it,
   * and otherwise {@code note}. Returns null if a note that its inbox may have was retracted since,
   * as the resend is then a new request.
   */
  private @Nullable SentNote findDigestSource(SentNote note, Member destination) {
    Set<Integer> recipients = listKnownRecipients(destination);
    SentNote source = note;
    for (OutboxEntry entry = log.toEntry(note); entry != null; entry = log.findResentEntry(entry)) {
      if (entry.state() == OutboxState.CANCELLED) {
        continue;
      }
      boolean retracted = entry.retractionId() != null;
      if (Collections.disjoint(recipients, listKnownRecipients(entry.destination()))) {
        // This roster may lack a new member, so only an earlier valid note justifies the digest.
        if (retracted && (destination.isFacility() || entry.destination().isFacility())) {
          source = null;
        }
      } else if (retracted) {
        return null;
      } else if (entry.destination().index() == destination.index()) {
        return log.isRepeat(entry.index(), note.index()) ? log.findByIndex(entry.index()) : source;
      } else if (source == null && log.isRepeat(entry.index(), note.index())) {
        source = log.findByIndex(entry.index());
      }
    }
    return source;
  }

  /** Returns the index of {@code destination}, and those of its present and former members. */
  private Set<Integer> listKnownRecipients(Member destination) {
    Set<Integer> indexes = new TreeSet<>(List.of(destination.index()));
    for (RosterEntry entry : membership.getRoster().listEntries(destination.index())) {
      Facility facility = entry.getMember().facility();
      if (facility != null) {
        indexes.addAll(facility.memberIndexes());
      }
    }
    return indexes;
  }

  private OutboxEntry repeatAnswer(NoteRequest request, SentNote earlier) {
    OutboxEntry entry = log.toFirstAnswer(earlier);
    ContentMatch match = earlier.compareContent(request.getContent());
    String firstDestination = entry.destination().enrolment().deviceId();
    boolean sameDestination =
        log.hasSameAlias(request)
            || Objects.equals(
                membership.findDestination(firstDestination),
                membership.findDestination(request.destination()));
    Long resendOf = request.resendOf();
    if (!sameDestination
        || (resendOf != null
            && !Objects.equals(
                requireNote("resend_of", resendOf).marks().resentAs(), entry.messageId())
            && log.listResends(log.toEntry(requireNote("resend_of", resendOf))).stream()
                .noneMatch(resend -> resend.messageId() == entry.messageId()))
        || entry.priority() != request.priority()
        || log.readRequestedTtlSeconds(request) != Micros.roundUpToSeconds(request.ttlMicros())
        || match == ContentMatch.DIFFERENT
        || match == ContentMatch.UNKNOWN) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "idempotency_conflict",
          "Idempotency-Key was used for message "
              + MessageIds.format(entry.messageId())
              + (match == ContentMatch.UNKNOWN
                  ? ", which is deleted and cannot be compared"
                  : ", which has another destination, body, priority, ttl_s, content_type,"
                      + " author, in_reply_to, resend_of or attachments")
              + "; this request saved nothing");
    }
    return entry;
  }
}
