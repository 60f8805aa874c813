package org.vikela.core.file.model;

/** A whole or partial file on a device's flash. */
public record StoredFile(FileId id, boolean complete, boolean custody) {}
