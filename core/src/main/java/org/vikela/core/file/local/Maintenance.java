package org.vikela.core.file.local;

import java.util.Objects;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Work that has no deadline. It runs at the end of a session, when the device is awake anyway, so
 * it needs no timer.
 */
public final class Maintenance {
  private static final Table KNOWLEDGE = new Table(37, "cache_knowledge");
  private static final byte[] KEY = {0};

  private final FileStore store;
  private final CacheSpace space;
  private final Transaction transaction;
  private long lastDay;

  Maintenance(FileStore store, CacheSpace space) {
    this.store = store;
    this.space = space;
    transaction = store.kernel().getTransaction();
    lastDay = getDay();
  }

  /** Commits partial downloads, frees flash for notes, and does the daily tasks if they are due. */
  public void runDueTasks() {
    store.copies().getRows().commitPendingContent();
    space.relievePressure();
    if (getDay() > lastDay && !store.catalog().getTitles().isEmpty()) {
      lastDay = getDay();
      store.knowledge().getDemand().decayPopularity();
      scrubNextCopy();
      saveKnowledge();
    }
  }

  void loadKnowledge() {
    byte[] row = transaction.get(KNOWLEDGE, KEY);
    ByteReader reader = new ByteReader(row != null ? row : new byte[0]);
    while (reader.hasRemaining()) {
      Title title = Objects.requireNonNull(store.catalog().findTitle(reader.readLong()));
      store.knowledge().readSlot(title.getSlot(), reader);
    }
  }

  private void saveKnowledge() {
    ByteWriter row = new ByteWriter();
    for (Title title : store.catalog().getTitles()) {
      store.knowledge().writeSlot(title.getSlot(), row.writeLong(title.getKey()));
    }
    transaction.writeDeferred(KNOWLEDGE, KEY, row.toByteArray());
  }

  /** Verifies the copies in custody in turn, since nobody may read a rare title for months. */
  private void scrubNextCopy() {
    int[] slots = store.copies().listSlots(Copy::isInCustody).stream().toArray();
    if (slots.length > 0) {
      store.reader().verifyChunks(store.catalog().getTitle(slots[(int) (lastDay % slots.length)]));
    }
  }

  private long getDay() {
    return store.kernel().getClock().getAgeMicros() / Micros.DAY;
  }
}
