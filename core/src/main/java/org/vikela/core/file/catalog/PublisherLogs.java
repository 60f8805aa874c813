package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.WithdrawalTimes;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.DamagedItem;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The stored prefix of every publisher's log. No entry is stored or applied before a signature that
 * covers it is verified; one verification covers all the new entries of a page.
 *
 * <p>A log's chain hash starts as the SHA-256 of its {@link LogId}, and each entry extends it to
 * {@code SHA-256(previous, statement)}. The publisher signs it for the purpose {@code vikela
 * catalog log}.
 */
public final class PublisherLogs {
  static final Table PAGES = new Table(30, "catalog_page");

  /** A second copy of this device's own pages, which may exist nowhere else. */
  private static final Table OWN_PAGES = new Table(38, "catalog_own_page");

  /** Absent from a page with no expiry, and from a migrated row, which precedes every outage. */
  private static final int SAVED_AGE_TAG = 1;

  /** No clock has measured the time since a title file's export. */
  private static final Age FILE_AGE = new Age(0, 0, true);

  private static final String PURPOSE = "vikela catalog log";

  private final Kernel kernel;
  private final Membership membership;
  private final Consumer<LogPage> listener;
  private final ObjLongConsumer<LogId> discardListener;
  private final Map<LogId, LogHead> heads = new TreeMap<>();
  private final StatementTable statements = new StatementTable();
  private final ReleaseTimes releaseTimes;
  private final Set<FileId> discardedIds = new TreeSet<>();
  private long digest;
  private @Nullable LogId ownLog;

  /** {@code discardListener} gets the log and {@link #getReleaseMillis} of each discarded entry. */
  PublisherLogs(
      Kernel kernel,
      Membership membership,
      Consumer<LogPage> listener,
      ObjLongConsumer<LogId> discardListener) {
    this.kernel = kernel;
    this.membership = membership;
    this.listener = listener;
    this.discardListener = discardListener;
    releaseTimes = new ReleaseTimes(kernel);
    membership.addCutoffListener(this::onMemberChanged);
    membership.addRevocationListener(this::onMemberChanged);
  }

  /** Returns a value that is equal on two devices if they have the same entries. */
  public long getDigest() {
    return digest;
  }

  public Map<LogId, LogHead> getHeads() {
    return Collections.unmodifiableMap(heads);
  }

  /** Returns whether {@code log} is the one to which this device appends now. */
  public boolean isSignedSinceLoad(LogId log) {
    return log.equals(ownLog);
  }

  public int getEntryCount(LogId log) {
    LogHead head = heads.get(log);
    return head == null ? 0 : head.entryCount();
  }

  /**
   * Writes the entries from {@code sequence} that share its page and release time, and returns the
   * sequence after them.
   */
  public int exportPage(LogId log, int sequence, ByteWriter writer) {
    return exportPage(log, sequence, Collections.emptyMap(), writer);
  }

  /** Writes the page for a peer whose logs have at least {@code peerEntryCounts} entries. */
  public int exportPage(
      LogId log, int sequence, Map<LogId, Integer> peerEntryCounts, ByteWriter writer) {
    LogPage page = loadPage(log, sequence).sliceFrom(sequence);
    ReleaseTimes.Part part = releaseTimes.findPart(createKey(log, sequence), sequence);
    if (part != null && part.endSequence() < page.getEndSequence()) {
      page = part.truncatePage(page);
    }
    long ageMicros = kernel.getClock().getAgeMicros();
    writer.writeRaw(
        page.encode(ageMicros, entry -> statements.isContainedIn(peerEntryCounts, entry)));
    return page.getEndSequence();
  }

  /** Writes the fields that follow the exported page that has {@code sequence}, unlike in 0.4.0. */
  public void writeReleaseTime(LogId log, int sequence, ByteWriter writer) {
    getReleaseTime(log, sequence).write(new FieldWriter(writer));
  }

  /** Returns the date at which the entry at {@code sequence} left its signer. */
  long getReleaseMillis(LogId log, int sequence) {
    return getReleaseTime(log, sequence).wallMillis();
  }

  private ReleaseTime getReleaseTime(LogId log, int sequence) {
    ReleaseTimes.Part part = releaseTimes.findPart(createKey(log, sequence), sequence);
    return part == null ? ReleaseTime.UNKNOWN : part.getReleaseTime(kernel.getClock());
  }

