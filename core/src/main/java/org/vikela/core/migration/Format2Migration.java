package org.vikela.core.migration;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Entropy;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;

/**
 * Converts a store from format 2 to format 4 in place, so it needs space only for the rows that
 * change. The converters' writes are staged first; one commit then changes the format, and later
 * ones apply the writes. A crash before that commit repeats the conversion, and one after it
 * continues with the remaining writes. The old rows and the staged ones are erased with the next
 * deleted note, or at the end if a converter requires an erasure.
 */
public final class Format2Migration {
  private static final Table COMMIT_HEADER = Format1Tables.COMMIT_HEADER;
  private static final byte[] KEY = {0};

  /** A store gives its own damage records random ids. */
  private static final long DAMAGE_RECORD_ID = Long.MAX_VALUE;

  /** The ordinal is stored. */
  @SuppressWarnings("EnumOrdinal")
  private enum Phase {
    CONVERTING,
    APPLYING,
    APPLYING_BEFORE_ERASURE,
    FINISHED;

    byte[] encode() {
      return new byte[] {(byte) ordinal()};
    }
  }

  private final Store store;
  private final BatchWriter writer;
  private final StagingStore staging;

  Format2Migration(Store store) {
    this.store = store;
    writer = new BatchWriter(store);
    staging = new StagingStore(store, writer);
  }

  /**
   * Converts the store of {@code platform} if it has format 2. Otherwise this costs two reads.
   *
   * @throws StoreFullException if the store lacks space; a later call continues, and nothing is
   *     lost
   */
  public static void migrateStore(
      Platform platform, Identity identity, DeviceSettings settings, DeviceClock clock) {
    Entropy entropy = platform.entropy();
    Function<Store, Membership> membershipLoader =
        rows -> {
          MemoryCounter counter = new MemoryCounter();
          counter.write(Kernel.readCommitNumber(rows));
          long incarnation = identity.getMember().getFirstIncarnation();
          Platform scratch = new Platform(rows, counter, entropy);
          return new Membership(identity, new Kernel(scratch, settings, clock, incarnation));
        };
    try {
      new Format2Migration(platform.store())
          .runMigration(listConverters(), clock, membershipLoader);
    } catch (StoreFullException e) {
      throw new StoreFullException(
          "the storage is too full to upgrade the data of an earlier release; nothing is lost, so"
              + " free some space and start again");
    }
  }

  /** Makes the next commit state the format in a second row, which outlives a lost header. */
  public static void markFormat(Transaction transaction) {
    if (transaction.get(MigrationTables.PHASE, KEY) == null) {
      transaction.writeDeferred(MigrationTables.PHASE, KEY, Phase.FINISHED.encode());
    }
  }

  /** Returns the converters in the order in which they run. */
  private static List<RowConverter> listConverters() {
    return List.of(
        new Format2Roster(),
        new Format2Catalog(),
        InboxConverter::convertRows,
        new Format2Outbox(),
        new SearchIndexConverter(),
        new SubmissionConverter());
  }

  void runMigration(
      List<RowConverter> converters,
      DeviceClock clock,
      Function<Store, Membership> membershipLoader) {
    Phase phase = readPhase();
    if (phase == Phase.CONVERTING) {
      discardEarlierAttempt();
      converters.forEach(new Conversion(store, staging, clock, membershipLoader)::runConverter);
      phase = staging.isErasureRequired() ? Phase.APPLYING_BEFORE_ERASURE : Phase.APPLYING;
      changeFormat(phase);
    }
    if (phase != Phase.FINISHED) {
      applyStagedWrites(phase == Phase.APPLYING_BEFORE_ERASURE);
    }
  }

  private Phase readPhase() {
    byte[] phase = store.get(MigrationTables.PHASE, KEY);
    if (phase != null) {
      return Phase.values()[phase[0]];
    }
    byte[] header = store.get(COMMIT_HEADER, KEY);
    boolean isFormat2 =
        header != null
            ? header[0] <= 2
            : new LostRows(store).affectsAny(COMMIT_HEADER) && !hasRowInNewTable();
    return isFormat2 ? Phase.CONVERTING : Phase.FINISHED;
  }

  private boolean hasRowInNewTable() {
    AtomicBoolean hasRow = new AtomicBoolean();
    for (Table table : MigrationTables.listNewTables()) {
      store.scan(table, (key, row) -> hasRow.set(true));
    }
    return hasRow.get();
  }

  private void discardEarlierAttempt() {
    writePhase(Phase.CONVERTING);
    staging.discardWrites();
    store.scan(
        StoreDamage.TABLE,
        (key, row) -> {
          StoreKey lostKey = StoreDamage.decode(row).lostKey();
          if (lostKey != null && lostKey.tableId() >= Table.FIRST_FORMAT_3_ID) {
            writer.addWrite(StoreDamage.TABLE, key, null);
          }
        });
    writer.commitBatch(false);
  }

  /** From this commit on, earlier releases refuse the store. */
  private void changeFormat(Phase nextPhase) {
    byte[] header = store.get(COMMIT_HEADER, KEY);
    if (header != null) {
      header = header.clone();
      header[0] = Kernel.FORMAT_VERSION;
      writer.addWrite(COMMIT_HEADER, KEY, header);
    }
    writePhase(nextPhase);
    writer.commitBatch(false);
  }

  private void applyStagedWrites(boolean requiresErasure) {
    store.raiseFormatVersion();
    staging.applyWrites();
    if (!new LostRows(store).listKeys(MigrationTables.STAGED_WRITE).isEmpty()) {
      // The key of a staged write is encrypted, so the row that missed it is unknown.
      WriteBatch.Write damage = StoreDamage.UNKNOWN_ROWS.toWrite(DAMAGE_RECORD_ID);
      writer.addWrite(damage.table(), damage.key(), damage.value());
    }
    writePhase(Phase.FINISHED);
    writer.commitBatch(requiresErasure);
  }

  private void writePhase(Phase phase) {
    writer.addWrite(MigrationTables.PHASE, KEY, phase.encode());
  }
}
