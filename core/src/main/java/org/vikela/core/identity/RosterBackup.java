package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Copies the stored roster entries and the group key to the commit counter, and restores at each
 * load those that the store lacks. A restore or wipe of the store thus undoes no withdrawal.
 */
final class RosterBackup {
  private static final int ENTRY_TAG = 1;

  /** The only field of a record that has no entry. Earlier releases used tags 2 and 3. */
  private static final int GROUP_KEY_TAG = 4;

  /** Restored entries get this fraction of the free space, since the store has several copies. */
  private static final int FREE_SPACE_DIVISOR = 8;

  private final Kernel kernel;
  private final StoredRosterLog log;
  private final BackupCipher cipher;

  /** Encrypted, by {@link RosterEntry#getId} or key generation. */
  private final Map<Long, byte[]> pendingRecords = new LinkedHashMap<>();

  private long availableBytes;
  private @Nullable GroupKey recordedKey;

  RosterBackup(Kernel kernel, PrivateKeys keys, StoredRosterLog log) {
    this.kernel = kernel;
    this.log = log;
    cipher = new BackupCipher(keys, log.getProgramKeys());
    kernel.addCommitListener(this::appendRecords);
    kernel.addCommitListener(this::scheduleUnsavedEntries);
  }

  /** Gives the store and the counter what only the other has. Returns what the store lacked. */
  List<RosterEntry> reconcileEntries() {
    availableBytes = computeAvailableBytes();
    LongIntMap recordedVersions = new LongIntMap();
    List<RosterEntry> restoredEntries = new ArrayList<>();
    scanEntryRecords(
        record -> {
          RosterEntry entry = RosterEntry.decode(record.getBytes(ENTRY_TAG));
          recordedVersions.put(entry.getId(), entry.getMember().version());
          if (restoreEntry(entry)) {
            restoredEntries.add(entry);
          }
        });
    // An upgrade, a new counter, damage or a crash after the commit leaves entries unrecorded.
    log.scanCommittedEntries(
        entry -> {
          if (recordedVersions.get(entry.getId()) == LongIntMap.ABSENT) {
            recordEntry(entry);
          }
        });
    reconcileGroupKey();
    appendRecords();
    scheduleUnsavedEntries();
    return restoredEntries;
  }

  /** Later rows refer to the restored entries, so the first commit with space must store them. */
  private void scheduleUnsavedEntries() {
    if (log.hasUnsavedEntries()) {
      kernel
          .getTransaction()
          .runBeforeNextCommit(() -> log.saveRestoredEntries(computeAvailableBytes()));
    }
  }

  private long computeAvailableBytes() {
    return kernel.hasSpareSpace() ? kernel.getTransaction().getFreeBytes() / FREE_SPACE_DIVISOR : 0;
  }

  /** Copies the stored {@code entry} after the next commit. */
  void recordEntry(RosterEntry entry) {
    FieldWriter record = new FieldWriter().writeBytes(ENTRY_TAG, entry.getEncoded());
    pendingRecords.put(entry.getId(), cipher.encryptRecord(record.toByteArray()));
  }

  /** Copies the stored {@code key} after the next commit. */
  void recordGroupKey(GroupKey key) {
    byte[] record = new FieldWriter().writeBytes(GROUP_KEY_TAG, key.getEncoded()).toByteArray();
    pendingRecords.put((long) key.getGeneration(), cipher.encryptRecord(record));
  }

  /** Passes each record of an entry to {@code visitor}, and sets {@link #recordedKey}. */
  private void scanEntryRecords(Consumer<FieldReader> visitor) {
    kernel.scanRosterRecords(
        encrypted -> {
          byte[] plaintext = cipher.decryptRecord(encrypted);
          FieldReader record = new FieldReader(plaintext == null ? new byte[0] : plaintext);
          if (record.hasField(ENTRY_TAG)) {
            visitor.accept(record);
          } else if (record.hasField(GROUP_KEY_TAG)) {
            recordedKey = new GroupKey(record.getBytes(GROUP_KEY_TAG));
          }
        });
  }

  /** A key needs the withdrawals that it excludes; see {@link Membership#acceptGroupKey}. */
  private void reconcileGroupKey() {
    GroupKey storedKey = log.findStoredGroupKey();
    if (storedKey != null
        && (recordedKey == null || storedKey.getGeneration() > recordedKey.getGeneration())) {
      recordGroupKey(storedKey);
    } else if (recordedKey != null
        && log.isNewer(recordedKey)
        && recordedKey.getRosterVersion() <= log.getRoster().getVersion()) {
      log.restoreGroupKey(recordedKey, availableBytes > 0);
    }
  }

  /** On a full disk, {@code entry} stays on the heap until a commit has space for it. */
  private boolean restoreEntry(RosterEntry entry) {
    Roster roster = log.getRoster();
    PublicKeys signerKeys = roster.containsEntry(entry) ? null : roster.findSignerKeys(entry);
    if (signerKeys == null || !entry.isSignedBy(signerKeys)) {
      return false;
    }
    availableBytes -= entry.getEncoded().length;
    log.restoreEntry(entry, availableBytes >= 0);
    return true;
  }

  private void appendRecords() {
    if (!pendingRecords.isEmpty()
        && kernel.appendRosterRecords(new ArrayList<>(pendingRecords.values()))) {
      pendingRecords.clear();
    }
  }
}
