package org.vikela.core.platform;

import java.util.List;

/**
 * The result of a step. Everything that it depends on is already durable.
 *
 * @param nextTimerMicros the monotonic time of the next step that the device needs, or {@link
 *     Long#MAX_VALUE}; replaces the previous value
 * @param commitCount durable commits since the previous output
 */
public record DeviceOutput(List<RadioCommand> commands, long nextTimerMicros, int commitCount) {}
