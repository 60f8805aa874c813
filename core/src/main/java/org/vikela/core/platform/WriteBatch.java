package org.vikela.core.platform;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One atomic transaction. The store may keep the arrays; nobody modifies them.
 *
 * @param events what the writes mean for the promises; a host that records a history stores them
 *     atomically with the writes, and others ignore them
 * @param requiresErasure whether the commit also removes every deleted or overwritten value from
 *     the store's files
 * @param usesReserve whether the device cannot start without the commit, so that it may take any
 *     space that the store holds back from others
 */
public record WriteBatch(
    List<Write> writes, List<AuditEvent> events, boolean requiresErasure, boolean usesReserve) {
  public WriteBatch(List<Write> writes, List<AuditEvent> events, boolean requiresErasure) {
    this(writes, events, requiresErasure, false);
  }

  public WriteBatch(List<Write> writes, List<AuditEvent> events) {
    this(writes, events, false);
  }

  /** Puts {@code value}, or deletes {@code key} if {@code value} is null. */
  public record Write(Table table, byte[] key, byte @Nullable [] value) {}
}
