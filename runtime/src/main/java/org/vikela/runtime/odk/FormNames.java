package org.vikela.runtime.odk;

import java.util.Locale;
import java.util.regex.Pattern;
import org.bouncycastle.util.encoders.Hex;
import org.vikela.core.app.FormArchive;
import org.vikela.core.file.model.FileNames;
import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.ByteWriter;

/** A form is a file {@code NAME.xml}, and its media are files {@code NAME-media/FILE}. */
public final class FormNames {
  static final int MAX_FORM_BYTES = FormArchive.MAX_FORM_BYTES;

  private static final String FORM_SUFFIX = FormArchive.FORM_SUFFIX;
  private static final String MEDIA_SUFFIX = "-media/";
  private static final Pattern MEDIA_NAME =
      Pattern.compile("[^./\\\\:\\p{Cntrl}][^/\\\\:\\p{Cntrl}]*");

  private FormNames() {}

  public static boolean isFormName(String name) {
    return name.toLowerCase(Locale.ROOT).endsWith(FORM_SUFFIX);
  }

  /** Returns whether the parent directory of {@code name} may hold the media of a form. */
  static boolean isInMediaDirectory(String name) {
    return name.substring(0, name.lastIndexOf('/') + 1).endsWith(MEDIA_SUFFIX);
  }

  /** Returns whether a client can use {@code name} for a file inside its media directory. */
  static boolean isMediaName(String name) {
    return MEDIA_NAME.matcher(name).matches();
  }

  /** Returns the catalog's content key for one version of a form. */
  static String computeContentKey(String formId, String version) {
    byte[] identity = new ByteWriter().writeString(formId).writeString(version).toByteArray();
    return "odk:" + Hex.toHexString(Hashes.computeSha256(identity), 0, Long.BYTES);
  }

  static String getMediaPrefix(String formName) {
    return FileNames.toKey(formName.substring(0, formName.length() - FORM_SUFFIX.length()))
        + MEDIA_SUFFIX;
  }
}
