package org.vikela.scenario.generate;

/** The days from {@code firstDay} (inclusive) to {@code endDay} (exclusive). */
record Period(int firstDay, int endDay) {}
