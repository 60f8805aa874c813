package org.vikela.replay.cluster.usage;

/**
 * How far a replayer's devices are, and what they did in its last tick.
 *
 * @param awaitedMachine the other machine that the earliest device depends on, or {@link
 *     #NO_MACHINE}
 */
public record Activity(Kind kind, int awaitedMachine, long minMicros, long medianMicros) {
  public static final int NO_MACHINE = -1;

  /** What an idle core of the machine is waiting for, unless that is the disk. */
  public enum Kind {
    /** A device stepped in a gathering, whose batches depend on each other. */
    GATHERING,
    /** Devices stepped, but not in a gathering. */
    CONTACTS,
    /** No device stepped, and one depends on another machine. */
    BLOCKED,
    /** No device stepped for another reason: the pace, a pause of a host, or the end. */
    IDLE
  }
}
