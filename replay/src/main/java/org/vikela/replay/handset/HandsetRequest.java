package org.vikela.replay.handset;

import java.util.List;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.Reading;

/**
 * One step of a device: a reboot if asked for, the operations, then the radio events and timers.
 *
 * @param timeMicros true time, which goes into the history and never reaches the device
 * @param reboot whether the device loses its heap first; its monotonic clock may then restart
 * @param diskFull whether every commit fails from this request until the next
 */
public record HandsetRequest(
    int device,
    long timeMicros,
    Reading reading,
    boolean reboot,
    boolean diskFull,
    List<NumberedOperation> operations,
    List<RadioEvent> events) {}
