package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.NoteContent;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;
import org.vikela.runtime.odk.AnswerReader;
import org.vikela.runtime.odk.Answers;

/** The questions and answers of the ODK submission in a received or sent note. */
final class AnswerHandlers {
  private AnswerHandlers() {}

  static Response getReceivedAnswers(Request request) {
    long index = InboxHandlers.parseIndex(request);
    return createResponse(
        request,
        messages -> StoredNote.readReceived(messages.getInbox().getEntry(index), messages));
  }

  static Response getSentAnswers(Request request) {
    long messageId = MessageHandlers.parseMessageId(request);
    return createResponse(request, messages -> StoredNote.readSent(messageId, messages));
  }

  static void putFormWithdrawal(
      ObjectNode json, @Nullable NoteContent content, AnswerReader reader) {
    Optional.ofNullable(content)
        .flatMap(reader::findWithdrawal)
        .ifPresent(
            withdrawal ->
                json.putObject("form_withdrawal")
                    .put("publisher", withdrawal.publisher())
                    .put("reason", withdrawal.reason()));
  }

  private static Response createResponse(
      Request request, Function<Messages, StoredNote> noteReader) {
    String language = request.parseQuery().findText("language").orElse(null);
    StoredNote note = request.getDevice().query(services -> noteReader.apply(services.messages()));
    AnswerReader reader = new AnswerReader(request.getDevice());
    Answers answers =
        Optional.ofNullable(note.content())
            .flatMap(content -> reader.readAnswers(content, language))
            .orElseThrow(
                () ->
                    new HttpException(
                        Status.NOT_FOUND, "this device has no such note with an ODK submission"));
    Set<String> attachmentNames =
        note.attachments().items().stream()
            .map(item -> item.descriptor().name())
            .collect(Collectors.toSet());
    ObjectNode json =
        Json.createObject()
            .put("form_title", answers.formTitle())
            .put("form_available", answers.formAvailable())
            .put("version_matches", answers.formAvailable());
    if (!answers.instanceName().isEmpty()) {
      json.put("instance_name", answers.instanceName());
    }
    String patient = answers.findPatient();
    if (!patient.isEmpty()) {
      json.put("patient", patient);
    }
    if (answers.correction()) {
      json.put("is_correction", true);
    }
    putFormWithdrawal(json, note.content(), reader);
    answers.languages().forEach(json.putArray("languages")::add);
    ArrayNode array = json.putArray("answers");
    for (Answers.Item item : answers.items()) {
      ObjectNode answer = array.addObject().put("label", item.label()).put("depth", item.depth());
      if (item.value() != null) {
        answer.put("value", item.value()).put("raw_value", item.rawValue());
      }
      if (item.metadata()) {
        answer.put("metadata", true);
      }
      if (attachmentNames.contains(item.rawValue())) {
        answer.put("attachment", item.rawValue());
      }
    }
    return Response.fromJson(Status.OK, json);
  }
}
