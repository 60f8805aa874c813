package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.identity.Scope;

/**
 * Releases the titles of other districts, which a device has after a move or an import. It keeps
 * such a district's logs while it has a copy, an open request or an unopened notice, so custody
 * ends only by the rules of {@link Custody}.
 */
final class ForeignTitles {
  private final Catalog catalog;
  private final Copies copies;
  private final Requests requests;
  private final AlertInbox alerts;

  ForeignTitles(Catalog catalog, Copies copies, Requests requests, AlertInbox alerts) {
    this.alerts = alerts;
    this.catalog = catalog;
    this.copies = copies;
    this.requests = requests;
  }

  void releaseTitles() {
    for (Scope scope : catalog.getScopes().listForeignScopes()) {
      List<Title> titles = new ArrayList<>(catalog.getTitles());
      titles.removeIf(
          title -> !title.getScopes().contains(scope) || !catalog.getScopes().isForeign(title));
      titles.removeIf(this::releaseTitle);
      if (titles.isEmpty() && !catalog.getScopes().isNeededForAlerts(scope, catalog.getAlerts())) {
        catalog.removeScope(scope);
      }
    }
  }

  /** Leaves a whole copy to eviction, and returns whether nothing refers to {@code title}. */
  private boolean releaseTitle(Title title) {
    Copy copy = copies.findCopy(title);
    boolean isAwaited = requests.isOpen(title.getId());
    if (copy == null) {
      return !isAwaited && !alerts.hasUnopenedNotice(title);
    }
    copies.commitFlag(copy, Copy.Flag.VILLAGE_COPY, false);
    copies.commitFlag(copy, Copy.Flag.NEEDED, false);
    if (isAwaited || copy.isPinned() || copy.isWhole()) {
      return false;
    }
    copies.deleteCopy(copy, FileEvent.LossReason.EVICTED);
    return true;
  }
}
