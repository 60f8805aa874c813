package org.vikela.core.message.api;

import org.jspecify.annotations.Nullable;

/**
 * What people and programs have done with an inbox entry. The members of a facility share these.
 *
 * @param setAsideReason why a records system refused the entry, or null
 * @param failingReason the error for which a forwarder is repeating the entry's post, or null
 * @param possiblyForwarded whether a post of the note got no answer, and will not be repeated
 * @param forwardedHere whether {@code forwarded} also stands for this member's forwarder, for which
 *     the other members' retention waits
 */
public record InboxMarks(
    boolean read,
    boolean answered,
    boolean forwarded,
    @Nullable String setAsideReason,
    @Nullable String failingReason,
    boolean possiblyForwarded,
    boolean forwardedHere) {
  public static final int MAX_REASON_LENGTH = 1_000;

  /**
   * New values of marks. A null leaves its mark unchanged.
   *
   * @param setAsideReason empty to remove the mark
   * @param failingReason empty to remove the mark, as {@code forwarded} or {@code setAsideReason}
   *     do
   * @param possiblyForwarded true to set that mark, which is never cleared
   * @param handled true if a program has passed on the note's text, which a later revocation then
   *     does not quarantine
   */
  public record Update(
      @Nullable Boolean read,
      @Nullable Boolean answered,
      @Nullable Boolean forwarded,
      @Nullable String setAsideReason,
      @Nullable String failingReason,
      boolean possiblyForwarded,
      boolean handled) {
    public Update(
        @Nullable Boolean read,
        @Nullable Boolean answered,
        @Nullable Boolean forwarded,
        @Nullable String setAsideReason) {
      this(read, answered, forwarded, setAsideReason, null, false, false);
    }

    /** Returns this update without the values that state that someone has the note. */
    public Update omitSetMarks() {
      return new Update(
          omitIfTrue(read),
          omitIfTrue(answered),
          omitIfTrue(forwarded),
          setAsideReason,
          failingReason,
          false,
          false);
    }

    private static @Nullable Boolean omitIfTrue(@Nullable Boolean value) {
      return Boolean.TRUE.equals(value) ? null : value;
    }
  }
}
