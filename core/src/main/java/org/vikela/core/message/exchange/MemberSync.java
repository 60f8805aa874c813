package org.vikela.core.message.exchange;

import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.facility.FeedReader;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.message.relay.NoteIntake;
import org.vikela.core.message.relay.OwnHoldings;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/**
 * Copies the items of the facilities that both ends of a session serve. Each end asks for the
 * other's changes since its checkpoint, merges their summaries, and requests the items that it
 * lacks (journal/member-synchronization.md). A member also reads the notes of a former member, who
 * gets nothing. A retired or replaced handset is one, even if its successor is a member.
 */
final class MemberSync {
  private static final int MAX_CHECKPOINT_BYTES = 256;

  /** A session's first items, the urgent ones, may use the receiver's reserve for urgent notes. */
  private static final int URGENT_ALLOWANCE_BYTES = 32 << 10;

  /** Marks the checkpoint of a former member's feed, which a readmission must not continue. */
  private static final int RECOVERY_CODE_OFFSET = 64;

  /** A feed that is read, from a present member if {@code isShared}. */
  private record OpenFeed(FeedReader reader, boolean isShared) {}

  private final Session session;
  private final int peerIndex;
  private final Membership membership;
  private final ChangeLog log;
  private final List<SharedItems> kinds;
  private final NoteIntake intake;
  private final OwnHoldings holdings;
  private final Set<Feed> requestedFeeds = new HashSet<>();

  /** The feeds that are read. One that lacks space or energy ends, so that no item is skipped. */
  private final Map<Feed, OpenFeed> openFeeds = new LinkedHashMap<>();

  private final Map<Feed, FeedSender> senders = new LinkedHashMap<>();
  private int requestedEntryCount;
  private long receivedBytes;

  MemberSync(Session session, Membership membership, Relay relay, NoteIntake intake) {
    this.session = session;
    this.membership = membership;
    this.intake = intake;
    peerIndex = session.getPeer().index();
    log = relay.shared().changeLog();
    kinds = relay.shared().listKinds();
    holdings = relay.receipts().getHoldings();
  }

  /**
   * A request may precede the roster entry that justifies it, so membership is checked at each
   * send.
   */
  void onRequest(Feed feed, ByteReader message) {
    byte[] checkpoint = readCheckpoint(message);
    for (SharedItems items : kinds) {
      if (items.getCode() == feed.itemCode() && senders.size() < OfferSender.MAX_PAGE_SIZE) {
        senders.putIfAbsent(feed, new FeedSender(session, log, feed, items, checkpoint));
      }
    }
  }

  void onOffer(Feed feed, ByteReader message, Predicate<EnergyUse> hasEnergyFor) {
    if (receivedBytes > URGENT_ALLOWANCE_BYTES && !hasEnergyFor.test(EnergyUse.ROUTINE_NOTES)) {
      openFeeds.remove(feed);
    }
    receivedBytes += message.getRemainingBytes();
    FeedReader items = findReader(feed);
    if (items == null) {
      return;
    }
    BitSet needed = new BitSet();
    int count = message.readBounded(OfferSender.MAX_PAGE_SIZE);
    holdings.runWithColleague(
        peerIndex,
        () -> {
          for (int index = 0; index < count; index++) {
            needed.set(index, items.mergeSummary(feed.facility(), message.readBytes()));
          }
        });
    session.send(
        Channel.MESSAGE,
        feed.write(MessageType.SYNC_ANSWER.createMessage()).writeBytes(needed.toByteArray()));
  }

  void onAnswer(Feed feed, ByteReader message) {
    FeedSender sender = senders.get(feed);
    if (sender == null) {
      throw new MalformedDataException(
          "an answer arrived for " + feed + ", which was not requested");
    }
    sender.onAnswer(BitSet.valueOf(message.readBytes()));
  }

  void onItem(Feed feed, ByteReader message) {
    receivedBytes += message.getRemainingBytes();
    FeedReader items = findReader(feed);
    holdings.runWithColleague(
        peerIndex,
        () -> {
          if (items != null
              && !(intake.hasInboxSpace()
                  && items.importItem(feed.facility(), message.readBytes()))) {
            openFeeds.remove(feed);
          }
        });
  }

  void onCheckpoint(Feed feed, ByteReader message) {
    if (findReader(feed) != null) {
      log.saveCheckpoint(getCheckpointFeed(feed), peerIndex, readCheckpoint(message));
    }
  }

