package org.vikela.core.file.model;

import org.jspecify.annotations.Nullable;

/**
 * A live version or an active alert that is assigned to any device.
 *
 * @param key the first 64 bits of {@code fileId}, or the alert's id; equal on all devices
 * @param fileId null for an alert
 * @param label the title's name or the alert's text
 * @param received whether this device has the whole version and the files that it requires, or is
 *     an addressee of the alert
 * @param opened whether the alert was opened on this device
 */
public record AssignedItem(
    long key,
    @Nullable FileId fileId,
    String label,
    Audience assignedTo,
    boolean received,
    boolean opened) {}