  /** Returns the titles of the entries that this load discarded for their signer's lost right. */
  public Set<FileId> getDiscardedIds() {
    return Collections.unmodifiableSet(discardedIds);
  }

  /**
   * Stores the new entries of a page from {@code sender}. It ignores a page that does not continue
   * the stored prefix, or that left its signer while that had no right to publish. Earlier titles
   * thus outlive that right, a revocation and a replacement.
   *
   * @param refusalListener gets the withdrawal for which the page is refused
   * @return false if the page may verify once more roster entries have arrived
   */
  public boolean importPage(
      ByteReader encoded, Member sender, Consumer<RosterEntry> refusalListener) {
    return importPage(encoded, sender, getWallMillis(), Age.ZERO, refusalListener);
  }

  /** Imports a page of a title file that {@code sender} exported at {@code sentWallMillis}. */
  public boolean importPage(ByteReader encoded, Member sender, long sentWallMillis) {
    return importPage(encoded, sender, sentWallMillis, FILE_AGE, withdrawal -> {});
  }

  private boolean importPage(
      ByteReader encoded,
      Member sender,
      long sentWallMillis,
      Age transitAge,
      Consumer<RosterEntry> refusalListener) {
    LogPage received = LogPage.read(encoded, kernel.getClock().getAgeMicros(), statements);
    LogId log = received.log();
    Member signer = membership.findPublisherEntry(log.publisherIndex(), log.incarnation());
    if (signer == null) {
      return false;
    }
    int knownCount = getEntryCount(log);
    if (received.firstSequence() > knownCount || received.getEndSequence() <= knownCount) {
      return true;
    }
    LogPage page = received.sliceFrom(knownCount);
    LogHead head = computeHead(log, page.entries());
    ReleaseTime releaseTime =
        (log.isSignedBy(sender)
                ? new ReleaseTime(sentWallMillis, 0, true)
                : ReleaseTime.read(new FieldReader(encoded)))
            .addAge(transitAge);
    RosterEntry withdrawal = PublisherCutoffs.findPrecedingWithdrawal(membership, log, releaseTime);
    if (withdrawal != null) {
      refusalListener.accept(withdrawal);
    } else if (membership.findWithdrawal(sender) == null && isSigned(page, head)) {
      byte[] key = createKey(log, knownCount);
      if (knownCount % LogPage.MAX_ENTRIES == 0) {
        releaseTimes.deleteParts(key);
      } else if (!releaseTimes.hasParts(key)) {
        releaseTimes.addPart(key, loadPage(log, knownCount), ReleaseTime.UNKNOWN);
      }
      releaseTimes.addPart(key, page, releaseTime);
      savePage(page, head);
      if (kernel.hasSpareSpace()) {
        // The app may report the entries after this step, so a crash must not undo them.
        kernel.getTransaction().requireCommit();
      }
    }
    return true;
  }

  /**
   * Loads the stored pages, and returns whether all were usable. One that fails verification or
   * follows a missing page is deleted, so that a peer sends it again.
   */
  boolean loadPages() {
    Transaction transaction = kernel.getTransaction();
    Map<StoreKey, byte[]> rows = new TreeMap<>();
    transaction
        .getCommitted()
        .scan(PAGES, (key, row) -> rows.put(new StoreKey(PAGES.id(), key), row));
    transaction
        .getCommitted()
        .scan(
            OWN_PAGES,
            (key, row) -> {
              if (rows.putIfAbsent(new StoreKey(PAGES.id(), key), row) == null) {
                transaction.put(PAGES, key, row);
              }
            });
    List<byte[]> lostKeys = new ArrayList<>(transaction.getLostRows().listKeys(PAGES));
    lostKeys.removeIf(key -> rows.containsKey(new StoreKey(PAGES.id(), key)));
    for (byte[] key : transaction.getLostRows().listKeys(OWN_PAGES)) {
      transaction.writeDeferred(OWN_PAGES, key, transaction.get(PAGES, key));
    }
    Set<LogId> truncatedLogs = new HashSet<>();
    rows.forEach(
        (key, row) -> {
          if (!applyRow(row, truncatedLogs)) {
            transaction.delete(PAGES, key.bytes());
            transaction.delete(OWN_PAGES, key.bytes());
            lostKeys.add(key.bytes());
          }
        });
    lostKeys.forEach(this::reportLostPage);
    return lostKeys.isEmpty();
  }

