package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.CatalogCut;
import org.vikela.core.identity.CatalogCuts;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.Scope;
import org.vikela.core.identity.ScopeSet;
import org.vikela.core.kernel.DamagedItem;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The stored prefix of each log in the replicated scopes. No entry is stored or applied before a
 * signature that covers it is verified; one verification covers all the new entries of a page.
 *
 * <p>A log's chain hash starts as the SHA-256 of its {@link LogId}, and each entry extends it to
 * {@code SHA-256(previous, statement)}. The publisher signs it for the purpose {@code vikela
 * catalog log}.
 */
public final class PublisherLogs {
  static final Table PAGES = new Table(30, "catalog_page");

  /** A second copy of this device's own pages, which may exist nowhere else. */
  private static final Table OWN_PAGES = new Table(38, "catalog_own_page");

  /**
   * Follows a page with suspended entries. Release 0.5.0 reads it as a release time that follows
   * every revocation, and so refuses the page.
   */
  private static final byte[] SUSPENSION_FIELDS =
      new FieldWriter().writeLong(1, Long.MAX_VALUE).writeLong(2, 1).toByteArray();

  private static final String PURPOSE = "vikela catalog log";

  private final Kernel kernel;
  private final Membership membership;
  private final Consumer<List<HashedEntry>> listener;
  private final Consumer<HashedEntry> suspensionListener;
  private final Map<LogId, LogHead> heads = new TreeMap<>();
  private final StatementTable statements = new StatementTable();
  private final Suspensions suspensions;
  private final UnsavedPages unsavedPages;
  private final Runnable suspensionReviewer = this::reviewSuspensions;
  private final CatalogScopes scopes;
  private final Map<Scope, Long> digestsByScope = new HashMap<>();
  private final Map<Scope, LogId> ownLogs = new HashMap<>();

  /** {@code listener} gets the new entries that apply, and {@code suspensionListener} the rest. */
  PublisherLogs(
      Kernel kernel,
      Membership membership,
      Suspensions suspensions,
      Consumer<List<HashedEntry>> listener,
      Consumer<HashedEntry> suspensionListener) {
    this.kernel = kernel;
    this.membership = membership;
    this.suspensions = suspensions;
    scopes = new CatalogScopes(kernel, membership);
    unsavedPages = new UnsavedPages(kernel, PAGES);
    this.listener = listener;
    this.suspensionListener = suspensionListener;
    membership.addStandingListener(index -> onRosterChanged());
    membership.addSettingsListener(this::onRosterChanged);
  }

  /**
   * Returns a value that is equal on two devices that have, and suspend, the same {@code shared}
   * entries.
   */
  public long getDigest(ScopeSet shared) {
    long digest = 0;
    for (Map.Entry<Scope, Long> scoped : digestsByScope.entrySet()) {
      digest += shared.containsScope(scoped.getKey()) ? scoped.getValue() : 0;
    }
    return digest;
  }

  public CatalogScopes getScopes() {
    return scopes;
  }

  public Suspensions getSuspensions() {
    return suspensions;
  }

  public Map<LogId, LogHead> getHeads() {
    return Collections.unmodifiableMap(heads);
  }

  /** Returns whether {@code log} is one to which this device appends now. */
  public boolean isSignedSinceLoad(LogId log) {
    return log.equals(ownLogs.get(log.getScope()));
  }

  public int getEntryCount(LogId log) {
    LogHead head = heads.get(log);
    return head == null ? 0 : head.entryCount();
  }

  /** Writes the entries from {@code sequence} that share its page, and returns their end. */
  public int exportPage(LogId log, int sequence, ByteWriter writer) {
    return exportPage(log, sequence, Collections.emptyMap(), writer);
  }

  /** Writes the page for a peer whose logs have at least {@code peerEntryCounts} entries. */
  public int exportPage(
      LogId log, int sequence, Map<LogId, Integer> peerEntryCounts, ByteWriter writer) {
    LogPage page = loadRow(log, sequence).page().sliceFrom(sequence);
    long ageMicros = kernel.getClock().getAgeMicros();
    writer.writeRaw(
        page.encode(ageMicros, entry -> statements.isContainedIn(peerEntryCounts, entry)));
    if (suspensions.isSuspended(log, page.getEndSequence() - 1)) {
      writer.writeRaw(SUSPENSION_FIELDS);
    }
    return page.getEndSequence();
  }

  /** Returns the roster entries that a receiver of {@code log} needs first, to suspend it alike. */
  public List<RosterEntry> listCutProof(LogId log) {
    return suspensions.getCut(log.getHandset()).state() == CatalogCut.State.NONE
        ? List.of()
        : new CatalogCuts(membership.getRoster())
            .listProof(log.publisherIndex(), log.getHandset().generation());
  }

  /** As {@link #importPage}, but for a page of any scope. */
  public void importFilePage(ByteReader encoded, Member exporter) {
    scopes.addImportedScope(LogId.read(encoded.duplicate()).getScope());
    importPage(encoded, exporter);
  }

