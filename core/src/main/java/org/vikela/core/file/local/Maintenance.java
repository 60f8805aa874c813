package org.vikela.core.file.local;

import java.util.List;
import java.util.stream.Collectors;
import org.vikela.core.cache.CacheKnowledge;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.storage.ContentReader;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** The daily work of the cache. It runs when the device is awake anyway, so it needs no timer. */
final class Maintenance {
  private static final Table KNOWLEDGE = new Table(37, "cache_knowledge");
  private static final byte[] KEY = {0};
  private static final int TITLE_TAG = 1;

  private final Transaction transaction;
  private final DeviceClock clock;
  private final Catalog catalog;
  private final Copies copies;
  private final ContentReader reader;
  private final CacheKnowledge knowledge;
  private long lastDay;

  Maintenance(
      Kernel kernel,
      Catalog catalog,
      Copies copies,
      ContentReader reader,
      CacheKnowledge knowledge) {
    this.catalog = catalog;
    this.copies = copies;
    this.reader = reader;
    this.knowledge = knowledge;
    transaction = kernel.getTransaction();
    clock = kernel.getClock();
    lastDay = getDay();
  }

  void runDueTasks() {
    if (getDay() > lastDay && !catalog.getTitles().isEmpty()) {
      lastDay = getDay();
      knowledge.getDemand().decayPopularity();
      scrubNextCopy();
      saveKnowledge();
    }
  }

  void loadKnowledge() {
    byte[] row = transaction.get(KNOWLEDGE, KEY);
    for (byte[] entry : new FieldReader(row != null ? row : new byte[0]).listBytes(TITLE_TAG)) {
      ByteReader fields = new ByteReader(entry);
      Title title = catalog.findTitle(fields.readLong());
      if (title != null) {
        knowledge.readSlot(title.getSlot(), fields);
      }
    }
  }

  private void saveKnowledge() {
    FieldWriter row = new FieldWriter();
    for (Title title : catalog.getTitles()) {
      ByteWriter entry = new ByteWriter().writeLong(title.getKey());
      knowledge.writeSlot(title.getSlot(), entry);
      row.writeBytes(TITLE_TAG, entry.toByteArray());
    }
    transaction.writeDeferred(KNOWLEDGE, KEY, row.toByteArray());
  }

  /** Verifies the copies in custody in turn, since nobody may read a rare title for months. */
  private void scrubNextCopy() {
    List<Copy> inCustody =
        copies.getAll().stream().filter(Copy::isInCustody).collect(Collectors.toList());
    if (!inCustody.isEmpty()) {
      reader.verifyChunks(inCustody.get((int) (lastDay % inCustody.size())));
    }
  }

  private long getDay() {
    return clock.getAgeMicros() / Micros.DAY;
  }
}
