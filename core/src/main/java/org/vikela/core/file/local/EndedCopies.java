package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.RequestState;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.file.storage.Copy;

/**
 * Deletes the copies of titles that have ended. A whole copy of a replaced title stays, as
 * outdated, until its successors are whole on this device.
 */
final class EndedCopies {
  private final Catalog catalog;
  private final Copies copies;
  private final Requests requests;
  private final AssignedTitles assignedTitles;
  private final AlertInbox alerts;
  private final FormArchiver formArchiver;
  private final Set<Title> endedTitles = new LinkedHashSet<>();

  EndedCopies(
      Catalog catalog,
      Copies copies,
      Requests requests,
      AssignedTitles assignedTitles,
      AlertInbox alerts,
      FormArchiver formArchiver) {
    this.formArchiver = formArchiver;
    this.assignedTitles = assignedTitles;
    this.alerts = alerts;
    this.catalog = catalog;
    this.copies = copies;
    this.requests = requests;
  }

  /** Call this when the listings of {@code changed} have changed, or its copy has become whole. */
  void reviewCopies(Title changed) {
    alerts.reviewTitle(
        changed,
        title ->
            copies.isWhole(title) || requests.getState(title.getId()) == RequestState.COMPLETE);
    if (!changed.isLive()) {
      endedTitles.add(changed);
    }
    endedTitles.removeIf(title -> !retainOrDelete(title));
  }

  /** Returns the titles that are not live and still have a copy. */
  List<Title> listRetainedTitles() {
    return new ArrayList<>(endedTitles);
  }

  /** Returns whether {@code copy} is served in place of {@code title}. */
  boolean isReplacedBy(Copy copy, Title title) {
    return hasSuccessor(copy, title::equals);
  }

  /** Returns whether {@code copy} is served in place of a title that {@code filter} accepts. */
  boolean hasSuccessor(Copy copy, Predicate<Title> filter) {
    return !copy.getTitle().isLive()
        && catalog.listSuccessors(copy.getTitle()).stream().anyMatch(filter);
  }

  /**
   * Returns whether the replaced {@code title} is worth downloading: this device waits for its
   * successor and has no version, and the successor's only copy may have been lost.
   */
  boolean isMissingSubstitute(Title title) {
    if (title.isLive() || copies.isWhole(title)) {
      return false;
    }
    return title.getListings().stream()
        .filter(listing -> catalog.isOutdated(listing, copies::isWhole))
        .flatMap(listing -> catalog.listSuccessors(listing).stream().limit(1))
        .anyMatch(
            latest ->
                (requests.isOpen(latest.getId()) || assignedTitles.isAssignedToSelf(latest))
                    && !copies.isWhole(latest)
                    && copies.getAll().stream()
                        .noneMatch(copy -> copy.isWhole() && isReplacedBy(copy, latest)));
  }

  private boolean retainOrDelete(Title title) {
    Copy copy = copies.findCopy(title);
    if (copy == null || title.isLive()) {
      return false;
    }
    boolean inUse = copy.isPinned() || requests.getState(title.getId()) == RequestState.COMPLETE;
    boolean retained =
        title.isListingMissing()
            || isMissingSubstitute(title)
            || (copy.isWhole()
                && title.getListings().stream()
                    .anyMatch(listing -> catalog.isOutdated(listing, copies::isWhole)));
    for (Title successor : catalog.listSuccessors(title)) {
      if (copy.hasFlag(Copy.Flag.KEPT)) {
        copies.commitFlag(copies.getOrCreateCopy(successor), Copy.Flag.KEPT, true);
      }
      if (inUse && !copies.isWhole(successor)) {
        copies.commitFlag(copies.getOrCreateCopy(successor), Copy.Flag.NEEDED, true);
      }
    }
    if (!retained) {
      alerts.reviewTitle(title, copies::isWhole);
      if (copy.isWhole()) {
        formArchiver.archiveIfForm(title);
        if (title.hasRetractions()) {
          requests.markDeliveryRetracted(title.getId());
        }
      }
      if (catalog.getLogs().getSuspensions().isRetained(title.getId())) {
        copies.detachCopy(copy);
      } else {
        copies.deleteCopy(
            copy, FileEvent.LossReason.valueOf(title.getMainListing().state().name()));
      }
    }
    return retained;
  }
}
