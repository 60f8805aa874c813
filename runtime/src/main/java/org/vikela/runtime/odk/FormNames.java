package org.vikela.runtime.odk;

import java.util.Locale;
import org.vikela.core.app.FormArchive;
import org.vikela.core.file.model.MediaNames;

/** A form is a file {@code NAME.xml}, and its media are files {@code NAME-media/FILE}. */
public final class FormNames {
  static final int MAX_FORM_BYTES = FormArchive.MAX_FORM_BYTES;

  private static final String FORM_SUFFIX = FormArchive.FORM_SUFFIX;

  private FormNames() {}

  public static boolean isFormName(String name) {
    return name.toLowerCase(Locale.ROOT).endsWith(FORM_SUFFIX);
  }

  /** Returns whether the parent directory of {@code name} may hold the media of a form. */
  static boolean isInMediaDirectory(String name) {
    return name.substring(0, name.lastIndexOf('/') + 1).endsWith(MediaNames.DIRECTORY_SUFFIX);
  }
}
