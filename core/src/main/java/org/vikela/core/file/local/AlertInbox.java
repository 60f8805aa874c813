package org.vikela.core.file.local;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.AlertIndex;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Listing;
import org.vikela.core.file.catalog.Suspensions;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.local.AlertMarks.Mark;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.AssignedItem;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileId;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Table;

/**
 * The alerts for this device's user: publishers' texts, and the withdrawals and suspensions of the
 * alerts and titles that it had. The notice about a title has the title's key as its id.
 */
public final class AlertInbox {
  /** By SHA-256: an empty row for each title that has ever been whole on this device. */
  private static final Table HELD_TITLES = new Table(47, "held_title");

  private final Kernel kernel;
  private final Membership membership;
  private final Catalog catalog;
  private final AlertIndex index;
  private final Audiences audiences;
  private final AlertMarks marks;
  private final int ownIndex;

  /**
   * Whether this handset replaces another or was ever fenced, so that a missing mark or held title
   * proves nothing.
   */
  private final boolean historyLost;

  /** The alerts and titles whose withdrawals were stored, and thus reviewed, before this load. */
  private final Set<Long> reviewedIds = new HashSet<>();

  private Runnable arrivalListener = () -> {};
  private long catalogChangeCount;

  AlertInbox(Kernel kernel, Membership membership, Catalog catalog, Audiences audiences) {
    this.kernel = kernel;
    this.membership = membership;
    this.catalog = catalog;
    this.audiences = audiences;
    index = catalog.getAlerts();
    marks = new AlertMarks(kernel);
    ownIndex = membership.getSelf().index();
    historyLost = kernel.getIncarnation() > Member.getFirstIncarnationOf(0);
    index.getIds().stream()
        .filter(id -> index.findWithdrawal(id) != null)
        .forEach(reviewedIds::add);
    catalog.getTitles().stream()
        .filter(title -> catalog.findWithdrawal(title) != null)
        .forEach(title -> reviewedIds.add(title.getKey()));
    index.getIds().forEach(this::reviewAlert);
    reviewSuspensions();
    index.setListener(this::reviewAlert);
    membership.addListener(
        member -> {
          if (member.index() == ownIndex) {
            index.getIds().forEach(this::reviewAlert);
          }
        });
    // The change of a village's index can arrive after its residents' entries.
    membership.addSettingsListener(() -> index.getIds().forEach(this::reviewAlert));
  }

  /** Sets what runs when an active alert arrives, whoever its addressees are. */
  public void setArrivalListener(Runnable arrivalListener) {
    this.arrivalListener = arrivalListener;
  }

  public List<Alert> listAlerts() {
    return selectAlerts(this::isVisible);
  }

  public List<Alert> listUnopenedAlerts() {
    return selectUnexpired(mark -> mark.addressed() && !mark.opened());
  }

  public Alert getAlert(long id) {
    Alert alert = describeAlert(id, getMark(id));
    if (alert == null) {
      throw Arguments.createAlertNotFound(id);
    }
    return alert;
  }

  public Alert markRung(long id) {
    marks.saveMark(id, getMark(id).toRung());
    return getAlert(id);
  }

  public Alert markOpened(long id) {
    marks.saveMark(id, getMark(id).toOpened());
    return getAlert(id);
  }

  /**
   * Marks as rung each alert outside {@code knownIds} that has at most {@code fileAgeMillis} left.
   * That age comes from two wall clocks, so the alert stays active and unopened.
   */
  public void silenceStaleAlerts(Set<Long> knownIds, long fileAgeMillis) {
    for (long id : index.getIds()) {
      Mark mark = marks.findMark(id);
      long remainingMicros =
          Objects.requireNonNull(index.findAlert(id)).expiryMicros()
              - kernel.getClock().getAgeMicros();
      if (mark != null
          && !knownIds.contains(id)
          && remainingMicros / Micros.MILLISECOND <= fileAgeMillis) {
        marks.saveMark(id, mark.toRung());
      }
    }
  }

  boolean hasUnopenedNotice(Title title) {
    Mark mark = marks.findMark(title.getKey());
    return mark != null && !mark.opened();
  }

