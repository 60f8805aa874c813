package org.vikela.runtime.odk;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the server needs to know of a blank XForm.
 *
 * @param version empty if the form has none
 * @param mediaNames the files that the form refers to by a constant name
 * @param mediaPrefixes the constant starts of the media names that the form computes
 * @param entityListNames the lists whose entities the form creates or updates on the handset
 * @param hasPriorityField whether a submission can be marked as urgent
 * @param defect why submissions of the form cannot travel as notes, or null if they can
 */
record FormDefinition(
    String formId,
    String title,
    String version,
    Set<String> mediaNames,
    Set<String> mediaPrefixes,
    Set<String> entityListNames,
    boolean hasPriorityField,
    @Nullable String defect) {
  boolean mayUseMedia(String name) {
    return mediaNames.contains(name) || mediaPrefixes.stream().anyMatch(name::startsWith);
  }
}
