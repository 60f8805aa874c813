package org.vikela.runtime.lan;

import java.util.function.Consumer;
import org.vikela.core.platform.RadioEvent;

/**
 * What the parts of one radio share.
 *
 * @param address this radio's address, which is random at each start
 * @param listener gets each event on a radio thread that holds no lock, and may block it
 */
record RadioContext(
    int address,
    MonotonicClock clock,
    EnergyMeter energy,
    AddressBook addressBook,
    Consumer<RadioEvent> listener) {}
