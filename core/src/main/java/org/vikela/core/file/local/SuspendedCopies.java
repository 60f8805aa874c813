package org.vikela.core.file.local;

import java.util.Collections;
import java.util.Map;
import org.vikela.core.file.catalog.Suspensions;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.storage.Copies;

/**
 * The copies that only suspended entries list. A later cut may keep those entries, and peers
 * exchange no evidence about them, so each whole copy is protected as a last one. Partial, expired
 * and discarded copies are spare, and are the first to be evicted.
 */
final class SuspendedCopies {
  private final Suspensions suspensions;
  private final Copies copies;

  SuspendedCopies(Suspensions suspensions, Copies copies) {
    this.suspensions = suspensions;
    this.copies = copies;
  }

  /** Deletes the copies whose entries have expired, or are beyond a final cut. */
  void deleteDiscarded() {
    for (FileId id : suspensions.getFileIds()) {
      if (!suspensions.isRetained(id)) {
        copies.deleteUnlistedCopy(new FileEvent.CopyLost(id, FileEvent.LossReason.WITHDRAWN, 0, 0));
      }
    }
  }

  long getSpareBytes() {
    long byteCount = 0;
    for (long copyBytes : getSpareBytesById().values()) {
      byteCount += copyBytes;
    }
    return byteCount;
  }

  /** Returns whether there was a spare copy to evict. The byte counts are for the audit event. */
  boolean evictSpare(long freeBytes, long requiredBytes) {
    return evictLargest(
        getSpareBytesById(), FileEvent.LossReason.EVICTED, freeBytes, requiredBytes);
  }

  /** Evicts the largest copy if it exceeds {@code minBytes}, and returns whether it did. */
  boolean evictLargestAbove(long minBytes, long requiredBytes) {
    Map<FileId, Long> bytesById = copies.getUnlistedBytes(suspensions.getFileIds(), id -> true);
    bytesById.values().removeIf(copyBytes -> copyBytes <= minBytes);
    return evictLargest(bytesById, FileEvent.LossReason.FLASH_FULL, 0, requiredBytes);
  }

  private Map<FileId, Long> getSpareBytesById() {
    return copies.getUnlistedBytes(suspensions.getFileIds(), id -> !suspensions.isRetained(id));
  }

  private boolean evictLargest(
      Map<FileId, Long> bytesById,
      FileEvent.LossReason reason,
      long freeBytes,
      long requiredBytes) {
    if (bytesById.isEmpty()) {
      return false;
    }
    FileId id = Collections.max(bytesById.entrySet(), Map.Entry.comparingByValue()).getKey();
    copies.deleteUnlistedCopy(new FileEvent.CopyLost(id, reason, freeBytes, requiredBytes));
    return true;
  }
}