  List<AssignedItem> listItems() {
    return selectUnexpired(mark -> !mark.withdrawn()).stream()
        .map(
            alert ->
                new AssignedItem(
                    alert.id(),
                    null,
                    alert.text(),
                    alert.assignedTo(),
                    alert.addressed(),
                    alert.addressed() && alert.opened()))
        .collect(Collectors.toList());
  }

  /**
   * Records that {@code title} is whole. The user may save or print it before its copy is deleted.
   */
  void recordHeld(Title title) {
    kernel.getTransaction().writeDeferred(HELD_TITLES, title.getId().toBytes(), new byte[0]);
  }

  /**
   * Adds one notice if {@code title} is withdrawn and this device may have held any version that
   * the withdrawal ends, or deletes the obsolete notices.
   *
   * @param isHeld accepts the held titles that {@link #recordHeld} may not have recorded
   */
  void reviewTitle(Title title, Predicate<Title> isHeld) {
    Listing withdrawal = catalog.findWithdrawal(title);
    if (withdrawal == null) {
      reviewedIds.remove(title.getKey());
      deleteObsoleteNotices(isHeld);
      return;
    }
    List<Title> versions = new ArrayList<>(catalog.getTitles());
    versions.removeIf(version -> !withdrawal.equals(catalog.findWithdrawal(version)));
    if (versions.stream().allMatch(version -> marks.findMark(version.getKey()) == null)
        && (versions.stream().anyMatch(version -> mayBeForgotten(version.getKey()))
            || catalog.getTitles().stream()
                .filter(
                    other ->
                        versions.contains(other) || findEndedListing(other, withdrawal).isPresent())
                .anyMatch(isHeld.or(this::wasHeld)))) {
      boolean own = withdrawal.signer().publisherIndex() == ownIndex;
      // The latest held version keeps the notice, so that reinstating an earlier one leaves it.
      // Content whose names have diverged would have one mark for several withdrawals.
      Title subject =
          Collections.min(
              versions,
              Comparator.comparing(this::hasDivergedNames)
                  .thenComparing(version -> !isHeld.test(version) && !wasHeld(version))
                  .thenComparingInt(
                      version ->
                          catalog.getVersions().countLaterVersions(version.getMainListing())));
      saveArrival(subject.getKey(), true, true, own);
    }
  }

  /** Returns a listing of {@code title} whose latest version {@code withdrawal} has ended. */
  private Optional<Listing> findEndedListing(Title title, Listing withdrawal) {
    return title.getListings().stream()
        .filter(listing -> withdrawal.equals(catalog.getVersions().findLatest(listing)))
        .findFirst();
  }

  /** Returns whether the replaced names of {@code title} have different latest versions. */
  private boolean hasDivergedNames(Title title) {
    return title.getListings().stream()
            .filter(listing -> listing.replacedBy() != null)
            .map(catalog.getVersions()::findLatest)
            .distinct()
            .count()
        > 1;
  }

  /** Deletes the notices under reinstated versions, and renews those that other versions need. */
  private void deleteObsoleteNotices(Predicate<Title> isHeld) {
    if (catalogChangeCount == catalog.getChangeCount()) {
      return;
    }
    catalogChangeCount = catalog.getChangeCount();
    for (long key : new ArrayList<>(marks.getMarksById().keySet())) {
      Title title = catalog.findTitle(key);
      if (title != null && catalog.findWithdrawal(title) == null) {
        marks.deleteMark(key);
        catalog.getTitles().forEach(other -> reviewTitle(other, isHeld));
      }
    }
  }

  private boolean mayBeForgotten(long id) {
    return historyLost && !reviewedIds.contains(id);
  }

  private boolean wasHeld(Title title) {
    return wasHeld(title.getId());
  }

  private boolean wasHeld(FileId id) {
    return kernel.getTransaction().get(HELD_TITLES, id.toBytes()) != null;
  }

