package org.vikela.core.app;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.MediaNames;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;

/** Gzipped copies of blank forms, which outlive their files. */
public final class FormArchive {
  public static final int MAX_FORM_BYTES = 4 << 20;
  public static final String FORM_SUFFIX = MediaNames.FORM_SUFFIX;

  /** Bounds the size of a row of the store. */
  private static final int MAX_COMPRESSED_BYTES = 1 << 20;

  private static final Table TABLE = new Table(53, "form_archive");

  private final Transaction transaction;

  public FormArchive(Transaction transaction) {
    this.transaction = transaction;
  }

  /** Returns the concatenation of {@code chunks}, gzipped. */
  public static byte[] compressForm(List<byte[]> chunks) {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      for (byte[] chunk : chunks) {
        output.write(chunk);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteArray();
  }

  public byte @Nullable [] findForm(FileId id) {
    return transaction.get(TABLE, id.toBytes());
  }

  /** Saves a result of {@link #compressForm}, unless it is too large for a row. */
  public void saveForm(FileId id, byte[] compressed) {
    if (compressed.length <= MAX_COMPRESSED_BYTES) {
      transaction.put(TABLE, id.toBytes(), compressed);
    }
  }
}
