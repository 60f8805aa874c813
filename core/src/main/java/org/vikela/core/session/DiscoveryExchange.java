package org.vikela.core.session;

import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.MalformedDataException;

/**
 * The discovery channel: a report of contacts, and the invitations that this session serves.
 *
 * <p>A report has tagged fields: the village's count of outside contacts (1) and the shared daily
 * profile (4).
 *
 * <p>Sometimes only one end hears the other, as when workers reach a clinic by its address. When
 * the clinic has news it increments the first hint byte of its advert, the invitation count, and
 * the workers dial it.
 */
final class DiscoveryExchange implements Conversation {
  private static final int REPORT_CODE = 1;

  /** Sent by an end that has not heard the other, which must then dial at the next invitation. */
  private static final int INVITATION_COUNT_CODE = 2;

  /** The sender closes the session because it has no free link. It has no content. */
  private static final int PREEMPTION_CODE = 3;

  private final Discovery discovery;
  private final Session session;
  private final PeerState peer;
  private @Nullable Byte sentInvitationCount;
  private boolean reportReceived;

  DiscoveryExchange(Discovery discovery, Session session, PeerState peer) {
    this.discovery = discovery;
    this.peer = peer;
    this.session = session;
    peer.setServedInvitationCount(null);
    session.send(
        Channel.DISCOVERY,
        new ByteWriter()
            .writeByte(REPORT_CODE)
            .writeRaw(discovery.createReport(session.getPeer()).toByteArray()));
    if (!peer.getNeighbor().isHeard()) {
      sendInvitationCount();
    }
  }

  @Override
  public void onMessage(ByteReader message) {
    int code = message.readByte();
    if (code == INVITATION_COUNT_CODE) {
      peer.setServedInvitationCount((byte) message.readByte());
    } else if (code == PREEMPTION_CODE) {
      peer.recordPreemption();
    } else if (code == REPORT_CODE) {
      if (reportReceived) {
        throw new MalformedDataException("a session carries at most one discovery report");
      }
      reportReceived = true;
      discovery.mergeReport(session.getPeer(), new FieldReader(message));
    }
  }

  /** News that arrives during the session reaches the peer in it, and needs no further dial. */
  @Override
  public boolean sendBulk() {
    boolean outdated =
        sentInvitationCount != null
            && sentInvitationCount != discovery.getAdvertiser().getInvitationCount();
    if (outdated) {
      sendInvitationCount();
    }
    return outdated;
  }

  void announcePreemption() {
    peer.recordPreemption();
    session.send(Channel.DISCOVERY, new ByteWriter().writeByte(PREEMPTION_CODE));
  }

  private void sendInvitationCount() {
    sentInvitationCount = discovery.getAdvertiser().getInvitationCount();
    session.send(
        Channel.DISCOVERY,
        new ByteWriter().writeByte(INVITATION_COUNT_CODE).writeByte(sentInvitationCount & 0xFF));
  }
}
