package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.message.note.IdPrefix;
import org.vikela.core.message.relay.Reply;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Offers copies to the peer in pages, no faster than their bodies can follow, and passes its
 * answers to the {@link TransferSender}.
 */
final class OfferSender {
  /** The limit on the notes or rumors in one list of a record. */
  static final int MAX_PAGE_SIZE = 1_024;

  /** Marks a group of notes for a facility of the peer. */
  static final int FACILITY_FLAG = 64;

  /** A page takes at most this fraction of a batch's airtime. */
  private static final int PAGES_PER_BATCH = 6;

  private static final int MAX_UNANSWERED_PAGES = 2;

  private final Session session;
  private final TokenPolicy policy;
  private final TransferSender transfers;
  private final Predicate<EnergyUse> hasEnergyFor;
  private final boolean wholeIds;
  private final Consumer<Copy> answerListener;
  private final FairQueue unoffered;
  private final Deque<List<Copy>> unansweredPages = new ArrayDeque<>();

  /** A copy that changes is offered again once for each priority, which stops forwarding loops. */
  private final IdIndex<Copy> changedUrgentCopies = new IdIndex<>(Copy::getMessageId);

  private final IdIndex<Copy> changedRoutineCopies = new IdIndex<>(Copy::getMessageId);
  private boolean changedSinceLastPage;

  /** {@code answerListener} gets each offered copy, once the peer's answer has been applied. */
  OfferSender(
      Session session,
      TokenPolicy policy,
      TransferSender transfers,
      Predicate<EnergyUse> hasEnergyFor,
      boolean wholeIds,
      Consumer<Copy> answerListener) {
    this.session = session;
    this.policy = policy;
    this.transfers = transfers;
    this.hasEnergyFor = hasEnergyFor;
    this.wholeIds = wholeIds;
    this.answerListener = answerListener;
    unoffered = new FairQueue(policy::isDirect);
  }

  /** Queues those of {@code copies} that the peer should be offered. */
  void addCopies(List<Copy> copies) {
    List<Copy> fragments = new ArrayList<>();
    for (Copy copy : copies) {
      if (!shouldOffer(copy)) {
        continue;
      } else if (copy.isFragment()) {
        fragments.add(copy);
      } else {
        unoffered.addCopy(copy);
      }
      changedSinceLastPage = true;
    }
    fragments.sort(Copy.SEND_ORDER);
    fragments.forEach(unoffered::addCopy);
  }

  void onCopyChanged(Copy copy) {
    IdIndex<Copy> changedCopies = copy.isUrgent() ? changedUrgentCopies : changedRoutineCopies;
    if (shouldOffer(copy) && changedCopies.find(copy.getMessageId()) == null) {
      changedCopies.add(copy);
      unoffered.addCopy(copy);
      changedSinceLastPage = true;
    }
  }

  boolean isAwaitingAnswer() {
    return !unansweredPages.isEmpty();
  }

  /**
   * Returns the size of the copies that are not offered only because accepted ones fill the link.
   */
  long getDeferredBytes() {
    return transfers.isSaturatedFor(TrafficClass.BACKLOG) ? unoffered.getQueuedBytes() : 0;
  }

  void sendPage() {
    if (unoffered.isEmpty()
        || unansweredPages.size() >= (changedSinceLastPage ? MAX_UNANSWERED_PAGES : 1)
        || (!changedSinceLastPage && transfers.isSaturatedFor(unoffered.getNextClass()))) {
      return;
    }
    changedSinceLastPage = false;
    Map<Integer, List<Copy>> groups = takeGroups();
    if (groups.isEmpty()) {
      return;
    }
    List<Copy> page = new ArrayList<>();
    ByteWriter message =
        MessageType.OFFER.createMessage().writeBoolean(wholeIds).writeVarint(groups.size());
    groups.forEach(
        (code, copies) -> {
          copies.sort(Copy.SEND_ORDER);
          writeIds(message.writeVarint(code).writeVarint(copies.size()), copies);
          page.addAll(copies);
        });
    unansweredPages.add(page);
    session.send(Channel.MESSAGE, message);
  }

  void onAnswer(ByteReader message) {
    List<Copy> page = unansweredPages.poll();
    if (page == null) {
      throw new MalformedDataException("an answer arrived with no offer outstanding");
    }
    List<Reply> replies = new ArrayList<>();
    page.forEach(copy -> replies.add(Reply.read(message)));
    Holder.readTrailer(message, replies, Reply::withHolder);
    for (int index = 0; index < page.size(); index++) {
      transfers.onOfferAnswered(page.get(index), replies.get(index));
    }
    page.forEach(answerListener);
  }

  /** Takes a page, grouped by twice the code of the traffic class, plus 1 for direct notes. */
  private Map<Integer, List<Copy>> takeGroups() {
    Map<Integer, List<Copy>> groups = new TreeMap<>();
    int remainingBytes = session.getBatchBytes() / PAGES_PER_BATCH;
    for (int count = 0; count < MAX_PAGE_SIZE && remainingBytes > 0 && !unoffered.isEmpty(); ) {
      TrafficClass trafficClass = unoffered.getNextClass();
      Copy copy = unoffered.removeNext();
      boolean direct = policy.isDirect(copy);
      if (copy.getTokenCount() > 0
          && !transfers.isOverQuota(copy)
          && hasEnergyFor.test(trafficClass.getEnergyUse(direct))) {
        groups
            .computeIfAbsent(
                2 * trafficClass.getCode()
                    + (direct ? 1 : 0)
                    + (policy.isForPeerFacility(copy) ? FACILITY_FLAG : 0),
                code -> new ArrayList<>())
            .add(copy);
        remainingBytes -= wholeIds || direct ? Long.BYTES : Integer.BYTES;
        count++;
      }
    }
    return groups;
  }

  private void writeIds(ByteWriter message, List<Copy> copies) {
    int previousPrefix = 0;
    for (Copy copy : copies) {
      if (wholeIds || policy.isDirect(copy)) {
        message.writeLong(copy.getMessageId());
      } else {
        int prefix = IdIndex.getPrefix(copy.getMessageId());
        IdPrefix.write(message, prefix, previousPrefix);
        previousPrefix = prefix;
      }
    }
  }

  private boolean shouldOffer(Copy copy) {
    return policy.isLive(copy)
        && (policy.isDirect(copy)
            ? policy.isForPeerFacility(copy)
                || copy.getStream().destinationIncarnation() >= session.getPeerIncarnation()
            : policy.shouldRelay(copy));
  }
}
