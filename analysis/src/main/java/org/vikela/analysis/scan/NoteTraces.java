package org.vikela.analysis.scan;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The traces of all notes, by message id. Thread-safe. Token changes arrive grouped by device, so
 * appending each to its trace would miss the CPU cache; they are appended to partitions first, and
 * {@link #distributeChanges} moves them one cache-sized partition at a time.
 */
public final class NoteTraces {
  private static final int PARTITION_COUNT = 512;
  private static final int LONGS_PER_CHANGE = 3;

  private final Map<Long, NoteTrace> traces = new ConcurrentHashMap<>();
  private final List<List<long[]>> partitions =
      Stream.generate(() -> Collections.synchronizedList(new ArrayList<long[]>()))
          .limit(PARTITION_COUNT)
          .toList();

  /** Collects one device's changes, in commit order. Not thread-safe. */
  final class ChangeBuffer {
    private final List<LongArrayList> chunks =
        Stream.generate(LongArrayList::new).limit(PARTITION_COUNT).toList();

    void addChange(long messageId, NoteTrace.Change change) {
      LongArrayList chunk =
          chunks.get(Math.floorMod(HashCommon.murmurHash3(messageId), PARTITION_COUNT));
      chunk.add(messageId);
      chunk.add(change.timeMicros());
      chunk.add(NoteTrace.packChange(change));
    }

    /** Publishes the changes. Call it once. */
    void flushChanges() {
      for (int index = 0; index < PARTITION_COUNT; index++) {
        if (!chunks.get(index).isEmpty()) {
          partitions.get(index).add(chunks.get(index).toLongArray());
        }
      }
    }
  }

  /** Returns the trace of {@code messageId}, which is empty if no commit mentions the note. */
  public NoteTrace getTrace(long messageId) {
    NoteTrace trace = traces.get(messageId);
    return trace != null ? trace : traces.computeIfAbsent(messageId, id -> new NoteTrace());
  }

  public Set<Long> getMessageIds() {
    return Collections.unmodifiableSet(traces.keySet());
  }

  /** Moves the flushed changes to their traces. Call it after the last device's scan. */
  public void distributeChanges() {
    partitions.parallelStream().forEach(this::distributePartition);
  }

  private void distributePartition(List<long[]> chunks) {
    Long2IntOpenHashMap remainingLongs = new Long2IntOpenHashMap();
    chunks.forEach(chunk -> countChanges(chunk, remainingLongs));
    Long2ObjectMap<long[]> changesByNote = new Long2ObjectOpenHashMap<>(remainingLongs.size());
    remainingLongs
        .long2IntEntrySet()
        .fastForEach(entry -> changesByNote.put(entry.getLongKey(), new long[entry.getIntValue()]));
    chunks.forEach(chunk -> copyChanges(chunk, remainingLongs, changesByNote));
    chunks.clear();
    changesByNote.forEach((messageId, changes) -> getTrace(messageId).setPackedChanges(changes));
  }

  private static void countChanges(long[] chunk, Long2IntOpenHashMap remainingLongs) {
    for (int index = 0; index < chunk.length; index += LONGS_PER_CHANGE) {
      remainingLongs.addTo(chunk[index], 2);
    }
  }

  private static void copyChanges(
      long[] chunk, Long2IntOpenHashMap remainingLongs, Long2ObjectMap<long[]> changesByNote) {
    for (int index = 0; index < chunk.length; index += LONGS_PER_CHANGE) {
      long[] changes = changesByNote.get(chunk[index]);
      int offset = changes.length - remainingLongs.addTo(chunk[index], -2);
      changes[offset] = chunk[index + 1];
      changes[offset + 1] = chunk[index + 2];
    }
  }
}
