package org.vikela.replay.uplink;

/** Names a group by the first stay of its encounter. */
public record GroupId(int device, long startMicros) {}
