package org.vikela.runtime.radio;

import java.util.List;
import java.util.function.Consumer;
import org.vikela.core.platform.RadioEvent;

/**
 * What the links of one radio share.
 *
 * @param maxLinks the limit on the base bearer; links over uplinks do not count
 * @param timeoutMicros a link closes after this long without a byte from its peer
 * @param listener gets events on a radio thread that holds no lock, and may block it
 */
public record LinkContext(
    int maxLinks, long timeoutMicros, EnergyBudget energy, Consumer<List<RadioEvent>> listener) {}
