package org.vikela.runtime.api;

/**
 * One number of {@code /metrics}.
 *
 * @param name without the common prefix; that of a counter ends in {@code _total}
 */
public record Metric(String name, Number value, String help) {}
