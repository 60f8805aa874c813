package org.vikela.runtime.odk;

import java.util.List;
import org.vikela.core.Services;
import org.vikela.core.app.OdkHeader;
import org.vikela.core.identity.Member;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.w3c.dom.Element;

/**
 * Chooses the destination of {@code edit}, whose original this device has sent as {@code original}.
 * An edit goes to the destination that has its form, unless it changes the form's own field.
 */
record EditRouter(Services services, Element edit, OutboxEntry original) {
  /** {@code requested} is the destination that a new form with the edit's answers would get. */
  String chooseDestination(String requested) {
    OutboxEntry current =
        services.messages().getCorrections().findCurrentVersion(original.messageId());
    return current == null || changesDestination(requested)
        ? requested
        : current.destination().enrolment().deviceId();
  }

  /** Retracts the versions elsewhere if the edit moves its form to {@code destination}. */
  void retractIfRedirected(String destination) {
    Member address = services.membership().findDestination(destination);
    if (address == null || !changesDestination(destination)) {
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
    if (Xml.listDescendants(edit, Submission.DESTINATION_FIELD).isEmpty()) {
      return false;
    }
    NoteContent content = services.messages().findOutboxContent(original.messageId());
    if (content != null && OdkHeader.parseSubmission(content.body()) != null) {
      return !Submission.listDestinations(edit)
          .equals(Submission.listDestinations(Submission.parseDocument(content.body())));
    }
    // The original's field is erased. It is taken as unchanged if the form was resent from there.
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
