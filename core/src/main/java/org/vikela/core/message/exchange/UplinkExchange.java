package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.session.Session;
import org.vikela.core.uplink.Interest;
import org.vikela.core.uplink.Reach;
import org.vikela.core.uplink.UplinkPeer;
import org.vikela.core.uplink.UplinkRoutes;

/**
 * What one metered session offers. It starts with what its peer leads to and has not had, and then
 * gets changes from the {@link UplinkDispatcher}. It stays open, so it repeats what a new local
 * session would: skipped copies soon, and all of them hourly.
 */
final class UplinkExchange {
  private static final long RESYNC_MICROS = Micros.HOUR;

  /** An idle session starts its allowances and its memory of offers again this often. */
  private static final long RESET_MICROS = Micros.MINUTE;

  /** An urgent note with no receipt after this time makes the hub prove that it still runs. */
  private static final long PROBE_DELAY_MICROS = 2 * Micros.SECOND;

  /** Beside a larger body an offer costs little, and may find that the link has failed. */
  private static final int MAX_PUSHED_BYTES = 8 << 10;

  private final UplinkDispatcher dispatcher;
  private final UplinkRoutes routes;
  private final UplinkCheckpoints checkpoints;
  private final DeviceClock clock;
  private final Relay relay;
  private final Session session;
  private final UplinkPeer peer;
  private final OfferSender offers;
  private final TransferSender transfers;
  private final List<UplinkRumorSender> topics = new ArrayList<>();
  private final SkippedCopies skipped;
  private final Timers.Timer resyncTimer;
  private final Timers.Timer probeTimer;

  /** The copies whose offers an upstream peer has answered since the session was last idle. */
  private final List<Copy> answeredCopies = new ArrayList<>();

  private List<Copy> unconfirmedCopies = new ArrayList<>();
  private List<Copy> probedCopies = new ArrayList<>();

  /** 0 until the peer's {@code START}. */
  private int peerEpoch;

  private long resetMicros;

  UplinkExchange(
      UplinkDispatcher dispatcher,
      Kernel kernel,
      Relay relay,
      Session session,
      UplinkPeer peer,
      OfferSender offers,
      TransferSender transfers) {
    this.dispatcher = dispatcher;
    this.relay = relay;
    this.session = session;
    this.peer = peer;
    this.offers = offers;
    this.transfers = transfers;
    routes = dispatcher.getRoutes();
    checkpoints = dispatcher.getCheckpoints();
    clock = kernel.getClock();
    resetMicros = clock.getMonotonicMicros();
    relay.listTopics().forEach(topic -> topics.add(new UplinkRumorSender(session, topic)));
    skipped = new SkippedCopies(kernel, this::retrySkippedCopies);
    transfers.setSkipListener(skipped::addCopy);
    resyncTimer = kernel.getTimers().createTimer(this::resync);
    resyncTimer.scheduleAfter(RESYNC_MICROS);
    probeTimer = kernel.getTimers().createRadioTimer(this::probeIfUnconfirmed);
  }

  List<UplinkRumorSender> getTopics() {
    return topics;
  }

  /** Needs no record of the peer, so the first offer can follow the handshake. */
  void offerOpeningCopies() {
    offerCopies(listRoutedCopies(copy -> !isUploaded(copy)));
  }

  void onStart(int epoch) {
    peerEpoch = epoch;
    if (peer.getRole() == UplinkPeer.Role.UPSTREAM) {
      List<Copy> omitted = listRoutedCopies(this::isUploaded);
      checkpoints.validateUploads(epoch);
      omitted.removeIf(this::isUploaded);
      offerCopies(omitted);
    }
    offerEarlierRumors();
  }

  void onOffersAnswered(List<Copy> copies) {
    if (peer.getRole() == UplinkPeer.Role.UPSTREAM && !dispatcher.isPersistent()) {
      answeredCopies.addAll(copies);
    }
  }

  /** Offers {@code copies}, which are in the buffer's order and have a route through the peer. */
  void offerCopies(List<Copy> copies) {
    if (copies.isEmpty()) {
      return;
    }
    offers.onCopiesChanged(copies);
    session.requestPoll();
    watchUrgentCopies(copies);
  }

