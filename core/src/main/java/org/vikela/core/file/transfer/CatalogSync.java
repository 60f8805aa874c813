package org.vikela.core.file.transfer;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.vikela.core.cache.Placement;
import org.vikela.core.file.catalog.LogId;
import org.vikela.core.file.catalog.PublisherLogs;
import org.vikela.core.file.content.BitSets;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Reconciles two catalogs whose digests differ. Logs are hashed into buckets, and only the logs of
 * buckets that differ are listed, so one change among n logs costs O(sqrt n) bytes.
 */
final class CatalogSync {
  private static final int MAX_BUCKETS = 1_024;
  private static final int MAX_LISTED_LOGS = 1 << 16;

  /** A larger difference is reconciled over several sessions. */
  private static final int MAX_PAGE_BYTES_PER_SESSION = 1 << 20;

  private final PublisherLogs logs;
  private final FileChannel channel;
  private int bucketCount = 1;
  private int sentPageBytes;

  CatalogSync(PublisherLogs logs, FileChannel channel) {
    this.logs = logs;
    this.channel = channel;
  }

  void sendBuckets() {
    bucketCount = Math.min(MAX_BUCKETS, 1 + (int) (2 * Math.sqrt(logs.getHeads().size())));
    ByteWriter message = MessageType.BUCKETS.createMessage().writeVarint(bucketCount - 1L);
    for (int digest : computeBucketDigests()) {
      message.writeInt(digest);
    }
    channel.sendControl(message);
  }

  /** Answers with the length of each log in the buckets that differ. */
  void onBuckets(ByteReader message) {
    bucketCount = 1 + message.readBounded(MAX_BUCKETS - 1);
    int[] digests = computeBucketDigests();
    BitSet buckets = new BitSet();
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      buckets.set(bucket, message.readInt() != digests[bucket]);
    }
    ByteWriter reply = MessageType.HEADS.createMessage();
    BitSets.writeSet(reply, buckets);
    listLogs(buckets).forEach(log -> writeLength(reply, log));
    channel.sendControl(reply);
  }

  /** Sends the entries that the peer lacks, and asks for those that only it has. */
  void onHeads(ByteReader message) {
    BitSet buckets = BitSets.readSet(message, bucketCount);
    Map<LogId, Integer> peerLengths = readLengths(message);
    listLogs(buckets).forEach(log -> sendPages(log, peerLengths.getOrDefault(log, 0)));
    ByteWriter reply = MessageType.PULL.createMessage();
    peerLengths.forEach(
        (log, peerLength) -> {
          if (peerLength > logs.getEntryCount(log)) {
            writeLength(reply, log);
          }
        });
    channel.sendControl(reply);
  }

  void onPull(ByteReader message) {
    readLengths(message).forEach(this::sendPages);
  }

  private void sendPages(LogId log, int firstSequence) {
    if (sentPageBytes >= MAX_PAGE_BYTES_PER_SESSION) {
      return;
    }
    for (byte[] page : logs.exportPages(log, firstSequence)) {
      if (sentPageBytes < MAX_PAGE_BYTES_PER_SESSION) {
        sentPageBytes += page.length;
        channel.sendControl(MessageType.PAGE.createMessage().writeRaw(page));
      }
    }
  }

  private void writeLength(ByteWriter writer, LogId log) {
    log.write(writer).writeVarint(logs.getEntryCount(log));
  }

  private static Map<LogId, Integer> readLengths(ByteReader reader) {
    Map<LogId, Integer> lengths = new TreeMap<>();
    while (reader.hasRemaining()) {
      lengths.put(LogId.read(reader), reader.readBounded(Integer.MAX_VALUE));
      if (lengths.size() > MAX_LISTED_LOGS) {
        throw new MalformedDataException("a message lists more than " + MAX_LISTED_LOGS + " logs");
      }
    }
    return lengths;
  }

  private List<LogId> listLogs(BitSet buckets) {
    return logs.getHeads().keySet().stream()
        .filter(log -> buckets.get(getBucket(log)))
        .collect(Collectors.toList());
  }

  private int[] computeBucketDigests() {
    int[] digests = new int[bucketCount];
    logs.getHeads().forEach((log, head) -> digests[getBucket(log)] += (int) head.getDigest());
    return digests;
  }

  private int getBucket(LogId log) {
    return (int) (Placement.getRank(log.incarnation(), log.publisherIndex()) * bucketCount);
  }
}
