package org.vikela.replay.handset;

/**
 * An operation with its position in the device's workload. A handset runs each {@code sequence}
 * once, so a request with an unknown outcome can be repeated.
 */
public record NumberedOperation(int sequence, Operation operation) {}
