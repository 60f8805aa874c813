package org.vikela.core.file.transfer;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.LogId;
import org.vikela.core.file.catalog.PublisherLogs;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Passes live alerts and their withdrawals over a link that is too slow for the catalog. An alert's
 * signature covers its publisher's earlier entries, so those of them that the peer lacks cross too.
 * Each record starts with a code byte.
 */
public final class AlertRelay implements Conversation {
  /** A {@link LogId}, and the length that it has with its last live alert. */
  private static final int OFFER = 1;

  /** An offered {@link LogId}, and the shorter length that it has here. */
  private static final int REQUEST = 2;

  /** A page of the catalog. */
  private static final int PAGE = 3;

  private final Session session;
  private final Catalog catalog;
  private final PublisherLogs logs;
  private final DeviceClock clock;
  private final Runnable arrivalListener;

  /** The greatest length of each log that either end has offered. */
  private final Map<LogId, Integer> offeredLengths = new HashMap<>();

  /** The next sequence to send of each requested log. */
  private final Map<LogId, Integer> unsentSequences = new TreeMap<>();

  private long offeredChangeCount = -1;

  /** {@code arrivalListener} runs after each page that the catalog has gained. */
  public AlertRelay(Session session, Catalog catalog, DeviceClock clock, Runnable arrivalListener) {
    this.session = session;
    this.catalog = catalog;
    this.clock = clock;
    this.arrivalListener = arrivalListener;
    logs = catalog.getLogs();
  }

  @Override
  public void onMessage(ByteReader message) {
    int code = message.readByte();
    if (code == OFFER) {
      onOffer(LogId.read(message), message.readBounded(Integer.MAX_VALUE));
    } else if (code == REQUEST) {
      LogId log = LogId.read(message);
      if (offeredLengths.containsKey(log)) {
        unsentSequences.merge(log, message.readBounded(Integer.MAX_VALUE), Math::max);
      }
    } else if (code == PAGE) {
      LogId log = LogId.read(message.duplicate());
      int previousCount = logs.getEntryCount(log);
      logs.importPage(message, session.getPeer());
      if (logs.getEntryCount(log) > previousCount) {
        offeredLengths.merge(log, logs.getEntryCount(log), Math::max);
        arrivalListener.run();
      }
    }
  }

  @Override
  public boolean sendBulk() {
    if (offeredChangeCount != catalog.getAlerts().getChangeCount()) {
      offeredChangeCount = catalog.getAlerts().getChangeCount();
      catalog.getAlerts().listLiveLengths(clock.getAgeMicros()).forEach(this::offerLog);
    }
    for (Iterator<Map.Entry<LogId, Integer>> unsent = unsentSequences.entrySet().iterator();
        unsent.hasNext(); ) {
      Map.Entry<LogId, Integer> next = unsent.next();
      LogId log = next.getKey();
      if (next.getValue()
          < Math.min(offeredLengths.getOrDefault(log, 0), logs.getEntryCount(log))) {
        if (logs.getSuspensions().hasSuspendedEntries(log)) {
          logs.listCutProof(log).forEach(session::sendRosterEntry);
        }
        ByteWriter record = new ByteWriter().writeByte(PAGE);
        next.setValue(logs.exportPage(log, next.getValue(), record));
        session.send(Channel.ALERT, record);
        return true;
      }
      unsent.remove();
    }
    return false;
  }

  private void offerLog(LogId log, int length) {
    if (length > offeredLengths.getOrDefault(log, 0)) {
      offeredLengths.put(log, length);
      session.send(Channel.ALERT, log.write(new ByteWriter().writeByte(OFFER)).writeVarint(length));
    }
  }

  private void onOffer(LogId log, int length) {
    int ownLength = logs.getEntryCount(log);
    if (!logs.getScopes().getReplicatedScopes().containsScope(log.getScope())) {
      return;
    } else if (ownLength < length) {
      session.send(
          Channel.ALERT, log.write(new ByteWriter().writeByte(REQUEST)).writeVarint(ownLength));
    } else if (ownLength > 0) {
      offeredLengths.merge(log, length, Math::max);
    }
  }
}
