package org.vikela.runtime.odk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The texts of a blank form. A path is that of an element below the root of a submission. A text
 * may enclose a path in {@link #OUTPUT_DELIMITER}, which stands for that element's answer.
 */
final class FormLabels {
  /** XML cannot hold this character. */
  static final String OUTPUT_DELIMITER = "\0";

  /** A text, or the id of its translations. */
  record Label(String text, boolean translated) {}

  /** Choices that are the items of a secondary instance, with the names of two of their fields. */
  record Itemset(String instanceId, String valueField, Label labelField) {}

  /** A question or a group. */
  static final class Control {
    final Map<String, Label> choices = new HashMap<>();

    /** The groups with no reference that enclose it within its parent, outermost first. */
    final List<Control> sections = new ArrayList<>();

    @Nullable Label label;
    @Nullable Label hint;
    @Nullable Itemset itemset;
    boolean multiple;
    boolean repeated;
  }

  final Map<String, Control> controlsByPath = new HashMap<>();
  final Map<String, Map<String, String>> textsByLanguage = new LinkedHashMap<>();

  /** An item alternates between field names and values, as a form can have tens of thousands. */
  final Map<String, List<List<String>>> itemsByInstance = new HashMap<>();

  /** The media names of the secondary instances that are CSV files. */
  final Map<String, String> fileNamesByInstance = new HashMap<>();

  String defaultLanguage = "";

  /**
   * Returns the language named {@code requested}, or the one with that code, as in "Swahili (sw)",
   * "Swahili (sw-KE)", "Swahili" or "Kiswahili"; else the default.
   */
  String selectLanguage(@Nullable String requested) {
    if (requested == null || textsByLanguage.containsKey(requested)) {
      return Objects.requireNonNullElse(requested, defaultLanguage);
    }
    Locale locale = Locale.forLanguageTag(requested);
    Pattern names =
        Pattern.compile(
            String.join(
                "|",
                ".*\\(" + Pattern.quote(requested) + "(-\\w+)*\\)",
                Pattern.quote(locale.getDisplayLanguage(Locale.ENGLISH)),
                Pattern.quote(locale.getDisplayLanguage(locale))),
            Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);
    return textsByLanguage.keySet().stream()
        .filter(
            language -> language.equalsIgnoreCase(requested) || names.matcher(language).matches())
        .findFirst()
        .orElse(defaultLanguage);
  }

  /**
   * Returns the text of {@code label} in {@code language}, else in the default one, else in any.
   */
  Optional<String> findText(@Nullable Label label, String language) {
    if (label == null || !label.translated()) {
      return Optional.ofNullable(label).map(Label::text).filter(text -> !text.isEmpty());
    }
    return Stream.concat(Stream.of(language, defaultLanguage), textsByLanguage.keySet().stream())
        .map(name -> textsByLanguage.getOrDefault(name, Map.of()).getOrDefault(label.text(), ""))
        // XLSForm converters write a hyphen for a missing translation.
        .filter(text -> !text.isEmpty() && !text.equals("-"))
        .findFirst();
  }

  /**
   * Returns nothing if choices with different labels have {@code value}, as no filter is evaluated.
   */
  Optional<String> findChoiceText(Control control, String value, String language) {
    Itemset itemset = control.itemset;
    if (itemset == null) {
      return findChoiceLabel(control.choices.get(value), language);
    }
    Set<String> texts = new HashSet<>();
    for (List<String> item : itemsByInstance.getOrDefault(itemset.instanceId(), List.of())) {
      if (getField(item, itemset.valueField()).equals(value)) {
        Label field = itemset.labelField();
        findChoiceLabel(new Label(getField(item, field.text()), field.translated()), language)
            .ifPresent(texts::add);
      }
    }
    return texts.size() == 1 ? texts.stream().findFirst() : Optional.empty();
  }

  /** A hyphen in every language is no missing translation, but a choice such as a test's "-". */
  private Optional<String> findChoiceLabel(@Nullable Label label, String language) {
    Optional<String> text = findText(label, language);
    if (text.isPresent() || label == null || !label.translated()) {
      return text;
    }
    return textsByLanguage.values().stream()
        .map(texts -> texts.getOrDefault(label.text(), ""))
        .filter(translation -> !translation.isEmpty())
        .findFirst();
  }

  /** Returns a superset of the results of {@link #findChoiceText} in every language. */
  Stream<String> listChoiceTexts() {
    return Stream.concat(
            controlsByPath.values().stream()
                .flatMap(control -> control.choices.values().stream())
                .map(Label::text),
            itemsByInstance.values().stream().flatMap(List::stream).flatMap(List::stream))
        .flatMap(
            text ->
                Stream.concat(
                    Stream.of(text),
                    textsByLanguage.values().stream().map(texts -> texts.getOrDefault(text, ""))));
  }

  private static String getField(List<String> item, String name) {
    for (int index = 0; index < item.size(); index += 2) {
      if (item.get(index).equals(name)) {
        return item.get(index + 1);
      }
    }
    return "";
  }
}