  /**
   * Stores the new entries of a page from {@code sender}, whether they apply or are suspended. It
   * ignores a page that does not continue the stored prefix, or whose scope is not replicated.
   *
   * @return false if the page may verify once more roster entries have arrived
   */
  public boolean importPage(ByteReader encoded, Member sender) {
    LogPage received = LogPage.read(encoded, kernel.getClock().getAgeMicros(), statements);
    LogId log = received.log();
    if (!scopes.getReplicatedScopes().containsScope(log.getScope())) {
      return true;
    }
    Member signer = membership.findPublisherEntry(log.publisherIndex(), log.incarnation());
    if (signer == null) {
      return false;
    }
    int knownCount = getEntryCount(log);
    if (received.firstSequence() > knownCount || received.getEndSequence() <= knownCount) {
      return true;
    }
    LogPage page = received.sliceFrom(knownCount);
    if (suspensions.getCut(log.getHandset()).state() != CatalogCut.State.MISSING_AFTER_UPGRADE
        && membership.findWithdrawal(sender) == null
        && isSigned(page)) {
      savePage(page);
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
    rows.putAll(unsavedPages.getRows());
    List<byte[]> lostKeys = new ArrayList<>(transaction.getLostRows().listKeys(PAGES));
    lostKeys.removeIf(key -> rows.containsKey(new StoreKey(PAGES.id(), key)));
    for (byte[] key : transaction.getLostRows().listKeys(OWN_PAGES)) {
      transaction.writeDeferred(OWN_PAGES, key, transaction.get(PAGES, key));
    }
    rows.forEach(
        (key, row) -> {
          if (!applyRow(row)) {
            unsavedPages.getRows().remove(key);
            transaction.delete(PAGES, key.bytes());
            transaction.delete(OWN_PAGES, key.bytes());
            lostKeys.add(key.bytes());
          }
        });
    lostKeys.forEach(this::reportLostPage);
    return lostKeys.isEmpty();
  }

  /** Returns the stored entries of {@code log}, with their present expiries. */
  List<HashedEntry> listEntries(LogId log) {
    List<HashedEntry> entries = new ArrayList<>();
    while (entries.size() < getEntryCount(log)) {
      LogHead head =
          entries.isEmpty() ? LogHead.createEmpty(log) : entries.get(entries.size() - 1).head();
      entries.addAll(HashedEntry.hashPage(head, loadRow(log, entries.size()).page()));
    }
    return entries;
  }

  /** Returns the {@link PageRow#arrivalMicrosBySequence} of all pages of {@code log}. */
  Map<Integer, Long> readArrivals(LogId log) {
    Map<Integer, Long> arrivals = new TreeMap<>();
    for (int sequence = 0; sequence < getEntryCount(log); sequence += LogPage.MAX_ENTRIES) {
      arrivals.putAll(loadRow(log, sequence).arrivalMicrosBySequence());
    }
    return arrivals;
  }

  /** Deletes the pages of {@code scope}. Their entries stay on the heap until the next load. */
  void deletePages(Scope scope) {
    heads.forEach(
        (log, head) -> {
          for (int sequence = 0;
              log.getScope().equals(scope) && sequence < head.entryCount();
              sequence += LogPage.MAX_ENTRIES) {
            byte[] key = createKey(log, sequence);
            unsavedPages.getRows().remove(new StoreKey(PAGES.id(), key));
            kernel.getTransaction().writeDeferred(PAGES, key, null);
            kernel.getTransaction().writeDeferred(OWN_PAGES, key, null);
          }
        });
  }

  /** Signs {@code statement}, whose lifetime starts now, for this device's log of {@code scope}. */
  void appendStatement(Scope scope, Statement statement) {
    appendStatement(scope, statement, 0);
  }

  /** Signs the end of a listing, and copies a district's to the national log. */
  void appendRetraction(Scope scope, TitleStatement retraction) {
    appendStatement(scope, retraction);
    if (!scope.isNational()) {
      long logNonce = Objects.requireNonNull(ownLogs.get(scope)).nonce();
      appendStatement(Scope.NATION, new RetractionCopy(logNonce, retraction));
    }
  }

  /** Adds {@code extensionMicros} to the entry's expiry, which is not signed. */
  void appendStatement(Scope scope, Statement statement, long extensionMicros) {
    LogId ownLog = ownLogs.computeIfAbsent(scope, this::createLog);
    long expiryMicros =
        statement.ttlMicros() == PublishOptions.NO_EXPIRY
            ? PublishOptions.NO_EXPIRY
            : kernel.getClock().getAgeMicros()
                + PublishOptions.extendTtl(statement.ttlMicros(), extensionMicros);
    LogEntry entry = new LogEntry(statement.encode(), statement, expiryMicros);
    LogHead head = getHead(ownLog).appendEntry(entry);
    byte[] signature = membership.getPrivateKeys().sign(PURPOSE, head.chainHash());
    savePage(new LogPage(ownLog, head.entryCount() - 1, List.of(entry), signature));
    kernel.getTransaction().requireCommit();
  }

  private LogId createLog(Scope scope) {
    long randomBits = new ByteReader(kernel.getEntropy().nextBytes(Long.BYTES)).readLong();
    return LogId.create(membership.getSelf().index(), kernel.getIncarnation(), scope, randomBits);
  }

  private void reportLostPage(byte[] key) {
    Member publisher = membership.findMember(LogId.read(new ByteReader(key)).publisherIndex());
    String deviceId = publisher == null ? "" : publisher.enrolment().deviceId();
    kernel.getTransaction().getLostRows().reportItem(DamagedItem.Kind.CATALOG, deviceId, true);
  }

  /** The review waits for the commit, since a cut often arrives in the step of its revocation. */
  private void onRosterChanged() {
    suspensions.onRosterChanged();
    kernel.getTransaction().runBeforeNextCommit(suspensionReviewer);
  }

  /** An applied entry cannot be undone on the heap, so a load classifies them all again. */
  private void reviewSuspensions() {
    if (heads.keySet().stream().anyMatch(log -> suspensions.isOutdated(log, this::listEntries))) {
      kernel.requestReload();
    }
  }

  private boolean applyRow(byte[] row) {
    LogPage page;
    try {
      page = PageRow.decode(row, kernel.getClock(), statements).page();
    } catch (MalformedDataException e) {
      return false;
    }
    if (page.firstSequence() != getEntryCount(page.log()) || !isSigned(page)) {
      return false;
    }
    applyPage(page);
    return true;
  }

  /** Verifies a {@code page} that continues the stored prefix. */
  private boolean isSigned(LogPage page) {
    Member signer =
        membership.findPublisherEntry(page.log().publisherIndex(), page.log().incarnation());
    LogHead head = getHead(page.log());
    for (LogEntry entry : page.entries()) {
      head = head.appendEntry(entry);
    }
    return signer != null
        && membership.getKeys(signer).verify(PURPOSE, head.chainHash(), page.signature());
  }

  private LogHead getHead(LogId log) {
    LogHead known = heads.get(log);
    return known != null ? known : LogHead.createEmpty(log);
  }

  /** Causes no commit, which on a full disk would end the session that brought the page. */
  private void savePage(LogPage page) {
    LogId log = page.log();
    List<LogEntry> entries = new ArrayList<>();
    NavigableMap<Integer, Long> arrivals = new TreeMap<>();
    if (page.firstSequence() % LogPage.MAX_ENTRIES > 0) {
      PageRow previous = loadRow(log, page.firstSequence());
      entries.addAll(previous.page().entries());
      arrivals.putAll(previous.arrivalMicrosBySequence());
    }
    int firstSequence = page.firstSequence() - entries.size();
    entries.addAll(page.entries());
    arrivals.put(page.firstSequence(), kernel.getClock().getAgeMicros());
    LogPage storedPage = new LogPage(log, firstSequence, entries, page.signature());
    if (storedPage.hasExpiry()) {
      kernel.requestAnchors();
    }
    byte[] key = createKey(log, firstSequence);
    byte[] row = new PageRow(storedPage, arrivals).encode(kernel.getClock());
    if (log.publisherIndex() == membership.getSelf().index()) {
      // A failed commit must undo a publication.
      kernel.getTransaction().writeDeferred(PAGES, key, row);
      kernel.getTransaction().writeDeferred(OWN_PAGES, key, row);
    } else {
      unsavedPages.writeRow(key, row);
    }
    applyPage(page);
  }

  private void applyPage(LogPage page) {
    List<HashedEntry> applied = new ArrayList<>();
    long digestChange = -suspensions.getDigest();
    LogHead head = getHead(page.log());
    for (HashedEntry entry : HashedEntry.hashPage(head, statements.internStatements(page))) {
      head = entry.head();
      if (suspensions.addEntry(entry)) {
        suspensionListener.accept(entry);
      } else {
        applied.add(entry);
      }
    }
    LogHead previous = heads.put(page.log(), head);
    digestChange +=
        suspensions.getDigest() + head.getDigest() - (previous == null ? 0 : previous.getDigest());
    digestsByScope.merge(page.log().getScope(), digestChange, Long::sum);
    scopes.addStoredScope(page.log().getScope());
    listener.accept(applied);
  }

  private PageRow loadRow(LogId log, int sequence) {
    byte[] row = unsavedPages.findRow(createKey(log, sequence));
    return PageRow.decode(Objects.requireNonNull(row), kernel.getClock(), statements);
  }

  private static byte[] createKey(LogId log, int sequence) {
    return log.write(new ByteWriter()).writeInt(sequence / LogPage.MAX_ENTRIES).toByteArray();
  }
}
