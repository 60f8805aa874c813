package org.vikela.core.migration;

import org.vikela.core.file.catalog.LogId;
import org.vikela.core.identity.Standing;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldWriter;

/**
 * Moves the arrival time of each part of a catalog page into the page's row, from which a first cut
 * is proposed, and deletes the release times.
 */
final class Format2Catalog implements RowConverter {
  private static final Table PAGES = new Table(30, "catalog_page");

  /**
   * By page key: for each part, its end sequence, the age clock and the date at its arrival, and a
   * section with its release time.
   */
  private static final Table RELEASE_TIMES = new Table(48, "catalog_release_time");

  private static final int ENTRIES_PER_PAGE = 64;
  private static final int ARRIVAL_TAG = 2;

  @Override
  public void convertRows(Conversion conversion) {
    conversion.scanOldRows(RELEASE_TIMES, (key, row) -> addArrivals(conversion, key, row));
    conversion.dropTable(RELEASE_TIMES);
  }

  private static void addArrivals(Conversion conversion, byte[] key, byte[] partsRow) {
    ByteReader keyReader = new ByteReader(key);
    LogId log = LogId.read(keyReader);
    byte[] page = conversion.findOldRow(PAGES, key);
    // A device that knew of the revocation has deleted the later entries. Its age clock omits the
    // downtime since then, so a cut would take earlier ones for later.
    if (page == null
        || conversion.getMembership().getStanding(log.publisherIndex(), log.incarnation())
            == Standing.REVOKED) {
      return;
    }
    FieldWriter fields = new FieldWriter(new ByteWriter().writeRaw(page));
    long firstSequence = (long) keyReader.readInt() * ENTRIES_PER_PAGE;
    for (ByteReader parts = new ByteReader(partsRow); parts.hasRemaining(); ) {
      long endSequence = parts.readVarint();
      long arrivalMicros = parts.readLong();
      parts.skipBytes(Long.BYTES);
      parts.readSection();
      fields.writeBytes(
          ARRIVAL_TAG,
          new ByteWriter().writeVarint(firstSequence).writeVarint(arrivalMicros).toByteArray());
      firstSequence = endSequence;
    }
    conversion.getTransaction().put(PAGES, key, fields.toByteArray());
  }
}
