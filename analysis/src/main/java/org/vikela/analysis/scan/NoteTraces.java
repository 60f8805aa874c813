package org.vikela.analysis.scan;

import it.unimi.dsi.fastutil.HashCommon;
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
    Long2ObjectMap<LongArrayList> changesByNote = new Long2ObjectOpenHashMap<>();
    for (long[] chunk : chunks) {
      for (int index = 0; index < chunk.length; index += LONGS_PER_CHANGE) {
        LongArrayList changes =
            changesByNote.computeIfAbsent(chunk[index], messageId -> new LongArrayList());
        changes.add(chunk[index + 1]);
        changes.add(chunk[index + 2]);
      }
    }
    chunks.clear();
    changesByNote.forEach(
        (messageId, changes) -> getTrace(messageId).setPackedChanges(changes.toLongArray()));
  }
}
