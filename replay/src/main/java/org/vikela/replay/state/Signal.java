package org.vikela.replay.state;

/**
 * An interval in which a device has a network at one rate.
 *
 * @param coverageStartMicros the start of the uninterrupted coverage that contains the interval
 * @param coverageEndMicros the end of that coverage
 */
public record Signal(
    long startMicros,
    long endMicros,
    long bytesPerSecond,
    long coverageStartMicros,
    long coverageEndMicros) {}
