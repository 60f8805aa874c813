package org.vikela.scenario.oracle;

/**
 * One transfer on an earliest path.
 *
 * @param timeMicros the earliest time of the transfer
 * @param contactStartMicros the start of the interval in which the two devices are in range
 * @param contactEndMicros the end of that interval
 * @param inGathering whether they meet in a gathering instead of a pairwise contact
 */
public record Hop(
    int from,
    int to,
    long timeMicros,
    long contactStartMicros,
    long contactEndMicros,
    boolean inGathering) {}
