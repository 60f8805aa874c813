package org.vikela.runtime.odk;

import java.io.UnsupportedEncodingException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.bouncycastle.util.encoders.Hex;
import org.jspecify.annotations.Nullable;
import org.vikela.core.Services;
import org.vikela.core.identity.Hashes;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.ContentMatch;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.wire.ByteWriter;
import org.vikela.runtime.http.HttpException;
import org.w3c.dom.Element;
import org.xml.sax.SAXException;

/** A filled form, which becomes one note, and the files that one request brought for it. */
record Submission(String instanceId, Priority priority, SubmissionParts parts) {
  static final String PRIORITY_FIELD = "vikela_priority";
  static final String DESTINATION_FIELD = "vikela_destination";

  /** {@code mayBeUrgent} tests the id and version of the form of an encrypted submission. */
  static Submission parseParts(SubmissionParts parts, BiPredicate<String, String> mayBeUrgent) {
    Element root = parseDocument(parts.getDocument());
    String instanceId =
        Xml.findText(root, "meta", "instanceID")
            .orElseThrow(
                () ->
                    HttpException.createBadRequest(
                        SubmissionParts.FORM_PART_NAME + " has no meta/instanceID"));
    return new Submission(
        instanceId, isUrgent(root, mayBeUrgent) ? Priority.URGENT : Priority.ROUTINE, parts);
  }

  Element parseRoot() {
    return parseDocument(parts.getDocument());
  }

  /** Returns the id that the form names as its destination. */
  Optional<String> findDestination() {
    List<String> ids = listDestinations(parseRoot());
    if (ids.size() > 1) {
      throw HttpException.createBadRequest(
          "NOT SENT: "
              + DESTINATION_FIELD
              + " has several values, and a form has one destination: "
              + String.join(", ", ids));
    }
    return ids.stream().findFirst();
  }

  static List<String> listDestinations(Element root) {
    return Xml.listDescendants(root, DESTINATION_FIELD).stream()
        .map(field -> field.getTextContent().trim())
        .filter(id -> !id.isEmpty())
        .distinct()
        .collect(Collectors.toList());
  }

  static String getFormId(Element root) {
    return root.hasAttribute("id")
        ? root.getAttribute("id")
        : Objects.toString(root.getNamespaceURI(), "");
  }

  /** Returns the instance id of the submission that {@code root} is an edit of. */
  static Optional<String> findDeprecatedId(Element root) {
    return Xml.findText(root, "meta", "deprecatedID");
  }

  static boolean isEncrypted(Element root) {
    return root.getAttribute("encrypted").equals("yes");
  }

  /**
   * Saves the form's note, or adds the new files to the note that an earlier request saved. If that
   * note or one of its attachments has failed or may be lost, a new note is saved. Returns the
   * form's note. An edit goes where {@link EditRouter} chooses.
   */
  OutboxEntry sendTo(Services services, String requestedDestination) {
    EditRouter router = createRouter(services);
    String destination =
        router == null ? requestedDestination : router.chooseDestination(requestedDestination);
    Messages messages = services.messages();
    int attemptCount = 0;
    while (messages.findFirstAnswer(createKey(attemptCount)) != null) {
      attemptCount++;
    }
    NoteRequest request =
        new NoteRequest(
                destination,
                parts.getDocument(),
                priority,
                priority.getDefaultTtlMicros(),
                "text/xml",
                createKey(attemptCount))
            .withAttachments(markSuccessor(parts.listFiles(), 0));
    OutboxEntry answer =
        attemptCount == 0 ? null : messages.findFirstAnswer(createKey(attemptCount - 1));
    OutboxEntry latest = answer == null ? null : findLatestResend(messages, answer.messageId());
    if (answer == null || latest == null) {
      return recordDestination(
          messages,
          router == null ? messages.send(request) : router.sendEdit(request, requestedDestination));
    } else if (messages.getCorrections().findReplacementId(latest.messageId()) != null) {
      // Collect's retry must not send the old answers after their correction.
      requireSameDocument(messages, answer, latest, request);
      if (!latest.isRecalled() && !hasFailed(messages, latest, request)) {
        completeNote(messages, latest, request);
      }
      return latest;
    } else if (latest.isRecalled() && isAddressedTo(services, latest, destination)) {
      // Collect's retry must not undo a cancellation or retraction.
      requireSameDocument(messages, answer, latest, request);
      return latest;
    } else if (!latest.isRecalled() && !hasFailed(messages, latest, request)) {
      boolean lossSuspected = messages.isLossSuspected(latest);
      if (!lossSuspected
          && !isAddressedTo(services, answer, destination)
          && !isAddressedTo(services, latest, destination)) {
        throw createConflict(latest);
      }
      if (!hasErasedDocument(messages, latest, request)
          || (!lossSuspected
              && messages.changesErasedFile(latest.messageId(), request.getContent()))) {
        requireSameDocument(messages, answer, latest, request);
      }
      if (lossSuspected) {
        // Fails if a file differs from the saved one with its name.
        selectNewFiles(latest, listAttachments(messages, latest));
      } else if (completeNote(messages, latest, request)) {
        completeNotesElsewhere(services, answer, latest, request);
        return latest;
      }
      requireComparable(messages, latest, request);
    }
    long firstId = Objects.requireNonNull(messages.findFirstAnswer(createKey(0))).messageId();
    OutboxEntry last = findLastSentTo(services, firstId, destination);
    return last != null && last.isRecalled()
        ? last
        : recordDestination(
            messages,
            messages.send(
                request
                    .withAttachments(listResentFiles(messages, latest))
                    .withReferences(null, latest.messageId())));
  }