  /**
   * Adds a notice for each suspended alert that has rung, and each suspended title that was held. A
   * cut that suspends applied entries always reloads the device.
   */
  private void reviewSuspensions() {
    for (long id : new ArrayList<>(marks.getMarksById().keySet())) {
      Mark mark = Objects.requireNonNull(marks.findMark(id));
      if (mark.addressed()
          && mark.rung()
          && !mark.withdrawn()
          && index.findAlert(id) == null
          && getSuspensions().findAlert(id) != null) {
        saveArrival(id, true, true, false);
      }
    }
    for (FileId id : getSuspensions().getFileIds()) {
      if (catalog.findTitle(id) == null && marks.findMark(id.word0()) == null && wasHeld(id)) {
        saveArrival(id.word0(), true, true, false);
      }
    }
  }

  private void reviewAlert(long id) {
    AlertIndex.Entry alert = index.findAlert(id);
    AlertIndex.Entry withdrawal = index.findWithdrawal(id);
    Mark mark = marks.findMark(id);
    if (withdrawal != null) {
      if (alert != null && (mark == null ? mayBeForgotten(id) : !mark.withdrawn())) {
        boolean mayHaveRung =
            mayBeForgotten(id) && audiences.includesSelf(alert.statement().villages());
        // The withdrawal of an alert that never rang is listed, but needs no attention.
        saveArrival(
            id,
            mayHaveRung || (mark != null && mark.addressed()),
            true,
            !(mayHaveRung || (mark != null && mark.rung()))
                || withdrawal.publisherIndex() == ownIndex);
      }
    } else if (alert != null && !isExpired(alert)) {
      boolean addressed = audiences.includesSelf(alert.statement().villages());
      // Unless it was lost with the store, a cut has suspended the withdrawal that the user saw.
      boolean reinstated =
          mark != null && mark.withdrawn() && !catalog.getConfirmation().isAlertUnconfirmed(id);
      if (mark == null || reinstated || (addressed && !mark.addressed())) {
        boolean own = alert.publisherIndex() == ownIndex;
        saveArrival(id, addressed, false, own);
        arrivalListener.run();
        if (own || (addressed && kernel.hasSpareSpace())) {
          kernel.getTransaction().audit(new FileEvent.AlertStored(id));
        }
      }
    }
  }

  private void saveArrival(long id, boolean addressed, boolean withdrawn, boolean silent) {
    marks.saveMark(
        id, new Mark(kernel.getClock().getAgeMicros(), addressed, withdrawn, silent, silent));
  }

  private Mark getMark(long id) {
    Mark mark = marks.findMark(id);
    if (mark == null || !isVisible(mark)) {
      throw Arguments.createAlertNotFound(id);
    }
    return mark;
  }

  private boolean isVisible(Mark mark) {
    return mark.addressed() || getEnrolment(ownIndex).publisher();
  }

  private List<Alert> selectUnexpired(Predicate<Mark> filter) {
    List<Alert> alerts = selectAlerts(filter);
    alerts.removeIf(alert -> alert.state() == Alert.State.EXPIRED);
    return alerts;
  }

  private List<Alert> selectAlerts(Predicate<Mark> filter) {
    List<Alert> alerts = new ArrayList<>();
    marks
        .getMarksById()
        .forEach(
            (id, mark) -> {
              Alert alert = filter.test(mark) ? describeAlert(id, mark) : null;
              if (alert != null) {
                alerts.add(alert);
              }
            });
    Collections.reverse(alerts);
    alerts.sort(Comparator.comparingLong(Alert::ageMicros));
    // Alerts with an order key exchange their positions. The others keep those of their arrival.
    Iterator<Alert> ordered =
        alerts.stream()
            .filter(alert -> getOrderKey(alert) > 0)
            .sorted(Comparator.comparingLong(this::getOrderKey).reversed())
            .collect(Collectors.toList())
            .iterator();
    alerts.replaceAll(alert -> getOrderKey(alert) > 0 ? ordered.next() : alert);
    return alerts;
  }

  /** Returns 0 for a withdrawal, and for an alert that states no key. */
  private long getOrderKey(Alert alert) {
    AlertIndex.Entry entry = index.findAlert(alert.id());
    return entry == null || alert.state() == Alert.State.WITHDRAWN
        ? 0
        : entry.statement().orderKey();
  }

