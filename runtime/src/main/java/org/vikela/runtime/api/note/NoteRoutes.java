package org.vikela.runtime.api.note;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.runtime.http.Route;

/** The routes of this package. */
public final class NoteRoutes {
  /** A revoked handset refuses a new note itself, and lists its sent ones without content. */
  private static final List<Route> OUTBOX_STATE_ROUTES =
      List.of(
          new Route("POST", "/v1/messages", MessageHandlers::sendMessage),
          new Route("GET", "/v1/messages", MessageHandlers::listOutbox),
          new Route("GET", "/v1/messages/{message_id}", MessageHandlers::getMessage));

  private static final List<Route> CONTENT_ROUTES =
      List.of(
          new Route("PATCH", "/v1/messages/{message_id}", MessageHandlers::markMessage),
          new Route("GET", "/v1/messages/{message_id}/answers", AnswerHandlers::getSentAnswers),
          new Route("POST", "/v1/messages/{message_id}/cancel", RecallHandlers::cancelMessage),
          new Route("POST", "/v1/messages/{message_id}/retract", RecallHandlers::retractMessage),
          new Route("GET", "/v1/inbox/{index}/answers", AnswerHandlers::getReceivedAnswers),
          new Route("GET", "/v1/conversations/{message_id}", ConversationHandlers::getConversation),
          new Route(
              "GET",
              "/v1/attachments/{attachment_id}/content",
              AttachmentHandlers::mayReadContent,
              AttachmentHandlers::getContent),
          new Route("DELETE", "/v1/messages/{message_id}", MessageHandlers::deleteMessage),
          new Route(
              "GET",
              Archive.PATH,
              request -> request.mayReadPath(Archive.PATH),
              Archive::exportArchive),
          new Route("GET", "/v1/inbox", InboxHandlers::readInbox),
          new Route("GET", "/v1/changes", ChangeHandlers::listChanges),
          new Route("GET", "/v1/inbox/messages/{message_id}", InboxHandlers::getEntryById),
          new Route("GET", "/v1/inbox/waiting", InboxHandlers::listWaitingNotes),
          new Route("GET", "/v1/inbox/overturned", DecisionHandlers::listOverturned),
          new Route("GET", "/v1/inbox/search", InboxSearch::searchInbox),
          new Route("GET", "/v1/inbox/{index}", InboxHandlers::getEntry),
          new Route("PATCH", "/v1/inbox/{index}", InboxHandlers::markEntry),
          new Route("DELETE", "/v1/inbox/{index}", InboxHandlers::deleteEntry),
          new Route("POST", "/v1/inbox/{index}/status", StatusHandlers::setStatus),
          new Route("POST", "/v1/inbox/{index}/onward", OnwardHandlers::sendOnward),
          new Route("POST", "/v1/inbox/{index}/accept", InboxHandlers::acceptEntry),
          new Route(
              "POST", "/v1/inbox/{index}/accept-retraction", DecisionHandlers::acceptRetraction),
          new Route(
              "POST", "/v1/inbox/{index}/reject-retraction", DecisionHandlers::rejectRetraction),
          new Route("POST", "/v1/inbox/{index}/reject", DecisionHandlers::rejectEntry),
          new Route(
              "POST", "/v1/inbox/{index}/dismiss-overturned", DecisionHandlers::dismissOverturned),
          new Route("POST", "/v1/inbox/accept-notes", DecisionHandlers::acceptNotes),
          new Route("POST", "/v1/inbox/reject-retractions", DecisionHandlers::rejectRetractions),
          new Route("PUT", "/v1/forwarders", InboxHandlers::registerForwarder),
          new Route("DELETE", "/v1/forwarders", InboxHandlers::removeForwarders),
          new Route("GET", "/v1/drafts", DraftHandlers::listDrafts),
          new Route("GET", "/v1/drafts/{key}", DraftHandlers::getDraft),
          new Route("PUT", "/v1/drafts/{key}", DraftHandlers::saveDraft),
          new Route("DELETE", "/v1/drafts/{key}", DraftHandlers::deleteDraft),
          new Route("GET", "/v1/handover", HandoverHandlers::getHandover),
          new Route("PUT", "/v1/handover", HandoverHandlers::startHandover),
          new Route("DELETE", "/v1/handover", HandoverHandlers::cancelHandover),
          new Route("POST", "/v1/messages/{message_id}/export", NoteFileHandlers::exportNote),
          new Route(
              "GET",
              "/v1/messages/{message_id}/export/content",
              NoteFileHandlers::mayReadContent,
              NoteFileHandlers::getContent),
          new Route("POST", "/v1/inbox/import", NoteFileHandlers::importFile));

  public static final List<Route> ROUTES =
      Stream.concat(
              OUTBOX_STATE_ROUTES.stream(), CONTENT_ROUTES.stream().map(LockedRoutes::applyLock))
          .collect(
              Collectors.collectingAndThen(Collectors.toList(), Collections::unmodifiableList));

  private NoteRoutes() {}
}
