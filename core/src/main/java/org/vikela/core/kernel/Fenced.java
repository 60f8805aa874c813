package org.vikela.core.kernel;

import org.vikela.core.platform.AuditEvent;

/**
 * The device found an old or empty disk and took a new incarnation. In a history, whatever it held
 * before is gone; the events that follow in the same commit state what it keeps.
 *
 * @param storeCommitNumber the last commit on the disk that it found; 0 if the disk was empty
 */
public record Fenced(long incarnation, long storeCommitNumber) implements AuditEvent {}
