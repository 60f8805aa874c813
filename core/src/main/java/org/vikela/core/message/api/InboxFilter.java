package org.vikela.core.message.api;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;

/**
 * Selects inbox entries. A null component matches all. No filter matches an entry that is deleted
 * or has a successor.
 *
 * @param undecided whether the note is quarantined and not rejected, or has a disputed retraction
 *     or correction
 */
public record InboxFilter(
    @Nullable Boolean unread,
    @Nullable Priority priority,
    @Nullable Boolean answered,
    @Nullable Boolean forwarded,
    @Nullable Boolean setAside,
    @Nullable Predicate<Member> sender,
    @Nullable Member destination,
    @Nullable Boolean undecided) {
  public InboxFilter(
      @Nullable Boolean unread,
      @Nullable Priority priority,
      @Nullable Boolean answered,
      @Nullable Boolean forwarded,
      @Nullable Boolean setAside,
      @Nullable Predicate<Member> sender,
      @Nullable Member destination) {
    this(unread, priority, answered, forwarded, setAside, sender, destination, null);
  }

  /** Rules entries out by the index, before they are read. */
  @FunctionalInterface
  public interface TermTest {
    /** Returns whether the entry at an offset of {@code page} may match, if it has a sender. */
    BiPredicate<Member, Integer> testPage(TermPage page);
  }

  /**
   * The result of a bounded part of a search.
   *
   * @param entries newest first; it may be empty although older entries match
   * @param nextBeforeIndex where to continue, or 0 at the start of the inbox
   */
  public record Batch(List<InboxEntry> entries, long nextBeforeIndex) {}
}
