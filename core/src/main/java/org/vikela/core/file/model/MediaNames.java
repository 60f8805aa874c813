package org.vikela.core.file.model;

import java.util.regex.Pattern;

/** The media of a form {@code NAME.xml} are files {@code NAME-media/FILE}. */
public final class MediaNames {
  public static final String FORM_SUFFIX = ".xml";
  public static final String DIRECTORY_SUFFIX = "-media/";

  private static final Pattern MEDIA_NAME =
      Pattern.compile("[^./\\\\:\\p{Cntrl}][^/\\\\:\\p{Cntrl}]*");

  private MediaNames() {}

  /** Returns whether a client can use {@code name} for a file inside its media directory. */
  public static boolean isMediaName(String name) {
    return MEDIA_NAME.matcher(name).matches();
  }

  /** Returns the start of the name keys of the media of {@code formName}. */
  public static String getMediaPrefix(String formName) {
    return FileNames.toKey(formName.substring(0, formName.length() - FORM_SUFFIX.length()))
        + DIRECTORY_SUFFIX;
  }
}
