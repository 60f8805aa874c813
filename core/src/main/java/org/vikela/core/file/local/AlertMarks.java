package org.vikela.core.file.local;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.UnsavedPages;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** What this device has done with each alert. The alert of a lost row rings again. */
final class AlertMarks {
  private static final Table TABLE = new Table(45, "alert_mark");
  private static final int ARRIVAL_TAG = 1;
  private static final int ADDRESSED_TAG = 2;
  private static final int WITHDRAWN_TAG = 3;
  private static final int RUNG_TAG = 4;
  private static final int OPENED_TAG = 5;

  /**
   * The local state of one alert.
   *
   * @param arrivalMicros a value of the age clock
   * @param withdrawn whether the other fields are about the withdrawal
   */
  record Mark(
      long arrivalMicros, boolean addressed, boolean withdrawn, boolean rung, boolean opened) {
    Mark toRung() {
      return new Mark(arrivalMicros, addressed, withdrawn, true, opened);
    }

    Mark toOpened() {
      return new Mark(arrivalMicros, addressed, withdrawn, true, true);
    }
  }

  private final Kernel kernel;
  private final UnsavedPages unsavedMarks;
  private final Map<Long, Mark> marksById = new LinkedHashMap<>();

  AlertMarks(Kernel kernel) {
    this.kernel = kernel;
    kernel.getTransaction().getCommitted().scan(TABLE, this::loadMark);
    unsavedMarks = new UnsavedPages(kernel, TABLE);
    unsavedMarks.getRows().forEach((key, row) -> loadMark(key.bytes(), row));
  }

  Map<Long, Mark> getMarksById() {
    return Collections.unmodifiableMap(marksById);
  }

  @Nullable Mark findMark(long id) {
    return marksById.get(id);
  }

  /** Causes no commit on a full disk, where that would end the session that brought the alert. */
  void saveMark(long id, Mark mark) {
    marksById.put(id, mark);
    FieldWriter row =
        new FieldWriter()
            .writeVarint(ARRIVAL_TAG, mark.arrivalMicros())
            .writeBoolean(ADDRESSED_TAG, mark.addressed())
            .writeBoolean(WITHDRAWN_TAG, mark.withdrawn())
            .writeBoolean(RUNG_TAG, mark.rung())
            .writeBoolean(OPENED_TAG, mark.opened());
    unsavedMarks.writeRow(createKey(id), row.toByteArray());
    if (kernel.hasSpareSpace()) {
      kernel.getTransaction().requireCommit();
    }
  }

  void deleteMark(long id) {
    if (marksById.remove(id) != null) {
      unsavedMarks.getRows().remove(new StoreKey(TABLE.id(), createKey(id)));
      kernel.getTransaction().writeDeferred(TABLE, createKey(id), null);
    }
  }

  private void loadMark(byte[] key, byte[] row) {
    FieldReader fields = new FieldReader(row);
    marksById.put(
        new ByteReader(key).readLong(),
        new Mark(
            fields.getVarint(ARRIVAL_TAG),
            fields.getBoolean(ADDRESSED_TAG),
            fields.getBoolean(WITHDRAWN_TAG),
            fields.getBoolean(RUNG_TAG),
            fields.getBoolean(OPENED_TAG)));
  }

  private static byte[] createKey(long id) {
    return new ByteWriter(Long.BYTES).writeLong(id).toByteArray();
  }
}
