package org.vikela.runtime.search;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A typed number that may be a phone number, or its start. A device does not know its country, so
 * any one to three digits may be the country code.
 *
 * @param commonDigits the digits that every form of the number contains
 * @param forms matches those forms in the output of {@link Tokenizer}
 */
record PhoneNumber(String commonDigits, Pattern forms) {
  private static final int MAX_CODE_DIGITS = 3;
  private static final int MIN_NATIONAL_DIGITS = 6;
  private static final int MAX_DIGITS = 17;

  /** Without a plus sign or 00, only a number this long is taken to start with a country code. */
  private static final int MIN_INTERNATIONAL_DIGITS = 11;

  private static final Pattern NUMBER = Pattern.compile("(\\+ )?[0-9][0-9 ]*");

  static Optional<PhoneNumber> parseTokens(String tokens) {
    String digits = tokens.replaceAll("[^0-9]", "");
    if (!NUMBER.matcher(tokens).matches() || digits.length() > MAX_DIGITS) {
      return Optional.empty();
    }
    String significant = stripZeros(digits);
    List<String> forms = new ArrayList<>();
    String commonDigits = significant;
    if (tokens.startsWith("+")
        || digits.startsWith("00")
        || (!digits.startsWith("0") && digits.length() >= MIN_INTERNATIONAL_DIGITS)) {
      for (int length = 1; length <= Math.min(MAX_CODE_DIGITS, significant.length()); length++) {
        String national = stripZeros(significant.substring(length));
        if (national.length() >= MIN_NATIONAL_DIGITS) {
          forms.add(createForm(allowSpaces(significant.substring(0, length)), national));
          commonDigits = national;
        }
      }
    } else if (significant.length() >= MIN_NATIONAL_DIGITS) {
      forms.add(createForm("(?:[0-9] ?){1,3}", significant));
    }
    return forms.isEmpty()
        ? Optional.empty()
        : Optional.of(new PhoneNumber(commonDigits, Pattern.compile(String.join("|", forms))));
  }

  boolean isFoundIn(String tokens) {
    return tokens.replace(" ", "").contains(commonDigits) && forms.matcher(tokens).find();
  }

  private static String createForm(String codePattern, String national) {
    return "(?<![0-9])(?:(?:0 ?0 ?)?" + codePattern + ")?(?:0 ?)?" + allowSpaces(national);
  }

  private static String allowSpaces(String digits) {
    return digits.chars().mapToObj(digit -> (char) digit + " ?").collect(Collectors.joining());
  }

  private static String stripZeros(String digits) {
    return digits.replaceFirst("^0+", "");
  }
}
