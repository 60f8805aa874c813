package org.vikela.core.file.transfer;

import java.util.BitSet;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.discovery.Neighbor;
import org.vikela.core.file.local.LocalFiles;
import org.vikela.core.file.storage.Copy;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.platform.FileScale;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Protocol;
import org.vikela.core.session.Reopening;
import org.vikela.core.session.Session;
import org.vikela.core.session.Sessions;

/** Opens the file conversation of each session, and asks for new sessions when there is news. */
public final class FileProtocol implements Protocol {
  /** The heap for the batches of all sessions together. */
  private static final long BATCH_HEAP_BYTES = 16 << 20;

  private final LocalFiles files;
  private final long sharedBatchBytes;
  private final Sessions sessions;
  private final Membership membership;
  private final ToDoubleFunction<EnergyUse> spareJoules;
  private final BitSet claimedSlots = new BitSet();
  private BitSet announcedSlots = new BitSet();
  private BitSet meteredSlots = new BitSet();
  private long newsCount;

  public FileProtocol(
      LocalFiles files,
      Sessions sessions,
      Membership membership,
      FileScale scale,
      ToDoubleFunction<EnergyUse> spareJoules) {
    sharedBatchBytes = scale.toNominalBytes(BATCH_HEAP_BYTES);
    this.files = files;
    this.sessions = sessions;
    this.spareJoules = spareJoules;
    this.membership = membership;
  }

  /** Tells the neighbors in range that the app has published, withdrawn or requested a title. */
  public void announceChange() {
    sessions.getOpenSessions().forEach(Session::requestPoll);
    newsCount++;
    sessions.getUplinks().pollAll();
    sessions.reopen(index -> true, Reopening.PREFERRED);
  }

  /**
   * Lets each metered session decide whether it needs a round, if demands or holdings have changed.
   */
  private void announceToMeteredPeers(boolean gainedNews) {
    if (sessions.getUplinks().getSessionCount() > 0) {
      BitSet awaitedSlots = files.getKnowledge().getDemand().listAwaited();
      if (gainedNews || !awaitedSlots.equals(meteredSlots)) {
        meteredSlots = awaitedSlots;
        newsCount++;
        sessions.getUplinks().pollAll();
      }
    }
  }

  /** Asks the other sites for the titles that {@code sourceIndex} has begun to wait for. */
  private void announceDemandToUplinks(int sourceIndex) {
    List<Integer> uplinkPeers = sessions.listUplinkPeers();
    if (!uplinkPeers.isEmpty()) {
      BitSet awaitedSlots = files.getKnowledge().getDemand().listAwaited();
      // A demand that has ended may have freed the space for another.
      if (!awaitedSlots.isEmpty() && !awaitedSlots.equals(announcedSlots)) {
        uplinkPeers.stream()
            .filter(index -> index != sourceIndex)
            .forEach(index -> sessions.reopen(index, Reopening.ROUTINE));
      }
      announcedSlots = awaitedSlots;
    }
  }

  /**
   * Returns whether this device, or a peer other than {@code peerIndex}, awaits a missing title.
   */
  private boolean hasUnmetDemands(int peerIndex) {
    BitSet awaitedSlots = files.getKnowledge().getDemand().listAwaitedByOthers(peerIndex);
    awaitedSlots.andNot(files.getCopies().listSlots(Copy::isWhole));
    return !awaitedSlots.isEmpty() || !files.listDemands(true).isEmpty();
  }

  private int countAttendees() {
    int count = 1;
    for (Neighbor neighbor : sessions.getNeighborhood().getNeighbors()) {
      count += membership.isOfOwnVillage(neighbor.getMember()) ? 1 : 0;
    }
    return count;
  }

  @Override
  public Conversation open(Session session) {
    Member peer = session.getPeer();
    files.getKnowledge().getEvidence().recordIncarnation(peer, session.getPeerIncarnation());
    FileChannel channel =
        new FileChannel(
            session,
            spareJoules,
            () -> sharedBatchBytes / Math.max(1, sessions.getOpenSessions().size()));
    int attendeeCount = session.getPlan().crowded() ? countAttendees() : 0;
    SummaryExchange summaries =
        new SummaryExchange(channel, files, membership.isOfOwnVillage(peer), attendeeCount);
    boolean metered = session.getPlan().isMetered();
    return new FileConversation(
        files,
        channel,
        summaries,
        claimedSlots,
        metered ? new MeteredRounds(files, summaries, files.getClock(), () -> newsCount) : null,
        (peerMissedChange, gainedNews) -> {
          files.onSessionClosed();
          announceDemandToUplinks(peer.index());
          announceToMeteredPeers(gainedNews);
          // A summary has room for only some demands, and an uplink carries no title without one.
          boolean demandsRemain =
              gainedNews
                  && !metered
                  && session.getPlan().betweenSites()
                  && hasUnmetDemands(peer.index());
          if (peerMissedChange || gainedNews) {
            sessions.reopen(
                index -> index == peer.index() ? peerMissedChange || demandsRemain : gainedNews,
                Reopening.ROUTINE);
          }
        });
  }
}
