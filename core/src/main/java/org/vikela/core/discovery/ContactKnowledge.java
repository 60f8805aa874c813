package org.vikela.core.discovery;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Everything that a device has learned about its contacts. It is one row of under 700 bytes, which
 * is written with the next commit and never causes one. A lost row is learned again.
 */
final class ContactKnowledge {
  static final Table TABLE = new Table(50, "listening");

  private static final byte[] KEY = {1};
  private static final int MAX_LIKELY_CONTACTS = 10;

  /** The tags of the row and of a report to a peer. */
  private static final int OUTSIDE_RATE_TAG = 1;

  private static final int PREDICTOR_TAG = 2;
  private static final int FREQUENT_PEERS_TAG = 3;
  private static final int SHARED_PROFILE_TAG = 4;

  private final Kernel kernel;
  private final Membership membership;
  private final ContactPredictor predictor;
  private final OutsideContactRate outsideRate = new OutsideContactRate();
  private final FrequentPeers frequentPeers = new FrequentPeers();
  private final Runnable rowWriter = this::writeRow;

  /**
   * The number of devices in this one's village, or 0 if the roster changed since it was counted.
   */
  private int villageSize;

  private int outsiderCount;

  ContactKnowledge(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    this.membership = membership;
    predictor = new ContactPredictor(kernel.getClock().getHabitMicros());
    membership.addListener(member -> villageSize = 0);
    byte[] row = kernel.getTransaction().get(TABLE, KEY);
    if (row != null) {
      FieldReader fields = new FieldReader(row);
      outsideRate.mergeState(fields.getSection(OUTSIDE_RATE_TAG), 1);
      predictor.restoreState(fields.getSection(PREDICTOR_TAG));
      frequentPeers.restoreState(fields.getSection(FREQUENT_PEERS_TAG));
    }
  }

  ContactPredictor getPredictor() {
    return predictor;
  }

  /** Returns infinity if the programme has one village, which then needs no visitor. */
  double getOutsideContactsPerDay() {
    countMembers();
    return outsiderCount == 0 ? Double.POSITIVE_INFINITY : outsideRate.getContactsPerDay();
  }

  /** Accounts for the time since the last call, in which {@code captureRatio} was in effect. */
  void advanceTime(double captureRatio) {
    long nowMicros = kernel.getClock().getHabitMicros();
    outsideRate.advanceTime(nowMicros - predictor.getNowMicros());
    predictor.advanceTo(nowMicros, captureRatio);
    kernel.getTransaction().runBeforeNextCommit(rowWriter);
  }

  /** Records the start of a contact with {@code peer}, one of {@code neighborCount} in range. */
  void recordContact(Member peer, int neighborCount) {
    predictor.recordContact();
    if (!membership.isOfOwnVillage(peer)) {
      countMembers();
      outsideRate.recordMeeting(villageSize, neighborCount);
    }
  }

  FieldWriter createReport(Member peer) {
    FieldWriter report =
        new FieldWriter().writeBytes(SHARED_PROFILE_TAG, predictor.encodeSharedProfile());
    return membership.isOfOwnVillage(peer)
        ? report.writeBytes(OUTSIDE_RATE_TAG, outsideRate.encodeState())
        : report;
  }

  void mergeReport(Member peer, FieldReader report) {
    frequentPeers.recordMeeting(peer.index(), kernel.getClock().getHabitMicros());
    if (report.hasField(SHARED_PROFILE_TAG)) {
      predictor.mergeSharedProfile(report.getSection(SHARED_PROFILE_TAG));
    }
    if (membership.isOfOwnVillage(peer) && report.hasField(OUTSIDE_RATE_TAG)) {
      outsideRate.mergeState(report.getSection(OUTSIDE_RATE_TAG), 0.5);
    }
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

  private void countMembers() {
    if (villageSize > 0) {
      return;
    }
    int residentCount = membership.getRoster().getVillageSize(membership.getSelf().villageIndex());
    villageSize = Math.max(1, residentCount);
    outsiderCount = membership.getRoster().getActiveDeviceCount() - residentCount;
  }

  private void writeRow() {
    ByteWriter predictorState = new ByteWriter();
    predictor.saveState(predictorState);
    ByteWriter peerState = new ByteWriter();
    frequentPeers.saveState(peerState);
    FieldWriter row =
        new FieldWriter()
            .writeBytes(OUTSIDE_RATE_TAG, outsideRate.encodeState())
            .writeBytes(PREDICTOR_TAG, predictorState.toByteArray())
            .writeBytes(FREQUENT_PEERS_TAG, peerState.toByteArray());
    kernel.getTransaction().writeDeferred(TABLE, KEY, row.toByteArray());
  }
}