  /** Keeps the destination that this form names with its first note, and returns {@code saved}. */
  private OutboxEntry recordDestination(Messages messages, OutboxEntry saved) {
    long firstId = Objects.requireNonNull(messages.findFirstAnswer(createKey(0))).messageId();
    messages
        .getCorrections()
        .recordDestinationDigest(firstId, EditRouter.computeDestinationDigest(parseRoot()));
    return saved;
  }

  /** Returns the {@code deprecatedID} of an edit if this device has sent neither version. */
  Optional<String> findUnsentOriginalId(Messages messages) {
    return findDeprecatedId(parseRoot())
        .filter(id -> !id.equals(instanceId) && findFormNote(messages, id) == null)
        .filter(id -> findFormNote(messages, instanceId) == null);
  }

  /** Returns null unless this is an edit of a form that this device has sent. */
  private @Nullable EditRouter createRouter(Services services) {
    Element root = parseRoot();
    return findDeprecatedId(root)
        .filter(id -> !id.equals(instanceId))
        .map(id -> services.messages().findFirstAnswer(createFormKey(id)))
        .map(first -> EditRouter.create(services, root, first.messageId()))
        .orElse(null);
  }

  /** Returns the last note that this device has sent for the form with {@code id}. */
  private static @Nullable OutboxEntry findFormNote(Messages messages, String id) {
    OutboxEntry answer = messages.findFirstAnswer(createFormKey(id));
    return answer == null ? null : findLatestResend(messages, answer.messageId());
  }

  /**
   * Returns this request's files, after those that earlier requests gave the {@code failed} note.
   */
  private List<Attachment> listResentFiles(Messages messages, OutboxEntry failed) {
    NoteContent content = messages.findOutboxContent(failed.messageId());
    Set<String> names =
        parts.listFiles().stream()
            .map(file -> file.getDescriptor().name())
            .collect(Collectors.toSet());
    List<Attachment> files = new ArrayList<>();
    if (content != null && Arrays.equals(content.body(), parts.getDocument())) {
      for (AttachmentList.Item item : listAttachments(messages, failed)) {
        AttachmentDescriptor saved = item.descriptor();
        Attachment file =
            names.contains(saved.name())
                ? null
                : messages.getAttachments().readAttachment(item.id());
        if (file != null && !saved.isOmitted()) {
          files.add(Attachment.of(saved.name(), saved.contentType(), file.getContent()));
        }
      }
    }
    files.addAll(parts.listFiles());
    return markSuccessor(files, 0);
  }

  static @Nullable OutboxEntry findLatestResend(Messages messages, long messageId) {
    OutboxEntry note = messages.findOutboxEntry(messageId);
    return note == null || note.resentAs() == null
        ? note
        : findLatestResend(messages, note.resentAs());
  }

  /** Returns the last of note {@code messageId} and its resends that is for {@code destination}. */
  private static @Nullable OutboxEntry findLastSentTo(
      Services services, @Nullable Long messageId, String destination) {
    OutboxEntry note = messageId == null ? null : services.messages().findOutboxEntry(messageId);
    if (note == null) {
      return null;
    }
    OutboxEntry later = findLastSentTo(services, note.resentAs(), destination);
    return later == null && isAddressedTo(services, note, destination) ? note : later;
  }

  static boolean isAddressedTo(Services services, OutboxEntry note, String destination) {
    return Objects.equals(
        services.membership().findDestination(destination),
        services.membership().findDestination(note.destination().enrolment().deviceId()));
  }

