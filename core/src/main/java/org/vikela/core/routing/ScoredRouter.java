package org.vikela.core.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.routing.estimate.Address;
import org.vikela.core.routing.estimate.Advert;
import org.vikela.core.routing.estimate.CarrierEstimator;
import org.vikela.core.routing.estimate.HistoryView;
import org.vikela.core.routing.estimate.SenderSketch;
import org.vikela.core.routing.estimate.Situation;
import org.vikela.core.routing.score.Scorer;
import org.vikela.core.routing.score.TokenSplit;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;

/** The default router: a network scores both ends from what each has learned and sees now. */
final class ScoredRouter implements Router {
  private static final Table PEERS = new Table(55, "peer_history");
  private static final Table SENDERS = new Table(56, "foreign_senders");

  private static final byte[] SENDERS_KEY = {0};

  private final DeviceClock clock;
  private final Transaction transaction;
  private final Membership membership;

  private final CarrierEstimator estimator;
  private SenderSketch senders;

  ScoredRouter(Kernel kernel, Membership membership) {
    this.membership = membership;
    clock = kernel.getClock();
    transaction = kernel.getTransaction();
    estimator =
        new CarrierEstimator(
            Address.of(membership.getSelf()),
            (peerIndex, row) ->
                transaction.writeDeferred(
                    PEERS,
                    new ByteWriter(Integer.BYTES).writeInt(peerIndex).toByteArray(),
                    row == null ? null : row.get()));
    membership.addMoveListener(() -> estimator.setAddress(Address.of(membership.getSelf())));
    transaction.getCommitted().scan(PEERS, (key, row) -> estimator.loadRow(row, getNowMinutes()));
    byte[] row = transaction.get(SENDERS, SENDERS_KEY);
    senders = row == null ? SenderSketch.EMPTY : SenderSketch.decode(row);
  }

  @Override
  public String getAdvertName() {
    return "scored-2";
  }

  @Override
  public AdvertHandler meetPeer(Member peer, Situation situation, ByteWriter advert) {
    Advert own = createAdvert(peer.index(), situation);
    advert.writeRaw(own.toFields().toByteArray());
    return message -> {
      Advert peerAdvert = Advert.read(Address.of(peer), new FieldReader(message));
      estimator.recordMeeting(getNowMinutes(), own, peerAdvert);
      return new Route(own, peerAdvert);
    };
  }

  @Override
  public void onNoteReceived(int sender) {
    SenderSketch updated =
        senders.addSender(Address.of(membership.getSelf()), findAddress(sender), getNowMinutes());
    if (!updated.equals(senders)) {
      senders = updated;
      transaction.writeDeferred(SENDERS, SENDERS_KEY, updated.encode());
    }
  }

  @Override
  public void onUplinkOpen() {
    estimator.recordUplink(getNowMinutes());
  }

  @Override
  public List<Integer> listNearVillages() {
    updateLandmarks();
    return estimator.listNearVillages(getNowMinutes());
  }

  @Override
  public HistoryView findHistory() {
    return estimator.viewHistory(getNowMinutes());
  }

  private Advert createAdvert(int peerIndex, Situation situation) {
    updateLandmarks();
    return estimator.createAdvert(getNowMinutes(), peerIndex, situation);
  }

  private void updateLandmarks() {
    estimator.setFacilities(
        membership.listFacilities(membership.getSelf().index()).stream()
            .mapToInt(Member::index)
            .toArray());
    estimator.setBusy(senders.isBusy(getNowMinutes()));
  }

  /** A member whose roster entry has not arrived yet is in no known village. */
  private Address findAddress(int index) {
    Member member = membership.findMember(index);
    return member == null ? new Address(index, -1) : Address.of(member);
  }

  private int getNowMinutes() {
    return (int) (clock.getHabitMicros() / Micros.MINUTE);
  }

  private final class Route implements PeerRoute {
    /** Loaded at the first session, so that training can run while the weights are out of date. */
    private static final Scorer SCORER = Scorer.loadResources();

    /** The gain of a move between equal carriers (journal/scarce-contacts.md). */
    private static final double NEUTRAL_GAIN = 1.0 / 128;

    private final Advert own;
    private final Advert peer;
    private final Map<Integer, TokenSplit> splits = new HashMap<>();

    Route(Advert own, Advert peer) {
      this.own = own;
      this.peer = peer;
    }

    @Override
    public boolean shouldOffer(RoutedNote note) {
      // A peer that is not worth a new copy may still be worth spare tokens.
      return countTokensToGive(note, 1) > 0
          || (note.getSender() != peer.address().device() && countTokensToGive(note, 0) > 0);
    }

    @Override
    public int chooseTokenCount(RoutedNote note, int peerTokenCount) {
      return countTokensToGive(note, peerTokenCount);
    }

    private int countTokensToGive(RoutedNote note, int peerTokenCount) {
      // After a day most urgent notes have arrived, and their carriers do not know it yet.
      boolean timeCritical =
          note.isUrgent() && clock.getAgeMicros() - note.getPriorityStartMicros() < Micros.DAY;
      return findSplit(note).countTokensToGive(note.getTokenCount(), peerTokenCount, timeCritical);
    }

    @Override
    public double estimateGain(RoutedNote note) {
      return NEUTRAL_GAIN * StrictMath.exp(findSplit(note).computeAdvantage(note.getTokenCount()));
    }

    private TokenSplit findSplit(RoutedNote note) {
      return splits.computeIfAbsent(
          note.getDestination(),
          index -> TokenSplit.scoreMeeting(SCORER, own, peer, findAddress(index)));
    }

    @Override
    public boolean isCloserTo(int destination) {
      Address address = findAddress(destination);
      return peer.getRouteCost(address) < own.getRouteCost(address);
    }
  }
}
