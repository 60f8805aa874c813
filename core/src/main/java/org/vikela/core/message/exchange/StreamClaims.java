package org.vikela.core.message.exchange;

import java.util.HashMap;
import java.util.Map;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.session.Session;

/**
 * Assigns each stream for a facility to one of the local sessions with its members. Those sessions
 * share this device's radio, and would otherwise send the same notes at the same time.
 */
final class StreamClaims {
  private final Map<StreamId, Session> sessionsByStream = new HashMap<>();

  /** Returns false if another open session has sent a body of {@code stream}. */
  boolean claimStream(StreamId stream, Session session) {
    return session.getPlan().isPersistent()
        || sessionsByStream.computeIfAbsent(stream, absent -> session).equals(session);
  }

  void releaseStreams(Session session) {
    sessionsByStream.values().removeIf(session::equals);
  }
}