  private boolean hasFailed(Messages messages, OutboxEntry note, NoteRequest request) {
    List<AttachmentList.Item> attachments = listAttachments(messages, note);
    boolean repeatsErasedNote =
        note.deleted()
            && messages.compareContent(note.messageId(), request.getContent())
                == ContentMatch.EQUAL;
    boolean tooLateToAdd =
        note.age().minimumMicros() >= note.ttlMicros()
            && !repeatsErasedNote
            && !selectNewFiles(note, attachments).isEmpty();
    boolean suppliesOmittedFile =
        attachments.stream()
            .map(AttachmentList.Item::descriptor)
            .anyMatch(saved -> saved.isOmitted() && parts.hasContent(saved.name()));
    return tooLateToAdd
        || suppliesOmittedFile
        || messages.wasDeletedIncomplete(note.messageId())
        || (note.state() != OutboxState.SAVED && note.state() != OutboxState.DELIVERED)
        || attachments.stream()
            .map(AttachmentList.Item::state)
            .anyMatch(
                Set.of(AttachmentState.EXPIRED_UNCONFIRMED, AttachmentState.UNDELIVERABLE)
                    ::contains);
  }

  /**
   * Returns whether {@code note} is deleted and had the body of {@code request}, with any files.
   */
  private static boolean hasErasedDocument(
      Messages messages, OutboxEntry note, NoteRequest request) {
    return note.deleted()
        && messages.compareContent(
                note.messageId(), new NoteContent(request.contentType(), request.body()))
            == ContentMatch.EQUAL;
  }

  /** {@code latest} is the note of {@code answer}, or its latest resend. */
  private static void requireSameDocument(
      Messages messages, OutboxEntry answer, OutboxEntry latest, NoteRequest request) {
    NoteContent content = messages.findOutboxContent(latest.messageId());
    boolean different =
        latest.deleted()
            ? messages.compareContent(answer.messageId(), request.getContent())
                    == ContentMatch.DIFFERENT
                && messages.compareContent(latest.messageId(), request.getContent())
                    != ContentMatch.EQUAL
            : latest.sizeBytes() != request.body().length
                || (content != null && !Arrays.equals(content.body(), request.body()));
    if (different) {
      throw createConflict(latest);
    }
  }

