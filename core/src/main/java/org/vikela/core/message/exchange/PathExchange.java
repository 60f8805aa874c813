package org.vikela.core.message.exchange;

import java.util.List;
import java.util.function.IntPredicate;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Exchanges {@link LivePaths} with one peer, and repeats them during a long session. */
final class PathExchange {
  /** Without this delay, overlapping sessions would keep each other open with new paths. */
  private static final long MIN_INTERVAL_MICROS = 5 * Micros.SECOND;

  /** Unchanged paths are repeated after this time, before the peer's would expire. */
  private static final long MAX_INTERVAL_MICROS = Micros.MINUTE;

  private final Session session;
  private final DeviceClock clock;
  private final LivePaths paths;
  private final IntPredicate isPathNeeded;
  private long sentMicros;
  private boolean changed;

  PathExchange(Session session, DeviceClock clock, LivePaths paths, IntPredicate isPathNeeded) {
    this.session = session;
    this.clock = clock;
    this.paths = paths;
    this.isPathNeeded = isPathNeeded;
  }

  void markChanged() {
    changed = true;
  }

  boolean hasUnsentChange() {
    return changed;
  }

  void sendPathsIfDue() {
    if (clock.getMonotonicMicros() - sentMicros
        > (changed ? MIN_INTERVAL_MICROS : MAX_INTERVAL_MICROS)) {
      session.send(Channel.MESSAGE, writePaths(MessageType.PATHS.createMessage()));
    }
  }

  ByteWriter writePaths(ByteWriter writer) {
    sentMicros = clock.getMonotonicMicros();
    changed = false;
    return paths.writePaths(writer, session.getPeer().index());
  }

  /** See {@link LivePaths#readPaths}. */
  List<Integer> readPaths(ByteReader reader) {
    return paths.readPaths(reader, session.getPeer().index(), isPathNeeded);
  }
}
