package org.vikela.runtime.api.note;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.runtime.driver.ChangeSignal;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.driver.DeviceUnavailableException;
import org.vikela.runtime.search.Tokenizer;

/** Computes the search digests of each full page of the inbox, on a thread of its own. */
public final class SearchIndexer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SearchIndexer.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMinutes(10);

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
      while (pageIndex > 0 && !hasDigests(pageIndex - 1)) {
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
        / InboxFilter.DIGESTS_PER_PAGE;
  }

  private boolean hasDigests(long pageIndex) {
    return device.query(services -> services.messages().getInbox().hasDigests(pageIndex));
  }

  private boolean waitForPage(long pageIndex) {
    return changes.waitUntil(
        () ->
            closed
                || device.query(
                    services -> services.messages().getInbox().canSaveDigests(pageIndex)),
        ready -> ready,
        RETRY_INTERVAL);
  }

  private void indexPage(long pageIndex) {
    Tokenizer tokenizer = new Tokenizer();
    List<byte[]> digests = new ArrayList<>();
    for (int offset = 0; offset < InboxFilter.DIGESTS_PER_PAGE; offset++) {
      long afterIndex = pageIndex * InboxFilter.DIGESTS_PER_PAGE + offset;
      digests.add(
          device.query(services -> services.messages().readInbox(afterIndex, 1)).stream()
              .findFirst()
              .map(InboxEntry::message)
              .map(message -> TextDigest.computeDigest(message, tokenizer))
              .orElse(new byte[0]));
    }
    device.run(services -> services.messages().getInbox().saveDigests(pageIndex, digests));
  }
}
