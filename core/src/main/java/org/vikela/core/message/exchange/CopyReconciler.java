package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.relay.Receipts;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Finds the routine notes that both ends of a local session carry, so that they need no offer
 * (journal/offer-reconciliation.md). The giver sends digests of ranges of a {@link CopySnapshot},
 * and splits each that differs in 16. So {@code d} differences among {@code n} copies cost {@code
 * log16(n)} round trips and {@code O(d log n)} bytes.
 *
 * <p>Digests are salted with the session's id. A false match, of probability 2^-32 for a range,
 * delays its offers until the next session.
 */
final class CopyReconciler {
  /** Fewer offers cost less than the round trips that would save them. */
  private static final int MIN_COPY_COUNT = 512;

  private static final int BRANCH_COUNT = 16;

  /** A range costs about as many bytes as one offer, so smaller ones would save nothing. */
  private static final int MIN_RANGE_SIZE = 8;

  /** Bounds a record to about a third of a batch. */
  private static final int BATCH_BYTES_PER_RANGE = 32;

  private static final long EQUAL_CODE = 0;

  /** The copies from {@code startIndex} to before {@code endIndex} in the snapshot. */
  private record Range(int startIndex, int endIndex) {}

  private final Session session;
  private final Membership membership;
  private final CopyBuffer buffer;
  private final Receipts receipts;
  private final AnswerCache.PeerView answers;
  private final Deque<Range> unsentRanges = new ArrayDeque<>();
  private final List<Range> unansweredRanges = new ArrayList<>();
  private final Set<Copy> commonCopies = new HashSet<>();

  /** The indexes in the snapshot of the copies that the peer would be offered. */
  private final BitSet offerable = new BitSet();

  private @Nullable CopySnapshot snapshot;

  /** Whether the peer answers ranges, and this end has not yet started to send any. */
  private boolean startable;

  CopyReconciler(
      Session session, Membership membership, Relay relay, AnswerCache.PeerView answers) {
    this.session = session;
    this.membership = membership;
    this.answers = answers;
    buffer = relay.buffer();
    receipts = relay.receipts();
  }

  /** Records that the peer answers {@link MessageType#RANGES}. */
  void enableComparison() {
    startable = true;
  }

  /** Starts this session's one comparison, if enough copies pass {@code offerFilter}. */
  void startComparison(Predicate<Copy> offerFilter) {
    if (!startable || buffer.getRelayedCount() < MIN_COPY_COUNT) {
      return;
    }
    startable = false;
    CopySnapshot copies = ensureSnapshot();
    List<Copy> all = copies.listCopies(0, copies.getCount());
    for (int index = 0; index < all.size(); index++) {
      offerable.set(index, offerFilter.test(all.get(index)));
    }
    if (offerable.cardinality() >= MIN_COPY_COUNT) {
      splitRange(new Range(0, all.size()));
    }
  }

  boolean isComparing() {
    return !unsentRanges.isEmpty() || !unansweredRanges.isEmpty();
  }

  /**
   * Returns whether the peer holds {@code copy} too, and its offer would only compare token counts.
   */
  boolean isRedundantOffer(Copy copy) {
    return commonCopies.contains(copy)
        && !copy.isUrgent()
        && !copy.isPinned()
        && buffer.getPlaceholders().listPlaceholdersFor(copy).isEmpty();
  }

  /** Sends the next ranges, unless some are unanswered. */
  void sendRanges() {
    if (unsentRanges.isEmpty() || !unansweredRanges.isEmpty()) {
      return;
    }
    int maxCount =
        Math.min(OfferSender.MAX_PAGE_SIZE, session.getBatchBytes() / BATCH_BYTES_PER_RANGE);
    // The ranges of one record ascend, so it ends with a level of the tree.
    for (int endIndex = 0;
        unansweredRanges.size() < maxCount
            && !unsentRanges.isEmpty()
            && unsentRanges.element().startIndex() >= endIndex; ) {
      endIndex = unsentRanges.element().endIndex();
      unansweredRanges.add(unsentRanges.remove());
    }
    CopySnapshot copies = ensureSnapshot();
    ByteWriter message = MessageType.RANGES.createMessage().writeVarint(unansweredRanges.size());
    long previousKey = 0;
    for (Range range : unansweredRanges) {
      long firstKey = copies.getKey(range.startIndex());
      long lastKey = copies.getKey(range.endIndex() - 1);
      message.writeVarint(firstKey - previousKey).writeVarint(lastKey - firstKey);
      message.writeInt(copies.computeDigest(range.startIndex(), range.endIndex()));
      previousKey = lastKey;
    }
    session.send(Channel.MESSAGE, message);
  }

