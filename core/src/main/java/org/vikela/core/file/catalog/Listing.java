package org.vikela.core.file.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileNames;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.ByteReader;

/**
 * One publisher's latest statement about one name of a title.
 *
 * @param state {@code AVAILABLE} while it is in force, or how it ended
 * @param expiryMicros the age clock's value at which the state becomes {@code EXPIRED}
 */
public record Listing(
    LogId log,
    String name,
    long revision,
    FileState state,
    long expiryMicros,
    @Nullable FileId replacedBy,
    List<Long> requiredNameHashes) {
  /**
   * Orders one publisher's listings alike on every device. Clones can sign equal revisions; the one
   * that ends the listing then wins. Version 1 entries of a log are equal, and apply in log order.
   */
  static final Comparator<Listing> ORDER =
      Comparator.<Listing>comparingLong(listing -> listing.log.incarnation())
          .thenComparingLong(Listing::revision)
          .thenComparing(listing -> !listing.log.isVersion1() && listing.isRetracted())
          .thenComparing(Listing::log);

  static Listing fromStatement(LogId log, Statement statement, long expiryMicros) {
    boolean ended = statement.ttlMicros() == 0;
    FileState state = ended ? FileState.WITHDRAWN : FileState.AVAILABLE;
    return new Listing(
        log,
        statement.name(),
        statement.revision(),
        statement.replacedBy() == null ? state : FileState.REPLACED,
        ended ? PublishOptions.NO_EXPIRY : expiryMicros,
        statement.replacedBy(),
        statement.requiredNameHashes());
  }

  /** Returns the 8 bytes by which a statement refers to another name. */
  static long hashName(String name) {
    return new ByteReader(Hashes.computeSha256(FileNames.toKey(name).getBytes(UTF_8))).readLong();
  }

  public int getPublisherIndex() {
    return log.publisherIndex();
  }

  public boolean isLive() {
    return state == FileState.AVAILABLE;
  }

  /** Returns whether the publisher has withdrawn or replaced it. */
  public boolean isRetracted() {
    return state == FileState.WITHDRAWN || replacedBy != null;
  }

  public boolean hasName(String otherName) {
    return FileNames.toKey(name).equals(FileNames.toKey(otherName));
  }

  /** Returns whether this listing takes the place of {@code earlier}. */
  boolean coversListing(Listing earlier) {
    return getPublisherIndex() == earlier.getPublisherIndex()
        && (revision == Statement.VERSION_1_REVISION || hasName(earlier.name));
  }

  Listing applyExpiry(long ageMicros) {
    return ageMicros < expiryMicros
        ? this
        : new Listing(
            log,
            name,
            revision,
            FileState.EXPIRED,
            PublishOptions.NO_EXPIRY,
            replacedBy,
            List.of());
  }
}
