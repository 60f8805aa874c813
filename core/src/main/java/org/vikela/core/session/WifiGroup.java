package org.vikela.core.session;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Bearer;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Moves a session to Wi-Fi when its backlog exceeds what the base bearer carries during the join.
 * The end that has the backlog creates a group and offers it; the session keeps sending meanwhile.
 * A device is in one group at a time, and leaves it when no session uses it.
 *
 * <p>An offer has the group's channel in one byte. The peer declines, with no content, if it is in
 * another group, lacks the energy or has failed to join.
 */
final class WifiGroup implements Protocol {
  private static final int OFFER_CODE = 1;
  private static final int DECLINE_CODE = 2;

  private enum Role {
    NONE,
    CREATING,
    OWNER,
    CLIENT
  }

  /** How one session uses the group. */
  private enum Use {
    NONE,
    AWAITING_GROUP,
    OFFERED,
    JOINED
  }

  private final Kernel kernel;
  private final RadioProfile.Wifi wifi;
  private final Discovery discovery;
  private final Supplier<SessionPolicy> policy;
  private final Map<Long, Negotiation> negotiationsByLink = new LinkedHashMap<>();
  private Role role = Role.NONE;
  private int channel = SessionPolicy.NO_CHANNEL;

  WifiGroup(
      Kernel kernel, RadioProfile.Wifi wifi, Discovery discovery, Supplier<SessionPolicy> policy) {
    this.kernel = kernel;
    this.wifi = wifi;
    this.discovery = discovery;
    this.policy = policy;
  }

  @Override
  public Conversation open(Session session) {
    Negotiation negotiation = new Negotiation(session);
    negotiationsByLink.put(session.getLinkId(), negotiation);
    return negotiation;
  }

  void onGroupCreated() {
    if (role == Role.CREATING) {
      role = Role.OWNER;
    }
  }

  void onBearerChanged(long linkId, Bearer bearer) {
    Negotiation negotiation = negotiationsByLink.get(linkId);
    if (negotiation != null && bearer == Bearer.BASE) {
      negotiation.onGroupLost();
    }
  }

  /** Creates and offers the group for the sessions that need it. */
  void offerGroup() {
    negotiationsByLink.values().forEach(Negotiation::offerIfNeeded);
  }

  boolean isUsedBy(Session session) {
    Negotiation negotiation = negotiationsByLink.get(session.getLinkId());
    return negotiation != null && negotiation.use != Use.NONE;
  }

  void leaveIfUnused() {
    if (role != Role.NONE && countUsers() == 0) {
      kernel.submit(new RadioCommand.LeaveGroup());
      setRole(Role.NONE, SessionPolicy.NO_CHANNEL);
    }
  }

  private int countUsers() {
    int count = 0;
    for (Negotiation negotiation : negotiationsByLink.values()) {
      count += negotiation.use == Use.NONE ? 0 : 1;
    }
    return count;
  }

  private void setRole(Role nextRole, int nextChannel) {
    role = nextRole;
    channel = nextChannel;
    policy.get().onGroupChanged(channel);
  }

  private boolean canAffordJoin() {
    return discovery.getSpareJoules(EnergyUse.ROUTINE_NOTES)
        > wifi.joinJoules() + wifi.idleWatts() * getSetupMicros() / Micros.SECOND;
  }

  private long getSetupMicros() {
    return wifi.createMicros() + wifi.joinMicros();
  }

  private final class Negotiation implements Conversation {
    private final Session session;
    private Use use = Use.NONE;
    private long retryMicros = Long.MIN_VALUE;

    Negotiation(Session session) {
      this.session = session;
    }

    @Override
    public void onMessage(ByteReader message) {
      int code = message.readByte();
      if (code == OFFER_CODE) {
        onOffer(message.readByte());
      } else if (code == DECLINE_CODE && use == Use.OFFERED) {
        releaseGroup();
      }
    }

    @Override
    public void onClosed(boolean acknowledged) {
      negotiationsByLink.remove(session.getLinkId());
    }

    void offerIfNeeded() {
      if (use == Use.NONE && role != Role.CLIENT && isGroupNeeded()) {
        if (role == Role.NONE) {
          createGroup();
        }
        use = role == Role.NONE ? Use.NONE : Use.AWAITING_GROUP;
      }
      if (use == Use.AWAITING_GROUP && role == Role.OWNER) {
        use = Use.OFFERED;
        session.send(Channel.BEARER, new ByteWriter().writeByte(OFFER_CODE).writeByte(channel));
      }
    }

    /** An owner gets no event for a join that failed, so the client tells it. */
    void onGroupLost() {
      if (use == Use.JOINED) {
        sendDecline();
      }
      releaseGroup();
    }

    private void createGroup() {
      int selectedChannel = policy.get().selectChannel(session);
      if (selectedChannel != SessionPolicy.NO_CHANNEL) {
        kernel.submit(new RadioCommand.CreateGroup(selectedChannel));
        setRole(Role.CREATING, selectedChannel);
      }
    }

    private boolean isGroupNeeded() {

      return kernel.getClock().getMonotonicMicros() >= retryMicros
          && session.getBacklogBytes() > kernel.getSettings().radio().getWifiThresholdBytes()
          && canAffordJoin();
    }

    /** Of two offers that cross, the initiator's stands. */
    private void onOffer(int offeredChannel) {
      boolean usedByOthers = countUsers() > (use == Use.NONE ? 0 : 1);
      if (usedByOthers
          || (use != Use.NONE && use != Use.JOINED && session.isInitiator())
          || !canAffordJoin()) {
        sendDecline();
      } else if (use != Use.JOINED) {
        use = Use.JOINED;
        kernel.submit(new RadioCommand.JoinGroup(session.getLinkId()));
        setRole(Role.CLIENT, offeredChannel % wifi.channelCount());
      }
    }

    private void sendDecline() {
      session.send(Channel.BEARER, new ByteWriter().writeByte(DECLINE_CODE));
    }

    private void releaseGroup() {
      use = Use.NONE;
      retryMicros = kernel.getClock().getMonotonicMicros() + getSetupMicros();
    }
  }
}
