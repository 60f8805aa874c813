package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Timers;

/** The titles that a device knows of. An ended title stays, so that old news cannot revive it. */
public final class Catalog {
  private final Kernel kernel;
  private final PublisherLogs logs;
  private final Timers.Timer expiryTimer;
  private final List<Title> titles = new ArrayList<>();
  private final KeyOrder keyOrder = new KeyOrder();
  private Consumer<Title> listener = title -> {};
  private @Nullable TitleIndex index;
  private long nextExpiryMicros = Long.MAX_VALUE;

  public Catalog(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    expiryTimer = kernel.getTimers().createTimer(this::expireTitles);
    logs = new PublisherLogs(kernel, membership, this::applyPage);
    logs.loadPages();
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

  public KeyOrder getKeyOrder() {
    return keyOrder;
  }

  /** Returns the current titles in key order, which devices with equal logs agree on. */
  public TitleIndex getIndex() {
    if (index == null) {
      index = new TitleIndex(keyOrder.listSlots(), titles.size());
    }
    return index;
  }

  /** Lists a title in this device's log for {@code ttlMicros} from now. */
  public void publishTitle(FileDescriptor descriptor, long ttlMicros) {
    long expiryMicros =
        ttlMicros == PublishOptions.NO_EXPIRY
            ? ttlMicros
            : kernel.getClock().getAgeMicros() + ttlMicros;
    logs.appendEntry(new LogEntry(descriptor, ttlMicros, null, expiryMicros));
  }

  /** Ends this device's listing of {@code title}. */
  public void withdrawTitle(Title title, @Nullable FileId replacedBy) {
    logs.appendEntry(new LogEntry(title.getDescriptor(), 0, replacedBy, 0));
  }

  private void applyPage(LogPage page) {
    Set<Title> changed = new LinkedHashSet<>();
    for (LogEntry entry : page.entries()) {
      Title known = findTitle(entry.descriptor().id().word0());
      Title title = known != null ? known : addTitle(entry.descriptor());
      title.applyEntry(page.log(), entry, kernel.getClock().getAgeMicros());
      scheduleExpiry(title);
      changed.add(title);
    }
    changed.forEach(listener);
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
