package org.vikela.core.message.api;

import org.jspecify.annotations.Nullable;

/**
 * What people and programs have done with an inbox entry. The members of a facility share these.
 *
 * @param setAsideReason why a records system refused the entry, or null
 * @param possiblyForwarded whether a post of the note got no answer, and will not be repeated
 * @param forwardedHere whether {@code forwarded} also stands for this member's forwarder, for which
 *     the other members' retention waits
 */
public record InboxMarks(
    boolean read,
    boolean answered,
    boolean forwarded,
    @Nullable String setAsideReason,
    boolean possiblyForwarded,
    boolean forwardedHere) {
  public static final int MAX_REASON_LENGTH = 1_000;

  /**
   * New values of marks. A null leaves its mark unchanged.
   *
   * @param setAsideReason empty to remove the mark
   * @param possiblyForwarded true to set that mark, which is never cleared
   */
  public record Update(
      @Nullable Boolean read,
      @Nullable Boolean answered,
      @Nullable Boolean forwarded,
      @Nullable String setAsideReason,
      boolean possiblyForwarded) {
    public Update(
        @Nullable Boolean read,
        @Nullable Boolean answered,
        @Nullable Boolean forwarded,
        @Nullable String setAsideReason) {
      this(read, answered, forwarded, setAsideReason, false);
    }

    /** Returns this update without the values that state that someone has the note. */
    public Update omitSetMarks() {
      return new Update(
          omitIfTrue(read), omitIfTrue(answered), omitIfTrue(forwarded), setAsideReason);
    }

    private static @Nullable Boolean omitIfTrue(@Nullable Boolean value) {
      return Boolean.TRUE.equals(value) ? null : value;
    }
  }
}
