package org.vikela.replay.cluster.usage;

/** A replayer's {@code activity}, at {@code epochMillis} by its own clock. */
public record ReplayerStatus(int replayer, int machine, long epochMillis, Activity activity) {}