  /**
   * Sends the requests that are due and the next offers or items. Returns whether it sent an item.
   */
  boolean sendBatch(boolean urgentOnly, Predicate<EnergyUse> hasEnergyFor) {
    requestFeeds(hasEnergyFor);
    if (senders.isEmpty()) {
      return false;
    }
    // A feed stops at an item whose signer the peer does not know.
    session.sendDetachedRosterEntries();
    for (TrafficClass trafficClass :
        urgentOnly ? List.of(TrafficClass.URGENT) : FeedSender.CLASSES) {
      for (Map.Entry<Feed, FeedSender> entry : senders.entrySet()) {
        FeedSender sender = entry.getValue();
        TrafficClass chargedClass =
            entry.getKey().itemCode() == SharedItems.FRAGMENT_CODE
                ? TrafficClass.ATTACHMENT
                : trafficClass;
        if (!isReadable(entry.getKey(), true)
            || !hasEnergyFor.test(chargedClass.getEnergyUse(true))) {
          continue;
        }
        if (sender.sendBatch(trafficClass)) {
          return true;
        } else if (sender.isAwaitingAnswer(trafficClass)) {
          return false;
        }
      }
    }
    return false;
  }

  /** Reports the feeds as read to their ends, if the session is complete. */
  void completeFeeds() {
    if (session.isComplete()) {
      openFeeds.forEach((feed, open) -> open.reader.onFeedCompleted(feed.facility(), peerIndex));
    }
  }

  /** Returns whether this end has requested feeds, and has ended none of them early. */
  boolean areAllFeedsOpen() {
    return !requestedFeeds.isEmpty() && openFeeds.size() == requestedFeeds.size();
  }

  long getBacklogBytes() {
    long backlogBytes = 0;
    for (FeedSender sender : senders.values()) {
      backlogBytes += sender.estimateBacklogBytes();
    }
    return backlogBytes;
  }

  /** Waits for the peer's roster entries, which may enrol the senders of its notes. */
  private void requestFeeds(Predicate<EnergyUse> hasEnergyFor) {
    int entryCount = membership.getRoster().getLog().getEntryCount();
    if (entryCount == requestedEntryCount
        || (membership.getVersion() < session.getPeerRosterVersion() && !session.isRecovery())) {
      return;
    }
    requestedEntryCount = entryCount;
    for (Member facility : membership.listFacilities(membership.getSelf().index())) {
      for (SharedItems items : kinds) {
        Feed feed = new Feed(facility.index(), items.getCode());
        if (isReadable(feed, false)
            && hasEnergyFor.test(EnergyUse.URGENT_NOTES)
            && requestedFeeds.add(feed)) {
          boolean shared = isShared(facility.index());
          openFeeds.put(
              feed,
              new OpenFeed(
                  shared ? items : Objects.requireNonNull(items.findRecoveryReader()), shared));
          byte[] checkpoint = log.readCheckpoint(getCheckpointFeed(feed), peerIndex);
          session.send(
              Channel.MESSAGE,
              feed.write(MessageType.SYNC_REQUEST.createMessage())
                  .writeBytes(
                      checkpoint.length > 0 || session.isRecovery()
                          ? checkpoint
                          : log.readCheckpoint(feed, peerIndex)));
        }
      }
    }
  }

  /** Ends {@code feed} if either end has joined or left its facility since the request. */
  private @Nullable FeedReader findReader(Feed feed) {
    OpenFeed open = openFeeds.get(feed);
    if (open != null
        && open.isShared == isShared(feed.facility())
        && membership.isRecipient(membership.getSelf().index(), feed.facility())) {
      return open.reader;
    }
    openFeeds.remove(feed);
    return null;
  }

  private Feed getCheckpointFeed(Feed feed) {
    return isShared(feed.facility())
        ? feed
        : new Feed(feed.facility(), feed.itemCode() + RECOVERY_CODE_OFFSET);
  }

  private boolean isReadable(Feed feed, boolean isPeerReader) {
    int selfIndex = membership.getSelf().index();
    int sourceIndex = isPeerReader ? selfIndex : peerIndex;
    // The responder of a recovery session is the withdrawn end.
    return !(session.isRecovery() && isPeerReader == session.isInitiator())
        && membership.isRecipient(isPeerReader ? peerIndex : selfIndex, feed.facility())
        && (isShared(feed.facility())
            || (kinds.stream()
                    .anyMatch(
                        items ->
                            items.getCode() == feed.itemCode()
                                && items.findRecoveryReader() != null)
                && membership.getRoster().wasMemberSince(sourceIndex, feed.facility(), 0)));
  }

  private boolean isShared(int facility) {
    return !session.isRecovery()
        && membership.isRecipient(peerIndex, facility)
        && membership.isRecipient(membership.getSelf().index(), facility);
  }

  private static byte[] readCheckpoint(ByteReader message) {
    return message.readRaw(message.readBounded(MAX_CHECKPOINT_BYTES));
  }
}
