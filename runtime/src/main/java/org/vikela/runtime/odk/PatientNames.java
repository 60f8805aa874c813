package org.vikela.runtime.odk;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the patient's name among the answers of a submission, by the names of their fields. */
final class PatientNames {
  private static final String PATIENT = "(patiente?|child|client|enfant|malade|mgonjwa|mtoto)";
  private static final String NAME =
      "((full|first|given|middle|last|family|other|sur)?names?|(pre)?noms?(complet)?|m?a?jina(kamili)?)";

  /**
   * In descending order of certainty. Each matches a field's name in lower case, without
   * separators.
   */
  private static final List<Pattern> FIELD_PATTERNS =
      Stream.of(
              "vikelapatient",
              PATIENT + "s?" + NAME + "|" + NAME + "(of|de|du|del|la|ya)?" + PATIENT,
              "patiente?",
              NAME)
          .map(Pattern::compile)
          .collect(Collectors.toList());

  private static final Pattern SEPARATORS = Pattern.compile("[_.-]");

  private PatientNames() {}

  /**
   * Joins the best matching answers of one group, such as a first and a last name. Returns {@code
   * instanceName} rather than a field that is just called "name", which may be anybody's.
   */
  static String findName(List<Answers.Item> items, String instanceName) {
    List<String> fieldNames =
        items.stream()
            .map(
                item ->
                    SEPARATORS
                        .matcher(item.path().substring(item.path().lastIndexOf('/') + 1))
                        .replaceAll("")
                        .toLowerCase(Locale.ROOT))
            .collect(Collectors.toList());
    for (Pattern pattern :
        FIELD_PATTERNS.subList(0, FIELD_PATTERNS.size() - (instanceName.isEmpty() ? 0 : 1))) {
      List<Answers.Item> matches =
          IntStream.range(0, items.size())
              .filter(index -> pattern.matcher(fieldNames.get(index)).matches())
              .mapToObj(items::get)
              .filter(item -> item.value() != null && !FileChoices.isUuid(item.value()))
              .collect(Collectors.toList());
      if (!matches.isEmpty()) {
        String group = getGroupPath(matches.get(0));
        return matches.stream()
            .filter(item -> getGroupPath(item).equals(group))
            .map(Answers.Item::value)
            .distinct()
            .collect(Collectors.joining(" "));
      }
    }
    return instanceName;
  }

  private static String getGroupPath(Answers.Item item) {
    return item.path().substring(0, item.path().lastIndexOf('/'));
  }
}
