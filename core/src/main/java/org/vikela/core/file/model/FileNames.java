package org.vikela.core.file.model;

import java.text.Normalizer;

/** Names are stored as given, and are equal if they differ only in their Unicode composition. */
public final class FileNames {
  private FileNames() {}

  public static String toKey(String name) {
    return Normalizer.isNormalized(name, Normalizer.Form.NFC)
        ? name
        : Normalizer.normalize(name, Normalizer.Form.NFC);
  }
}