  /** Returns every stored page, with its present expiries. */
  List<LogPage> listPages() {
    List<LogPage> pages = new ArrayList<>();
    heads.forEach(
        (log, head) -> {
          for (int sequence = 0; sequence < head.entryCount(); sequence += LogPage.MAX_ENTRIES) {
            pages.add(loadPage(log, sequence));
          }
        });
    return pages;
  }

  /** Signs {@code statement}, whose lifetime starts now, and appends it to this device's log. */
  void appendStatement(Statement statement) {
    appendStatement(statement, 0);
  }

  /** Adds {@code extensionMicros} to the entry's expiry, which is not signed. */
  void appendStatement(Statement statement, long extensionMicros) {
    if (ownLog == null) {
      long nonce = new ByteReader(kernel.getEntropy().nextBytes(Long.BYTES)).readLong() | 1;
      ownLog = new LogId(membership.getSelf().index(), kernel.getIncarnation(), nonce);
    }
    long expiryMicros =
        statement.ttlMicros() == PublishOptions.NO_EXPIRY
            ? PublishOptions.NO_EXPIRY
            : kernel.getClock().getAgeMicros()
                + PublishOptions.extendTtl(statement.ttlMicros(), extensionMicros);
    List<LogEntry> entries = List.of(new LogEntry(statement.encode(), statement, expiryMicros));
    LogHead head = computeHead(ownLog, entries);
    byte[] signature = membership.getPrivateKeys().sign(PURPOSE, head.chainHash());
    savePage(new LogPage(ownLog, head.entryCount() - 1, entries, signature), head);
    kernel.getTransaction().requireCommit();
  }

  private void reportLostPage(byte[] key) {
    Member publisher = membership.findMember(LogId.read(new ByteReader(key)).publisherIndex());
    String deviceId = publisher == null ? "" : publisher.enrolment().deviceId();
    kernel.getTransaction().getLostRows().reportItem(DamagedItem.Kind.CATALOG, deviceId, true);
  }

  private WithdrawalTimes.@Nullable Cutoff findCutoff(LogId log) {
    return PublisherCutoffs.findEarliestCutoff(membership, log.publisherIndex(), log.incarnation());
  }

  private long getWallMillis() {
    return kernel.getClock().getReading().wallMillis();
  }

  /** An applied entry cannot be undone on the heap, so the next load discards it. */
  private void onMemberChanged(Member member) {
    heads.forEach(
        (log, head) -> {
          for (int sequence = 0;
              log.publisherIndex() == member.index() && sequence < head.entryCount();
              sequence += LogPage.MAX_ENTRIES) {
            if (isReleasedAfterCutoff(log, sequence)) {
              kernel.requestReload();
            }
          }
        });
  }

  private boolean isReleasedAfterCutoff(LogId log, int sequence) {
    WithdrawalTimes.Cutoff cutoff = findCutoff(log);
    return cutoff != null && releaseTimes.hasLatePart(createKey(log, sequence), cutoff);
  }

  /**
   * Deletes the entries that were released after {@code cutoff}, or all if it is null, and returns
   * the rest.
   */
  private @Nullable LogPage truncatePage(LogPage page, WithdrawalTimes.@Nullable Cutoff cutoff) {
    byte[] key = createKey(page.log(), page.firstSequence());
    long[] releaseMillis =
        IntStream.range(page.firstSequence(), page.getEndSequence())
            .mapToLong(sequence -> getReleaseMillis(page.log(), sequence))
            .toArray();
    LogPage rest = null;
    if (cutoff == null) {
      releaseTimes.deleteParts(key);
    } else {
      rest = releaseTimes.truncatePage(key, page, cutoff);
    }
    writeRow(page.log(), key, rest == null ? null : encodeRow(rest));
    for (int index = rest == null ? 0 : rest.entries().size();
        index < releaseMillis.length;
        index++) {
      discardListener.accept(page.log(), releaseMillis[index]);
      if (page.entries().get(index).statement() instanceof TitleStatement statement) {
        discardedIds.add(statement.descriptor().id());
      }
    }
    return rest;
  }

