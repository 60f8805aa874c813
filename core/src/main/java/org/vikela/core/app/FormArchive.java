package org.vikela.core.app;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.MediaNames;
import org.vikela.core.identity.Hashes;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;

/** Gzipped copies of blank forms, which outlive their files. */
public final class FormArchive {
  public static final int MAX_FORM_BYTES = 4 << 20;
  public static final String FORM_SUFFIX = MediaNames.FORM_SUFFIX;

  /** Bounds the size of a row of the store. */
  public static final int MAX_COMPRESSED_BYTES = 1 << 20;

  private static final int BUFFER_BYTES = 8 << 10;
  private static final Table TABLE = new Table(53, "form_archive");

  /** Content key: the id of the first archived form that has it. */
  private static final Table INDEX = new Table(1053, "form_archive_index");

  private final Transaction transaction;
  private Consumer<String> formListener = contentKey -> {};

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

  /** Returns the content of a result of {@link #compressForm}, or null if it is none. */
  public static byte @Nullable [] decompressForm(byte[] compressed) {
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
      ByteArrayOutputStream form = new ByteArrayOutputStream();
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        form.write(buffer, 0, count);
        if (form.size() > MAX_FORM_BYTES) {
          return null;
        }
      }
      return form.toByteArray();
    } catch (IOException notGzip) {
      return null;
    }
  }

  /** Passes the content key of each newly archived form to {@code listener}, in its commit. */
  public void setFormListener(Consumer<String> listener) {
    formListener = listener;
  }

  public @Nullable FileId findFormId(String contentKey) {
    byte[] row = transaction.get(INDEX, contentKey.getBytes(StandardCharsets.UTF_8));
    return row == null ? null : FileId.fromBytes(row);
  }

  public byte @Nullable [] findForm(FileId id) {
    return transaction.get(TABLE, id.toBytes());
  }

  /** Saves a result of {@link #compressForm}, unless it is too large for a row. */
  public void saveForm(FileId id, byte[] compressed) {
    if (compressed.length <= MAX_COMPRESSED_BYTES) {
      transaction.put(TABLE, id.toBytes(), compressed);
      indexForm(id, compressed);
    }
  }

  /**
   * Saves another device's {@code compressed} form, and returns false unless its hash is {@code
   * id}.
   */
  public boolean importForm(FileId id, byte[] compressed) {
    byte[] form = decompressForm(compressed);
    boolean valid = form != null && FileId.fromBytes(Hashes.computeSha256(form)).equals(id);
    if (valid) {
      saveForm(id, compressed);
    }
    return valid;
  }

  public void deleteForm(FileId id, String contentKey) {
    transaction.delete(TABLE, id.toBytes());
    if (id.equals(findFormId(contentKey))) {
      transaction.delete(INDEX, contentKey.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Makes a stored form known to {@link #findFormId}. */
  public void indexForm(FileId id, byte[] compressed) {
    byte[] form = decompressForm(compressed);
    OdkHeader header = form == null ? null : OdkHeader.parseForm(form);
    if (header != null) {
      if (findFormId(header.contentKey()) == null) {
        transaction.put(INDEX, header.contentKey().getBytes(StandardCharsets.UTF_8), id.toBytes());
      }
      formListener.accept(header.contentKey());
    }
  }
}
