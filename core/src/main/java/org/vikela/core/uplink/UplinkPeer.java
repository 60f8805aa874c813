package org.vikela.core.uplink;

import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.vikela.core.identity.Member;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Session;
import org.vikela.core.session.Uplink;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The uplink channel of one session, and what its peer serves. A record is a code byte. {@link
 * #INTERESTS_CODE} is followed by varints: twice an {@link Interest}, plus 1 if it has ended.
 */
public final class UplinkPeer implements Conversation {
  /** No content. Like any record, it is acknowledged. */
  private static final int KEEPALIVE_CODE = 0;

  private static final int INTERESTS_CODE = 1;

  /** No content. The sender has a modem that sleeps, so the link may doze. */
  private static final int DOZING_CODE = 2;

  /** Further interests of a peer that is no hub are ignored. */
  private static final int MAX_INTEREST_COUNT = 4_096;

  private static final int MAX_RECORD_BYTES = 16 << 10;

  /** What the peer is to this device. */
  public enum Role {
    /** It has dialled this device, and gets what it has an interest in. */
    DOWNSTREAM,

    /** This device dials it, and gives it what has no better route. */
    UPSTREAM,

    /** Both are hubs, and each gets what its downstream peers have an interest in. */
    PEER_HUB
  }

  private final UplinkRoutes routes;
  private final Uplink uplink;
  private final Session session;
  private final Role role;
  private final Set<Interest> interests = new LinkedHashSet<>();

  /** This device's own interests that have begun (true) or ended since the last record. */
  private final Map<Interest, Boolean> unsentChanges = new LinkedHashMap<>();

  UplinkPeer(UplinkRoutes routes, Uplink uplink, Session session, Role role) {
    this.routes = routes;
    this.uplink = uplink;
    this.session = session;
    this.role = role;
    if (role == Role.DOWNSTREAM) {
      interests.add(Interest.ofDevice(getIndex()));
      interests.add(Interest.ofVillage(session.getPeer().villageIndex()));
    }
  }

  public int getIndex() {
    return session.getPeer().index();
  }

  public Role getRole() {
    return role;
  }

  /** Returns a view, which for a downstream peer includes itself and its village. */
  public Set<Interest> getInterests() {
    return Collections.unmodifiableSet(interests);
  }

  /** Makes the peer answer, so that the link stalls soon if its path has failed. */
  public void sendKeepalive() {
    if (session.getAcknowledgedCount() == session.getSentCount()) {
      session.send(Channel.UPLINK, new ByteWriter().writeByte(KEEPALIVE_CODE));
    }
  }

  @Override
  public void onMessage(ByteReader message) {
    int code = message.readByte();
    if (code == INTERESTS_CODE) {
      readInterests(message);
    } else if (code == DOZING_CODE) {
      uplink.allowDozing();
      if (role == Role.DOWNSTREAM && interests.remove(Interest.ofDevice(getIndex()))) {
        routes.removeDownstream(this, Interest.ofDevice(getIndex()));
        interests.add(Interest.ofDozingDevice(getIndex()));
        routes.addDownstream(this, Interest.ofDozingDevice(getIndex()));
      }
    }
  }

  private void readInterests(ByteReader message) {
    while (message.hasRemaining()) {
      int code = message.readBounded(Integer.MAX_VALUE);
      Interest interest = Interest.decode(code >>> 1);
      if (interest == null) {
        continue;
      }
      if ((code & 1) != 0) {
        if (!isImplied(interest) && interests.remove(interest)) {
          routes.onInterestEnded(this, interest);
        }
      } else if (interests.size() < getMaxInterestCount() && interests.add(interest)) {
        routes.onInterestStarted(this, interest);
      }
    }
  }

  @Override
  public boolean sendBulk() {
    sendChanges();
    return false;
  }

  @Override
  public void onClosed(boolean acknowledged) {
    routes.removePeer(this, session.isComplete() && !uplink.isDozing());
  }

  /** Returns whether the peer keeps its session alive, and has answered in time. */
  public boolean isAlwaysListening() {
    return !uplink.isDozingAllowed() && !uplink.isStalled();
  }

  /** Returns whether the peer is known to be there, so that its notes need no other route. */
  boolean isPresent() {
    return !uplink.isDozing() && !uplink.isStalled();
  }

  Member getMember() {
    return session.getPeer();
  }

  void announceDozing() {
    uplink.allowDozing();
    session.send(Channel.UPLINK, new ByteWriter().writeByte(DOZING_CODE));
  }

  boolean isStalled() {
    return uplink.isStalled();
  }

  Uplink getUplink() {
    return uplink;
  }

  /** Queues a change of this device's own interests. Two opposite ones cancel. */
  void announceInterest(Interest interest, boolean started) {
    if (unsentChanges.remove(interest) == null) {
      unsentChanges.put(interest, started);
      session.requestPoll();
    }
  }

  void sendChanges() {
    Iterator<Map.Entry<Interest, Boolean>> changes = unsentChanges.entrySet().iterator();
    while (changes.hasNext()) {
      ByteWriter record = new ByteWriter().writeByte(INTERESTS_CODE);
      while (changes.hasNext() && record.size() < MAX_RECORD_BYTES) {
        Map.Entry<Interest, Boolean> change = changes.next();
        record.writeVarint(2L * change.getKey().encode() + (change.getValue() ? 0 : 1));
      }
      session.send(Channel.UPLINK, record);
    }
    unsentChanges.clear();
  }

  private int getMaxInterestCount() {
    return routes.isHub(getIndex()) ? Member.MAX_VERSION : MAX_INTEREST_COUNT;
  }

  private boolean isImplied(Interest interest) {
    return role == Role.DOWNSTREAM
        && interest.index()
            == (interest.isVillage() ? session.getPeer().villageIndex() : getIndex());
  }
}
