package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.note.Holding;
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

  /** A slow Bluetooth link moves this in little more than a round trip. */
  private static final int MAX_OPENING_BYTES = 4 << 10;

  /** {@code firstClass} is the earliest class of the entries that the peer may lack, if any. */
  private record Page(List<OfferQueue.Entry> entries, @Nullable TrafficClass firstClass) {}

  private final Session session;
  private final TokenPolicy policy;
  private final TransferSender transfers;
  private final Predicate<EnergyUse> hasEnergyFor;
  private final boolean wholeIds;
  private Consumer<List<Copy>> answerListener;
  private final OfferQueue unoffered;
  private final CopyReconciler reconciler;
  private final Deque<Page> unansweredPages = new ArrayDeque<>();

  /** A copy that changes is offered again once for each priority, which stops forwarding loops. */
  private IdIndex<Copy> changedUrgentCopies = new IdIndex<>(Copy::getMessageId);

  private IdIndex<Copy> changedRoutineCopies = new IdIndex<>(Copy::getMessageId);
  private boolean changedSinceLastPage;

  /** The copy whose body has opened the session, until it is offered. */
  private @Nullable Copy openingCopy;

  /** {@code answerListener} gets each page, once the peer's answer has been applied. */
  OfferSender(
      Session session,
      CopyValuation valuation,
      AnswerCache.PeerView answers,
      TransferSender transfers,
      CopyReconciler reconciler,
      Predicate<EnergyUse> hasEnergyFor,
      boolean wholeIds,
      Consumer<List<Copy>> answerListener) {
    this.session = session;
    policy = valuation.policy();
    this.transfers = transfers;
    this.reconciler = reconciler;
    this.hasEnergyFor = hasEnergyFor;
    this.wholeIds = wholeIds;
    this.answerListener = answerListener;
    unoffered = new OfferQueue(session, valuation, answers);
  }

  CopyReconciler getReconciler() {
    return reconciler;
  }

  void addAnswerListener(Consumer<List<Copy>> listener) {
    answerListener = answerListener.andThen(listener);
  }

  /** Queues those of {@code copies}, which are in the buffer's order, that the peer may need. */
  void addCopies(List<Copy> copies) {
    List<Copy> notes = new ArrayList<>();
    List<Copy> fragments = new ArrayList<>();
    for (Copy copy : copies) {
      if (!copy.equals(openingCopy) && shouldOffer(copy)) {
        (copy.isFragment() ? fragments : notes).add(copy);
      }
    }
    fragments.sort(Copy.SEND_ORDER);
    notes.addAll(fragments);
    enqueueCopies(notes);
  }

  /**
   * As {@link #addCopies}, for the start of a local session. The first small urgent note that the
   * peer could show needs no offer: its body takes about as long as that round trip would
   * (journal/first-urgent-note.md).
   */
  void addOpeningCopies(List<Copy> copies) {
    Copy previous = null;
    for (int index = 0; index < copies.size() && openingCopy == null; index++) {
      Copy copy = copies.get(index);
      if (copy.isUrgent()
          && (previous == null || !previous.getStream().equals(copy.getStream()))
          && isWorthPushing(copy)) {
        openingCopy = copy;
        transfers.enqueueBody(copy, false);
      }
      previous = copy;
    }
    addCopies(copies);
  }

  /**
   * The session may yet fence the peer. An own note for it is then readdressed, but only if its
   * body has never left.
   */
  private boolean isWorthPushing(Copy copy) {
    return policy.isDirect(copy)
        && (!policy.isOwn(copy) || copy.mayHaveLeft() || policy.isForPeerFacility(copy))
        && copy.getSizeBytes() <= MAX_OPENING_BYTES
        && !copy.isFragment()
        && !policy.isReplica(copy)
        && shouldOffer(copy);
  }

  /**
   * Offers the copy that has opened the session, once its body is answered. Only the answer to an
   * offer brings a second receipt, and a refused body gets another try.
   */
  void offerOpeningCopyIfDue() {
    if (openingCopy != null
        && !transfers.hasUrgentBody()
        && !transfers.hasUrgentRecordInFlight()
        && !transfers.isAwaitingResult()) {
      Copy copy = openingCopy;
      openingCopy = null;
      addCopies(List.of(copy));
    }
  }

  void onCopiesChanged(List<Copy> copies) {
    enqueueCopies(selectChanged(copies));
  }

  /** Queues the bodies of those of {@code copies} that the peer may need, with no offer. */
  void pushCopies(List<Copy> copies) {
    selectChanged(copies).forEach(copy -> transfers.enqueueBody(copy, false));
  }

  private List<Copy> selectChanged(List<Copy> copies) {
    List<Copy> selected = new ArrayList<>();
    for (Copy copy : copies) {
      IdIndex<Copy> changedCopies = copy.isUrgent() ? changedUrgentCopies : changedRoutineCopies;
      if (!shouldOffer(copy)) {
        continue;
      }
      if (changedCopies.find(copy.getMessageId()) == null) {
        changedCopies.add(copy);
        selected.add(copy);
      } else {
        transfers.reportSkipped(copy);
      }
    }
    return selected;
  }

  /** Lets each copy be offered again when it next changes. */
  void forgetChanges() {
    changedUrgentCopies = new IdIndex<>(Copy::getMessageId);
    changedRoutineCopies = new IdIndex<>(Copy::getMessageId);
  }

  /** Starts the senders' allowances again, if no copy waits. */
  void resetAllowances() {
    unoffered.resetAllowances();
  }

  /** Returns whether an unanswered page has a copy that the peer may lack. */
  boolean isAwaitingAnswer() {
    return unansweredPages.stream().anyMatch(page -> page.firstClass() != null)
        || (reconciler.isComparing() && !unoffered.hasOnlyRechecks());
  }

  boolean isAwaitingUrgentAnswer() {
    return unansweredPages.stream().anyMatch(page -> page.firstClass() == TrafficClass.URGENT);
  }

  boolean hasUrgentCopy() {
    return unoffered.hasUrgentCopy();
  }

  /**
   * Returns the size of the copies that are not offered only because accepted ones fill the link.
   */
  long getDeferredBytes() {
    return transfers.isSaturatedFor(TrafficClass.REPLICA_BACKLOG) ? unoffered.getQueuedBytes() : 0;
  }

  void sendPage() {
    if (reconciler.isComparing() && !changedSinceLastPage && !hasUrgentCopy()) {
      reconciler.sendRanges();
      return;
    } else if (unoffered.isEmpty()
        || unansweredPages.size() >= (changedSinceLastPage ? MAX_UNANSWERED_PAGES : 1)
        || (!changedSinceLastPage && transfers.isSaturatedFor(unoffered.getFirstClass()))) {
      return;
    }
    changedSinceLastPage = false;
    TrafficClass firstClass = unoffered.hasOnlyRechecks() ? null : unoffered.getFirstClass();
    Map<Integer, List<OfferQueue.Entry>> groups = takeGroups();
    if (groups.isEmpty()) {
      return;
    }
    List<OfferQueue.Entry> page = new ArrayList<>();
    ByteWriter message =
        MessageType.OFFER.createMessage().writeBoolean(wholeIds).writeVarint(groups.size());
    groups.forEach(
        (code, entries) -> {
          entries.sort(Comparator.comparing(OfferQueue.Entry::copy, Copy.SEND_ORDER));
          writeIds(message.writeVarint(code).writeVarint(entries.size()), entries);
          page.addAll(entries);
        });
    unansweredPages.add(new Page(page, firstClass));
    session.send(Channel.MESSAGE, message);
  }

  void onAnswer(ByteReader message) {
    Page page = unansweredPages.poll();
    if (page == null) {
      throw new MalformedDataException("an answer arrived with no offer outstanding");
    }
    List<Reply> replies = new ArrayList<>();
    page.entries().forEach(entry -> replies.add(Reply.read(message)));
    Holding.readTrailer(message, replies, Reply::withHolding);
    for (int index = 0; index < replies.size(); index++) {
      transfers.onOfferAnswered(page.entries().get(index), replies.get(index));
    }
    transfers.getExpectation().recordPageEnd();
    // A comparison takes round trips, so it starts only once a page has shown a large overlap.
    if (!unoffered.isEmpty()
        && 2 * replies.stream().filter(reply -> reply.tokenCount() > 0).count() > replies.size()) {
      reconciler.startComparison(this::shouldOffer);
    }
    answerListener.accept(
        page.entries().stream().map(OfferQueue.Entry::copy).collect(Collectors.toList()));
  }

  private void enqueueCopies(List<Copy> copies) {
    if (!copies.isEmpty()) {
      unoffered.addCopies(copies);
      changedSinceLastPage = true;
    }
  }

  /** Takes a page, grouped by twice the code of the traffic class, plus 1 for direct notes. */
  private Map<Integer, List<OfferQueue.Entry>> takeGroups() {
    Map<Integer, List<OfferQueue.Entry>> groups = new TreeMap<>();
    int remainingBytes = session.getBatchBytes() / PAGES_PER_BATCH;
    // These offers let the peer's routine notes take their turns among the urgent ones.
    int deliveryCount =
        transfers.getArbiter().isEnabled()
            ? Math.min(MAX_PAGE_SIZE, remainingBytes / Long.BYTES)
                / (LinkArbiter.URGENT_BYTES_PER_DELIVERY_BYTE + 1)
            : 0;
    for (int count = 0; count < MAX_PAGE_SIZE && remainingBytes > 0 && !unoffered.isEmpty(); ) {
      OfferQueue.Entry delivery = count < deliveryCount ? unoffered.pollBlockedDelivery() : null;
      OfferQueue.Entry entry = delivery == null ? unoffered.removeNext() : delivery;
      Copy copy = entry.copy();
      boolean direct = policy.isDirect(copy);
      if (!direct && reconciler.isRedundantOffer(copy)) {
        continue;
      }
      if (copy.getTokenCount() > 0
          && !transfers.isOverQuota(copy)
          && hasEnergyFor.test(entry.trafficClass().getEnergyUse(direct))) {
        groups
            .computeIfAbsent(
                2 * entry.trafficClass().getCode()
                    + (direct ? 1 : 0)
                    + (policy.isForPeerFacility(copy) ? FACILITY_FLAG : 0),
                code -> new ArrayList<>())
            .add(entry);
        remainingBytes -= wholeIds || direct ? Long.BYTES : Integer.BYTES;
        count++;
      } else {
        transfers.reportSkipped(copy);
      }
    }
    return groups;
  }

  private void writeIds(ByteWriter message, List<OfferQueue.Entry> entries) {
    int previousPrefix = 0;
    for (OfferQueue.Entry entry : entries) {
      Copy copy = entry.copy();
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
