package org.vikela.runtime.odk;

import java.util.Locale;
import java.util.regex.Pattern;
import org.vikela.core.file.model.FileNames;

/** A form is a file {@code NAME.xml}, and its media are files {@code NAME-media/FILE}. */
final class FormNames {
  static final int MAX_FORM_BYTES = 4 << 20;

  private static final String FORM_SUFFIX = ".xml";
  private static final String MEDIA_SUFFIX = "-media/";
  private static final Pattern MEDIA_NAME =
      Pattern.compile("[^./\\\\:\\p{Cntrl}][^/\\\\:\\p{Cntrl}]*");

  private FormNames() {}

  static boolean isFormName(String name) {
    return name.toLowerCase(Locale.ROOT).endsWith(FORM_SUFFIX) && !name.contains(MEDIA_SUFFIX);
  }

  /** Returns whether a client can use {@code name} for a file inside its media directory. */
  static boolean isMediaName(String name) {
    return MEDIA_NAME.matcher(name).matches();
  }

  static String getMediaPrefix(String formName) {
    return FileNames.toKey(formName.substring(0, formName.length() - FORM_SUFFIX.length()))
        + MEDIA_SUFFIX;
  }
}
