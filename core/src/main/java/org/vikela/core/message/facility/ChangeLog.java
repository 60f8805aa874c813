package org.vikela.core.message.facility;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.TieredTable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The keys of the items that changed on this member, numbered from 1 in each {@link Feed}, and how
 * far this member has read the others' logs. A session therefore costs only what has changed.
 *
 * <p>Each change has the epoch that wrote it. A restored or wiped store reuses numbers, but never
 * with the same epoch, which reveals a reader's stale checkpoint.
 */
public final class ChangeLog {
  private static final int PAGE_SIZE = 32;

  /** Packing compresses up to 256 earlier pages again, so several pages share that cost. */
  private static final int PAGES_PER_PACKING = 16;

  /** The row before a feed's first page holds its change count. */
  private static final long COUNT_PAGE = 0;

  /** One change. Damage leaves {@link #LOST} in its position. */
  public record Change(byte[] key, long epoch) {
    private static final Change LOST = new Change(new byte[0], Epochs.NONE);

    public boolean isLost() {
      return epoch == Epochs.NONE;
    }
  }

  private final Kernel kernel;
  private final Transaction transaction;
  private final TieredTable pages;
  private final Map<Feed, Long> counts = new HashMap<>();
  private final Map<Feed, ByteWriter> lastPages = new HashMap<>();
  private final Map<Integer, Boolean> changedFacilities = new TreeMap<>();

  public ChangeLog(Kernel kernel) {
    this.kernel = kernel;
    transaction = kernel.getTransaction();
    pages =
        TieredTable.forLog(
            transaction, MessageTables.FACILITY_CHANGE, MessageTables.PACKED_FACILITY_CHANGE);
    LostRows lostRows = transaction.getLostRows();
    if (lostRows.affectsAny(MessageTables.FACILITY_CHANGE)) {
      transaction.getCommitted().scan(MessageTables.FACILITY_CHANGE, this::recountPage);
    }
    if (lostRows.affectsAny(
        MessageTables.INBOX,
        MessageTables.INBOX_CONTENT,
        MessageTables.MEMBER_REPLY,
        MessageTables.ATTACHMENT_SET,
        MessageTables.ATTACHMENT_FRAGMENT)) {
      // Reading the other members' logs again restores what was lost.
      transaction
          .getCommitted()
          .scan(
              MessageTables.SYNC_CHECKPOINT,
              (key, row) -> transaction.delete(MessageTables.SYNC_CHECKPOINT, key));
    }
  }

  /** Appends a change, and requests a session with the members of the facility of {@code feed}. */
  public void appendChange(Feed feed, byte[] key) {
    appendLocalChange(feed, key);
    requestSync(feed.facility());
  }

  public void appendLocalChange(Feed feed, byte[] key) {
    long number = getChangeCount(feed) + 1;
    ByteWriter row = lastPages.get(feed);
    if (row == null || getOffset(number) == 0) {
      List<Change> page = readPage(feed, number);
      row = new ByteWriter();
      for (int offset = 0; offset < getOffset(number); offset++) {
        writeChange(row, offset < page.size() ? page.get(offset) : Change.LOST);
      }
      lastPages.put(feed, row);
    }
    writeChange(row, new Change(key, kernel.getEpoch()));
    transaction.put(
        MessageTables.FACILITY_CHANGE, encodeKey(feed, getPage(number)), row.toByteArray());
    if (getOffset(number) == 0 && getPage(number) % PAGES_PER_PACKING == 0) {
      LongStream.range(Math.max(1, getPage(number) - PAGES_PER_PACKING), getPage(number))
          .forEach(page -> pages.packRow(encodeKey(feed, page)));
    }
    saveCount(feed, number);
  }

  /** Requests a session with each member of {@code facility} that is in range. */
  public void requestSync(int facility) {
    changedFacilities.putIfAbsent(facility, false);
  }

  /** Records that this member may be the only one with a note that it has just appended. */
  public void markUnreplicated(int facility) {
    changedFacilities.put(facility, true);
  }

  /**
   * Passes each changed facility to {@code visitor} once, with whether it was marked unreplicated.
   */
  public void drainChangedFacilities(BiConsumer<Integer, Boolean> visitor) {
    changedFacilities.forEach(visitor);
    changedFacilities.clear();
  }

  public long getChangeCount(Feed feed) {
    return counts.computeIfAbsent(feed, this::readCount);
  }

  public Change getChange(Feed feed, long number) {
    List<Change> page = number < 1 ? List.of() : readPage(feed, number);
    return getOffset(number) < page.size() ? page.get(getOffset(number)) : Change.LOST;
  }

  /** Returns the last checkpoint that {@code peerIndex} gave this device, or no bytes. */
  public byte[] readCheckpoint(Feed feed, int peerIndex) {
    byte[] row = transaction.get(MessageTables.SYNC_CHECKPOINT, encodeKey(feed, peerIndex));
    return row == null ? new byte[0] : row;
  }

  /** Saves with the next commit, so that a checkpoint is never ahead of the stored items. */
  public void saveCheckpoint(Feed feed, int peerIndex, byte[] checkpoint) {
    transaction.writeDeferred(
        MessageTables.SYNC_CHECKPOINT, encodeKey(feed, peerIndex), checkpoint);
  }

  private long readCount(Feed feed) {
    byte[] row = transaction.get(MessageTables.FACILITY_CHANGE, encodeKey(feed, COUNT_PAGE));
    return row == null ? 0 : new ByteReader(row).readLong();
  }

  private void saveCount(Feed feed, long count) {
    counts.put(feed, count);
    transaction.put(
        MessageTables.FACILITY_CHANGE, encodeKey(feed, COUNT_PAGE), MessageTables.encodeKey(count));
  }

  private void recountPage(byte[] key, byte[] row) {
    ByteReader reader = new ByteReader(key);
    Feed feed = Feed.read(reader);
    long page = reader.readLong();
    if (page != COUNT_PAGE) {
      saveCount(feed, (page - 1) * PAGE_SIZE + decodePage(row).size());
    }
  }

  private List<Change> readPage(Feed feed, long number) {
    byte[] row = pages.findRow(encodeKey(feed, getPage(number)));
    return row == null ? List.of() : decodePage(row);
  }

  private static List<Change> decodePage(byte[] row) {
    List<Change> page = new ArrayList<>(PAGE_SIZE);
    for (ByteReader reader = new ByteReader(row); reader.hasRemaining(); ) {
      page.add(new Change(reader.readBytes(), reader.readFixed(Epochs.BYTES)));
    }
    return page;
  }

  private static void writeChange(ByteWriter row, Change change) {
    row.writeBytes(change.key()).writeFixed(change.epoch(), Epochs.BYTES);
  }

  private static long getPage(long number) {
    return (number - 1) / PAGE_SIZE + 1;
  }

  private static int getOffset(long number) {
    return (int) Math.floorMod(number - 1, (long) PAGE_SIZE);
  }

  private static byte[] encodeKey(Feed feed, long suffix) {
    return feed.write(new ByteWriter()).writeLong(suffix).toByteArray();
  }
}
