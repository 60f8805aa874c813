package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The stored prefix of every publisher's log. No entry is stored or applied before a signature that
 * covers it is verified; one verification covers all the new entries of a page.
 */
public final class PublisherLogs {
  private static final Table PAGES = new Table(30, "catalog_page");
  private static final String PURPOSE = "vikela catalog log";

  private final Kernel kernel;
  private final Membership membership;
  private final Consumer<LogPage> listener;
  private final Map<LogId, LogHead> heads = new TreeMap<>();
  private long digest;

  PublisherLogs(Kernel kernel, Membership membership, Consumer<LogPage> listener) {
    this.kernel = kernel;
    this.membership = membership;
    this.listener = listener;
  }

  /** Returns a value that is equal on two devices if they have the same entries. */
  public long getDigest() {
    return digest;
  }

  public Map<LogId, LogHead> getHeads() {
    return Collections.unmodifiableMap(heads);
  }

  public int getEntryCount(LogId log) {
    LogHead head = heads.get(log);
    return head == null ? 0 : head.entryCount();
  }

  /** Returns the encoded pages with the entries of {@code log} from {@code firstSequence} on. */
  public List<byte[]> exportPages(LogId log, int firstSequence) {
    List<byte[]> pages = new ArrayList<>();
    int sequence = firstSequence;
    while (sequence < getEntryCount(log)) {
      LogPage page = loadPage(log, sequence);
      pages.add(page.sliceFrom(sequence).encode(kernel.getClock().getAgeMicros()));
      sequence = page.getEndSequence();
    }
    return pages;
  }

  /**
   * Stores the new entries of a page. It ignores a page that does not continue the stored prefix,
   * or that is not signed by a handset with the right to publish. A revoked or replaced handset
   * counts, so that its titles outlive it; only an enrolled peer can relay a page.
   */
  public void importPage(ByteReader encoded) {
    LogPage received = LogPage.read(encoded, kernel.getClock().getAgeMicros());
    LogId log = received.log();
    int knownCount = getEntryCount(log);
    Member signer = membership.findHandset(log.publisherIndex(), log.incarnation());
    if (received.firstSequence() > knownCount
        || received.getEndSequence() <= knownCount
        || signer == null
        || !signer.enrolment().publisher()) {
      return;
    }
    LogPage page = received.sliceFrom(knownCount);
    LogHead head = computeHead(log, page.entries());
    if (membership.getKeys(signer).verify(PURPOSE, head.chainHash(), page.signature())) {
      savePage(page, head);
    }
  }

  void loadPages() {
    kernel
        .getTransaction()
        .getCommitted()
        .scan(
            PAGES,
            (key, row) -> {
              LogPage page = LogPage.read(new ByteReader(row), 0);
              applyPage(page, computeHead(page.log(), page.entries()));
            });
  }

  /** Signs {@code entry} and appends it to this device's log. */
  void appendEntry(LogEntry entry) {
    LogId log = new LogId(membership.getSelf().index(), kernel.getIncarnation());
    LogHead head = computeHead(log, List.of(entry));
    byte[] signature = membership.getPrivateKeys().sign(PURPOSE, head.chainHash());
    savePage(new LogPage(log, head.entryCount() - 1, List.of(entry), signature), head);
    kernel.getTransaction().requireCommit();
  }

  private LogHead computeHead(LogId log, List<LogEntry> newEntries) {
    LogHead known = heads.get(log);
    LogHead head = known != null ? known : LogHead.createEmpty(log);
    for (LogEntry entry : newEntries) {
      head = head.appendEntry(entry);
    }
    return head;
  }

  /** Causes no commit: a relayed entry can be received again, and what depends on it commits it. */
  private void savePage(LogPage page, LogHead head) {
    List<LogEntry> entries = new ArrayList<>();
    if (page.firstSequence() % LogPage.MAX_ENTRIES > 0) {
      entries.addAll(loadPage(page.log(), page.firstSequence()).entries());
    }
    int firstSequence = page.firstSequence() - entries.size();
    entries.addAll(page.entries());
    byte[] row = new LogPage(page.log(), firstSequence, entries, page.signature()).encode(0);
    kernel.getTransaction().writeDeferred(PAGES, createKey(page.log(), firstSequence), row);
    applyPage(page, head);
  }

  private void applyPage(LogPage page, LogHead head) {
    LogHead previous = heads.put(page.log(), head);
    digest += head.getDigest() - (previous == null ? 0 : previous.getDigest());
    listener.accept(page);
  }

  private LogPage loadPage(LogId log, int sequence) {
    byte[] row = kernel.getTransaction().get(PAGES, createKey(log, sequence));
    return LogPage.read(new ByteReader(Objects.requireNonNull(row)), 0);
  }

  private static byte[] createKey(LogId log, int sequence) {
    return log.write(new ByteWriter()).writeInt(sequence / LogPage.MAX_ENTRIES).toByteArray();
  }
}
