package org.vikela.runtime.api.note;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.TermPage;
import org.vikela.runtime.driver.ChangeSignal;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.driver.DeviceUnavailableException;
import org.vikela.runtime.search.Tokenizer;

/** Computes the search index of each full page of the inbox, on a thread of its own. */
public final class SearchIndexer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SearchIndexer.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMinutes(10);

  /** Each device call may wait for a whole step, and its notes are on the heap together. */
  private static final int NOTES_PER_CALL = 16;

  private final DeviceAccess device;
  private final ChangeSignal changes;
  private volatile boolean closed;

  private SearchIndexer(DeviceAccess device, ChangeSignal changes) {
    this.device = device;
    this.changes = changes;
  }

  public static SearchIndexer startIndexing(DeviceAccess device, ChangeSignal changes) {
    SearchIndexer indexer = new SearchIndexer(device, changes);
    DaemonThreads.startThread("search-indexer", indexer::indexPages);
    return indexer;
  }

  @Override
  public void close() {
    closed = true;
    changes.notifyChanged();
  }

  private void indexPages() {
    try {
      long pageIndex = countFullPages();
      while (pageIndex > 0 && !hasTerms(pageIndex - 1)) {
        pageIndex--;
      }
      while (!closed) {
        if (waitForPage(pageIndex) && !closed) {
          indexPage(pageIndex++);
        }
      }
    } catch (DeviceUnavailableException e) {
      LOG.debug("Indexing ended, as the device has stopped");
    } catch (RuntimeException e) {
      LOG.warn("Searches read every further note until a restart: {}", e.toString());
    }
  }

  private long countFullPages() {
    return device.query(services -> services.messages().getStatistics().inboxCount())
        / TermPage.ENTRY_COUNT;
  }

  private boolean hasTerms(long pageIndex) {
    return device.query(services -> services.messages().getInbox().hasTerms(pageIndex));
  }

  private boolean waitForPage(long pageIndex) {
    return changes.waitUntil(
        () ->
            closed
                || device.query(services -> services.messages().getInbox().canSaveTerms(pageIndex)),
        ready -> ready,
        RETRY_INTERVAL);
  }

  private void indexPage(long pageIndex) {
    Tokenizer tokenizer = new Tokenizer();
    TermPage.Builder builder = new TermPage.Builder();
    long pageStart = pageIndex * TermPage.ENTRY_COUNT;
    for (int offset = 0; offset < TermPage.ENTRY_COUNT; offset += NOTES_PER_CALL) {
      long afterIndex = pageStart + offset;
      List<InboxEntry> entries =
          device.query(services -> services.messages().readInbox(afterIndex, NOTES_PER_CALL));
      Map<Long, AttachmentList> filesByIndex =
          device.query(services -> AttachmentHandlers.listReceived(entries, services.messages()));
      for (InboxEntry entry : entries) {
        InboxEntry.Message message = entry.message();
        AttachmentList files = filesByIndex.getOrDefault(entry.index(), AttachmentList.EMPTY);
        // An entry without terms is read by every search.
        if (message != null
            && entry.index() <= afterIndex + NOTES_PER_CALL
            && !files.expectsMore()) {
          builder.addEntry(
              (int) (entry.index() - pageStart - 1),
              NoteTerms.listTerms(message, files.listNames(), tokenizer));
        }
      }
    }
    TermPage page = builder.createPage();
    device.run(services -> services.messages().getInbox().saveTerms(pageIndex, page));
  }
}
