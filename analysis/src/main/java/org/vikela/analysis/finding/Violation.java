package org.vikela.analysis.finding;

/** One breach of {@code rule} by the device with index {@code device}. */
public record Violation(Rule rule, int device, long timeMicros, String message) {}