  private boolean applyRow(byte[] row, Set<LogId> truncatedLogs) {
    LogPage page;
    try {
      page = decodeRow(row);
    } catch (MalformedDataException e) {
      return false;
    }
    LogId log = page.log();
    if (!log.isSignedBy(membership.getSelf())
        && releaseTimes.isRowLost(createKey(log, page.firstSequence()))) {
      // Without its release times, the page would pass as earlier than any revocation.
      return false;
    }
    if (truncatedLogs.contains(log) || isReleasedAfterCutoff(log, page.firstSequence())) {
      page = truncatePage(page, truncatedLogs.add(log) ? findCutoff(log) : null);
      if (page == null) {
        return true;
      }
    }
    LogHead head = computeHead(log, page.entries());
    if (page.firstSequence() != getEntryCount(page.log()) || !isSigned(page, head)) {
      return false;
    }
    applyPage(page, head);
    return true;
  }

  private boolean isSigned(LogPage page, LogHead head) {
    Member signer =
        membership.findPublisherEntry(page.log().publisherIndex(), page.log().incarnation());
    return signer != null
        && membership.getKeys(signer).verify(PURPOSE, head.chainHash(), page.signature());
  }

  private LogHead computeHead(LogId log, List<LogEntry> newEntries) {
    LogHead known = heads.get(log);
    LogHead head = known != null ? known : LogHead.createEmpty(log);
    for (LogEntry entry : newEntries) {
      head = head.appendEntry(entry);
    }
    return head;
  }

  /** Causes no commit, which on a full disk would end the session that brought the page. */
  private void savePage(LogPage page, LogHead head) {
    List<LogEntry> entries = new ArrayList<>();
    if (page.firstSequence() % LogPage.MAX_ENTRIES > 0) {
      entries.addAll(loadPage(page.log(), page.firstSequence()).entries());
    }
    int firstSequence = page.firstSequence() - entries.size();
    entries.addAll(page.entries());
    LogPage storedPage = new LogPage(page.log(), firstSequence, entries, page.signature());
    byte[] row = encodeRow(storedPage);
    if (storedPage.hasExpiry()) {
      kernel.requestAnchors();
    }
    writeRow(page.log(), createKey(page.log(), firstSequence), row);
    applyPage(page, head);
  }

  private void writeRow(LogId log, byte[] key, byte @Nullable [] row) {
    kernel.getTransaction().writeDeferred(PAGES, key, row);
    if (log.publisherIndex() == membership.getSelf().index()) {
      kernel.getTransaction().writeDeferred(OWN_PAGES, key, row);
    }
  }

  private void applyPage(LogPage page, LogHead head) {
    LogHead previous = heads.put(page.log(), head);
    digest += head.getDigest() - (previous == null ? 0 : previous.getDigest());
    listener.accept(statements.internStatements(page));
  }

  private LogPage loadPage(LogId log, int sequence) {
    byte[] row = kernel.getTransaction().get(PAGES, createKey(log, sequence));
    return decodeRow(Objects.requireNonNull(row));
  }

  private byte[] encodeRow(LogPage page) {
    if (!page.hasExpiry()) {
      return page.encode(0);
    }
    ByteWriter row = new ByteWriter().writeRaw(page.encode(0));
    return new FieldWriter(row)
        .writeVarint(SAVED_AGE_TAG, kernel.getClock().getAgeMicros())
        .toByteArray();
  }

  /** Brings the expiries forward by the downtime that peers have proved since the row was saved. */
  private LogPage decodeRow(byte[] row) {
    ByteReader reader = new ByteReader(row);
    LogPage page = LogPage.read(reader, 0, statements);
    DeviceClock clock = kernel.getClock();
    long outageSeconds =
        clock.getProvenOutageSeconds(new FieldReader(reader).getVarint(SAVED_AGE_TAG, 0));
    return outageSeconds == 0
        ? page
        : LogPage.read(new ByteReader(row), -outageSeconds * Micros.SECOND, statements);
  }

  private static byte[] createKey(LogId log, int sequence) {
    return log.write(new ByteWriter()).writeInt(sequence / LogPage.MAX_ENTRIES).toByteArray();
  }
}
