package org.vikela.core.file.transfer;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.cache.Placement;
import org.vikela.core.file.catalog.LogId;
import org.vikela.core.file.catalog.PublisherLogs;
import org.vikela.core.file.content.BitSets;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Reconciles the shared scopes of two catalogs whose digests differ. Logs are hashed into buckets,
 * and only the logs of buckets that differ are listed, so one change among n logs costs O(sqrt n)
 * bytes. A few entries, such as an alert or a withdrawal, are sent at once; more travel in batches,
 * after notes.
 */
final class CatalogSync {
  private static final int MAX_BUCKETS = 1_024;
  private static final int MAX_LISTED_LOGS = 1 << 16;
  private static final int LOG_TAG_BYTES = 5;

  /** These take about 10 kB. */
  private static final int MAX_IMMEDIATE_ENTRY_COUNT = 64;

  private final PublisherLogs logs;
  private final FileChannel channel;
  private final SharedScopes scopes;
  private final Consumer<LogId> exportListener;

  /** The next sequence number to send, for each log that is shorter at the peer. */
  private final NavigableMap<LogId, Integer> unsentSequences = new TreeMap<>();

  /** The entries of each log that the peer had when this reconciliation started. */
  private final Map<LogId, Integer> peerEntryCounts = new HashMap<>();

  /** The logs of the last {@link RecordType#HEADS} that this end sent, in order. */
  private List<LogId> listedLogs = List.of();

  private final Set<LogId.Handset> provedSigners = new HashSet<>();
  private @Nullable Runnable afterPages;
  private int bucketCount = 1;

  /** {@code exportListener} gets the log of each page that is sent to the peer. */
  CatalogSync(
      PublisherLogs logs,
      FileChannel channel,
      SharedScopes scopes,
      Consumer<LogId> exportListener) {
    this.scopes = scopes;
    this.logs = logs;
    this.channel = channel;
    this.exportListener = exportListener;
  }

  void sendBuckets() {
    resetPeerEntryCounts();
    bucketCount = Math.min(MAX_BUCKETS, 1 + (int) (2 * Math.sqrt(peerEntryCounts.size())));
    ByteWriter record = RecordType.BUCKETS.createRecord().writeVarint(bucketCount - 1L);
    for (int digest : computeBucketDigests()) {
      record.writeInt(digest);
    }
    channel.sendControl(record);
  }

