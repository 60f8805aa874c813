package org.vikela.scenario.bound;

/** The radio's default unicast rate, and the bytes that one battery charge can receive. */
public record TransferLimits(long bytesPerSecond, double bytesPerCharge, long chargePeriodMicros) {}
