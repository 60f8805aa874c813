package org.vikela.replay.radio;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the backlogged senders that occupy each radio. A sender's share is set by the most
 * occupied radio in its range, so no radio is occupied for more than all of its time. A gathering
 * costs O(1), and any other sender its number of contacts.
 */
final class ChannelLoad {
  /** The share of the channel that frames keep when beacons alone would fill it. */
  private static final double MIN_FRAME_SHARE = 0.02;

  private final Map<Venue, Integer> senderCountByVenue = new HashMap<>();

  /** The senders that occupy a radio without sharing a gathering with it. */
  private final Map<Radio, Integer> otherSenderCountByRadio = new HashMap<>();

  private final Map<Venue, Integer> maxSenderCountByVenue = new HashMap<>();

  private ChannelLoad(List<ShareGroup> groups) {
    groups.forEach(this::countSenders);
    maxSenderCountByVenue.putAll(senderCountByVenue);
    for (Radio radio : otherSenderCountByRadio.keySet()) {
      for (Range.Presence presence : radio.range.presences) {
        maxSenderCountByVenue.merge(presence.venue(), getSenderCount(radio), Math::max);
      }
    }
  }

  static void assignShares(List<ShareGroup> groups) {
    ChannelLoad load = groups.size() > 1 ? new ChannelLoad(groups) : null;
    for (ShareGroup group : groups) {
      Radio sender = group.members.first().radio;
      int senderCount = load == null ? group.members.size() : load.findMaxSenderCount(sender);
      double frameShare = Math.max(MIN_FRAME_SHARE, 1 - sumBeaconDuty(sender));
      group.setShare(frameShare / senderCount, ContentionCurve.getEfficiency(senderCount));
    }
  }

  private static double sumBeaconDuty(Radio sender) {
    double duty = sender.range.presences.isEmpty() ? sender.getBeaconDuty() : 0;
    for (Range.Presence presence : sender.range.presences) {
      duty += presence.venue().getBeaconDuty();
    }
    for (Radio peer : sender.range.contacts.keySet()) {
      duty += sender.range.sharesVenue(peer) ? 0 : peer.getBeaconDuty();
    }
    return duty;
  }

  private void countSenders(ShareGroup group) {
    Radio sender = group.members.first().radio;
    for (Range.Presence presence : sender.range.presences) {
      senderCountByVenue.merge(presence.venue(), group.members.size(), Integer::sum);
    }
    otherSenderCountByRadio.merge(sender, sender.range.presences.isEmpty() ? 1 : 0, Integer::sum);
    for (Radio peer : sender.range.contacts.keySet()) {
      if (!sender.range.sharesVenue(peer)) {
        otherSenderCountByRadio.merge(peer, 1, Integer::sum);
      }
    }
  }

  private int getSenderCount(Radio radio) {
    int senderCount = otherSenderCountByRadio.getOrDefault(radio, 0);
    for (Range.Presence presence : radio.range.presences) {
      senderCount += senderCountByVenue.getOrDefault(presence.venue(), 0);
    }
    return senderCount;
  }

  private int findMaxSenderCount(Radio sender) {
    int maxCount = getSenderCount(sender);
    for (Range.Presence presence : sender.range.presences) {
      maxCount = Math.max(maxCount, maxSenderCountByVenue.getOrDefault(presence.venue(), 0));
    }
    for (Radio peer : sender.range.contacts.keySet()) {
      maxCount = Math.max(maxCount, getSenderCount(peer));
    }
    return maxCount;
  }
}
