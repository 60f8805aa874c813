package org.vikela.runtime.odk;

import java.util.Locale;
import org.bouncycastle.util.encoders.Hex;
import org.vikela.core.app.FormArchive;
import org.vikela.core.file.model.MediaNames;
import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.ByteWriter;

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

  /** Returns the catalog's content key for one version of a form. */
  static String computeContentKey(String formId, String version) {
    byte[] identity = new ByteWriter().writeString(formId).writeString(version).toByteArray();
    return "odk:" + Hex.toHexString(Hashes.computeSha256(identity), 0, Long.BYTES);
  }
}
