package org.vikela.core.file;

import org.vikela.core.file.model.FileId;
import org.vikela.core.platform.FileScale;

/** Stores one byte for {@code divisor} nominal ones, after enough for files to differ. */
record TestScale(int divisor) implements FileScale {
  @Override
  public long toStoredBytes(long nominalBytes) {
    return nominalBytes <= FileId.BYTES
        ? nominalBytes
        : Math.max(FileId.BYTES, (nominalBytes - 1) / divisor + 1);
  }

  @Override
  public long toNominalBytes(long storedBytes) {
    return storedBytes * (storedBytes < FileId.BYTES ? 1 : divisor);
  }
}
