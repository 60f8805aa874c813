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
import org.vikela.core.identity.Scope;
import org.vikela.core.wire.ByteReader;

/**
 * The latest statement about one publisher's name for a title.
 *
 * @param log the log of the publisher that listed the name
 * @param signer differs from {@code log} if another publisher has ended the listing
 * @param nameHash the {@link #hashName} of the name
 * @param state {@code AVAILABLE} while it is in force, or how it ended
 * @param expiryMicros the age clock's value at which the state becomes {@code EXPIRED}
 * @param retractionCount the statement's count, or the result of {@link #inheritRetractionCount}
 */
public record Listing(
    LogId log,
    LogId signer,
    TitleStatement statement,
    long nameHash,
    FileState state,
    long expiryMicros,
    long retractionCount) {
  private static final Comparator<Listing> REVISION_ORDER =
      Comparator.<Listing>comparingLong(listing -> listing.log.incarnation())
          .thenComparingLong(Listing::revision);

  /**
   * Orders one publisher's listings alike on every device. Clones and other publishers sign equal
   * revisions; a withdrawal then wins, and next a replacement. Version 1 entries of a log are
   * equal, and apply in log order.
   */
  static final Comparator<Listing> ORDER =
      Comparator.<Listing>comparingLong(listing -> listing.statement.withdrawalCount())
          .thenComparingLong(Listing::retractionCount)
          .thenComparing(REVISION_ORDER)
          .thenComparing(listing -> !listing.signer.isVersion1() && listing.isWithdrawn())
          .thenComparing(listing -> !listing.signer.isVersion1() && listing.isRetracted())
          .thenComparing(Listing::signer);

  static Listing fromStatement(LogId signer, TitleStatement statement, long expiryMicros) {
    boolean ended = statement.ttlMicros() == 0;
    FileState state = ended ? FileState.WITHDRAWN : FileState.AVAILABLE;
    return new Listing(
        statement.endedLog() != null ? statement.endedLog() : signer,
        signer,
        statement,
        hashName(statement.labels().name()),
        statement.replacedBy() == null ? state : FileState.REPLACED,
        ended ? PublishOptions.NO_EXPIRY : expiryMicros,
        statement.retractionCount());
  }

  /** Returns the 8 bytes by which a statement refers to another name. */
  static long hashName(String name) {
    return new ByteReader(Hashes.computeSha256(FileNames.toKey(name).getBytes(UTF_8))).readLong();
  }

  public FileId getId() {
    return statement.descriptor().id();
  }

  /** Returns the name under which the signer lists {@link #replacedBy}. */
  public String getSuccessorName() {
    return statement.successorName().isEmpty() ? name() : statement.successorName();
  }

  public Labels labels() {
    return statement.labels();
  }

  public String name() {
    return labels().name();
  }

  public @Nullable FileId replacedBy() {
    return statement.replacedBy();
  }

  public String reason() {
    return statement.reason();
  }

  long revision() {
    return statement.revision();
  }

  /** Returns a value that identifies the statement among all those about its title. */
  long getStatementKey() {
    // One signer's retractions of two publishers' listings can have equal revisions.
    return signer.nonce()
        + (isVersion2Retraction()
            ? new ByteReader(Hashes.computeSha256(statement.encode())).readLong()
            : revision());
  }

  /** Returns a value that identifies the statement among those about all titles. */
  long getCatalogKey() {
    return statement.descriptor().id().word0() + getStatementKey();
  }

  /** Returns whether the signer stated that {@code ended} precedes this listing. */
  public boolean followsListing(Listing ended) {
    List<Long> keys = statement.earlierListingKeys();
    return !keys.isEmpty() && keys.contains(ended.getCatalogKey());
  }

  /**
   * Gives a retraction of release 0.4.0, which states no count, the highest count among the earlier
   * {@code retractions} of its listing.
   */
  Listing inheritRetractionCount(List<Listing> retractions) {
    if (!isVersion2Retraction() || statement.retractionCount() > 0) {
      return this;
    }
    long count = retractionCount;
    for (Listing other : retractions) {
      if (other.retractionCount > count
          && REVISION_ORDER.compare(other, this) < 0
          && coversListing(other)) {
        count = other.retractionCount;
      }
    }
    return new Listing(log, signer, statement, nameHash, state, expiryMicros, count);
  }

  private boolean isVersion2Retraction() {
    return !signer.isVersion1() && (statement.ttlMicros() == 0 || replacedBy() != null);
  }

  public boolean statesRetractionCount() {
    return statement.retractionCount() > 0;
  }

  public boolean isWithdrawn() {
    return state == FileState.WITHDRAWN;
  }

  public int getPublisherIndex() {
    return log.publisherIndex();
  }

  public Scope getScope() {
    return log.getScope();
  }

  public boolean isLive() {
    return state == FileState.AVAILABLE;
  }

  /** Returns whether a publisher has withdrawn or replaced it. */
  public boolean isRetracted() {
    return isWithdrawn() || replacedBy() != null;
  }

  public boolean hasName(String otherName) {
    return FileNames.toKey(name()).equals(FileNames.toKey(otherName));
  }

  /** Returns whether this listing takes the place of {@code earlier}. */
  boolean coversListing(Listing earlier) {
    return getPublisherIndex() == earlier.getPublisherIndex()
        && getScope().equals(earlier.getScope())
        && (revision() == TitleStatement.VERSION_1_REVISION || hasName(earlier.name()));
  }

  /** Returns the highest count that the devices of {@code scope} see. */
  static long getMaxWithdrawalCount(List<Listing> listings, Scope scope) {
    long withdrawalCount = 0;
    for (Listing listing : listings) {
      if (listing.statement.withdrawalCount() > withdrawalCount
          && listing.getScope().coversScope(scope)) {
        withdrawalCount = listing.statement.withdrawalCount();
      }
    }
    return withdrawalCount;
  }

  /** Ends a live listing whose signer did not know a withdrawal of the whole title. */
  Listing applyWithdrawal() {
    return isLive()
        ? new Listing(
            log,
            signer,
            statement,
            nameHash,
            FileState.WITHDRAWN,
            PublishOptions.NO_EXPIRY,
            retractionCount)
        : this;
  }

  Listing applyExpiry(long ageMicros) {
    return ageMicros < expiryMicros
        ? this
        : new Listing(
            log,
            signer,
            statement,
            nameHash,
            FileState.EXPIRED,
            PublishOptions.NO_EXPIRY,
            retractionCount);
  }
}
