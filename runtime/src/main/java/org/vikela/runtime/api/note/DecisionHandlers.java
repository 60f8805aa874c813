package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.vikela.core.identity.Member;
import org.vikela.core.message.ReceivedNotes;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/**
 * A person's decisions on what a revoked handset wrote. The two that cover all of a sender's notes
 * only make referrals valid; a retraction is accepted by itself.
 */
final class DecisionHandlers {
  private static final int BATCH_SIZE = 32;

  private DecisionHandlers() {}

  static Response acceptRetraction(Request request) {
    return decideRetraction(request, true);
  }

  static Response rejectRetraction(Request request) {
    return decideRetraction(request, false);
  }

  static Response rejectEntry(Request request) {
    long index = InboxHandlers.parseIndex(request);
    return InboxHandlers.createResponse(
        request, InboxHandlers.changeEntry(request, index, inbox -> inbox.rejectEntry(index)));
  }

  static Response acceptNotes(Request request) throws IOException {
    return decideEntries(
        request,
        entry -> entry.kind() == InboxEntry.Kind.QUARANTINED && !isRetraction(entry),
        ReceivedNotes::acceptEntry);
  }

  static Response rejectRetractions(Request request) throws IOException {
    return decideEntries(
        request,
        entry -> entry.message() != null && entry.message().disputedRetractionId() != null,
        (inbox, index) -> inbox.decideDispute(index, false));
  }

  static Response listOverturned(Request request) {
    ObjectNode json = Json.createObject();
    ArrayNode entries = json.putArray("entries");
    request
        .getDevice()
        .query(services -> services.messages().getInbox().listOverturnedIndexes())
        .forEach(index -> entries.addObject().put("index", index));
    return Response.fromJson(Status.OK, json);
  }

  static Response dismissOverturned(Request request) {
    long index = InboxHandlers.parseIndex(request);
    return InboxHandlers.createResponse(
        request,
        InboxHandlers.changeEntry(request, index, inbox -> inbox.dismissOverturned(index)));
  }

  /** The index may be that of the retraction, or of the note that it retracts. */
  private static Response decideRetraction(Request request, boolean accepted) {
    long index = InboxHandlers.parseIndex(request);
    return InboxHandlers.createResponse(
        request,
        InboxHandlers.changeEntry(
            request,
            index,
            inbox ->
                !isRetraction(inbox.getEntry(index))
                    ? inbox.decideDispute(index, accepted)
                    : accepted ? inbox.acceptEntry(index) : inbox.rejectEntry(index)));
  }

  private static boolean isRetraction(InboxEntry entry) {
    InboxEntry.Message message = entry.message();
    return message == null ? entry.retractedId() != null : message.content().retraction();
  }

  /** Applies {@code decision} oldest first, so that accepted notes keep their sender's order. */
  private static Response decideEntries(
      Request request, Predicate<InboxEntry> isUndecided, BiConsumer<ReceivedNotes, Long> decision)
      throws IOException {
    Fields body = request.parseJsonBody("sender", "last_index");
    DeviceAccess device = request.getDevice();
    String senderId = body.getText("sender");
    Member sender =
        device
            .query(services -> Optional.ofNullable(services.membership().findMember(senderId)))
            .orElseThrow(
                () ->
                    HttpException.createBadRequest(
                        "sender '" + senderId + "' is not in the roster"));
    InboxFilter filter =
        new InboxFilter(
            null, null, null, null, null, other -> other.index() == sender.index(), null, true);
    List<Long> indexes = new ArrayList<>();
    long beforeIndex =
        body.findInteger("last_index", 0).map(index -> index + 1).orElse(Long.MAX_VALUE);
    while (beforeIndex > 0) {
      long position = beforeIndex;
      InboxFilter.Batch batch =
          device.query(
              services ->
                  services.messages().getInbox().searchEntries(filter, position, BATCH_SIZE));
      batch.entries().stream().filter(isUndecided).forEach(entry -> indexes.add(entry.index()));
      beforeIndex = batch.nextBeforeIndex();
    }
    Collections.reverse(indexes);
    for (int start = 0; start < indexes.size(); start += BATCH_SIZE) {
      List<Long> batch = indexes.subList(start, Math.min(indexes.size(), start + BATCH_SIZE));
      device.run(
          services -> {
            ReceivedNotes inbox = services.messages().getInbox();
            batch.stream()
                .filter(index -> isUndecided.test(inbox.getEntry(index)))
                .forEach(index -> decision.accept(inbox, index));
          });
    }
    return Response.fromJson(Status.OK, Json.createObject().put("count", indexes.size()));
  }
}
