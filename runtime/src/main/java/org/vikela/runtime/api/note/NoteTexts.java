package org.vikela.runtime.api.note;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Collections;
import java.util.Optional;
import java.util.stream.Collectors;
import org.vikela.core.message.api.NoteContent;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.odk.AnswerReader;
import org.vikela.runtime.odk.Answers;

/** Finds the text that a person reads in a note. */
final class NoteTexts {
  private final AnswerReader answers;

  NoteTexts(DeviceAccess device) {
    answers = new AnswerReader(device);
  }

  static String chooseExtension(NoteContent content) {
    if (NoteContent.isSubmissionType(content.contentType())) {
      return "xml";
    }
    return decodeText(content.body()).isPresent() ? "txt" : "bin";
  }

  /** Returns the questions and answers of a submission, or the text of another note. */
  String describeContent(NoteContent content) {
    return answers
        .readAnswers(content, null)
        .map(
            found ->
                found.items().stream()
                    .map(NoteTexts::formatItem)
                    .collect(Collectors.joining("\n", formatTitle(found) + "\n", "")))
        .orElseGet(() -> decodeText(content.body()).orElse(""));
  }

  private static String formatTitle(Answers answers) {
    return answers.formTitle()
        + (answers.instanceName().isEmpty() ? "" : ": " + answers.instanceName())
        + (answers.correction() ? " (CORRECTED form)" : "")
        + (answers.formAvailable() ? "" : " (raw values)");
  }

  private static String formatItem(Answers.Item item) {
    return String.join("", Collections.nCopies(item.depth(), "  "))
        + item.label()
        + (item.value() == null ? "" : ": " + item.value());
  }

  private static Optional<String> decodeText(byte[] body) {
    try {
      return Optional.of(UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString())
          .filter(text -> text.indexOf(0) < 0);
    } catch (CharacterCodingException notText) {
      return Optional.empty();
    }
  }
}
