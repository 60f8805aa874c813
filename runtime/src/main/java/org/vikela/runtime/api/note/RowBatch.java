package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.vikela.core.message.api.NoteRequest;

/**
 * The rows that one device call reads. Each call may wait for a whole step, so a response must not
 * make one for each row; and it blocks the device, so its time and heap are bounded.
 *
 * @param nextPosition where the next batch starts
 */
record RowBatch<T>(List<T> rows, long nextPosition) {
  static final int MAX_POSITION_COUNT = 256;

  /**
   * Reads from {@code startPosition} until {@code endPosition}, exclusive, {@code maxRowCount} rows
   * or {@link LogListing#MAX_BATCH_BYTES} of bodies. Call it within a device call.
   *
   * @param reader returns the row at a position, or none
   */
  static <T> RowBatch<T> readRows(
      long startPosition,
      long endPosition,
      long maxRowCount,
      LongFunction<List<T>> reader,
      Function<T, JsonNode> jsonGetter) {
    List<T> rows = new ArrayList<>();
    long position = startPosition;
    long byteCount = 0;
    while (position < Math.min(endPosition, startPosition + MAX_POSITION_COUNT)
        && rows.size() < maxRowCount
        && byteCount + NoteRequest.MAX_BODY_BYTES <= LogListing.MAX_BATCH_BYTES) {
      for (T row : reader.apply(position++)) {
        rows.add(row);
        byteCount += countBodyBytes(jsonGetter.apply(row));
      }
    }
    return new RowBatch<>(rows, position);
  }

  static long countBodyBytes(JsonNode row) {
    long byteCount = 0;
    for (JsonNode field : row) {
      byteCount += field instanceof BinaryNode body ? body.binaryValue().length : 0;
    }
    return byteCount;
  }
}
