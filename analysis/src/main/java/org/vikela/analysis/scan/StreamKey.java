package org.vikela.analysis.scan;

/** The scope of the ordering promise. */
public record StreamKey(
    int sender, long incarnation, int destination, long destinationIncarnation) {}
