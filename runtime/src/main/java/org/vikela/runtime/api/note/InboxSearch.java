package org.vikela.runtime.api.note;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.InboxCounts;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.message.api.Priority;
import org.vikela.runtime.api.common.SearchText;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.odk.AnswerReader;

/**
 * Streams the result of an inbox search. The device is blocked for one small batch at a time, and
 * text is matched between those calls.
 */
final class InboxSearch {
  private static final long DEFAULT_LIMIT = 50;

  /** A page ends after this long, so that a client can show its entries or abandon the search. */
  private static final long MAX_PAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Where the terms of a query must be: anywhere, all in the patient's name, all in the note, or
   * some in its sender's names.
   */
  private enum Scope {
    ANY,
    PATIENT,
    CONTENT,
    SENDER
  }

  private final Request request;
  private final InboxFilter filter;
  private final TextQuery text;
  private final Scope scope;
  private final long beforeIndex;
  private final long limit;

  private InboxSearch(Request request) {
    this.request = request;
    Fields query = request.parseQuery();
    scope = query.findEnum("match", Scope.class).orElse(Scope.ANY);
    text =
        new TextQuery(
            query.findText("q").orElse(""),
            scope == Scope.ANY || scope == Scope.SENDER,
            new AnswerReader(request.getDevice()));
    filter =
        new InboxFilter(
            query.findBoolean("unread").orElse(null),
            query.findEnum("priority", Priority.class).orElse(null),
            query.findBoolean("answered").orElse(null),
            query.findBoolean("forwarded").orElse(null),
            query.findBoolean("set_aside").orElse(null),
            Stream.of(
                    createSenderTest(query.findText("sender"), Enrolment::deviceId),
                    createSenderTest(query.findText("village"), Enrolment::village),
                    Optional.<Predicate<Member>>of(text::matchesSender)
                        .filter(test -> scope == Scope.SENDER))
                .filter(Optional::isPresent)
                .map(Optional::get)
                .reduce(Predicate::and)
                .orElse(null),
            query.findText("destination").map(id -> getMember(request, id)).orElse(null),
            query.findBoolean("undecided").orElse(null));
    beforeIndex = query.findInteger("before", 1).orElse(Long.MAX_VALUE);
    limit = query.findInteger("limit", 0).orElse(DEFAULT_LIMIT);
  }

  static Response searchInbox(Request request) throws IOException {
    InboxSearch search = new InboxSearch(request);
    request.exchange().heap().reserveBytes(LogListing.MAX_BATCH_BYTES);
    InboxCounts counts =
        request.getDevice().query(services -> services.messages().getInbox().getCounts());
    return Response.streamJsonObject(json -> search.writeBody(json, counts));
  }

  private void writeBody(JsonGenerator json, InboxCounts counts) throws IOException {
    json.writeNumberField("unread_count", counts.unreadCount());
    json.writeNumberField("unread_urgent_count", counts.unreadUrgentCount());
    json.writeNumberField("set_aside_count", counts.setAsideCount());
    json.writeNumberField("undecided_count", counts.undecidedCount());
    json.writeStringField("archive_path", request.appendKey(Archive.PATH));
    json.writeArrayFieldStart("entries");
    Long nextBefore = writeEntries(json);
    json.writeEndArray();
    json.writeObjectField("next_before", nextBefore);
  }

  /** Returns where the next page starts, or null if no further entry matches. */
  private @Nullable Long writeEntries(JsonGenerator json) throws IOException {
    long remaining = limit;
    long position = beforeIndex;
    long startNanos = System.nanoTime();
    do {
      InboxFilter.Batch batch = readBatch(position, text.isEmpty() ? remaining : Long.MAX_VALUE);
      List<InboxEntry> matches = new ArrayList<>();
      Map<Long, AttachmentList> files =
          text.isEmpty() || batch.entries().isEmpty()
              ? Map.of()
              : request
                  .getDevice()
                  .query(
                      services ->
                          AttachmentHandlers.listReceived(batch.entries(), services.messages()));
      for (InboxEntry entry : batch.entries()) {
        if (scope == Scope.PATIENT
            ? text.matchesPatient(entry)
            : text.matchesEntry(
                entry, files.getOrDefault(entry.index(), AttachmentList.EMPTY).listNames())) {
          if (remaining-- == 0) {
            writeMatches(json, matches);
            return entry.index() + 1;
          }
          matches.add(entry);
        }
      }
      writeMatches(json, matches);
      position = batch.nextBeforeIndex();
    } while (position > 0 && System.nanoTime() - startNanos < MAX_PAGE_NANOS);
    return position > 0 ? position : null;
  }

  private void writeMatches(JsonGenerator json, List<InboxEntry> matches) throws IOException {
    if (matches.isEmpty()) {
      return;
    }
    List<ObjectNode> encoded =
        request
            .getDevice()
            .query(
                services ->
                    matches.stream()
                        .map(entry -> InboxJson.encodeEntry(entry, services.messages(), request))
                        .collect(Collectors.toList()));
    for (ObjectNode entry : encoded) {
      json.writeTree(entry);
    }
  }

  /** Reads one entry more than {@code count}, which shows whether there is a next page. */
  private InboxFilter.Batch readBatch(long position, long count) {
    int batchLimit = (int) Math.min(count, Integer.MAX_VALUE - 1) + 1;
    return request
        .getDevice()
        .query(
            services ->
                services
                    .messages()
                    .getInbox()
                    .searchEntries(
                        filter, text.isEmpty() ? null : text::testPage, position, batchLimit));
  }

  private static Optional<Predicate<Member>> createSenderTest(
      Optional<String> expected, Function<Enrolment, String> field) {
    SearchText searchText = new SearchText();
    return expected
        .map(value -> searchText.foldText(value).trim())
        .map(
            key ->
                member -> key.equals(searchText.foldText(field.apply(member.enrolment())).trim()));
  }

  private static Member getMember(Request request, String id) {
    return request
        .getDevice()
        .query(services -> Optional.ofNullable(services.membership().findMember(id)))
        .orElseThrow(
            () -> HttpException.createBadRequest("destination '" + id + "' is not in the roster"));
  }
}