  void onRanges(ByteReader message) {
    CopySnapshot copies = ensureSnapshot();
    ByteWriter answer = MessageType.RANGE_ANSWER.createMessage();
    long lastKey = 0;
    for (int count = message.readBounded(OfferSender.MAX_PAGE_SIZE); count > 0; count--) {
      long firstKey = readKey(message, lastKey);
      lastKey = readKey(message, firstKey);
      int startIndex = copies.countUpTo(firstKey - 1);
      int endIndex = copies.countUpTo(lastKey);
      boolean equal = copies.computeDigest(startIndex, endIndex) == message.readInt();
      answer.writeVarint(equal ? EQUAL_CODE : 1L + endIndex - startIndex);
    }
    session.send(Channel.MESSAGE, answer);
  }

  void onAnswer(ByteReader message) {
    if (unansweredRanges.isEmpty()) {
      throw new MalformedDataException("a range answer arrived with no ranges outstanding");
    }
    for (Range range : unansweredRanges) {
      long code = message.readVarint();
      if (code == EQUAL_CODE) {
        for (Copy copy : ensureSnapshot().listCopies(range.startIndex(), range.endIndex())) {
          commonCopies.add(copy);
          answers.setHeld(copy, true);
        }
      } else if (code - 1 >= countOfferable(range) / 2) {
        // If the peer lacks more than half, hardly any part of the range would match.
        splitRange(range);
      }
    }
    unansweredRanges.clear();
  }

  /** Queues the parts of {@code range} that have enough offerable copies to be worth a digest. */
  private void splitRange(Range range) {
    CopySnapshot copies = ensureSnapshot();
    int size = range.endIndex() - range.startIndex();
    int partSize = Math.max(MIN_RANGE_SIZE, (size + BRANCH_COUNT - 1) / BRANCH_COUNT);
    for (int start = range.startIndex(); start < range.endIndex(); ) {
      // Copies with equal keys stay in one part.
      int end = copies.countUpTo(copies.getKey(Math.min(range.endIndex(), start + partSize) - 1));
      Range part = new Range(start, end);
      if (end - start < size && countOfferable(part) >= MIN_RANGE_SIZE / 2) {
        unsentRanges.add(part);
      }
      start = end;
    }
  }

  private int countOfferable(Range range) {
    return offerable.get(range.startIndex(), range.endIndex()).cardinality();
  }

  private CopySnapshot ensureSnapshot() {
    if (snapshot == null) {
      snapshot = new CopySnapshot(buffer.listCopies(this::isComparable), this::computeHash);
    }
    return snapshot;
  }

  /** Both ends must select the same copies, so the test is symmetric. */
  private boolean isComparable(Copy copy) {
    return !copy.isUrgent()
        && !copy.isFragment()
        && isOnlyCarrier(membership.getSelf().index(), copy)
        && isOnlyCarrier(session.getPeer().index(), copy);
  }

  private boolean isOnlyCarrier(int deviceIndex, Copy copy) {
    return copy.getSender() != deviceIndex
        && !membership.isRecipient(deviceIndex, copy.getDestination());
  }

  /** A copy differs if only one end has its first receipt, which its offer then brings. */
  private long computeHash(Copy copy) {
    long hash = mixBits(copy.getMessageId() ^ session.getId());
    return receipts.isDelivered(copy) ? mixBits(hash) : hash;
  }

  /** The finalizer of SplitMix64. */
  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  private static long readKey(ByteReader message, long previousKey) {
    long distance = message.readVarint();
    if (distance > Long.MAX_VALUE - previousKey) {
      throw new MalformedDataException("a range of copies ends after the last key");
    }
    return previousKey + distance;
  }
}
