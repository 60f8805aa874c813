package org.vikela.core.discovery.clock;

/**
 * Switches for measuring each mechanism of the slot clock by itself.
 *
 * @param merging whether peers' clocks are merged at all
 * @param rawSkew whether rates are averaged through the skew of raw hardware clocks
 * @param phaseFeedback whether phase corrections adjust the rate
 * @param root whether clocks steer towards the root's slot time
 * @param formerWindow whether the windows of a replaced timescale are kept for a while
 */
public record ClockOptions(
    boolean merging, boolean rawSkew, boolean phaseFeedback, boolean root, boolean formerWindow) {}
