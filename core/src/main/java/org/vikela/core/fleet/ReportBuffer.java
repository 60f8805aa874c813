package org.vikela.core.fleet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The reports on their way through this device: the youngest of each subject, up to a fixed size.
 */
final class ReportBuffer {
  static final int NO_PEER = Member.MAX_VERSION;
  static final int MAX_TOKEN_COUNT = 127;

  private static final Table TABLE = new Table(61, "fleet_buffer");
  private static final int MAX_HEAP_BYTES = 1 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 180;
  private static final long LIFETIME_MICROS = 30 * Micros.DAY;

  /**
   * A copy of a report.
   *
   * @param age its age when the age clock read {@code stampMicros}
   * @param tokenCount how many devices may hold copies that stem from this one
   * @param lastPeerIndex the peer that it last came from or went to, or {@link #NO_PEER}
   */
  record Entry(Report report, Age age, long stampMicros, int tokenCount, int lastPeerIndex) {
    static Entry read(ByteReader reader, long stampMicros, int peerIndex) {
      return new Entry(
          Report.decode(reader.readBytes()),
          Age.read(reader),
          stampMicros,
          reader.readBounded(MAX_TOKEN_COUNT),
          peerIndex);
    }

    /** Writes the copy with its present age. */
    ByteWriter write(ByteWriter writer, DeviceClock clock) {
      return getAge(clock).write(writer.writeBytes(report.encoded())).writeVarint(tokenCount);
    }

    Age getAge(DeviceClock clock) {
      return age.add(clock.getAgeSince(stampMicros));
    }

    Entry withTokens(int count, int peerIndex) {
      return new Entry(report, age, stampMicros, Math.min(MAX_TOKEN_COUNT, count), peerIndex);
    }

    private int getHeapBytes() {
      return ENTRY_OVERHEAD_BYTES + report.encoded().length + report.content().length;
    }
  }

  private final Kernel kernel;
  private final DeviceClock clock;
  private final int selfIndex;
  private final Map<Integer, Entry> entriesBySubject = new TreeMap<>();
  private int heapBytes;
  private long additionCount;
  private long nextExpiryScanMicros = Long.MIN_VALUE;

  ReportBuffer(Kernel kernel, int selfIndex) {
    this.kernel = kernel;
    this.selfIndex = selfIndex;
    clock = kernel.getClock();
    kernel.getTransaction().getCommitted().scan(TABLE, (key, row) -> loadRow(new ByteReader(row)));
    // The age clock has gone back, so these reports would seem younger than they are.
    if (kernel.isFencedAtBoot() || kernel.isCheckpointLost()) {
      clear();
    }
  }

  /** Returns a number that changes whenever there may be more to send. */
  long getAdditionCount() {
    return additionCount;
  }

  List<Entry> listEntries() {
    return new ArrayList<>(entriesBySubject.values());
  }

  /**
   * Keeps {@code entry} unless a younger report is held or space is short; returns whether it did.
   */
  boolean addEntry(Entry entry) {
    Entry held = entriesBySubject.get(entry.report().subject());
    Entry merged = entry;
    if (held != null && Arrays.equals(held.report().encoded(), entry.report().encoded())) {
      merged = held.withTokens(held.tokenCount() + entry.tokenCount(), entry.lastPeerIndex());
    } else if (held != null && isNewer(held, entry)) {
      return false;
    }
    int addedBytes = entry.getHeapBytes() - (held == null ? 0 : held.getHeapBytes());
    if (!isOwn(entry) && (heapBytes + addedBytes > MAX_HEAP_BYTES || !kernel.hasSpareSpace())) {
      return false;
    }
    saveEntry(merged);
    additionCount++;
    return true;
  }

  /** Replaces the entry of a subject, or deletes it if {@code entry} has no token. */
  void saveEntry(Entry entry) {
    Entry previous = entriesBySubject.remove(entry.report().subject());
    heapBytes -= previous == null ? 0 : previous.getHeapBytes();
    byte[] row = null;
    if (entry.tokenCount() > 0) {
      indexEntry(entry);
      ByteWriter writer =
          new ByteWriter().writeVarint(clock.getAgeMicros()).writeVarint(entry.lastPeerIndex());
      row = entry.write(writer, clock).toByteArray();
    }
    // A device makes new reports of its own after each load.
    if (!isOwn(entry)) {
      kernel.getTransaction().writeDeferred(TABLE, Report.encodeKey(entry.report().subject()), row);
    }
  }

  boolean isOwn(Entry entry) {
    return entry.report().getOriginIndex() == selfIndex;
  }

  /** Returns whether the reports of another session are likely to fit. */
  boolean hasSpace() {
    return heapBytes < MAX_HEAP_BYTES * 0.9 && kernel.hasSpareSpace();
  }

  /** Does nothing within a minute of its last scan, since a hub calls it for every session. */
  void removeExpiredEntries() {
    if (clock.getMonotonicMicros() >= nextExpiryScanMicros) {
      nextExpiryScanMicros = clock.getMonotonicMicros() + Micros.MINUTE;
      removeEntries(entry -> getAgeMicros(entry) > LIFETIME_MICROS);
    }
  }

  void clear() {
    removeEntries(entry -> true);
  }

  private void removeEntries(Predicate<Entry> filter) {
    listEntries().stream().filter(filter).forEach(entry -> saveEntry(entry.withTokens(0, NO_PEER)));
  }

  private boolean isNewer(Entry entry, Entry other) {
    return entry.getAge(clock).estimateMicros() < other.getAge(clock).estimateMicros();
  }

  private long getAgeMicros(Entry entry) {
    return entry.getAge(clock).minimumMicros();
  }

  private void loadRow(ByteReader row) {
    long stampMicros = row.readVarint();
    int peerIndex = row.readBounded(NO_PEER);
    indexEntry(Entry.read(row, stampMicros, peerIndex));
  }

  private void indexEntry(Entry entry) {
    entriesBySubject.put(entry.report().subject(), entry);
    heapBytes += entry.getHeapBytes();
  }
}
