package org.vikela.core.session;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.EntryIds;
import org.vikela.core.identity.EntrySet;
import org.vikela.core.identity.Roster;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Makes two sets of roster entries equal, by range-based set reconciliation. The ends take turns. A
 * range whose digests differ is split in 16, until it is small enough to list its ids, so {@code d}
 * differences among {@code n} entries cost {@code log16(n)} turns and {@code O(d log n)} bytes.
 */
final class RosterReconciler {
  /** The digest of the whole set. */
  private static final int START = 5;

  /** A first key, and the length and digest of each of the consecutive ranges from it. */
  private static final int DIGESTS = 6;

  /** A range, and the ids of all the sender's entries in it. */
  private static final int IDS = 7;

  /** A range, and the ids in it that the sender lacks. */
  private static final int REQUEST = 8;

  /** Whether the turn had a question. If not, the sets are equal. */
  private static final int END_OF_TURN = 9;

  private static final int BRANCH_COUNT = 16;

  /** Bounds the memory for a peer's questions. The largest roster needs fewer in one turn. */
  private static final int MAX_QUEUE_LENGTH = 1 << 20;

  /** A message, or else the position of an entry. */
  private record Item(@Nullable ByteWriter message, int position) {}

  private final Roster roster;
  private final EntrySet entries;
  private final Session session;
  private final Deque<Item> queue = new ArrayDeque<>();
  private final Runnable startListener;
  private final Runnable endListener;
  private boolean active;
  private boolean hasQuestion;
  private boolean endsWithQueue;
  private int sentEntryCount;

  /** {@code endListener} runs when this end has all the peer's entries, and has sent its own. */
  RosterReconciler(Roster roster, Session session, Runnable startListener, Runnable endListener) {
    this.roster = roster;
    this.session = session;
    this.startListener = startListener;
    this.endListener = endListener;
    entries = roster.getEntrySet();
  }

  boolean isActive() {
    return active;
  }

  /** Returns how many entries were sent since the previous call. */
  int takeSentEntryCount() {
    int count = sentEntryCount;
    sentEntryCount = 0;
    return count;
  }

  void startExchange() {
    active = true;
    startListener.run();
    enqueueMessage(new ByteWriter().writeVarint(START).writeLong(entries.getDigest()));
  }

  /** Ignores unknown codes. Returns whether the peer's turn has ended. */
  boolean onMessage(long code, ByteReader message) {
    if (code == START) {
      // Of two starts that crossed, that of the session's initiator continues.
      if (active && session.isInitiator()) {
        return false;
      }
      active = true;
      startListener.run();
      compareRange(0, EntrySet.END_KEY, message.readLong());
      endTurn();
    } else if (code == END_OF_TURN && active) {
      if (message.readBoolean()) {
        endTurn();
      } else {
        finishExchange();
      }
    } else if (code == DIGESTS || code == IDS || code == REQUEST) {
      answerQuestion(code, message);
    }
    return code == START || code == END_OF_TURN;
  }

  /** Returns the size of the sent messages, which is about {@code maxBytes} at most. */
  int sendQueued(int maxBytes) {
    int sentBytes = 0;
    while (!queue.isEmpty() && sentBytes < maxBytes) {
      Item item = queue.remove();
      ByteWriter message = item.message();
      if (message == null) {
        message = RosterSync.encodeDetachedEntry(roster.getLog().readEntry(item.position()));
        sentEntryCount++;
      }
      sentBytes += message.size();
      session.send(Channel.ROSTER, message);
    }
    if (queue.isEmpty() && endsWithQueue) {
      endsWithQueue = false;
      finishExchange();
    }
    return sentBytes;
  }

  private void answerQuestion(long code, ByteReader message) {
    long startKey = readKey(message, 0);
    if (code == DIGESTS) {
      for (ByteReader ranges = message.readSection(); ranges.hasRemaining(); ) {
        long nextKey = readKey(ranges, startKey);
        compareRange(startKey, nextKey, ranges.readLong());
        startKey = nextKey;
      }
      return;
    }
    long endKey = readKey(message, startKey);
    List<Long> ids = EntryIds.read(message.readSection());
    Set<Long> idSet = new HashSet<>(ids);
    enqueueEntries(startKey, endKey, id -> idSet.contains(id) == (code == REQUEST));
    ids.removeAll(new HashSet<>(listIds(startKey, endKey)));
    if (code == IDS && !ids.isEmpty()) {
      enqueueQuestion(encodeRange(REQUEST, startKey, endKey).writeBytes(EntryIds.encode(ids)));
    }
  }

  private void compareRange(long startKey, long endKey, long peerDigest) {
    int count = entries.countEntries(startKey, endKey);
    if (entries.computeDigest(startKey, endKey) == peerDigest) {
      return;
    } else if (peerDigest == 0) {
      enqueueEntries(startKey, endKey, id -> true);
      return;
    } else if (count <= BRANCH_COUNT || endKey - startKey == 1) {
      byte[] ids = EntryIds.encode(listIds(startKey, endKey));
      enqueueQuestion(encodeRange(IDS, startKey, endKey).writeBytes(ids));
      return;
    }
    ByteWriter ranges = new ByteWriter();
    int partCount = (count + BRANCH_COUNT - 1) / BRANCH_COUNT;
    for (long start = startKey; start < endKey; ) {
      long end = entries.findKeyAfter(start, endKey, partCount);
      // Only the last key of the range has entries, so it becomes a range of its own.
      end -= start == startKey && end == endKey ? 1 : 0;
      ranges.writeVarint(end - start).writeLong(entries.computeDigest(start, end));
      start = end;
    }
    enqueueQuestion(
        new ByteWriter().writeVarint(DIGESTS).writeVarint(startKey).writeSection(ranges));
  }

  private List<Long> listIds(long startKey, long endKey) {
    List<Long> ids = new ArrayList<>();
    for (int position : entries.listPositions(startKey, endKey)) {
      ids.add(entries.getId(position));
    }
    return ids;
  }

  private void enqueueEntries(long startKey, long endKey, LongPredicate idFilter) {
    for (int position : entries.listPositions(startKey, endKey)) {
      if (idFilter.test(entries.getId(position))) {
        enqueueItem(new Item(null, position));
      }
    }
  }

  private void endTurn() {
    enqueueMessage(new ByteWriter().writeVarint(END_OF_TURN).writeBoolean(hasQuestion));
    endsWithQueue = !hasQuestion;
    hasQuestion = false;
  }

  private void finishExchange() {
    active = false;
    endListener.run();
  }

  private void enqueueQuestion(ByteWriter message) {
    hasQuestion = true;
    enqueueMessage(message);
  }

  private void enqueueMessage(ByteWriter message) {
    enqueueItem(new Item(message, 0));
  }

  private void enqueueItem(Item item) {
    if (queue.size() >= MAX_QUEUE_LENGTH) {
      throw new MalformedDataException(
          "the peer's turn needs over " + MAX_QUEUE_LENGTH + " answers");
    }
    queue.add(item);
  }

  private static ByteWriter encodeRange(int code, long startKey, long endKey) {
    return new ByteWriter().writeVarint(code).writeVarint(startKey).writeVarint(endKey - startKey);
  }

  private static long readKey(ByteReader message, long baseKey) {
    long distance = message.readVarint();
    if (distance > EntrySet.END_KEY - baseKey) {
      throw new MalformedDataException("a range of roster entries ends after the last key");
    }
    return baseKey + distance;
  }
}
