package org.vikela.benchmarks.capacity;

/**
 * The radio's and the protocol's costs.
 *
 * @param setupMicros the time at the start of each contact in which nothing moves
 * @param maxBytesPerSecond the highest rate of any contact
 * @param controlBytes the bytes of each contact that carry no note
 * @param noteOverheadBytes the bytes that each hop of a note takes besides its body
 * @param parallelLinks whether each of a device's overlapping contacts has its full rate
 */
record LinkCosts(
    long setupMicros,
    long maxBytesPerSecond,
    long controlBytes,
    int noteOverheadBytes,
    boolean parallelLinks) {}
