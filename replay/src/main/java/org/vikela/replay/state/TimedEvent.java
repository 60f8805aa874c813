package org.vikela.replay.state;

import org.vikela.core.platform.RadioEvent;

/** A radio event that reaches its device no earlier than the true time {@code timeMicros}. */
public record TimedEvent(long timeMicros, RadioEvent event) {}
