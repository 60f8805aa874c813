package org.vikela.core.message.inbox;

import java.util.function.BiPredicate;
import org.vikela.core.identity.Membership;

/**
 * Keeps {@link Fact#AWAITS_ATTACHMENTS}. A member's read mark starts the retention period on her
 * colleagues too, who must not erase the attachments that she has not got yet.
 */
public final class AwaitedAttachments {
  private final Membership membership;
  private BiPredicate<Integer, Long> lacksFragments = (sender, messageId) -> false;

  AwaitedAttachments(Membership membership) {
    this.membership = membership;
  }

  /** {@code test} gets a sender's index and a message id. */
  public void setMissingFragmentTest(BiPredicate<Integer, Long> test) {
    lacksFragments = test;
  }

  /** Returns the facts of {@code record}, which this device has just marked as read. */
  Facts addOwnMark(InboxRecord record) {
    return !membership.getOwnIndexes().contains(record.stream().destination())
            && !hasOwnMark(record)
            && isIncomplete(record)
        ? toggleOwnMark(record)
        : record.facts();
  }

  /** Clears this device's mark if it has the attachments, or has erased the note. */
  InboxRecord clearOutdatedMark(InboxRecord record) {
    return hasOwnMark(record) && !isIncomplete(record)
        ? record.withFacts(toggleOwnMark(record))
        : record;
  }

  boolean isAwaitedByColleague(InboxRecord record) {
    return record.facts().listSubjects(Fact.AWAITS_ATTACHMENTS).stream()
        .filter(index -> index != membership.getSelf().index() && hasMark(record, index))
        .anyMatch(index -> membership.isRecipient(index.intValue(), record.stream().destination()));
  }

  private boolean isIncomplete(InboxRecord record) {
    return record.isNote() && lacksFragments.test(record.stream().sender(), record.messageId());
  }

  private boolean hasOwnMark(InboxRecord record) {
    return hasMark(record, membership.getSelf().index());
  }

  private static boolean hasMark(InboxRecord record, long memberIndex) {
    return record.facts().getVersion(Fact.AWAITS_ATTACHMENTS, memberIndex) % 2 == 1;
  }

  private Facts toggleOwnMark(InboxRecord record) {
    int selfIndex = membership.getSelf().index();
    long version = record.facts().getVersion(Fact.AWAITS_ATTACHMENTS, selfIndex);
    return record.facts().withVersion(Fact.AWAITS_ATTACHMENTS, selfIndex, version + 1);
  }
}