  private void watchUrgentCopies(List<Copy> copies) {
    if (routes.hasStandbyFor(peer)) {
      copies.stream().filter(Copy::isUrgent).forEach(unconfirmedCopies::add);
      if (!unconfirmedCopies.isEmpty() && !probeTimer.isScheduled()) {
        probeTimer.scheduleAfter(PROBE_DELAY_MICROS);
      }
    }
  }

  /**
   * As {@link #offerCopies}, for copies that have just changed. One that the peer most probably
   * lacks is sent without an offer, which saves a round trip: an own note that has never left, or a
   * note that has just arrived for the peer itself. That waits for the peer's {@code START}, which
   * follows the proof that would reveal a restored disk.
   */
  void offerChangedCopies(List<Copy> copies) {
    copies.removeIf(this::isUploaded);
    if (peerEpoch != 0 && peer.isAlwaysListening()) {
      offers.pushCopies(copies.stream().filter(this::isLikelyMissing).collect(Collectors.toList()));
      watchUrgentCopies(copies);
      copies.removeIf(this::isLikelyMissing);
      offers.onCopiesChanged(copies);
      session.requestPoll();
    } else {
      offerCopies(copies);
    }
  }

  /** A body in {@code transit} would be dropped before a dozing downstream peer next polls. */
  boolean hasUrgentWork(TransitExchange transit) {
    return topics.stream().anyMatch(UplinkRumorSender::hasUrgentRumor)
        || (peer.getRole() == UplinkPeer.Role.DOWNSTREAM && transit.hasUnsentBodies());
  }

  private boolean isLikelyMissing(Copy copy) {
    return !copy.mayHaveLeft()
        && !copy.isAttachment()
        && copy.getSizeBytes() <= MAX_PUSHED_BYTES
        && !relay.receipts().isDelivered(copy)
        && ((relay.buffer().isOwn(copy) && copy.getTokenCount() > 1)
            || routes.findReach(peer, copy.getDestination()) == Reach.RECIPIENT);
  }

  /** Sends a rumor that this device has just learned, if the peer can use it. */
  void sendNewRumor(int topicIndex, Rumor rumor) {
    addRumor(topicIndex, rumor, true);
  }

  void onInterestStarted(Interest interest) {
    offerCopies(listCopies(dispatcher.getIndex().listDestinations(interest)));
    if (peerEpoch != 0) {
      dispatcher.getIndex().visitRumors(interest, this::offerRumor);
    }
  }

  /** Does nothing in a busy session, where {@code copies} or their receipts may still be queued. */
  void repeatOffers(List<Copy> copies) {
    if (session.isQuiescent()) {
      copies.sort(Copy.SEND_ORDER);
      retryCopies(copies);
    }
  }

  /** Offers everything that has a route through the peer. */
  void resync() {
    resyncTimer.scheduleAfter(RESYNC_MICROS);
    offers.forgetChanges();
    if (peerEpoch != 0 && peer.getRole() == UplinkPeer.Role.UPSTREAM) {
      checkpoints.validateUploads(peerEpoch);
    }
    offerOpeningCopies();
    if (peerEpoch != 0) {
      offerEarlierRumors();
    }
  }

  void onIdle() {
    answeredCopies.stream()
        .filter(copy -> !skipped.isWaiting(copy))
        .forEach(checkpoints::recordUpload);
    answeredCopies.clear();
    if (clock.getMonotonicMicros() - resetMicros >= RESET_MICROS) {
      resetMicros = clock.getMonotonicMicros();
      skipped.removeFinished();
      offers.forgetChanges();
      offers.resetAllowances();
      transfers.resetAllowances();
    }
    if (peerEpoch != 0
        && (peer.getRole() == UplinkPeer.Role.DOWNSTREAM || routes.isActiveUpstream(peer))
        && topics.stream().allMatch(UplinkRumorSender::isEmpty)) {
      checkpoints.saveSerials(peer.getIndex(), peerEpoch, dispatcher.getSerials());
    }
  }

  void onClosed() {
    resyncTimer.cancel();
    probeTimer.cancel();
    skipped.cancelRetries();
    dispatcher.removeExchange(peer);
  }

  private boolean isUploaded(Copy copy) {
    return peer.getRole() == UplinkPeer.Role.UPSTREAM && checkpoints.isUploaded(copy);
  }

  /** A recipient that refused {@code copies} may doze by now, so that its neighbors lead to it. */
  private void retrySkippedCopies(List<Copy> copies) {
    retryCopies(copies);
    copies.removeIf(copy -> routes.findReach(peer, copy.getDestination()) != Reach.RECIPIENT);
    dispatcher.offerAlongLivePaths(copies);
  }