  /** Answers with the length of each log in the buckets that differ. */
  void onBuckets(ByteReader record) {
    resetPeerEntryCounts();
    bucketCount = 1 + record.readBounded(MAX_BUCKETS - 1);
    int[] digests = computeBucketDigests();
    BitSet buckets = new BitSet();
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      buckets.set(bucket, record.readInt() != digests[bucket]);
    }
    ByteWriter reply = RecordType.HEADS.createRecord();
    BitSets.writeSet(reply, buckets);
    listedLogs = listLogs(buckets);
    reply.writeVarint(listedLogs.size());
    for (LogId log : listedLogs) {
      reply.writeFixed(computeTag(log), LOG_TAG_BYTES).writeVarint(logs.getEntryCount(log));
    }
    channel.sendControl(reply);
  }

  /** Queues the entries that the peer lacks, and then asks for those that only it has. */
  void onHeads(ByteReader record) {
    BitSet buckets = BitSets.readSet(record, bucketCount);
    Map<Long, LogId> logsByTag = new HashMap<>();
    for (LogId log : listLogs(buckets)) {
      logsByTag.put(computeTag(log), log);
      queueEntries(log, 0);
    }
    BitSet pulledIndexes = new BitSet();
    ByteWriter ownCounts = new ByteWriter();
    int listedCount = record.readBounded(MAX_LISTED_LOGS);
    for (int index = 0; index < listedCount; index++) {
      LogId log = logsByTag.get(record.readFixed(LOG_TAG_BYTES));
      int peerCount = record.readBounded(Integer.MAX_VALUE);
      int ownCount = 0;
      if (log != null) {
        ownCount = logs.getEntryCount(log);
        queueEntries(log, peerCount);
      }
      if (peerCount > ownCount) {
        pulledIndexes.set(index);
        ownCounts.writeVarint(ownCount);
      }
    }
    ByteWriter pull = RecordType.PULL.createRecord();
    BitSets.writeSet(pull, pulledIndexes);
    afterPages = () -> channel.sendControl(pull.writeContent(ownCounts));
    sendPagesIfFew();
  }

  /** Queues the entries that the peer asks for, and runs {@code next} once they are sent. */
  void onPull(ByteReader record, Runnable next) {
    for (int index : BitSets.readSet(record, listedLogs.size()).stream().toArray()) {
      queueEntries(listedLogs.get(index), record.readBounded(Integer.MAX_VALUE));
    }
    afterPages = next;
    sendPagesIfFew();
  }

  /** Sends a batch of queued pages, and returns whether there were any. */
  boolean sendPages() {
    int sentBytes = 0;
    while (!unsentSequences.isEmpty() && sentBytes < channel.getSession().getBatchBytes()) {
      Map.Entry<LogId, Integer> next = unsentSequences.pollFirstEntry();
      if (next.getValue() < logs.getEntryCount(next.getKey())) {
        sendCutProof(next.getKey());
        ByteWriter record = RecordType.PAGE.createRecord();
        unsentSequences.put(
            next.getKey(),
            logs.exportPage(next.getKey(), next.getValue(), peerEntryCounts, record));
        sentBytes += record.size();
        exportListener.accept(next.getKey());
        channel.sendControl(record);
      }
    }
    if (unsentSequences.isEmpty() && afterPages != null) {
      afterPages.run();
      afterPages = null;
    }
    return sentBytes > 0;
  }

  /** A peer that lacked the proof would apply the suspended entries, and delete files for them. */
  private void sendCutProof(LogId log) {
    if (logs.getSuspensions().hasSuspendedEntries(log) && provedSigners.add(log.getHandset())) {
      logs.listCutProof(log).forEach(channel.getSession()::sendRosterEntry);
    }
  }

  private void sendPagesIfFew() {
    long entryCount = 0;
    for (Map.Entry<LogId, Integer> unsent : unsentSequences.entrySet()) {
      entryCount += Math.max(0, logs.getEntryCount(unsent.getKey()) - unsent.getValue());
    }
    if (entryCount <= MAX_IMMEDIATE_ENTRY_COUNT) {
      sendPages();
    }
  }

  /** The peer has this end's present logs, except those that the exchange shows to be shorter. */
  private void resetPeerEntryCounts() {
    peerEntryCounts.clear();
    streamSharedLogs().forEach(log -> peerEntryCounts.put(log, logs.getEntryCount(log)));
  }

  private void queueEntries(LogId log, int peerCount) {
    peerEntryCounts.put(log, peerCount);
    unsentSequences.put(log, peerCount);
  }

  /** Returns a hash of {@code log} that depends on the session, so that no collision recurs. */
  private long computeTag(LogId log) {
    return (long)
        (hashLog(log, channel.getSession().getId()) * (1L << (LOG_TAG_BYTES * Byte.SIZE)));
  }

  private List<LogId> listLogs(BitSet buckets) {
    return streamSharedLogs()
        .filter(log -> buckets.get(getBucket(log)))
        .collect(Collectors.toList());
  }

  private int[] computeBucketDigests() {
    int[] digests = new int[bucketCount];
    logs.getHeads()
        .forEach(
            (log, head) -> digests[getBucket(log)] += isShared(log) ? (int) head.getDigest() : 0);
    return digests;
  }

  private Stream<LogId> streamSharedLogs() {
    return logs.getHeads().keySet().stream().filter(this::isShared);
  }

  private boolean isShared(LogId log) {
    return scopes.getScopes().containsScope(log.getScope());
  }

  private int getBucket(LogId log) {
    return (int) (hashLog(log, 0) * bucketCount);
  }

  /** Returns a value in [0, 1). */
  private static double hashLog(LogId log, long salt) {
    return Placement.getRank(log.incarnation() + log.nonce() + salt, log.publisherIndex());
  }
}
