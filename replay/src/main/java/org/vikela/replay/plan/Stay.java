package org.vikela.replay.plan;

/** A maximal interval in which a device is in a contact or gathering. It names one encounter. */
public record Stay(int device, long startMicros, long endMicros) {}
