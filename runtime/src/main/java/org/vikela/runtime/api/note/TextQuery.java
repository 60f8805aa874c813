package org.vikela.runtime.api.note;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.TermPage;
import org.vikela.runtime.odk.AnswerReader;
import org.vikela.runtime.odk.Answers;
import org.vikela.runtime.search.SearchTerm;
import org.vikela.runtime.search.Tokenizer;

/** Matches the inbox entries that contain every term of a query. Not thread-safe. */
final class TextQuery {
  private static final int REPLACEMENT_CHARACTER = 0xfffd;

  /** Testing more values against each page would cost more than it saves. */
  private static final int MAX_CHOICE_VALUES = 256;

  private final Tokenizer tokenizer = new Tokenizer();
  private final boolean searchesSender;
  private final AnswerReader answers;
  private final List<Condition> conditions;
  private final Map<Integer, SenderConditions> conditionsBySender = new HashMap<>();

  /** A sender's names can differ between her notes. */
  private record SenderConditions(Enrolment names, List<Condition> unmet) {}

  /** A term, with what a note that has it must contain before its form's labels are applied. */
  private static final class Condition {
    final SearchTerm term;

    /** The id that the term may be. */
    final @Nullable Long messageId;

    /** The tokens of each of {@link #choiceValues}. */
    final List<SearchTerm> choiceTerms = new ArrayList<>();

    /** The values of the choices from media files whose labels have the term. */
    final Set<String> choiceValues = new HashSet<>();

    /** Whether a label may supply the term for a value that is not in {@link #choiceValues}. */
    boolean inLabel;

    /** The result of {@link #selectEntries} for the latest page. */
    long pageEntries;

    Condition(SearchTerm term) {
      this.term = term;
      messageId = MessageIds.parse(term.getJoinedTokens());
    }

    /** Returns a mask of the entries of {@code page} that may meet this condition. */
    long selectEntries(TermPage page) {
      long entries = term.selectEntries(page);
      for (SearchTerm value : choiceTerms) {
        entries |= value.selectEntriesWithTokens(page);
      }
      if (messageId != null) {
        entries |= page.findEqual(NoteTerms.encodeId(messageId));
      }
      return inLabel ? entries | page.findEqual(NoteTerms.SUBMISSION) : entries;
    }
  }

  /** Unless {@code searchesSender}, the names of a note's sender meet no condition. */
  TextQuery(String query, boolean searchesSender, AnswerReader answers) {
    this.searchesSender = searchesSender;
    this.answers = answers;
    conditions =
        SearchTerm.parseQuery(query, tokenizer).stream()
            .map(Condition::new)
            .collect(Collectors.toList());
    if (!conditions.isEmpty()) {
      answers
          .listChoiceTexts()
          .flatMap(this::selectFound)
          .forEach(condition -> condition.inLabel = true);
      answers.listFileChoices().forEach(this::addFileChoice);
    }
  }

  boolean isEmpty() {
    return conditions.isEmpty();
  }

  /** Returns whether the id, name or village of {@code sender} has any of the terms. */
  boolean matchesSender(Member sender) {
    return listUnmetConditions(sender).size() < conditions.size();
  }

  /** Implements {@link InboxFilter.TermTest}. The result is valid until the next call. */
  BiPredicate<Member, Integer> testPage(TermPage page) {
    conditions.forEach(condition -> condition.pageEntries = condition.selectEntries(page));
    return (sender, offset) -> {
      for (Condition condition : listUnmetConditions(sender)) {
        if (((condition.pageEntries >>> offset) & 1) == 0) {
          return false;
        }
      }
      return true;
    };
  }

  boolean matchesEntry(InboxEntry entry, List<String> fileNames) {
    InboxEntry.Message message = entry.message();
    return message == null
        ? matchesNote(entry.sender(), 0, null, fileNames)
        : matchesNote(entry.sender(), message.messageId(), message.content(), fileNames);
  }

  /** Returns whether {@code entry} is a submission whose patient has every term. */
  boolean matchesPatient(InboxEntry entry) {
    NoteContent content = entry.message() == null ? null : entry.message().content();
    List<Condition> missing = new ArrayList<>(conditions);
    if (content != null
        && NoteContent.isSubmissionType(content.contentType())
        && mayHaveAnswers(missing, new String(content.body(), UTF_8))) {
      answers
          .readAnswers(content, null)
          .ifPresent(found -> removeFound(missing, found.findPatient()));
    }
    return missing.isEmpty();
  }

