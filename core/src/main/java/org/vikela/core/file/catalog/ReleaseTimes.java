package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.identity.WithdrawalTimes;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * The {@link ReleaseTime} of the entries of each received page. In a session, a stolen publisher
 * cannot make it earlier.
 */
final class ReleaseTimes {
  /**
   * By page key: for each received part, its end sequence, the age clock and the date at its
   * arrival (8 each), and a length before its signature and the fields of its release time.
   */
  private static final Table TABLE = new Table(48, "catalog_release_time");

  /** These follow the tags of {@link ReleaseTime}. */
  private static final int BOOT_ID_TAG = 3;

  private static final int MONOTONIC_TAG = 4;

  /**
   * {@code signature} covers the log up to {@code endSequence}, so the page can end there.
   *
   * @param received the release time when the age clock read {@code arrivalMicros}
   */
  record Part(
      int endSequence,
      long arrivalMicros,
      long arrivalMillis,
      long arrivalBootId,
      long arrivalMonotonicMicros,
      byte[] signature,
      ReleaseTime received) {
    /** Both dates must agree, so that one that is ahead cannot delete a title on every device. */
    ReleaseTime getReleaseTime(DeviceClock clock) {
      return received
          .limitDate(arrivalMillis - received.ageMicros() / Micros.MILLISECOND)
          .addAge(clock.getAgeSince(arrivalMicros))
          .addAge(Age.ofExact(computeUncountedMicros(clock)));
    }

    /** The age clock omits a second at each restart, which would make the release look later. */
    private long computeUncountedMicros(DeviceClock clock) {
      Reading now = clock.getReading();
      if (arrivalBootId == Reading.UNKNOWN_BOOT_ID || arrivalBootId != now.bootId()) {
        return 0;
      }
      long elapsedMicros = now.monotonicMicros() - arrivalMonotonicMicros;
      long countedMicros = clock.getAgeSince(arrivalMicros).estimateMicros();
      return Math.max(0, elapsedMicros - elapsedMicros / ReleaseTime.DRIFT_DIVISOR - countedMicros);
    }

    LogPage truncatePage(LogPage page) {
      List<LogEntry> entries = page.entries().subList(0, endSequence - page.firstSequence());
      return new LogPage(page.log(), page.firstSequence(), entries, signature);
    }
  }

  private final Transaction transaction;
  private final DeviceClock clock;

  ReleaseTimes(Kernel kernel) {
    transaction = kernel.getTransaction();
    clock = kernel.getClock();
    if (kernel.isCheckpointLost()) {
      transaction
          .getCommitted()
          .scan(
              TABLE,
              (key, row) ->
                  decodeParts(row).forEach(part -> clock.observeStamp(part.arrivalMicros())));
    }
  }

  /** Returns the received part of the page under {@code key} that contains {@code sequence}. */
  @Nullable Part findPart(byte[] key, int sequence) {
    return listParts(key).stream()
        .filter(part -> sequence < part.endSequence())
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the store dropped the row under {@code key} as damaged before this load. */
  boolean isRowLost(byte[] key) {
    return transaction.getLostRows().listKeys(TABLE).stream()
        .anyMatch(lostKey -> Arrays.equals(lostKey, key));
  }

  boolean hasLatePart(byte[] key, WithdrawalTimes.Cutoff cutoff) {
    return listParts(key).stream().anyMatch(part -> part.getReleaseTime(clock).isAfter(cutoff));
  }

  boolean hasParts(byte[] key) {
    return transaction.get(TABLE, key) != null;
  }

  void addPart(byte[] key, LogPage part, ReleaseTime releaseTime) {
    List<Part> parts = listParts(key);
    parts.add(
        new Part(
            part.getEndSequence(),
            clock.getAgeMicros(),
            clock.getReading().wallMillis(),
            clock.getReading().bootId(),
            clock.getReading().monotonicMicros(),
            part.signature(),
            releaseTime));
    saveParts(key, parts);
  }

  /**
   * Deletes the parts from the first that was released after {@code cutoff}, and returns what
   * remains of {@code page}, if anything does.
   */
  @Nullable LogPage truncatePage(byte[] key, LogPage page, WithdrawalTimes.Cutoff cutoff) {
    List<Part> parts = listParts(key);
    int partCount = 0;
    while (partCount < parts.size()
        && !parts.get(partCount).getReleaseTime(clock).isAfter(cutoff)) {
      partCount++;
    }
    saveParts(key, parts.subList(0, partCount));
    if (partCount == 0) {
      return null;
    }
    return parts.get(partCount - 1).truncatePage(page);
  }

  void deleteParts(byte[] key) {
    saveParts(key, List.of());
  }

  private List<Part> listParts(byte[] key) {
    byte[] row = transaction.get(TABLE, key);
    return decodeParts(row != null ? row : new byte[0]);
  }

  private static List<Part> decodeParts(byte[] row) {
    List<Part> parts = new ArrayList<>();
    ByteReader reader = new ByteReader(row);
    while (reader.hasRemaining()) {
      int endSequence = reader.readBounded(Integer.MAX_VALUE);
      long arrivalMicros = reader.readLong();
      long arrivalMillis = reader.readLong();
      ByteReader section = reader.readSection();
      byte[] signature = section.readRaw(PublicKeys.SIGNATURE_BYTES);
      FieldReader fields = new FieldReader(section);
      parts.add(
          new Part(
              endSequence,
              arrivalMicros,
              arrivalMillis,
              fields.getLong(BOOT_ID_TAG, Reading.UNKNOWN_BOOT_ID),
              fields.getLong(MONOTONIC_TAG, 0),
              signature,
              ReleaseTime.read(fields)));
    }
    return parts;
  }

  private void saveParts(byte[] key, List<Part> parts) {
    ByteWriter row = new ByteWriter();
    for (Part part : parts) {
      ByteWriter section = new ByteWriter().writeRaw(part.signature());
      part.received()
          .write(new FieldWriter(section))
          .writeLong(BOOT_ID_TAG, part.arrivalBootId())
          .writeLong(MONOTONIC_TAG, part.arrivalMonotonicMicros());
      row.writeVarint(part.endSequence())
          .writeLong(part.arrivalMicros())
          .writeLong(part.arrivalMillis())
          .writeSection(section);
    }
    transaction.writeDeferred(TABLE, key, parts.isEmpty() ? null : row.toByteArray());
  }
}
