package org.vikela.core.platform;

/**
 * A committed change that a promise depends on. Each feature declares its own records, and emits
 * them from the class that makes the write.
 */
public interface AuditEvent {}
