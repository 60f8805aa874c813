package org.vikela.core.message.gossip;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The rumors of one topic, numbered in order of arrival and dropped oldest first. Rumors cause no
 * commit: each commit stores those since the previous one as a single row.
 */
public final class RumorLog {
  private static final long RETENTION_MINUTES = 7 * Micros.DAY / Micros.MINUTE;

  /** After this long, a rumor is offered to its target only. */
  private static final long FORWARDING_MINUTES = 3 * Micros.DAY / Micros.MINUTE;

  private static final int ANY_PEER = -1;

  private final Kernel kernel;
  private final Table table;
  private final int capacity;
  private final List<Rumor> rumors = new ArrayList<>();
  private final IdIndex<Rumor> rumorsById = new IdIndex<>(Rumor::getId);
  private final Runnable rowWriter = this::writeRow;

  /** The only peer that each rumor may still be offered to, so that a scan loads few rumors. */
  private int[] recipients = {};

  /** The keys of the stored rows, oldest first. After a lost row, serials do not reveal them. */
  private final Deque<Long> rowKeys = new ArrayDeque<>();

  /** The rumors that a full log has dropped, and that are still found. They are not stored. */
  private final List<Rumor> retainedRumors = new ArrayList<>();

  private Predicate<Rumor> retentionTest = rumor -> false;
  private long firstSerial;
  private long storedEndSerial;

  public RumorLog(Kernel kernel, Table table, int capacity) {
    this.kernel = kernel;
    this.table = table;
    this.capacity = capacity;
    kernel.getTransaction().getCommitted().scan(table, this::loadRow);
    firstSerial = storedEndSerial - rumors.size();
    rumors.forEach(rumor -> rumor.serial += (int) firstSerial);
  }

  /** Keeps finding each rumor that a full log drops, while it satisfies {@code retentionTest}. */
  public void setRetentionTest(Predicate<Rumor> retentionTest) {
    this.retentionTest = retentionTest;
  }

  /** Returns a view of the rumors learned in the last {@code windowMicros}, oldest first. */
  public List<Rumor> listLearnedWithin(long windowMicros) {
    int start = rumors.size();
    while (start > 0 && !isOlderThan(rumors.get(start - 1), windowMicros / Micros.MINUTE)) {
      start--;
    }
    return rumors.subList(start, rumors.size());
  }

  /** Returns a view of the rumors from {@code startSerial} on, oldest first. */
  public List<Rumor> listFrom(long startSerial) {
    return rumors.subList((int) Math.max(0, startSerial - firstSerial), rumors.size());
  }

  /** Returns whether {@code rumor} is in the log, and has at least {@code startSerial}. */
  public boolean containsFrom(Rumor rumor, long startSerial) {
    return rumor.equals(find(rumor.getId()))
        && firstSerial + (rumor.serial - (int) firstSerial) >= Math.max(firstSerial, startSerial);
  }

  /** Returns whether {@code rumor} may still be offered to others than its target. */
  public boolean isForwardable(Rumor rumor) {
    return rumor.hasHopsLeft() && !isOlderThan(rumor, FORWARDING_MINUTES);
  }

  public int size() {
    return rumors.size();
  }

  public @Nullable Rumor find(long id) {
    return rumorsById.find(id);
  }

  public @Nullable Rumor findByPrefix(int idPrefix) {
    return rumorsById.findByPrefix(idPrefix);
  }

  public List<Rumor> listByPrefix(int idPrefix) {
    return rumorsById.listByPrefix(idPrefix);
  }

  /** Adds {@code rumor}, and returns false if it was known. A full log drops its oldest eighth. */
  public boolean add(Rumor rumor) {
    if (find(rumor.getId()) != null) {
      return false;
    }
    addAgain(rumor);
    return true;
  }

  /** Returns a view of the rumors that the next addition drops. */
  public List<Rumor> listDroppedByNext() {
    return rumors.subList(0, rumors.size() >= capacity ? capacity / 8 : 0);
  }

  /** Adds {@code rumor} in place of a known one with its id, whose target may have lost it. */
  public void addAgain(Rumor rumor) {
    if (rumors.size() >= capacity) {
      dropOldest(listDroppedByNext().size(), retentionTest);
    }
    rumor.learnedMinutes = getNowMinutes();
    index(rumor);
    kernel.getTransaction().runBeforeNextCommit(rowWriter);
  }

  /** Gives {@code rumor}, which is in the log, {@code tokenCount} more tokens. */
  public void addTokens(Rumor rumor, int tokenCount) {
    rumor.addTokens(tokenCount);
    int index = rumor.serial - (int) firstSerial;
    if (index >= 0) {
      recipients[index] = ANY_PEER;
    }
  }

  public void dropExpired() {
    int count = 0;
    while (count < rumors.size() && isOlderThan(rumors.get(count), RETENTION_MINUTES)) {
      count++;
    }
    dropOldest(count, rumor -> false);
  }

