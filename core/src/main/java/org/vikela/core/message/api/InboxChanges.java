package org.vikela.core.message.api;

import java.util.List;

/**
 * One batch of the inbox's change feed. A reader that follows {@code nextCursor} gets every note
 * and gap at least once after its last change, and at most once in a batch. A change of standing
 * lists no tombstone but a retraction's.
 *
 * @param entries the present state of each changed note or gap, at its latest position
 * @param nextCursor the cursor of the next batch; it is opaque, and safe in a URL
 * @param restarted whether the given cursor is not part of this store's history, as after a wipe, a
 *     restore or damage, and as the roster recovers from those. The batch then continues from
 *     {@link #START_CURSOR}.
 * @param hasMore whether {@code nextCursor} already has changes after it; {@code entries} may be
 *     empty even so
 */
public record InboxChanges(
    List<InboxEntry> entries, String nextCursor, boolean restarted, boolean hasMore) {
  /** Lists every note and gap once, in the order of the inbox, and then the later changes. */
  public static final String START_CURSOR = "";
}
