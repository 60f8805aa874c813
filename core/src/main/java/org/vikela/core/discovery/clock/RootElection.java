package org.vikela.core.discovery.clock;

import org.vikela.core.discovery.numeric.Estimates;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Elects the clock root of a timescale. The root issues heartbeats: of two peers, the one with the
 * later heartbeat knows the root's slot time better. Clocks steer towards that time over days, so
 * losing the root, or having two, never makes a window jump.
 *
 * <p>Two peers that have seen no new heartbeat for {@link #HEARTBEAT_TIMEOUT_MICROS} start a term.
 * The earliest live term wins, so a group that was cut off yields when it rejoins.
 */
final class RootElection {
  static final int MAX_ACTIVITY = 255;

  private static final long HEARTBEAT_TIMEOUT_MICROS = 5 * Micros.DAY;

  /** A group is taken to be cut off after this long, and this many meetings, with no heartbeat. */
  private static final double PARTITION_MICROS = 3.0 * Micros.DAY;

  private static final double PARTITION_MEETINGS = 16;
  private static final long MAX_TERM_ADVANCE_SECONDS = 251;
  private static final long HEARTBEAT_INTERVAL_MICROS = 30 * Micros.MINUTE;
  private static final int TIMEOUT_INTERVALS =
      (int) (HEARTBEAT_TIMEOUT_MICROS / HEARTBEAT_INTERVAL_MICROS);

  /**
   * A device's view of the election. Terms and heartbeats wrap around.
   *
   * @param term the slot time in seconds at which the term started
   * @param silentIntervals the heartbeat intervals since {@code heartbeat} last advanced
   * @param activity weighted contacts per day, up to 255; the root role moves to busier peers
   */
  record View(int term, short heartbeat, int silentIntervals, boolean root, int activity) {
    static View read(ByteReader reader) {
      return new View(
          reader.readInt(),
          (short) reader.readFixed(Short.BYTES),
          reader.readByte(),
          reader.readBoolean(),
          reader.readByte());
    }

    void write(ByteWriter writer) {
      writer.writeInt(term).writeFixed(heartbeat, Short.BYTES).writeByte(silentIntervals);
      writer.writeBoolean(root).writeByte(activity);
    }

    /** Returns a positive value if this view is nearer to a live root, and 0 if neither is. */
    int compareProximity(View other) {
      if (term == other.term) {
        return (short) (heartbeat - other.heartbeat);
      }
      int liveness = Boolean.compare(isLive(), other.isLive());
      return liveness != 0 ? liveness : other.term - term;
    }

    /** Returns whether the heartbeat has not advanced for a day. */
    boolean isOverdue() {
      return silentIntervals * HEARTBEAT_INTERVAL_MICROS > Micros.DAY;
    }

    private boolean isLive() {
      return silentIntervals < TIMEOUT_INTERVALS;
    }
  }

  private int term;
  private short heartbeat;
  private boolean root;
  private long silentMicros = HEARTBEAT_TIMEOUT_MICROS;

  private int silentMeetings;

  /** Returns from 0 to 1 how strongly the silence suggests a group that has drifted away. */
  double estimatePartitionProbability() {
    double evidence =
        Math.min(silentMicros / PARTITION_MICROS, silentMeetings / PARTITION_MEETINGS);
    double excess = Estimates.clamp(2 * evidence - 1, 0, 1);
    return excess * excess;
  }

  View getView(int activity) {
    int silentIntervals =
        (int) Math.min(TIMEOUT_INTERVALS, silentMicros / HEARTBEAT_INTERVAL_MICROS);
    return new View(term, heartbeat, silentIntervals, root, activity);
  }

  void restoreView(View view) {
    term = view.term();
    heartbeat = view.heartbeat();
    root = view.root();
    silentMicros = view.silentIntervals() * HEARTBEAT_INTERVAL_MICROS;
  }

  void advanceTime(long elapsedMicros) {
    silentMicros += elapsedMicros;
    if (root) {
      heartbeat = (short) (heartbeat + silentMicros / HEARTBEAT_INTERVAL_MICROS);
      silentMicros %= HEARTBEAT_INTERVAL_MICROS;
    }
  }

  /**
   * Ends a meeting in which the peer's view prevails if {@code peerPrevails}.
   *
   * @param salt any number that is unrelated to those of other devices
   */
  void mergeView(View own, View peer, boolean peerPrevails, long slotMicros, long salt) {
    if (peerPrevails) {
      restoreView(peer);
    }
    silentMeetings++;
    boolean incumbent = own.root() && own.term() == term;
    boolean rootPresent = incumbent || (peer.root() && peer.term() == term);
    if (rootPresent || (own.term() == term && own.heartbeat() != heartbeat)) {
      // A busy root must keep the part of an interval that has passed, or it would never beat.
      silentMeetings = 0;
      silentMicros %= HEARTBEAT_INTERVAL_MICROS;
    }
    // A root stays until it hears of its successor's term, because the peer may miss this report.
    root = incumbent || (rootPresent && own.activity() > peer.activity());
    if (silentMicros >= HEARTBEAT_TIMEOUT_MICROS) {
      term = (int) (slotMicros / Micros.SECOND);
      root = own.activity() >= peer.activity();
      silentMicros = 0;
    }
    // Ties and concurrent sessions make several roots. With distinct terms, all but one yield.
    if (root && !incumbent) {
      term -= 1 + (int) Math.floorMod(salt, MAX_TERM_ADVANCE_SECONDS);
    }
  }
}
