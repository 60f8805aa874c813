package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.List;

/** An entry at its position in a log, with the log's {@code head} after it. */
record HashedEntry(LogId log, LogEntry entry, LogHead head) {
  /** Returns the entries of {@code page}, which continues {@code previous}. */
  static List<HashedEntry> hashPage(LogHead previous, LogPage page) {
    List<HashedEntry> entries = new ArrayList<>();
    LogHead head = previous;
    for (LogEntry entry : page.entries()) {
      head = head.appendEntry(entry);
      entries.add(new HashedEntry(page.log(), entry, head));
    }
    return entries;
  }

  int getSequence() {
    return head.entryCount() - 1;
  }

  /** Returns the value by which a cut names this entry. */
  long getHash() {
    return head.getDigest();
  }
}
