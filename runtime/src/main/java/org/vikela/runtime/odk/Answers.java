package org.vikela.runtime.odk;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An ODK submission as a person reads it.
 *
 * @param formAvailable whether the form that was filled in supplied the labels; otherwise they are
 *     element names, and the values are as submitted
 * @param languages the form's translations
 * @param instanceName the name that the form gave the submission, often with the patient's; or
 *     empty
 * @param correction whether it is an edit of an earlier submission
 */
public record Answers(
    String formTitle,
    boolean formAvailable,
    List<String> languages,
    String instanceName,
    boolean correction,
    List<Item> items) {
  /** Returns the patient's name, or else {@code instanceName}. */
  public String findPatient() {
    return PatientNames.findName(items, instanceName);
  }

  /**
   * An answered question or, with no values, the heading of a group.
   *
   * @param value the answer, with the labels of its choices
   * @param rawValue the answer as it was submitted
   * @param depth the number of headings above it
   * @param metadata whether the client filled it in, as it does the start time, or it is for Vikela
   * @param path that of its element below the root; empty for a heading
   */
  public record Item(
      String label,
      @Nullable String value,
      @Nullable String rawValue,
      int depth,
      boolean metadata,
      String path) {
    static Item createHeading(String label, int depth) {
      return new Item(label, null, null, depth, false, "");
    }
  }
}