  /** Returns the serial that the next rumor gets. */
  public long getEndSerial() {
    return firstSerial + rumors.size();
  }

  /**
   * Adds to {@code page} up to {@code limit} rumors for {@code peerIndex} from {@code startSerial}
   * on: of those that it is the target of and the recent ones that are spreading, those that {@code
   * shouldForward} selects.
   *
   * @return the serial at which the next page starts
   */
  public long fillPage(
      List<Rumor> page,
      int limit,
      long startSerial,
      int peerIndex,
      Predicate<Rumor> isSpreading,
      Predicate<Rumor> shouldForward) {
    long oldestMinutes = getNowMinutes() - FORWARDING_MINUTES;
    int index = (int) Math.max(0, startSerial - firstSerial);
    for (int end = rumors.size(); index < end && page.size() < limit; index++) {
      if (recipients[index] != ANY_PEER && recipients[index] != peerIndex) {
        continue;
      }
      Rumor rumor = rumors.get(index);
      boolean spreading =
          rumor.learnedMinutes >= oldestMinutes && rumor.hasHopsLeft() && isSpreading.test(rumor);
      recipients[index] = spreading ? ANY_PEER : rumor.getTarget();
      boolean useful =
          rumor.getTarget() == peerIndex
              ? !rumor.hasArrived()
              : spreading && !rumor.isKnownBy(peerIndex);
      if (useful && shouldForward.test(rumor)) {
        page.add(rumor);
      }
    }
    return firstSerial + index;
  }

  private void index(Rumor rumor) {
    // A row outlives its first rumors, so after a reboot it can repeat one that was learned again.
    if (find(rumor.getId()) != null) {
      rumorsById.remove(rumor.getId());
    }
    if (rumors.size() == recipients.length) {
      recipients = Arrays.copyOf(recipients, recipients.length * 2 + 1);
    }
    recipients[rumors.size()] = ANY_PEER;
    rumor.serial = (int) getEndSerial();
    rumors.add(rumor);
    rumorsById.add(rumor);
  }

  private void dropOldest(int count, Predicate<Rumor> isRetained) {
    retainedRumors.removeIf(rumor -> removeUnless(rumor, retentionTest));
    List<Rumor> oldest = rumors.subList(0, count);
    for (Rumor rumor : oldest) {
      firstSerial++;
      if (!removeUnless(rumor, isRetained)) {
        retainedRumors.add(rumor);
      }
      if (rumor.lastInRow) {
        kernel
            .getTransaction()
            .writeDeferred(table, MessageTables.encodeKey(rowKeys.remove()), null);
      }
    }
    oldest.clear();
    System.arraycopy(recipients, count, recipients, 0, rumors.size());
  }

  /** Returns whether {@code rumor} is no longer found. */
  private boolean removeUnless(Rumor rumor, Predicate<Rumor> isRetained) {
    if (!rumor.equals(find(rumor.getId()))) {
      return true;
    } else if (isRetained.test(rumor)) {
      return false;
    }
    rumorsById.remove(rumor.getId());
    return true;
  }

  /** Stores the rumors since the last commit under the serial that follows them. */
  private void writeRow() {
    int startIndex = (int) Math.max(0, storedEndSerial - firstSerial);
    if (startIndex == rumors.size()) {
      return;
    }
    ByteWriter row = new ByteWriter().writeVarint(getNowMinutes());
    rumors.subList(startIndex, rumors.size()).forEach(rumor -> rumor.writeForStore(row));
    rumors.get(rumors.size() - 1).lastInRow = true;
    storedEndSerial = getEndSerial();
    rowKeys.add(storedEndSerial);
    kernel.getTransaction().put(table, MessageTables.encodeKey(storedEndSerial), row.toByteArray());
  }

  private void loadRow(byte[] key, byte[] row) {
    decodeRow(row).forEach(this::index);
    storedEndSerial = new ByteReader(key).readLong();
    rowKeys.add(storedEndSerial);
  }

  private static List<Rumor> decodeRow(byte[] row) {
    List<Rumor> decoded = new ArrayList<>();
    ByteReader reader = new ByteReader(row);
    int learnedMinutes = reader.readBounded(Integer.MAX_VALUE);
    while (reader.hasRemaining()) {
      Rumor rumor = Rumor.readFromStore(reader);
      rumor.learnedMinutes = learnedMinutes;
      rumor.lastInRow = !reader.hasRemaining();
      decoded.add(rumor);
    }
    return decoded;
  }

  private boolean isOlderThan(Rumor rumor, long minutes) {
    return getNowMinutes() - rumor.learnedMinutes > minutes;
  }

  /** Returns the time since this device learned {@code rumor}. */
  public long getAgeMicros(Rumor rumor) {
    return (getNowMinutes() - rumor.learnedMinutes) * Micros.MINUTE;
  }

  private int getNowMinutes() {
    return (int) (kernel.getClock().getAgeMicros() / Micros.MINUTE);
  }
}