  /** {@code party} is the sender of a received note, or the destination of a sent one. */
  boolean matchesNote(
      Member party, long messageId, @Nullable NoteContent content, List<String> fileNames) {
    if (isEmpty()) {
      return true;
    }
    List<Condition> missing = new ArrayList<>(listUnmetConditions(party));
    if (content != null && !missing.isEmpty()) {
      missing.removeIf(condition -> Objects.equals(condition.messageId, messageId));
      fileNames.forEach(name -> removeFound(missing, name));
      removeFound(missing, content.author());
      searchBody(missing, content);
    }
    return missing.isEmpty();
  }

  private void addFileChoice(Map.Entry<String, String> choice) {
    selectFound(choice.getValue())
        .forEach(
            condition -> {
              if (condition.choiceValues.size() == MAX_CHOICE_VALUES) {
                condition.inLabel = true;
              } else if (condition.choiceValues.add(choice.getKey())) {
                condition.choiceTerms.add(new SearchTerm(tokenizer.tokenizeText(choice.getKey())));
              }
            });
  }

  private Stream<Condition> selectFound(String text) {
    String tokens = tokenizer.tokenizeText(text);
    return conditions.stream().filter(condition -> condition.term.isFoundIn(tokens));
  }

  /** Returns the conditions that the id, name and village of {@code sender} do not meet. */
  private List<Condition> listUnmetConditions(Member sender) {
    if (!searchesSender) {
      return conditions;
    }
    Enrolment names = sender.enrolment();
    SenderConditions known = conditionsBySender.get(sender.index());
    if (known == null || !known.names().equals(names)) {
      List<Condition> missing = new ArrayList<>(conditions);
      Stream.of(names.deviceId(), names.name(), names.village())
          .forEach(text -> removeFound(missing, text));
      known = new SenderConditions(names, missing);
      conditionsBySender.put(sender.index(), known);
    }
    return known.unmet();
  }

  private void removeFound(List<Condition> missing, String text) {
    if (!missing.isEmpty() && !text.isEmpty()) {
      String tokens = tokenizer.tokenizeText(text);
      missing.removeIf(condition -> condition.term.isFoundIn(tokens));
    }
  }

  /** A submission is searched by its name and its answers in any language, not by its markup. */
  private void searchBody(List<Condition> missing, NoteContent content) {
    String body = new String(content.body(), UTF_8);
    if (NoteContent.isSubmissionType(content.contentType()) && !mayHaveAnswers(missing, body)) {
      return;
    }
    Optional<Answers> submission = answers.readAnswers(content, null);
    if (!submission.isPresent()) {
      removeFound(missing, body);
      return;
    }
    removeFound(missing, submission.get().instanceName());
    searchAnswers(missing, submission.get());
    for (String language : submission.get().languages()) {
      if (!missing.isEmpty()) {
        answers.readAnswers(content, language).ifPresent(found -> searchAnswers(missing, found));
      }
    }
  }

  /** Each of an answer's choices is searched by itself, as the index cannot have them joined. */
  private void searchAnswers(List<Condition> missing, Answers submission) {
    for (Answers.Item item : submission.items()) {
      String value = item.value();
      String rawValue = item.rawValue();
      if (value != null) {
        removeFound(missing, Objects.toString(rawValue, ""));
        if (!value.equals(rawValue)) {
          Stream.of(value.split(", ", -1)).forEach(label -> removeFound(missing, label));
        }
      }
    }
  }

  /** Rules most submissions out without parsing their {@code document}, which costs far more. */
  private boolean mayHaveAnswers(List<Condition> missing, String document) {
    // A character reference or another encoding can hide a word.
    if (document.indexOf('&') >= 0 || document.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      return true;
    }
    List<Condition> literal = new ArrayList<>(missing);
    literal.removeIf(
        condition ->
            condition.inLabel || condition.choiceValues.stream().anyMatch(document::contains));
    removeFound(literal, document);
    return literal.isEmpty();
  }
}
