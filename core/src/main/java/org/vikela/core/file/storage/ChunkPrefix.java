package org.vikela.core.file.storage;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.content.Piece;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The received start of one chunk, unverified. Pieces collect on the heap, and reach flash only if
 * {@link #savePieces} is called before the chunk is complete, so a fast link writes each byte once.
 */
final class ChunkPrefix {
  private static final int CHUNK_INDEX_TAG = 1;
  private static final int START_TAG = 2;
  private static final int END_TAG = 3;
  private static final int DATA_TAG = 4;

  private final ContentRows rows;
  private final FileLayout layout;
  private final long storageId;
  private final int chunkIndex;
  private int rowCount;
  private int savedEnd;
  private int end;

  /** Has the chunk's length, and is valid from {@code savedEnd} until {@code end}. */
  private byte @Nullable [] buffer;

  ChunkPrefix(ContentRows rows, Copy copy, int chunkIndex) {
    this.rows = rows;
    this.chunkIndex = chunkIndex;
    layout = copy.getTitle().getLayout();
    storageId = copy.getStorageId();
  }

  /**
   * Extends the prefix of {@code copy} by a stored row, and returns whether it was the next one.
   */
  static boolean loadRow(ContentRows rows, Copy copy, int rowIndex, byte[] row) {
    FieldReader fields = new FieldReader(row);
    int chunkIndex = fields.getBounded(CHUNK_INDEX_TAG, Integer.MAX_VALUE);
    ChunkPrefix known = copy.getPrefix();
    ChunkPrefix prefix = known != null ? known : new ChunkPrefix(rows, copy, chunkIndex);
    if (rowIndex != prefix.rowCount
        || chunkIndex != prefix.chunkIndex
        || fields.getVarint(START_TAG) != prefix.end) {
      return false;
    }
    prefix.rowCount++;
    prefix.end = fields.getBounded(END_TAG, FileLayout.CHUNK_BYTES);
    prefix.savedEnd = prefix.end;
    copy.setPrefix(prefix);
    return true;
  }

  int getChunkIndex() {
    return chunkIndex;
  }

  /** Returns the nominal length. */
  int getEnd() {
    return end;
  }

  /** Appends {@code piece}, which must start at {@link #getEnd}. */
  void appendPiece(Piece piece) {
    if (buffer == null) {
      buffer = new byte[layout.getStoredChunkBytes(chunkIndex)];
    }
    copyData(piece.data(), buffer, end);
    end = piece.end();
  }

  /** Moves the pieces on the heap to one row. */
  void savePieces() {
    if (buffer == null) {
      return;
    }
    byte[] data =
        Arrays.copyOfRange(
            buffer,
            layout.getStoredBytes(chunkIndex, savedEnd),
            layout.getStoredBytes(chunkIndex, end));
    FieldWriter row =
        new FieldWriter()
            .writeVarint(CHUNK_INDEX_TAG, chunkIndex)
            .writeVarint(START_TAG, savedEnd)
            .writeVarint(END_TAG, end)
            .writeBytes(DATA_TAG, data);
    rows.putPiece(storageId, rowCount++, row.toByteArray());
    savedEnd = end;
    buffer = null;
  }

  /** Returns the chunk, just after its last piece was appended. A lost row leaves zeros in it. */
  byte[] assembleChunk() {
    byte[] chunk = Objects.requireNonNull(buffer);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      FieldReader row = new FieldReader(rows.getPiece(storageId, rowIndex));
      if (row.hasField(DATA_TAG)) {
        copyData(row.getSection(DATA_TAG), chunk, row.getBounded(START_TAG, savedEnd));
      }
    }
    return chunk;
  }

  void deleteRows() {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      rows.deletePiece(storageId, rowIndex);
    }
  }

  private void copyData(ByteReader data, byte[] chunk, int nominalOffset) {
    data.readInto(
        chunk, layout.getStoredBytes(chunkIndex, nominalOffset), data.getRemainingBytes());
  }
}
