package org.vikela.core.routing.estimate;

import java.util.Arrays;
import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The {@link Costs} of some targets, averaged over a week.
 *
 * @param keys the targets, in increasing order
 */
public record RouteTable(int[] keys, byte[] costs) {
  /** What a reader accepts; a writer sends far fewer. */
  private static final int MAX_KEY_COUNT = 256;

  private static final int MAX_KEY = 2 * Member.MAX_VERSION;

  static RouteTable read(ByteReader reader) {
    int[] keys = new int[reader.readBounded(MAX_KEY_COUNT)];
    int nextKey = 0;
    for (int index = 0; index < keys.length; ) {
      nextKey += reader.readBounded(Math.max(0, MAX_KEY - nextKey));
      int endIndex = index + 1 + reader.readBounded(keys.length - index - 1);
      while (index < endIndex) {
        keys[index++] = nextKey++;
      }
    }
    return new RouteTable(keys, reader.readRaw(keys.length * Costs.MEASURE_COUNT));
  }

  /** Encodes the table, with the keys as runs of consecutive values. */
  byte[] encode() {
    ByteWriter writer = new ByteWriter().writeVarint(keys.length);
    int nextKey = 0;
    int start = 0;
    for (int end = 1; end <= keys.length; end++) {
      if (end == keys.length || keys[end] != keys[end - 1] + 1) {
        writer.writeVarint(keys[start] - nextKey).writeVarint(end - start - 1);
        nextKey = keys[end - 1] + 1;
        start = end;
      }
    }
    return writer.writeRaw(costs).toByteArray();
  }

  /** Returns the row of {@code key}, or a negative number. */
  public int findRow(int key) {
    return Arrays.binarySearch(keys, key);
  }

  /** Returns the cost of {@code measure} in {@code row}, which is negative for no route. */
  public int getCost(int row, int measure) {
    return row < 0 ? Costs.MAX_COST : costs[row * Costs.MEASURE_COUNT + measure] & 0xff;
  }

  /** Returns the index in {@code sortedKeys} of each row's key, or -1. Takes linear time. */
  int[] locateRows(int[] sortedKeys) {
    int[] indexes = new int[keys.length];
    int index = 0;
    for (int row = 0; row < keys.length; row++) {
      while (index < sortedKeys.length && sortedKeys[index] < keys[row]) {
        index++;
      }
      indexes[row] = index < sortedKeys.length && sortedKeys[index] == keys[row] ? index : -1;
    }
    return indexes;
  }

  /** Returns the column of the same measure in the row that {@code rows} maps its row to. */
  static int mapColumn(int[] rows, int column) {
    return rows[column / Costs.MEASURE_COUNT] * Costs.MEASURE_COUNT + column % Costs.MEASURE_COUNT;
  }
}
