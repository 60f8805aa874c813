package org.vikela.core.message.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A person's or a program's statement about a received note.
 *
 * @param instructions for the note's sender; may be empty
 * @param followUpDay a date, in days since 1970-01-01
 * @param replacedIds the outcomes that this one corrects
 * @param idempotencyKey a repeat with the same key adds no statement
 */
public record StatusRequest(
    ReferralState state,
    String instructions,
    @Nullable Long followUpDay,
    List<Long> replacedIds,
    @Nullable String idempotencyKey) {
  public static final int MAX_INSTRUCTIONS_LENGTH = 1_000;

  public StatusRequest(ReferralState state) {
    this(state, "", null, List.of(), null);
  }
}
