package org.vikela.core.file.local;

import java.util.Collections;
import java.util.Map;
import org.vikela.core.file.catalog.Suspensions;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.storage.Copies;

/**
 * The copies that only suspended entries list. A later cut may keep those entries, so a custodian's
 * copy stays as a live title's does. The others are spare, and are the first to be evicted.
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
    for (long copyBytes : copies.getUnlistedBytes(suspensions.getFileIds(), false).values()) {
      byteCount += copyBytes;
    }
    return byteCount;
  }

  /** Returns whether there was a copy to evict. The byte counts are for the audit event. */
  boolean evictLargest(boolean includesCustody, long freeBytes, long requiredBytes) {
    Map<FileId, Long> bytesById =
        copies.getUnlistedBytes(suspensions.getFileIds(), includesCustody);
    if (bytesById.isEmpty()) {
      return false;
    }
    copies.deleteUnlistedCopy(
        new FileEvent.CopyLost(
            Collections.max(bytesById.entrySet(), Map.Entry.comparingByValue()).getKey(),
            includesCustody ? FileEvent.LossReason.FLASH_FULL : FileEvent.LossReason.EVICTED,
            freeBytes,
            requiredBytes));
    return true;
  }
}
