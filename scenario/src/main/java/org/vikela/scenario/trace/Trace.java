package org.vikela.scenario.trace;

import java.util.List;
import java.util.Map;
import org.vikela.scenario.Contact;

/**
 * An imported trace.
 *
 * @param contacts merged and sorted; devices are indexes into {@code deviceIds}
 * @param originMicros the trace time that became time 0
 * @param adjustments the number of rows affected by each adjustment that occurred
 */
public record Trace(
    TraceFormat format,
    List<String> deviceIds,
    List<Contact> contacts,
    long originMicros,
    Map<Adjustment, Integer> adjustments) {}
