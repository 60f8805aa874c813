package org.vikela.scenario;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import org.apache.commons.text.similarity.DamerauLevenshteinDistance;

/** Matches a misspelt file, column or setting name to a known one. */
public final class Spelling {
  private static final int CHARACTERS_PER_EDIT = 3;
  private static final int MAX_EDIT_COUNT = 3;
  private static final DamerauLevenshteinDistance DISTANCE = new DamerauLevenshteinDistance();

  private Spelling() {}

  /**
   * Returns the closest of the lower-case {@code candidates} within a few edits of {@code name}.
   */
  public static Optional<String> findSimilarName(String name, Collection<String> candidates) {
    String lowerCaseName = name.toLowerCase(Locale.ROOT);
    return candidates.stream()
        .filter(
            candidate ->
                DISTANCE.apply(lowerCaseName, candidate)
                    <= Math.min(MAX_EDIT_COUNT, candidate.length() / CHARACTERS_PER_EDIT))
        .min(Comparator.comparing(candidate -> DISTANCE.apply(lowerCaseName, candidate)));
  }
}