  private void retryCopies(List<Copy> copies) {
    transfers.resetAllowances();
    copies.removeIf(copy -> routes.findReach(peer, copy.getDestination()) == Reach.NONE);
    offers.addCopies(copies);
    session.requestPoll();
  }

  private List<Copy> listRoutedCopies(Predicate<Copy> filter) {
    List<Copy> copies;
    if (peer.getRole() == UplinkPeer.Role.UPSTREAM) {
      copies =
          relay
              .buffer()
              .listCopies(copy -> routes.findReach(peer, copy.getDestination()) != Reach.NONE);
    } else {
      Set<Integer> destinations =
          new TreeSet<>(dispatcher.getIndex().listDestinations(Interest.ofDevice(peer.getIndex())));
      peer.getInterests()
          .forEach(
              interest -> destinations.addAll(dispatcher.getIndex().listDestinations(interest)));
      copies = listCopies(destinations);
    }
    copies.removeIf(filter.negate());
    return copies;
  }

  private List<Copy> listCopies(Collection<Integer> destinations) {
    List<Copy> copies = new ArrayList<>();
    for (int destination : destinations) {
      if (routes.findReach(peer, destination) != Reach.NONE) {
        copies.addAll(relay.buffer().getCopies(destination));
      }
    }
    return copies;
  }

  /**
   * Offers the rumors after the peer's checkpoint, and any for itself or a device that it reaches.
   */
  private void offerEarlierRumors() {
    long[] known = checkpoints.findSerials(peer.getIndex(), peerEpoch);
    long[] serials = known == null ? new long[topics.size()] : known;
    if (peer.getRole() == UplinkPeer.Role.UPSTREAM) {
      for (int topicIndex = 0; topicIndex < topics.size(); topicIndex++) {
        for (Rumor rumor : getLog(topicIndex).listFrom(serials[topicIndex])) {
          offerRumor(topicIndex, rumor);
        }
      }
      return;
    }
    InterestIndex.RumorVisitor offerIfLater =
        (topicIndex, rumor) -> {
          if (getLog(topicIndex).containsFrom(rumor, serials[topicIndex])) {
            offerRumor(topicIndex, rumor);
          }
        };
    dispatcher.getIndex().visitRumorsForEveryVillage(offerIfLater);
    dispatcher.getIndex().visitRumors(Interest.ofDevice(peer.getIndex()), this::offerRumor);
    for (Interest interest : peer.getInterests()) {
      dispatcher
          .getIndex()
          .visitRumors(interest, interest.isVillage() ? offerIfLater : this::offerRumor);
    }
  }

  private void offerRumor(int topicIndex, Rumor rumor) {
    addRumor(topicIndex, rumor, false);
  }

  private void addRumor(int topicIndex, Rumor rumor, boolean likelyMissing) {
    Topic topic = topics.get(topicIndex).getTopic();
    Reach reach = routes.findReach(peer, rumor.getTarget());
    boolean useful;
    if (reach == Reach.UPSTREAM) {
      useful = dispatcher.isWorthUploading(topic, rumor);
    } else if (topic.isForEveryVillage(rumor)) {
      useful = topic.getLog().isForwardable(rumor);
    } else {
      useful =
          !rumor.hasArrived()
              && (reach == Reach.RECIPIENT
                  || (reach != Reach.NONE && topic.getLog().isForwardable(rumor)));
    }
    if (useful && !rumor.isKnownBy(peer.getIndex())) {
      topics.get(topicIndex).addRumor(rumor, likelyMissing);
    }
  }

  private RumorLog getLog(int topicIndex) {
    return topics.get(topicIndex).getTopic().getLog();
  }

  /** Each copy is watched for two periods, of which the second is a whole one. */
  private void probeIfUnconfirmed() {
    if (Stream.concat(probedCopies.stream(), unconfirmedCopies.stream())
        .anyMatch(copy -> copy.getTokenCount() > 0 && !relay.receipts().isDelivered(copy))) {
      peer.sendKeepalive();
    }
    probedCopies = unconfirmedCopies;
    unconfirmedCopies = new ArrayList<>();
    if (!probedCopies.isEmpty()) {
      probeTimer.scheduleAfter(PROBE_DELAY_MICROS);
    }
  }
}