  /** Without a digest, 201 could drop a changed form, and a resend could duplicate a referral. */
  private static void requireComparable(
      Messages messages, OutboxEntry latest, NoteRequest request) {
    if (latest.deleted()
        && messages.compareContent(latest.messageId(), request.getContent())
            == ContentMatch.UNKNOWN) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "this instanceID was already delivered as note "
              + MessageIds.format(latest.messageId())
              + ", which is deleted and cannot be compared; this request saved nothing. To send"
              + " changed answers or a missing file, fill in a new form");
    }
  }

  /**
   * Adds the new files to the notes between {@code answer} and {@code latest} that other
   * destinations have.
   */
  private void completeNotesElsewhere(
      Services services, OutboxEntry answer, OutboxEntry latest, NoteRequest request) {
    Messages messages = services.messages();
    OutboxEntry note = messages.findOutboxEntry(answer.messageId());
    while (note != null && note.resentAs() != null) {
      if (!note.isRecalled()
          && !note.destination().revoked()
          && !isAddressedTo(services, note, latest.destination().enrolment().deviceId())
          && !hasFailed(messages, note, request)) {
        completeNote(messages, note, request);
      }
      note = messages.findOutboxEntry(note.resentAs());
    }
  }

  /** Adds the new files to {@code note}, and returns whether it covers all of {@code request}. */
  private boolean completeNote(Messages messages, OutboxEntry note, NoteRequest request) {
    // A note has no content once it is deleted, or if release 0.3.0 delivered it.
    if (messages.findOutboxContent(note.messageId()) == null) {
      return messages.compareContent(note.messageId(), request.getContent()) == ContentMatch.EQUAL
          || wasSentAsSeparateNotes(messages, note, request);
    }
    List<AttachmentList.Item> saved = listAttachments(messages, note);
    List<Attachment> files = selectNewFiles(note, saved);
    SubmissionLimits.requireWithinLimits(saved, files);
    messages.getAttachments().addAttachments(note.messageId(), files);
    if (!parts.isIncomplete()) {
      messages.getAttachments().endAttachments(note.messageId());
    }
    return true;
  }

  /** Release 0.3.0 saved the XML as {@code form}, and each file as a note of its own. */
  private boolean wasSentAsSeparateNotes(Messages messages, OutboxEntry form, NoteRequest request) {
    NoteContent document = new NoteContent(request.contentType(), request.body());
    return messages.compareContent(form.messageId(), document) == ContentMatch.EQUAL
        && parts.listFiles().stream().allMatch(file -> hasFileNote(messages, form, file));
  }

  /** Returns whether release 0.3.0 saved {@code file} as a note that has not failed. */
  private boolean hasFileNote(Messages messages, OutboxEntry form, Attachment file) {
    AttachmentDescriptor descriptor = file.getDescriptor();
    OutboxEntry answer = messages.findFirstAnswer(createPartKey(instanceId, descriptor.name()));
    OutboxEntry note = answer == null ? null : messages.findOutboxEntry(answer.messageId());
    if (note == null
        || descriptor.isOmitted()
        || (note.state() != OutboxState.SAVED && note.state() != OutboxState.DELIVERED)) {
      return false;
    }
    String contentType =
        descriptor.contentType()
            + "; submission="
            + MessageIds.format(form.messageId())
            + "; name="
            + encodeFileName(descriptor.name());
    return messages.compareContent(
            note.messageId(), new NoteContent(contentType, file.getContent()))
        == ContentMatch.EQUAL;
  }

  private static String encodeFileName(String name) {
    try {
      return URLEncoder.encode(name, "UTF-8");
    } catch (UnsupportedEncodingException e) {
      throw new IllegalStateException("the platform has no UTF-8 charset", e);
    }
  }

  /** Returns the files that are not among {@code saved}, and fails if a saved one differs. */
  private List<Attachment> selectNewFiles(OutboxEntry note, List<AttachmentList.Item> saved) {
    List<Attachment> files = parts.listFiles();
    files.removeIf(
        file ->
            saved.stream()
                .anyMatch(item -> isRepeatOf(file.getDescriptor(), item.descriptor(), note)));
    return markSuccessor(files, saved.size());
  }

  /** Marks the last of {@code files} if a later request can add more, and returns the list. */
  private List<Attachment> markSuccessor(List<Attachment> files, int savedCount) {
    if (parts.isIncomplete()
        && !files.isEmpty()
        && savedCount + files.size() < Attachment.MAX_COUNT_PER_NOTE) {
      files.add(files.remove(files.size() - 1).withSuccessor());
    }
    return files;
  }

  /**
   * Returns whether the two have one name, and refuses the request if their contents then differ.
   */
  private static boolean isRepeatOf(
      AttachmentDescriptor file, AttachmentDescriptor saved, OutboxEntry note) {
    boolean sameName = file.name().equals(saved.name());
    if (sameName
        && !file.isOmitted()
        && !saved.isOmitted()
        && !file.sha256().equals(saved.sha256())) {
      throw createConflict(note);
    }
    return sameName;
  }

  private static List<AttachmentList.Item> listAttachments(Messages messages, OutboxEntry note) {
    NoteContent content = messages.findOutboxContent(note.messageId());
    return content == null
        ? List.of()
        : messages.getAttachments().listSent(note.messageId(), content).items();
  }

  /** Stored notes of release 0.3.0 have the same keys. */
  private String createKey(int attemptIndex) {
    String key = createFormKey(instanceId);
    return attemptIndex == 0 ? key : key + ":" + attemptIndex;
  }

  private static String createFormKey(String instanceId) {
    return createPartKey(instanceId, SubmissionParts.FORM_PART_NAME);
  }

  private static String createPartKey(String instanceId, String partName) {
    ByteWriter identity = new ByteWriter().writeString(instanceId).writeString(partName);
    return "odk:" + Hex.toHexString(Hashes.computeSha256(identity.toByteArray()));
  }

  private static RequestRejectedException createConflict(OutboxEntry note) {
    return new RequestRejectedException(
        RequestRejectedException.Reason.CONFLICT,
        "this instanceID was already submitted with other content or to another destination, as note "
            + MessageIds.format(note.messageId()));
  }

  static Element parseDocument(byte[] document) {
    try {
      return Xml.parseRoot(document);
    } catch (SAXException e) {
      throw HttpException.createBadRequest(
          ControlCharacters.describeFirst(document)
              .orElse(SubmissionParts.FORM_PART_NAME + " is not valid XML: " + e.getMessage()));
    }
  }

  private static boolean isUrgent(Element root, BiPredicate<String, String> mayBeUrgent) {
    if (isEncrypted(root)) {
      return mayBeUrgent.test(root.getAttribute("id"), root.getAttribute("version"));
    }
    return Xml.listDescendants(root, PRIORITY_FIELD).stream()
        .anyMatch(field -> field.getTextContent().trim().equalsIgnoreCase("urgent"));
  }
}
