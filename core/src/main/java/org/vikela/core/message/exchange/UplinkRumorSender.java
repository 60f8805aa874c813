package org.vikela.core.message.exchange;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.gossip.Topic;
import org.vikela.core.message.relay.Receipts;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.wire.ByteReader;

/**
 * Sends a metered peer the rumors of one topic that it is given. A new one is sent at once. Of an
 * earlier one, which the peer may have, only the id is offered. The peer gets new tokens, so those
 * of this device still travel with carriers.
 */
final class UplinkRumorSender implements RumorSender {
  /** Rumors that the peer has once it acknowledges {@code sentCount} messages. */
  private record Batch(List<Rumor> rumors, long sentCount) {}

  private final Session session;
  private final Topic topic;
  private final int peerIndex;
  private final Set<Rumor> newRumors = new LinkedHashSet<>();
  private final Set<Rumor> unoffered = new LinkedHashSet<>();
  private final List<Batch> unacknowledged = new ArrayList<>();
  private List<Rumor> unansweredPage = Collections.emptyList();
  private boolean urgentRumorQueued;

  UplinkRumorSender(Session session, Topic topic) {
    this.session = session;
    this.topic = topic;
    peerIndex = session.getPeer().index();
  }

  @Override
  public Topic getTopic() {
    return topic;
  }

  /** {@code likelyMissing} sends {@code rumor} without an offer. */
  void addRumor(Rumor rumor, boolean likelyMissing) {
    (likelyMissing ? newRumors : unoffered).add(rumor);
    urgentRumorQueued |= likelyMissing && rumor.isUrgent() && rumor.getTarget() == peerIndex;
    session.requestPoll();
  }

  /** Returns whether the peer itself waits for an urgent rumor that has not been sent. */
  boolean hasUrgentRumor() {
    return urgentRumorQueued;
  }

  boolean isEmpty() {
    return newRumors.isEmpty() && unoffered.isEmpty() && unansweredPage.isEmpty();
  }

  @Override
  public void sendPage() {
    markAcknowledged();
    urgentRumorQueued = false;
    while (!newRumors.isEmpty()) {
      List<Rumor> page = takePage(newRumors);
      if (!page.isEmpty()) {
        session.send(
            Channel.MESSAGE,
            RumorRecords.encodeRumors(
                topic, page, rumor -> Receipts.getInitialTokenCount(rumor) / 2));
        unacknowledged.add(new Batch(page, session.getSentCount()));
      }
    }
    if (unansweredPage.isEmpty() && !unoffered.isEmpty()) {
      unansweredPage = takePage(unoffered);
      if (!unansweredPage.isEmpty()) {
        session.send(Channel.MESSAGE, RumorRecords.encodeOffer(topic, unansweredPage, rumor -> 0));
      }
    }
  }

  @Override
  public void onRequest(ByteReader message) {
    BitSet missing = RumorRecords.readRequest(message, unansweredPage.size());
    for (int index = 0; index < unansweredPage.size(); index++) {
      if (missing.get(index)) {
        newRumors.add(unansweredPage.get(index));
      } else {
        unansweredPage.get(index).markKnownBy(peerIndex);
      }
    }
    unansweredPage = Collections.emptyList();
  }

  @Override
  public void onClosed() {
    markAcknowledged();
  }

  private void markAcknowledged() {
    while (!unacknowledged.isEmpty()
        && unacknowledged.get(0).sentCount() <= session.getAcknowledgedCount()) {
      unacknowledged.remove(0).rumors().forEach(rumor -> rumor.markKnownBy(peerIndex));
    }
  }

  private List<Rumor> takePage(Set<Rumor> source) {
    List<Rumor> page = new ArrayList<>();
    int pageSize = RumorRecords.computePageSize(session);
    for (Iterator<Rumor> rumors = source.iterator(); rumors.hasNext() && page.size() < pageSize; ) {
      Rumor rumor = rumors.next();
      rumors.remove();
      if (!rumor.isKnownBy(peerIndex)) {
        page.add(rumor);
      }
    }
    return page;
  }
}
