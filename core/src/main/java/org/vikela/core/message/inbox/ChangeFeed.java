package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.InboxChanges;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.wire.ByteReader;

/**
 * The changes of the inbox, for programs on this device. A new reader first scans the positions,
 * and then follows the log of changes from where it ended when the scan began.
 */
final class ChangeFeed {
  private static final int ITEM_CODE = 0;

  /** In place of a position, stands for all entries that were stored before the log began. */
  private static final long BASELINE_INDEX = 0;

  private static final Pattern CURSOR_FORMAT =
      Pattern.compile("(\\d{1,18})-(\\d)-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})");

  /** A cursor that a reader stored before the upgrade to store format 4, and that restarts it. */
  private static final Pattern FORMAT_3_CURSOR = Pattern.compile("\\d{1,18}(-\\d{1,18}){4}");

  /**
   * A reader's position.
   *
   * @param recoveryPhase changes when senders become unverified or cease to be, which changes too
   *     many entries for the log
   * @param headNumber the last change of the log when the reader got the cursor, which {@code
   *     epoch} wrote; the entries that it got show every change up to that one
   * @param number the last change that the reader has
   * @param scanIndex the next position to scan, or 0 once the scan has ended
   */
  private record Cursor(
      long incarnation,
      long recoveryPhase,
      long epoch,
      long headNumber,
      long number,
      long scanIndex) {
    static Cursor parse(String text) {
      Matcher matcher = CURSOR_FORMAT.matcher(text);
      if (!matcher.matches()) {
        throw new RequestRejectedException(
            RequestRejectedException.Reason.INVALID,
            "the cursor must be empty or come from an earlier batch of changes");
      }
      return new Cursor(
          Long.parseLong(matcher.group(1)),
          Long.parseLong(matcher.group(2)),
          Long.parseLong(matcher.group(3)),
          Long.parseLong(matcher.group(4)),
          Long.parseLong(matcher.group(5)),
          Long.parseLong(matcher.group(6)));
    }

    String format() {
      return incarnation
          + "-"
          + recoveryPhase
          + "-"
          + epoch
          + "-"
          + headNumber
          + "-"
          + number
          + "-"
          + scanIndex;
    }
  }

  private final Kernel kernel;
  private final Membership membership;
  private final ChangeLog log;
  private final Feed feed;

  ChangeFeed(Kernel kernel, Membership membership, ChangeLog log) {
    this.kernel = kernel;
    this.membership = membership;
    this.log = log;
    feed = new Feed(membership.getSelf().index(), ITEM_CODE);
  }

  long getChangeCount() {
    return log.getChangeCount(feed);
  }

  /** Records a change of the note or gap at position {@code index}. */
  void appendChange(long index) {
    log.appendLocalChange(feed, SharedEntries.encodeKey(index));
  }

  /**
   * Gives the entries of an upgraded store a change, whose epoch tells that store from any other
   * image of the same device.
   */
  void appendMissingBaseline(long entryCount) {
    if (entryCount > 0 && getChangeCount() == 0) {
      appendChange(BASELINE_INDEX);
    }
  }

  /** Reads at most {@code limit} positions or changes. */
  InboxChanges listChanges(String after, int limit, RecordTable records, InboxView view) {
    long entryCount = records.getCount();
    boolean outdated = FORMAT_3_CURSOR.matcher(after).matches();
    Cursor cursor =
        outdated || after.equals(InboxChanges.START_CURSOR)
            ? createStartCursor()
            : Cursor.parse(after);
    boolean restarted = outdated || !isInHistory(cursor, limit);
    if (restarted) {
      cursor = createStartCursor();
    }
    Map<Long, InboxEntry> entries = new LinkedHashMap<>();
    long number = cursor.number;
    long scanIndex = cursor.scanIndex > entryCount ? 0 : cursor.scanIndex;
    for (int count = 0; count < limit && (scanIndex != 0 || number < getChangeCount()); count++) {
      long index = scanIndex != 0 ? scanIndex : readIndex(log.getChange(feed, ++number));
      StoredRecord stored = records.findAt(index);
      if (stored != null && (scanIndex == 0 || stored.getLatest().index() == index)) {
        entries.computeIfAbsent(stored.getFirstIndex(), key -> view.createLatestEntry(stored));
      }
      scanIndex = scanIndex == 0 || scanIndex == entryCount ? 0 : scanIndex + 1;
    }
    List<InboxEntry> batch = new ArrayList<>(entries.values());
    return new InboxChanges(
        batch,
        createCursor(getChangeCount(), number, scanIndex).format(),
        restarted,
        scanIndex != 0 || number < getChangeCount());
  }

  /** Returns whether this store wrote {@code cursor}, and has the next {@code limit} changes. */
  private boolean isInHistory(Cursor cursor, int limit) {
    long lastNumber = Math.min(getChangeCount(), cursor.number + limit);
    for (long number = cursor.number + 1; number <= lastNumber; number++) {
      ChangeLog.Change change = log.getChange(feed, number);
      if (change.isLost() || readIndex(change) == BASELINE_INDEX) {
        return false;
      }
    }
    return cursor.number <= cursor.headNumber
        && cursor.headNumber <= getChangeCount()
        && cursor.equals(createCursor(cursor.headNumber, cursor.number, cursor.scanIndex));
  }

  private static long readIndex(ChangeLog.Change change) {
    return new ByteReader(change.key()).readVarint();
  }

  private Cursor createStartCursor() {
    return createCursor(getChangeCount(), getChangeCount(), 1);
  }

  private Cursor createCursor(long headNumber, long number, long scanIndex) {
    int recoveryPhase = (membership.isRecovering() ? 1 : 0) + (membership.canWitness() ? 0 : 1);
    return new Cursor(
        kernel.getIncarnation(),
        recoveryPhase,
        log.getChange(feed, headNumber).epoch(),
        headNumber,
        number,
        scanIndex);
  }
}
