package org.vikela.runtime.odk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.Services;
import org.vikela.core.app.OdkHeader;
import org.vikela.core.identity.Member;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.w3c.dom.Element;

/**
 * Chooses the destination of {@code edit}, whose original this device has sent as {@code original}.
 * An edit goes to the destination that has its form, unless it changes the form's own field.
 *
 * @param originalDigest the original's {@link #computeDestinationDigest}, or null if an earlier
 *     release saved it
 */
record EditRouter(
    Services services, Element edit, OutboxEntry original, @Nullable Long originalDigest) {
  /** {@code firstId} is the first note that was saved for the original of {@code edit}. */
  static @Nullable EditRouter create(Services services, Element edit, long firstId) {
    Messages messages = services.messages();
    OutboxEntry original = Submission.findLatestResend(messages, firstId);
    return original == null
        ? null
        : new EditRouter(
            services, edit, original, messages.getCorrections().findDestinationDigest(firstId));
  }

  static long computeDestinationDigest(Element form) {
    return NoteEvent.computeBodyDigest(
        String.join("\n", Submission.listDestinations(form)).getBytes(UTF_8));
  }

  /** {@code requested} is the destination that a new form with the edit's answers would get. */
  String chooseDestination(String requested) {
    List<OutboxEntry> current = listCurrentVersions();
    return current.isEmpty() || changesDestination(requested)
        ? requested
        : getDestinationId(current.get(0));
  }

  /**
   * Saves {@code request}, whose destination {@link #chooseDestination} has chosen for {@code
   * requested}, and returns its note. Each other destination that has the form gets the edit too,
   * or a retraction if the edit moves the form.
   */
  OutboxEntry sendEdit(NoteRequest request, String requested) {
    Messages messages = services.messages();
    NoteRequest next = request.withCorrectedIds(List.of(original.messageId()));
    if (changesDestination(requested)) {
      retractVersionsElsewhere(request.destination());
      return messages.send(next);
    }
    for (OutboxEntry version : listCurrentVersions()) {
      if (hasUnexpiredVersion(getDestinationId(version))
          && !Submission.isAddressedTo(services, version, request.destination())) {
        // As resends, the notes do not replace each other, and later requests add files to all.
        long sentId =
            messages
                .send(copyRequest(next, getDestinationId(version), next.idempotencyKey()))
                .messageId();
        next = copyRequest(request, request.destination(), null).withReferences(null, sentId);
      }
    }
    return messages.send(next);
  }

  private boolean hasUnexpiredVersion(String destination) {
    return services.messages().getCorrections().listValidVersions(original.messageId()).stream()
        .filter(version -> version.state() != OutboxState.EXPIRED_UNCONFIRMED)
        .anyMatch(version -> Submission.isAddressedTo(services, version, destination));
  }

  private static NoteRequest copyRequest(
      NoteRequest request, String destination, @Nullable String idempotencyKey) {
    return new NoteRequest(
            destination,
            request.body(),
            request.priority(),
            request.ttlMicros(),
            request.contentType(),
            idempotencyKey)
        .withAttachments(request.attachments())
        .withCorrectedIds(request.correctedIds())
        .withReferences(null, request.resendOf());
  }

  private List<OutboxEntry> listCurrentVersions() {
    return services.messages().getCorrections().listCurrentVersions(original.messageId());
  }

  private static String getDestinationId(OutboxEntry note) {
    return note.destination().enrolment().deviceId();
  }

  private void retractVersionsElsewhere(String destination) {
    Member address = services.membership().findDestination(destination);
    if (address == null) {
      return;
    }
    for (OutboxEntry version :
        services.messages().getCorrections().listValidVersions(original.messageId())) {
      if (!Submission.isAddressedTo(services, version, destination)) {
        services
            .messages()
            .getRecalls()
            .retractNote(version.messageId(), "→ " + address.enrolment().name(), "");
      }
    }
  }

  private boolean changesDestination(String requested) {
    NoteContent content = services.messages().findOutboxContent(original.messageId());
    if (content != null && OdkHeader.parseSubmission(content.body()) != null) {
      return !Submission.listDestinations(edit)
          .equals(Submission.listDestinations(Submission.parseDocument(content.body())));
    } else if (originalDigest != null) {
      return originalDigest != computeDestinationDigest(edit);
    } else if (Xml.listDescendants(edit, Submission.DESTINATION_FIELD).isEmpty()
        || listCurrentVersions().stream()
            .anyMatch(version -> Submission.isAddressedTo(services, version, requested))) {
      return false;
    }
    // The original's field is unknown. It is taken as unchanged if the form was resent from there.
    List<OutboxEntry> versions =
        services.messages().getCorrections().listVersions(original.messageId());
    return versions.stream()
        .filter(version -> version.state() != OutboxState.CANCELLED || version.resentAs() != null)
        .filter(version -> Submission.isAddressedTo(services, version, requested))
        .findFirst()
        .map(version -> version.resentAs() == null)
        .orElse(true);
  }
}
