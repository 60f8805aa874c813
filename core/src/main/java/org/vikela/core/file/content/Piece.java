package org.vikela.core.file.content;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A range of one chunk, which is the unit of transfer. It is verified when its chunk is complete.
 *
 * @param start the nominal offset in the chunk, inclusive
 * @param end the nominal offset in the chunk, exclusive
 * @param data a view of the stored bytes
 */
public record Piece(int chunkIndex, int start, int end, ByteReader data) {
  /** Reads a piece of a file with {@code layout}, and leaves any later bytes unread. */
  public static Piece read(ByteReader reader, FileLayout layout) {
    int chunkIndex = reader.readBounded(layout.getChunkCount() - 1);
    int start = reader.readBounded(layout.getChunkBytes(chunkIndex) - 1);
    int end = start + 1 + reader.readBounded(layout.getChunkBytes(chunkIndex) - start - 1);
    int length = layout.getStoredBytes(chunkIndex, end) - layout.getStoredBytes(chunkIndex, start);
    return new Piece(chunkIndex, start, end, reader.readSlice(length));
  }

  /** Returns a view of {@code chunk} from {@code start} until {@code end}. */
  public static Piece sliceChunk(
      FileLayout layout, int chunkIndex, byte[] chunk, int start, int end) {
    ByteReader data = new ByteReader(chunk).readSlice(layout.getStoredBytes(chunkIndex, end));
    data.skipBytes(layout.getStoredBytes(chunkIndex, start));
    return new Piece(chunkIndex, start, end, data);
  }

  /** Writes the fields that precede {@link #data} in a record. */
  public ByteWriter writeHeader(ByteWriter writer) {
    return writer.writeVarint(chunkIndex).writeVarint(start).writeVarint(end - start - 1L);
  }
}
