package org.vikela.core.message.api;

/** A copy on a device's flash. A note held back at its destination has 1 token. */
public record StoredCopy(long messageId, int tokenCount) {}
