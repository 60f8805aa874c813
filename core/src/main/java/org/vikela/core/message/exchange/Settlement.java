package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.vikela.core.message.cursor.RecencyMaps;
import org.vikela.core.message.relay.NoteIntake;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Settles the {@code TOKENS} records that a cut left unanswered, when the pair meets again: the
 * taker states how many of the closed session's records it read, and the giver takes back the rest.
 *
 * <p>Both sides keep this on the heap only, which makes it safe: a restart, a failed commit, a
 * restored disk and a clone all lack the state, and then the tokens stay lost.
 */
final class Settlement {
  private static final int MAX_REMEMBERED_SESSIONS = 256;

  /** A phone may return hours after a cut, when its hub has closed thousands of other sessions. */
  private static final int MAX_REMEMBERED_METERED_SESSIONS = 1 << 17;

  private static final int MAX_RETAINED_BYTES = 2 << 20;

  /** The debits of each unanswered record, the first of which has {@code firstNumber}. */
  record UnsettledSession(
      int peerIndex, long sessionId, long firstNumber, List<List<Debit>> records) {
    long countRetainedBytes() {
      return records.stream().flatMap(List::stream).mapToLong(Debit::getRetainedBytes).sum();
    }
  }

  private final NoteIntake intake;
  private final Map<Long, Long> readCountsBySession = new LinkedHashMap<>();
  private final Map<Long, Long> readCountsByMeteredSession = new LinkedHashMap<>();
  private final Deque<UnsettledSession> unsettled = new ArrayDeque<>();
  private long retainedBytes;

  Settlement(NoteIntake intake) {
    this.intake = intake;
  }

  /** Records that a session, which can accept nothing more, brought {@code recordCount} records. */
  void recordReadCount(Session session, long recordCount) {
    if (session.getPlan().isMetered()) {
      RecencyMaps.putNewest(
          readCountsByMeteredSession,
          session.getId(),
          recordCount,
          MAX_REMEMBERED_METERED_SESSIONS);
    } else {
      RecencyMaps.putNewest(
          readCountsBySession, session.getId(), recordCount, MAX_REMEMBERED_SESSIONS);
    }
  }

  void addUnsettled(UnsettledSession closed) {
    unsettled.add(closed);
    retainedBytes += closed.countRetainedBytes();
    while (retainedBytes > MAX_RETAINED_BYTES || unsettled.size() > MAX_REMEMBERED_SESSIONS) {
      retainedBytes -= unsettled.remove().countRetainedBytes();
    }
  }

  void sendQueries(Session session) {
    for (UnsettledSession closed : unsettled) {
      if (closed.peerIndex() == session.getPeer().index()) {
        session.send(
            Channel.MESSAGE,
            MessageType.SETTLEMENT_QUERY.createMessage().writeLong(closed.sessionId()));
      }
    }
  }

  /** A device that does not know the session claims to have read everything. */
  void onQuery(Session session, ByteReader message) {
    long sessionId = message.readLong();
    ByteWriter answer = MessageType.SETTLEMENT.createMessage().writeLong(sessionId);
    session.send(
        Channel.MESSAGE,
        answer.writeVarint(
            readCountsBySession.getOrDefault(
                sessionId, readCountsByMeteredSession.getOrDefault(sessionId, Long.MAX_VALUE))));
  }

  /** Refunds what the peer did not read, and returns those debits. */
  List<Debit> onAnswer(int peerIndex, ByteReader message) {
    List<Debit> unread = new ArrayList<>();
    long sessionId = message.readLong();
    long readCount = message.readVarint();
    for (Iterator<UnsettledSession> sessions = unsettled.iterator(); sessions.hasNext(); ) {
      UnsettledSession closed = sessions.next();
      if (closed.sessionId() == sessionId && closed.peerIndex() == peerIndex) {
        sessions.remove();
        retainedBytes -= closed.countRetainedBytes();
        closed.records().stream()
            .skip(Math.max(0, readCount - closed.firstNumber()))
            .forEach(unread::addAll);
      }
    }
    unread.forEach(debit -> debit.refundTokens(intake, peerIndex));
    return unread;
  }
}