  /** Returns null if the catalog has lost the entry, or the withdrawal no longer applies. */
  private @Nullable Alert describeAlert(long id, Mark mark) {
    AlertIndex.Entry alert = index.findAlert(id);
    if (alert == null) {
      Title title = catalog.findTitle(id);
      return title == null ? describeSuspension(id, mark) : describeWithdrawnTitle(title, mark);
    }
    AlertIndex.Entry withdrawal = index.findWithdrawal(id);
    Alert.State state = isExpired(alert) ? Alert.State.EXPIRED : Alert.State.ACTIVE;
    return new Alert(
        id,
        null,
        null,
        withdrawal == null ? state : Alert.State.WITHDRAWN,
        alert.statement().text(),
        withdrawal == null ? "" : withdrawal.statement().text(),
        getEnrolment((withdrawal == null ? alert : withdrawal).publisherIndex()),
        audiences.toAudience(alert.statement().villages()),
        alert.statement().sentWallMillis(),
        getAgeMicros(mark),
        mark.addressed(),
        mark.rung(),
        mark.opened(),
        withdrawal == null
            && state == Alert.State.ACTIVE
            && catalog.getConfirmation().isAlertUnconfirmed(id),
        false);
  }

  private @Nullable Alert describeWithdrawnTitle(Title title, Mark mark) {
    Listing withdrawal = catalog.findWithdrawal(title);
    if (withdrawal == null) {
      return null;
    }
    Listing ended = findEndedListing(title, withdrawal).orElse(title.getMainListing());
    return new Alert(
        title.getKey(),
        title.getId(),
        findCurrentVersion(ended),
        Alert.State.WITHDRAWN,
        ended.name(),
        withdrawal.reason(),
        getEnrolment(withdrawal.signer().publisherIndex()),
        Audience.NOBODY,
        0,
        getAgeMicros(mark),
        true,
        mark.rung(),
        mark.opened(),
        false,
        false);
  }

  /** Returns null unless {@code mark} is the notice of a suspended alert or title. */
  private @Nullable Alert describeSuspension(long id, Mark mark) {
    AlertIndex.Entry alert = getSuspensions().findAlert(id);
    Listing title = getSuspensions().findPublication(id);
    if (!mark.withdrawn() || (alert == null && title == null)) {
      return null;
    }
    return new Alert(
        id,
        title == null ? null : title.getId(),
        title == null ? null : findCurrentVersion(title),
        Alert.State.WITHDRAWN,
        title != null ? title.name() : Objects.requireNonNull(alert).statement().text(),
        "",
        getEnrolment(
            title != null
                ? title.signer().publisherIndex()
                : Objects.requireNonNull(alert).publisherIndex()),
        alert == null ? Audience.NOBODY : audiences.toAudience(alert.statement().villages()),
        alert == null ? 0 : alert.statement().sentWallMillis(),
        getAgeMicros(mark),
        mark.addressed(),
        mark.rung(),
        mark.opened(),
        false,
        true);
  }

  /** Returns a title that is live under the name of {@code ended}. */
  private @Nullable FileId findCurrentVersion(Listing ended) {
    return catalog.getTitles().stream()
        .filter(
            other ->
                other.getListings().stream()
                    .anyMatch(
                        listing -> listing.isLive() && listing.nameHash() == ended.nameHash()))
        .map(Title::getId)
        .min(Comparator.naturalOrder())
        .orElse(null);
  }

  private Suspensions getSuspensions() {
    return catalog.getLogs().getSuspensions();
  }

  private long getAgeMicros(Mark mark) {
    return kernel.getClock().getAgeSince(mark.arrivalMicros()).estimateMicros();
  }

  private boolean isExpired(AlertIndex.Entry alert) {
    return alert.expiryMicros() <= kernel.getClock().getAgeMicros();
  }

  private Enrolment getEnrolment(int memberIndex) {
    return Objects.requireNonNull(membership.findMember(memberIndex)).enrolment();
  }
}
