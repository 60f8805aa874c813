package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Timers;

/** The titles that a device knows of. An ended title stays, so that old news cannot revive it. */
public final class Catalog {
  private final Kernel kernel;
  private final int ownIndex;
  private final PublisherLogs logs;
  private final Confirmation confirmation;
  private final Timers.Timer expiryTimer;
  private final List<Title> titles = new ArrayList<>();
  private final KeyOrder keyOrder = new KeyOrder();
  private Consumer<Title> listener = title -> {};
  private @Nullable TitleIndex index;
  private long nextExpiryMicros = Long.MAX_VALUE;

  public Catalog(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    expiryTimer = kernel.getTimers().createTimer(this::expireTitles);
    logs = new PublisherLogs(kernel, membership, page -> applyPages(List.of(page)));
    kernel.addAgeListener(this::onDowntimeProved);
    ownIndex = membership.getSelf().index();
    boolean entriesLost = !logs.loadPages() || kernel.isFencedAtBoot();
    confirmation = new Confirmation(kernel, entriesLost);
  }

  /** Sets what is called when a title is added, in slot order, or one of its listings changes. */
  public void setListener(Consumer<Title> listener) {
    this.listener = listener;
  }

  public PublisherLogs getLogs() {
    return logs;
  }

  /** Returns every title, by slot. */
  public List<Title> getTitles() {
    return Collections.unmodifiableList(titles);
  }

  public Title getTitle(int slot) {
    return titles.get(slot);
  }

  public @Nullable Title findTitle(long key) {
    int slot = keyOrder.findSlot(key);
    return slot == TitleIndex.ABSENT ? null : titles.get(slot);
  }

  public @Nullable Title findTitle(FileId id) {
    Title title = findTitle(id.word0());
    return title != null && title.getId().equals(id) ? title : null;
  }

  public Confirmation getConfirmation() {
    return confirmation;
  }

  /** Returns whether this device started {@code log} after it was last fenced. */
  public boolean isOwnLog(LogId log) {
    return log.publisherIndex() == ownIndex && log.incarnation() == kernel.getIncarnation();
  }

  /** Returns the current titles in key order, which devices with equal logs agree on. */
  public TitleIndex getIndex() {
    if (index == null) {
      index = new TitleIndex(keyOrder.listSlots(), titles.size());
    }
    return index;
  }

  /**
   * Returns the live titles that take the place of {@code replaced}: its latest version, then the
   * files that this requires. Returns none if that version has expired or was withdrawn.
   */
  public List<Title> listSuccessors(Listing replaced) {
    Set<Listing> visited = new HashSet<>();
    Listing listing = replaced;
    while (listing.state() == FileState.REPLACED && visited.add(listing)) {
      Title next = findTitle(Objects.requireNonNull(listing.replacedBy()));
      if (next == null) {
        break;
      }
      Listing sameName = next.findListing(listing.getPublisherIndex(), listing.name());
      listing = sameName != null ? sameName : next.getMainListing();
      if (listing.isLive()) {
        List<Title> successors = new ArrayList<>(List.of(next));
        addRequiredTitles(listing, successors);
        return successors;
      }
    }
    return List.of();
  }

  /** Lists a title under {@code name} in this device's log for {@code ttlMicros} from now. */
  public void publishTitle(
      FileDescriptor descriptor, String name, long ttlMicros, List<String> requiredNames) {
    List<Long> hashes = requiredNames.stream().map(Listing::hashName).collect(Collectors.toList());
    logs.appendStatement(
        new Statement(descriptor, name, getNextRevision(descriptor), ttlMicros, null, hashes));
  }

  /** Replaces this device's {@code listing}, or withdraws it if {@code replacedBy} is null. */
  public void retractListing(Title title, Listing listing, @Nullable FileId replacedBy) {
    FileDescriptor descriptor = title.getDescriptor();
    long ttlMicros = replacedBy == null ? 0 : getRemainingMicros(listing);
    logs.appendStatement(
        new Statement(
            descriptor,
            listing.name(),
            getNextRevision(descriptor),
            ttlMicros,
            replacedBy,
            List.of()));
  }

  /** Returns at least 1, or {@link PublishOptions#NO_EXPIRY}. */
  public long getRemainingMicros(Listing listing) {
    return listing.expiryMicros() == PublishOptions.NO_EXPIRY
        ? PublishOptions.NO_EXPIRY
        : Math.max(1, listing.expiryMicros() - kernel.getClock().getAgeMicros());
  }

  private void addRequiredTitles(Listing dependent, List<Title> required) {
    if (dependent.requiredNameHashes().isEmpty()) {
      return;
    }
    for (Title title : titles) {
      for (Listing listing : title.getListings()) {
        if (listing.isLive()
            && listing.getPublisherIndex() == dependent.getPublisherIndex()
            && dependent.requiredNameHashes().contains(Listing.hashName(listing.name()))) {
          required.add(title);
        }
      }
    }
  }

  private long getNextRevision(FileDescriptor descriptor) {
    Title title = findTitle(descriptor.id());
    long revision = 0;
    for (Listing listing : title == null ? List.<Listing>of() : title.getListings()) {
      if (isOwnLog(listing.log())) {
        revision = Math.max(revision, listing.revision());
      }
    }
    return revision + 1;
  }

  private void onDowntimeProved() {
    if (nextExpiryMicros != Long.MAX_VALUE) {
      applyPages(logs.listPages());
    }
  }

  private void applyPages(List<LogPage> pages) {
    Set<Title> changed = new LinkedHashSet<>();
    pages.forEach(page -> applyPage(page, changed));
    changed.forEach(listener);
  }

  private void applyPage(LogPage page, Set<Title> changed) {
    for (LogEntry entry : page.entries()) {
      Statement statement = entry.statement();
      if (statement == null) {
        continue;
      }
      Title known = findTitle(statement.descriptor().id().word0());
      Title title = known != null ? known : addTitle(statement.descriptor());
      if (title.getDescriptor().hasSameContent(statement.descriptor())) {
        title.addListing(
            Listing.fromStatement(page.log(), statement, entry.expiryMicros())
                .applyExpiry(kernel.getClock().getAgeMicros()));
        scheduleExpiry(title);
        changed.add(title);
      }
    }
  }

  private Title addTitle(FileDescriptor descriptor) {
    Title title = new Title(titles.size(), descriptor, kernel.getSettings().fileScale());
    titles.add(title);
    keyOrder.addKey(title.getKey(), title.getSlot());
    index = null;
    return title;
  }

  private void expireTitles() {
    long ageMicros = kernel.getClock().getAgeMicros();
    nextExpiryMicros = Long.MAX_VALUE;
    for (Title title : titles) {
      if (title.getNextExpiryMicros() <= ageMicros) {
        title.expireListings(ageMicros);
        listener.accept(title);
      }
      scheduleExpiry(title);
    }
  }

  private void scheduleExpiry(Title title) {
    if (title.getNextExpiryMicros() < nextExpiryMicros) {
      nextExpiryMicros = title.getNextExpiryMicros();
      expiryTimer.scheduleAtAge(nextExpiryMicros);
    }
  }
}
