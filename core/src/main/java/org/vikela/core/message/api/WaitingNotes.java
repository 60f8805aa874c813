package org.vikela.core.message.api;

import org.vikela.core.identity.Member;

/**
 * One sender's notes that have arrived but are held back behind an earlier one. Of those that only
 * another member of a facility holds, it counts urgent notes, retractions and corrections.
 *
 * @param noteCount all of them, the urgent ones included
 */
public record WaitingNotes(Member sender, int noteCount, int urgentCount) {}
