package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;

/** A file in the catalog. It is live while the listing of any of its publishers is. */
public final class Title {
  /** One publisher's latest statement; {@code state} is {@code AVAILABLE} while it is in force. */
  public record Listing(
      LogId log, FileState state, long expiryMicros, @Nullable FileId replacedBy) {
    public boolean isLive() {
      return state == FileState.AVAILABLE;
    }
  }

  private final int slot;
  private final FileLayout layout;
  private final long key;
  private List<Listing> listings = List.of();
  private boolean live;
  private FileDescriptor descriptor;

  Title(int slot, FileDescriptor descriptor, int fileScale) {
    this.slot = slot;
    this.descriptor = descriptor;
    key = descriptor.id().word0();
    layout = new FileLayout(descriptor.sizeBytes(), fileScale);
  }

  /** Returns the title's number on this device, from 0; a restart assigns new ones. */
  public int getSlot() {
    return slot;
  }

  public FileId getId() {
    return descriptor.id();
  }

  /** Returns the first 64 bits of the id, which are unique in a catalog. */
  public long getKey() {
    return key;
  }

  public FileDescriptor getDescriptor() {
    return descriptor;
  }

  public FileLayout getLayout() {
    return layout;
  }

  public long getSizeBytes() {
    return layout.sizeBytes();
  }

  public boolean isLive() {
    return live;
  }

  /** Returns a live listing if there is one, and otherwise the one that was received last. */
  public Listing getMainListing() {
    for (Listing listing : listings) {
      if (listing.isLive()) {
        return listing;
      }
    }
    return listings.get(listings.size() - 1);
  }

  public @Nullable Listing findListing(int publisherIndex) {
    for (Listing listing : listings) {
      if (listing.log().publisherIndex() == publisherIndex) {
        return listing;
      }
    }
    return null;
  }

  /** Applies {@code entry}, unless it contradicts the descriptor or a later log overrides it. */
  void applyEntry(LogId log, LogEntry entry, long ageMicros) {
    Listing previous = findListing(log.publisherIndex());
    if (descriptor.hasSameContent(entry.descriptor())
        && (previous == null || previous.log().incarnation() <= log.incarnation())) {
      descriptor = entry.descriptor();
      List<Listing> updated = new ArrayList<>(listings);
      updated.remove(previous);
      updated.add(
          new Listing(log, entry.getStateAt(ageMicros), entry.expiryMicros(), entry.replacedBy()));
      setListings(updated);
    }
  }

  long getNextExpiryMicros() {
    long expiryMicros = Long.MAX_VALUE;
    for (Listing listing : listings) {
      if (listing.isLive()) {
        expiryMicros = Math.min(expiryMicros, listing.expiryMicros());
      }
    }
    return expiryMicros;
  }

  void expireListings(long ageMicros) {
    List<Listing> updated = new ArrayList<>(listings);
    updated.replaceAll(
        listing ->
            listing.isLive() && listing.expiryMicros() <= ageMicros
                ? new Listing(listing.log(), FileState.EXPIRED, listing.expiryMicros(), null)
                : listing);
    setListings(updated);
  }

  private void setListings(List<Listing> updated) {
    listings = List.copyOf(updated);
    live = getMainListing().isLive();
  }
}
