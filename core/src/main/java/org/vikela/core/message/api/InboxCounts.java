package org.vikela.core.message.api;

/**
 * The numbers of inbox entries that need attention.
 *
 * @param undecidedCount the notes that match {@link InboxFilter#undecided}
 */
public record InboxCounts(
    int unreadCount, int unreadUrgentCount, int setAsideCount, int undecidedCount) {}
