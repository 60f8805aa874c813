package org.vikela.core.discovery;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.clock.ClockOptions;
import org.vikela.core.discovery.clock.Synchronizer;
import org.vikela.core.discovery.predict.ContactPredictor;
import org.vikela.core.discovery.predict.FrequentPeers;
import org.vikela.core.discovery.predict.RareLinkSearch;
import org.vikela.core.discovery.predict.VillageIsolation;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Everything that a device has learned about its contacts and their clocks. It is one row of under
 * 600 bytes, which is written with the next commit and never causes one.
 */
final class ContactKnowledge {
  private static final Table TABLE = new Table(50, "listening");
  private static final byte[] KEY = {0};
  private static final int MAX_LIKELY_CONTACTS = 10;

  /**
   * Moves the clock root to a device that meets other villages, from where its news spreads
   * soonest.
   */
  private static final double OUTSIDE_ACTIVITY_WEIGHT = 20;

  private final Kernel kernel;
  private final Membership membership;
  private final Synchronizer synchronizer;
  private final ContactPredictor predictor;
  private final VillageIsolation isolation;
  private final RareLinkSearch rareLinks;
  private final FrequentPeers frequentPeers = new FrequentPeers();
  private final Runnable rowWriter = this::writeRow;

  ContactKnowledge(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    this.membership = membership;
    Policies policies = kernel.getPolicies();
    ClockOptions options =
        new ClockOptions(
            policies.isEnabled(ListeningParameters.RENDEZVOUS),
            policies.isEnabled(ListeningParameters.RAW_SKEW),
            policies.isEnabled(ListeningParameters.PHASE_FEEDBACK),
            policies.isEnabled(ListeningParameters.CLOCK_ROOT),
            policies.isEnabled(ListeningParameters.FORMER_WINDOW));
    synchronizer = new Synchronizer(kernel.getClock(), kernel.getRandom(), options);
    ContactPredictor.Terms terms =
        new ContactPredictor.Terms(
            policies.isEnabled(ListeningParameters.TIME_OF_DAY),
            policies.isEnabled(ListeningParameters.BURSTS));
    predictor = new ContactPredictor(terms, kernel.getClock().getHabitMicros());
    List<Member> members = membership.listMembers();
    isolation =
        new VillageIsolation(membership.getSelf(), members, kernel.getClock().getMonotonicMicros());
    rareLinks = new RareLinkSearch(membership.getSelf(), members, isolation, predictor);
    byte[] row = kernel.getTransaction().get(TABLE, KEY);
    if (row != null) {
      readRow(new ByteReader(row));
    }
  }

  Synchronizer getSynchronizer() {
    return synchronizer;
  }

  ContactPredictor getPredictor() {
    return predictor;
  }

  VillageIsolation getIsolation() {
    return isolation;
  }

  RareLinkSearch getRareLinks() {
    return rareLinks;
  }

  /** Accounts for the time since the last call, in which {@code captureRatio} was in effect. */
  void advanceTime(double captureRatio) {
    rareLinks.advanceTime(kernel.getClock().getHabitMicros() - predictor.getNowMicros());
    predictor.advanceTo(kernel.getClock().getHabitMicros(), captureRatio);
    isolation.advanceTo(kernel.getClock().getMonotonicMicros());
    synchronizer.setInHamlet(isolation.isHamlet());
    synchronizer.setActivity(
        (predictor.getMeanPerHour() + OUTSIDE_ACTIVITY_WEIGHT * isolation.getOutsidePerHour())
            * Micros.DAY
            / Micros.HOUR);
    kernel.getTransaction().runBeforeNextCommit(rowWriter);
  }

  void writeReport(ByteWriter report, Member peer, RadioEvent.@Nullable BeaconHeard beacon) {
    rareLinks.writeReport(report);
    isolation.writeReport(report, peer);
    synchronizer.writeReport(report, beacon);
  }

  void mergeReport(ByteReader report, Member peer, RadioEvent.@Nullable BeaconHeard beacon) {
    rareLinks.mergeReport(report, peer);
    isolation.mergeReport(report, peer, predictor.predictRelativeRate(0));
    boolean outsider = peer.villageIndex() != membership.getSelf().villageIndex();
    synchronizer.mergeReport(report, peer.index(), outsider, beacon);
    frequentPeers.recordMeeting(peer.index(), kernel.getClock().getHabitMicros());
  }

  List<ListeningStatus.LikelyContact> listLikelyContacts() {
    List<ListeningStatus.LikelyContact> contacts = new ArrayList<>();
    for (FrequentPeers.Forecast forecast :
        frequentPeers.listForecasts(kernel.getClock().getHabitMicros())) {
      Member member = membership.findMember(forecast.peerIndex());
      if (member != null && !member.revoked() && contacts.size() < MAX_LIKELY_CONTACTS) {
        contacts.add(
            new ListeningStatus.LikelyContact(
                member, forecast.probability(), forecast.microsUntilExpected()));
      }
    }
    return contacts;
  }

  private void readRow(ByteReader row) {
    synchronizer.restoreState(row);
    predictor.restoreState(row);
    isolation.restoreState(row);
    frequentPeers.restoreState(row);
    // Rows of the first format end here.
    if (row.hasRemaining()) {
      rareLinks.restoreState(row);
    }
  }

  private void writeRow() {
    ByteWriter row = new ByteWriter();
    synchronizer.saveState(row);
    predictor.saveState(row);
    isolation.saveState(row);
    frequentPeers.saveState(row);
    rareLinks.saveState(row);
    kernel.getTransaction().writeDeferred(TABLE, KEY, row.toByteArray());
  }
}
