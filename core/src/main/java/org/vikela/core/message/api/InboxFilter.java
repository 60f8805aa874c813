package org.vikela.core.message.api;

import java.util.List;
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

  /** The number of consecutive entries whose digests are stored together. */
  public static final int DIGESTS_PER_PAGE = 64;

  /** Rules an entry out by the digest of its text, before it is read. */
  @FunctionalInterface
  public interface DigestTest {
    boolean mayMatch(Member sender, byte[] digest);
  }

  /**
   * The result of a bounded part of a search.
   *
   * @param entries newest first; it may be empty although older entries match
   * @param nextBeforeIndex where to continue, or 0 at the start of the inbox
   */
  public record Batch(List<InboxEntry> entries, long nextBeforeIndex) {}
}
