package org.vikela.scenario;

import java.util.OptionalLong;

/**
 * A row of {@code files.csv}. Rows with one {@code fileId} have the same content.
 *
 * @param ttlMicros empty if the file never expires
 */
public record Publication(
    int rowIndex,
    long timeMicros,
    String fileId,
    int publisher,
    long sizeBytes,
    OptionalLong ttlMicros) {}
